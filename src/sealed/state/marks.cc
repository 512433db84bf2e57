#include "sealed/state/marks.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "merkle/sha256.h"

namespace tallyfold::sealed {
namespace {

std::string LabelOf(Version first) {
  std::string label;
  PutFixed64(label, Number(first));
  return label;
}

}  // namespace

Status MarksWriter::Add(MarksPiece piece) {
  if (pending_ && pending_->depth == piece.depth &&
      pending_->plain_bytes() + piece.plain_bytes() <= piece_bytes_) {
    pending_->Append(piece);
    return {};
  }
  TF_TRY(Flush());
  pending_ = std::move(piece);
  return {};
}

Status MarksWriter::Flush() {
  return pending_ ? pieces_.Add(LabelOf(pending_->first), pending_->Encode()) : Status();
}

Status MarksWriter::Finish(const Description& description) {
  TF_TRY(Flush());
  return pieces_.Finish(description);
}

Result<Marks> Marks::Open(Disk& disk, const Address& address, Compressor& /*compressor*/) {
  TF_ASSIGN(PieceFile file, PieceFile::Open(disk, address, Kind::kMarks, sizeof(Version)));
  return Marks(std::move(file));
}

Result<MarksPiece> Marks::ReadPiece(PieceCursor& cursor, KeyedSum* sum) const {
  TF_ASSIGN(const std::string bytes, cursor.Read());
  if (sum != nullptr) sum->Add(KeyedSum::Item::kPiece, Sha256(bytes), cursor.label());
  return DecodePiece(cursor.label(), bytes);
}

Result<MarksPiece> Marks::DecodePiece(std::string_view label, std::string_view bytes) const {
  Result<MarksPiece> piece = MarksPiece::Decode(Version{Reader(label).ReadFixed64()}, bytes);
  TF_TRY(file_.Blame(piece.status()));
  return piece;
}

Result<std::vector<Hash>> Marks::At(Version version, PieceCache* decoded) const {
  TF_ASSIGN(const std::shared_ptr<const MarksPiece> piece, Find(version, decoded));
  return piece->MarksAt(version);
}

Result<MarksPiece> Marks::PieceAt(Version version) const {
  TF_ASSIGN(const std::shared_ptr<const MarksPiece> piece, Find(version, nullptr));
  return *piece;
}

Result<std::shared_ptr<const MarksPiece>> Marks::Find(Version version, PieceCache* decoded) const {
  PieceCursor cursor(file_, decoded);
  TF_ASSIGN(const bool found,
            cursor.SeekAtOrBefore(LabelOf(std::max(version, description().first))));
  if (found) {
    TF_ASSIGN(const std::string bytes, cursor.Read());
    const auto decode = [&]() -> Result<std::shared_ptr<const MarksPiece>> {
      TF_ASSIGN(MarksPiece piece, DecodePiece(cursor.label(), bytes));
      return std::make_shared<const MarksPiece>(std::move(piece));
    };
    TF_ASSIGN(std::shared_ptr<const MarksPiece> piece, cursor.Share<MarksPiece>(decode));
    if (piece->first <= Next(version) && version <= piece->last()) return piece;
  }
  return file_.Blame(Error(Code::kNotFound, "there are no marks of version {}", Number(version)));
}

Status Marks::ForEachPiece(const std::function<Status(MarksPiece)>& take, KeyedSum* sum) const {
  PieceCursor cursor(file_);
  Version next = description().first;
  TF_ASSIGN(bool found, cursor.Next());
  while (found && cursor.label() == LabelOf(next)) {
    TF_ASSIGN(MarksPiece piece, ReadPiece(cursor, sum));
    next = Next(piece.last());
    TF_TRY(take(std::move(piece)));
    TF_ASSIGN(found, cursor.Next());
  }
  if (!found && next == Next(description().last)) return {};
  return file_.Blame(Error(Code::kCorrupt, "the pieces are not of the file's versions"));
}

Status Marks::CopyPieces(PieceWriter& out) const {
  PieceCursor cursor(file_);
  TF_ASSIGN(bool found, cursor.Next());
  while (found) {
    TF_ASSIGN(const std::string bytes, cursor.Read());
    TF_TRY(out.Add(cursor.label(), bytes));
    TF_ASSIGN(found, cursor.Next());
  }
  return {};
}

Status Marks::AddUp(KeyedSum& sum) const {
  PieceCursor cursor(file_);
  TF_ASSIGN(bool found, cursor.Next());
  while (found) {
    TF_ASSIGN(const Hash hash, cursor.Stream());
    sum.Add(KeyedSum::Item::kPiece, hash, cursor.label());
    TF_ASSIGN(found, cursor.Next());
  }
  return {};
}

Status MarksProof::Add(const Marks& file, KeyedSum* sum) {
  const auto path = std::make_shared<const std::string>(file.sectors().path());
  const auto add = [&](const MarksPiece& piece) {
    if (piece.marks.empty() || piece.last() < floor_) return Status();
    Claim claim{path, file.description().shard, std::max(Previous(piece.first), floor_),
                piece.last()};
    const std::vector<Hash> given = piece.Roots();
    for (const Hash& root : std::span(given).last(Number(claim.last) - Number(claim.first) + 1)) {
      claim.claimed = InnerHash(claim.claimed, root);
    }
    const std::lock_guard lock(mutex_);
    claims_.push_back(claim);
    return Status();
  };
  return file.ForEachPiece(add, sum);
}

Status MarksProof::CheckClaims(std::span<Claim> claims, Version last, const RootSource& roots) {
  auto next = claims.begin();
  std::vector<Claim*> open;
  TF_TRY(roots(next->first, last, [&](Version version, const ShardRoots& truth) {
    std::erase_if(open, [&](const Claim* claim) { return claim->last < version; });
    while (next != claims.end() && next->first == version) open.push_back(&*next++);
    for (Claim* claim : open) {
      claim->found = InnerHash(claim->found, truth[claim->shard].hash);
    }
  }));
  for (const Claim& claim : claims) {
    if (claim.found == claim.claimed) continue;
    const std::string& path = *claim.path;
    return Error(Code::kCorrupt, "{} does not give the roots of versions {} to {}", path,
                 Number(claim.first), Number(claim.last))
        .At({.file = path});
  }
  return {};
}

Status MarksProof::Check(const RootSource& roots) {
  std::ranges::stable_sort(claims_, {}, &Claim::first);
  for (auto begin = claims_.begin(), end = begin; begin != claims_.end(); begin = end) {
    Version last = begin->last;
    for (; end != claims_.end() && end->first <= last; ++end) last = std::max(last, end->last);
    TF_TRY(CheckClaims({begin, end}, last, roots));
  }
  return {};
}

}  // namespace tallyfold::sealed
