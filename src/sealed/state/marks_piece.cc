#include "sealed/state/marks_piece.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "base/coding.h"
#include "merkle/sha256_lanes.h"
#include "merkle/sparse_tree.h"

namespace tallyfold::sealed {
namespace {

// The zero hash is an empty subtree's.
Hash ReadMark(Reader& reader) {
  const Hash mark = reader.ReadHash();
  if (mark == Hash{}) reader.Fail();
  return mark;
}

// The children of node N are 2N and 2N + 1. The changed nodes ascend, and are of one level.
void HashAbove(std::vector<Hash>& nodes, std::vector<std::size_t>& changed) {
  std::vector<NodeJob> jobs;
  while (!changed.empty() && changed.front() > 1) {
    for (std::size_t& node : changed) node /= 2;
    changed.erase(std::unique(changed.begin(), changed.end()), changed.end());
    jobs.clear();
    for (const std::size_t node : changed) {
      jobs.push_back({&nodes[2 * node], &nodes[2 * node + 1], &nodes[node]});
    }
    Sha256Nodes(kInnerTag, jobs);
  }
}

}  // namespace

std::span<const MarksPiece::Replaced> MarksPiece::ReplacedBy(std::size_t number) const {
  return std::span(replaced).first(ends[number]).subspan(number == 0 ? 0 : ends[number - 1]);
}

std::string MarksPiece::Encode() const {
  std::string out;
  out.reserve(plain_bytes() + marks.size() * sizeof(Hash));
  PutByte(out, static_cast<std::uint8_t>(depth));
  PutVarint(out, ends.size());
  for (std::size_t number = 0; number < ends.size(); ++number) {
    PutVarint(out, ReplacedBy(number).size());
    std::uint64_t next_slot = 0;
    for (const auto& [slot, before] : ReplacedBy(number)) {
      PutVarint(out, slot - next_slot);
      PutHash(out, before);
      next_slot = slot + 1;
    }
  }
  for (const Hash& mark : marks) PutHash(out, mark);
  return out;
}

Result<MarksPiece> MarksPiece::Decode(Version first, std::string_view bytes) {
  using enum MarksDepth;
  Reader reader(bytes);
  MarksPiece piece{.depth = MarksDepth{reader.ReadByte()}, .first = first};
  if (piece.depth != kNone && piece.depth != kShallow && piece.depth != kDeep) reader.Fail();
  if (reader.ok()) piece.marks.resize(MarkCount(piece.depth));
  piece.ends.resize(reader.ReadCount());
  if (piece.ends.empty()) reader.Fail();
  piece.replaced.reserve(bytes.size() / (1 + sizeof(Hash)));
  for (std::uint32_t& end : piece.ends) {
    std::size_t slot = 0;
    for (std::size_t count = reader.ReadCount(sizeof(Hash)); count > 0; --count) {
      const std::uint64_t passed = reader.ReadVarint();
      if (passed >= piece.marks.size() - slot) reader.Fail();
      slot += passed;
      piece.replaced.push_back({static_cast<std::uint16_t>(slot++), ReadMark(reader)});
    }
    end = piece.replaced.size();
  }
  for (Hash& mark : piece.marks) mark = ReadMark(reader);
  TF_TRY(reader.Finish("a piece of marks"));
  return piece;
}

void MarksPiece::Append(const MarksPiece& later) {
  TF_CHECK(later.depth == depth && later.first == Next(last()));
  for (const std::uint32_t end : later.ends) ends.push_back(replaced.size() + end);
  replaced.insert(replaced.end(), later.replaced.begin(), later.replaced.end());
  marks = later.marks;
}

MarksPiece MarksPiece::Within(Version from, Version to, std::size_t limit_bytes) const {
  MarksPiece part{.depth = depth, .first = from};
  std::size_t number = Number(from) - Number(first);
  do {
    const std::span<const Replaced> own = ReplacedBy(number++);
    part.replaced.insert(part.replaced.end(), own.begin(), own.end());
    part.ends.push_back(part.replaced.size());
  } while (part.last() < std::min(to, last()) && part.plain_bytes() < limit_bytes);
  part.marks = MarksAt(part.last());
  return part;
}

std::vector<Hash> MarksPiece::MarksAt(Version version) const {
  TF_CHECK(first <= Next(version) && version <= last());
  std::vector<Hash> old = marks;
  for (std::size_t number = ends.size(); number-- > Number(Next(version)) - Number(first);) {
    for (const auto& [slot, before] : ReplacedBy(number)) old[slot] = before;
  }
  return old;
}

std::vector<Hash> MarksPiece::Roots() const {
  std::vector<Hash> nodes(marks.size());
  nodes.insert(nodes.end(), marks.begin(), marks.end());
  std::vector<std::size_t> changed(marks.size());
  std::iota(changed.begin(), changed.end(), marks.size());
  std::vector<Hash> roots(ends.size() + 1);
  for (std::size_t number = ends.size();; --number) {
    HashAbove(nodes, changed);
    roots[number] = nodes.at(1);
    if (number == 0) return roots;
    changed.clear();
    for (const auto& [slot, before] : ReplacedBy(number - 1)) {
      nodes[changed.emplace_back(marks.size() + slot)] = before;
    }
  }
}

}  // namespace tallyfold::sealed
