#include "node/config/hash_sorter.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <span>
#include <utility>

#include "base/check.h"
#include "base/coding.h"
#include "base/text.h"
#include "merkle/sha256_lanes.h"

namespace tallyfold {
namespace {

constexpr std::size_t kDealBits = 8;
constexpr std::size_t kHands = 1 << kDealBits;
constexpr std::size_t kPieceBytes = 32 << 10;
constexpr std::size_t kLeastFramingBytes = 6;  // The top of a hash, and two lengths.
// Only a key that is repeated over and over makes a pile much larger than this.
constexpr std::size_t kUsualPileBytes = 4 << 20;

Result<EntryList> Sorted(const ByteList& keys, const ByteList& values) {
  std::vector<Hash> hashes(keys.size());
  Sha256Many(keys, hashes);
  std::vector<std::uint32_t> order(keys.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](std::uint32_t i) -> const Hash& { return hashes[i]; });
  EntryList sorted;
  for (const std::uint32_t i : order) {
    if (sorted.size() > 0 && sorted.key_hashes.back() == hashes[i]) {
      return Error(Code::kInvalid, "the key {} is listed twice", Quote(keys[i]));
    }
    sorted.Add(hashes[i], keys[i], values[i]);
  }
  return sorted;
}

}  // namespace

HashSorter::HashSorter(std::size_t prefix_length, Path scratch_directory)
    : prefix_length_(prefix_length),
      scratch_(std::move(scratch_directory)),
      piles_(std::min(prefix_length, kDealBits)) {}

Status HashSorter::Add(const EntryList& entries) {
  std::string bytes;
  for (std::size_t i = 0; i < entries.size(); ++i) {
    PutFixed32(bytes, entries.key_hashes[i].top() >> 32);
    PutBytes(bytes, entries.keys[i]);
    PutBytes(bytes, entries.values[i]);
  }
  return Deal(bytes, piles_);
}

Status HashSorter::Finish(WorkerPool& workers) {
  while (piles_.bits < prefix_length_) {
    Piles next(std::min(prefix_length_, piles_.bits + kDealBits));
    const std::size_t parts = next.each.size() / piles_.each.size();
    TF_TRY(workers.TryEach(piles_.each.size(), [&](std::size_t index) -> Status {
      Pile& pile = piles_.each[index];
      TF_TRY(ForEachPiece(pile, [&](std::string_view piece) { return Deal(piece, next); }));
      for (const auto& piece : std::exchange(pile.pieces, {})) scratch_.Free(piece);
      for (Pile& part : std::span(next.each).subspan(index * parts, parts)) TF_TRY(Spill(part));
      return {};
    }));
    piles_ = std::move(next);
  }
  return {};
}

Result<EntryList> HashSorter::Read(const Prefix& prefix) const {
  ByteList keys;
  ByteList values;
  std::size_t bytes = 0;
  std::size_t checked_bytes = kUsualPileBytes / 2;
  TF_TRY(Visit(prefix, [&](std::string_view key, std::string_view value) -> Status {
    keys.Add(key);
    values.Add(value);
    bytes += kLeastFramingBytes + key.size() + value.size();
    if (bytes < 2 * checked_bytes) return {};
    checked_bytes = bytes;
    return Sorted(keys, values).status();
  }));
  return Sorted(keys, values);
}

Status HashSorter::Visit(const Prefix& prefix, const Visitor& visit) const {
  TF_CHECK(prefix.length == piles_.bits);
  const auto visit_all = [&](std::string_view piece) -> Status {
    for (Reader reader(piece); !reader.done();) {
      reader.ReadFixed32();
      const std::string_view key = reader.ReadBytes();
      TF_TRY(visit(key, reader.ReadBytes()));
    }
    return {};
  };
  return ForEachPiece(piles_.each[prefix.bits.top() >> (64 - piles_.bits)], visit_all);
}

// The entries belong to piles whose numbers differ only in their last eight bits. They are gathered
// for each pile first, so that threads seldom meet at a lock.
Status HashSorter::Deal(std::string_view entries, Piles& piles) {
  struct Hand {
    Pile* pile = nullptr;
    std::string entries;
  };
  std::array<Hand, kHands> hands;
  for (Reader reader(entries); !reader.done();) {
    const std::uint32_t top = reader.ReadFixed32();
    const std::size_t number = top >> (32 - piles.bits);
    Hand& hand = hands[number % kHands];
    hand.pile = &piles.each[number];
    PutFixed32(hand.entries, top);
    PutBytes(hand.entries, reader.ReadBytes());
    PutBytes(hand.entries, reader.ReadBytes());
  }
  for (const Hand& hand : hands) {
    if (hand.pile == nullptr) continue;
    const std::lock_guard lock(hand.pile->mutex);
    hand.pile->tail += hand.entries;
    if (hand.pile->tail.size() >= kPieceBytes) TF_TRY(Spill(*hand.pile));
  }
  return {};
}

Status HashSorter::Spill(Pile& pile) {
  if (pile.tail.empty()) return {};
  TF_ASSIGN(const ScratchFile::Piece piece, scratch_.Write(pile.tail));
  pile.pieces.push_back(piece);
  std::string().swap(pile.tail);
  return {};
}

Status HashSorter::ForEachPiece(const Pile& pile,
                                const std::function<Status(std::string_view)>& use) const {
  for (const ScratchFile::Piece& piece : pile.pieces) {
    TF_ASSIGN(const std::string bytes, scratch_.Read(piece));
    TF_TRY(use(bytes));
  }
  return use(pile.tail);
}

}  // namespace tallyfold
