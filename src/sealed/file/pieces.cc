#include "sealed/file/pieces.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.h"
#include "merkle/sha256.h"

namespace tallyfold::sealed {
namespace {

constexpr std::size_t kListHashBytes = sizeof(std::uint32_t) + sizeof(Hash);

Status Rewritten() { return Error(Code::kCorrupt, "it is not the file that was sealed"); }

Status CheckHash(const IndexList& list, std::size_t item, std::string_view bytes) {
  return list.hashes.empty() || list.hashes[item] == Sha256(bytes) ? Status() : Rewritten();
}

Hash DigestOf(std::string_view list_hashes, std::string_view root, const Description& description) {
  std::string described;
  PutDescription(described, description);
  return Sha256Stream().Add(list_hashes).Add(Sha256(root).view()).Add(described).Finish();
}

void PutItem(std::string& list, std::string_view label, Extent extent) {
  list += label;
  PutVarint(list, extent.offset);
  PutVarint(list, extent.length);
}

std::size_t CountAtOrBefore(const ByteList& labels, std::string_view bound,
                            std::size_t skip_bytes) {
  const auto numbers = std::views::iota(std::size_t{0}, labels.size());
  const auto end = std::ranges::partition_point(
      numbers, [&](std::size_t i) { return labels[i].substr(skip_bytes, bound.size()) <= bound; });
  return end - numbers.begin();
}

}  // namespace

Status PieceWriter::Add(std::string_view label, std::string_view piece) {
  TF_ASSIGN(const Extent extent, file_.Append(piece));
  return EndPiece(label, extent, has_digest_ ? Sha256(piece) : Hash{});
}

Status PieceWriter::Copy(const PieceCursor& from) {
  TF_ASSIGN(const Extent start, file_.Append(""));
  TF_ASSIGN(const Hash hash,
            from.Stream([&](std::string_view part) { return file_.Append(part).status(); }));
  return EndPiece(from.label(), {start.offset, from.stored_bytes()}, hash);
}

Status PieceWriter::EndPiece(std::string_view label, Extent extent, const Hash& hash) {
  if (has_digest_) PutHash(piece_hashes_, hash);
  if (list_size_ == 0) first_label_ = label;
  PutItem(list_, label, extent);
  return ++list_size_ == kPiecesPerList ? EndList() : Status();
}

Status PieceWriter::EndList() {
  TF_ASSIGN(const Extent extent, file_.Append(list_));
  PutItem(root_, first_label_, extent);
  if (has_digest_) {
    TF_TRY(file_.Append(piece_hashes_).status());
    PutFixed32(list_hashes_, list_size_);
    PutHash(list_hashes_, Sha256Stream().Add(list_).Add(piece_hashes_).Finish());
    piece_hashes_.clear();
  }
  list_.clear();
  list_size_ = 0;
  return {};
}

Status PieceWriter::Finish(const Description& description) {
  if (list_size_ > 0) TF_TRY(EndList());
  if (has_digest_) {
    PutHash(list_hashes_, DigestOf(list_hashes_, root_, description));
    TF_TRY(file_.Append(list_hashes_).status());
  }
  return file_.Finish(root_, description);
}

Result<PieceFile> PieceFile::Open(Disk& disk, const Address& address, Kind kind,
                                  std::size_t label_bytes) {
  PieceFile file;
  file.label_bytes_ = label_bytes;
  file.identity_ = address.identity;
  TF_ASSIGN(file.sectors_, SectorReader::Open(disk, address));
  if (FormOf(file.sectors_->description().kind) != kind) {
    return file.Blame(Error(Code::kMismatch, "the file is of another kind"));
  }
  TF_ASSIGN(const std::string bytes, file.sectors_->Read(file.sectors_->root()));
  Result<IndexList> root = IndexList::Decode(bytes, label_bytes);
  TF_TRY(file.Blame(root.status()));
  file.root_ = *std::move(root);
  return file;
}

Result<std::string> PieceFile::ReadListHashes() const {
  const std::size_t hashes_bytes = root_.extents.size() * kListHashBytes;
  const std::size_t length = hashes_bytes + sizeof(Hash);
  if (length > sectors_->root().offset) return std::string();
  TF_ASSIGN(std::string bytes, sectors_->Read({sectors_->root().offset - length, length}));
  std::string root;
  for (std::size_t i = 0; i < root_.extents.size(); ++i)
    PutItem(root, root_.labels[i], root_.extents[i]);
  const Hash digest = DigestOf({bytes.data(), hashes_bytes}, root, sectors_->description());
  if (!bytes.ends_with(digest.view())) bytes.clear();
  return bytes;
}

Result<std::optional<Hash>> PieceFile::ReadDigest() const {
  TF_ASSIGN(const std::string bytes, ReadListHashes());
  if (bytes.empty()) return std::nullopt;
  return std::optional(
      Reader(std::string_view(bytes).substr(bytes.size() - sizeof(Hash))).ReadHash());
}

Status PieceFile::Expect(const Hash& digest) {
  TF_ASSIGN(const std::string bytes, ReadListHashes());
  if (!bytes.ends_with(digest.view())) return Blame(Rewritten());
  Reader reader(bytes);
  for (Extent& list : root_.extents) {
    piece_counts_.push_back(reader.ReadFixed32());
    list.length += piece_counts_.back() * sizeof(Hash);
    root_.hashes.push_back(reader.ReadHash());
  }
  return {};
}

Status PieceFile::Blame(const Status& error) const {
  if (error.ok()) return error;
  return error.During(sectors_->path()).At({.file = sectors_->path()});
}

bool PieceCursor::IsAhead(Extent extent) const {
  return extent.length <= ahead_.size() && extent.offset >= ahead_offset_ &&
         extent.offset - ahead_offset_ <= ahead_.size() - extent.length;
}

Result<std::string> PieceCursor::Fetch(Extent extent) const {
  if (IsAhead(extent)) return ahead_.substr(extent.offset - ahead_offset_, extent.length);
  const auto found = preloaded_.find(extent.offset);
  if (found != preloaded_.end() && found->second.size() == extent.length) return found->second;
  return file_->sectors_->Read(extent);
}

void PieceCursor::Preload(std::span<const Seek> seeks) {
  for (const Seek& seek : seeks) seek.cursor->preloaded_.clear();
  const auto round = [&](const auto& extent_for) {
    std::vector<SectorReader::Wanted> wanted;
    std::vector<std::string*> places;
    for (const auto& [cursor, bound] : seeks) {
      const Extent extent = extent_for(*cursor, bound);
      if (extent.length == 0 || cursor->IsAhead(extent)) continue;
      const auto [place, is_new] = cursor->preloaded_.try_emplace(extent.offset);
      if (!is_new) continue;
      wanted.push_back({&cursor->file_->sectors(), extent});
      places.push_back(&place->second);
    }
    SectorReader::ReadTogether(wanted);
    for (std::size_t i = 0; i < wanted.size(); ++i) *places[i] = std::move(wanted[i].bytes);
  };
  round([](const PieceCursor& cursor, std::string_view bound) {
    const IndexList& root = cursor.file_->root_;
    const std::size_t lists = CountAtOrBefore(root.labels, bound, 0);
    const bool is_needless = lists == 0 || cursor.list_number_ == lists - 1 ||
                             cursor.file_->CachedList(lists - 1) != nullptr;
    return is_needless ? Extent{} : root.extents[lists - 1];
  });
  round([](PieceCursor& cursor, std::string_view bound) {
    const Result<bool> found = cursor.SeekAtOrBefore(bound);
    const Extent piece = found.ok() && *found ? cursor.list_->extents[cursor.piece_] : Extent{};
    // The caller still has the piece that it read last.
    const bool is_last_read = piece.offset + piece.length == cursor.run_end_;
    return is_last_read || piece.length > kLargePieceBytes ? Extent{} : piece;
  });
}

Status PieceCursor::Load(std::size_t list) {
  if (list_number_ == list) return {};
  if (std::shared_ptr<const IndexList> cached = file_->CachedList(list)) {
    list_ = std::move(cached);
  } else {
    TF_ASSIGN(IndexList read, ReadList(list));
    list_ = std::make_shared<const IndexList>(std::move(read));
    if (file_->cache_ != nullptr)
      file_->cache_->Add({file_->identity_, list}, list_, IndexList::kMemoryBytes);
  }
  list_number_ = list;
  return {};
}

Result<IndexList> PieceCursor::ReadList(std::size_t list) const {
  TF_ASSIGN(const std::string bytes, Fetch(file_->root_.extents[list]));
  TF_TRY(file_->Blame(CheckHash(file_->root_, list, bytes)));
  const std::size_t count = file_->piece_counts_.empty() ? 0 : file_->piece_counts_[list];
  Reader reader(bytes);
  Result<IndexList> loaded =
      IndexList::Decode(reader.ReadRaw(bytes.size() - count * sizeof(Hash)), file_->label_bytes_);
  TF_TRY(file_->Blame(loaded.status()));
  if (count > 0) loaded->hashes.resize(loaded->extents.size());
  for (Hash& hash : loaded->hashes) hash = reader.ReadHash();
  const ByteList& labels = loaded->labels;
  const ByteList& firsts = file_->root_.labels;
  if (labels.empty() || labels[0] != firsts[list] ||
      (list + 1 < firsts.size() && labels[labels.size() - 1] >= firsts[list + 1])) {
    return file_->Blame(Error(Code::kCorrupt, "index list {} does not fit the root", list));
  }
  return loaded;
}

Result<std::string> PieceCursor::ReadPart(Extent part) const {
  return Fetch({list_->extents[piece_].offset + part.offset, part.length});
}

Result<Hash> PieceCursor::Stream(const std::function<Status(std::string_view)>& take) const {
  Sha256Stream hasher;
  for (std::uint64_t done = 0; done < stored_bytes(); done += kLargePieceBytes) {
    TF_ASSIGN(const std::string part,
              ReadPart({done, std::min(kLargePieceBytes, stored_bytes() - done)}));
    hasher.Add(part);
    if (take) TF_TRY(take(part));
  }
  const Hash hash = hasher.Finish();
  if (!list_->hashes.empty() && list_->hashes[piece_] != hash) return file_->Blame(Rewritten());
  return hash;
}

Result<std::string> PieceCursor::Read() {
  const SectorReader& sectors = *file_->sectors_;
  const Extent piece = list_->extents[piece_];
  run_length_ = piece.offset == run_end_ ? run_length_ + 1 : 1;
  run_end_ = piece.offset + piece.length;
  if (run_length_ > 2 && piece.length < kGroupBytes && !IsAhead(piece) &&
      !preloaded_.contains(piece.offset)) {
    // It goes on from what it has to the end of a group, so that each group takes one read.
    ahead_.erase(0, piece.offset >= ahead_offset_ ? piece.offset - ahead_offset_ : ahead_.size());
    ahead_offset_ = piece.offset;
    const std::uint64_t begin = piece.offset + ahead_.size();
    const std::uint64_t end = std::min(list_->extents.back().offset + list_->extents.back().length,
                                       RoundUp(run_end_, kGroupPayloadBytes));
    // Damage further on must not fail this piece.
    if (const auto bytes = sectors.Read({begin, end - begin}); bytes.ok()) {
      std::string both;
      both.reserve(ahead_.size() + bytes->size());
      ahead_ = std::move(both.append(ahead_).append(*bytes));
    } else {
      run_length_ = 0;
    }
  }
  TF_ASSIGN(std::string bytes, Fetch(piece));
  TF_TRY(file_->Blame(CheckHash(*list_, piece_, bytes)));
  return bytes;
}

Result<std::string> PieceCursor::ReadAndKeep() {
  TF_ASSIGN(ahead_, Fetch(list_->extents[piece_]));
  ahead_offset_ = list_->extents[piece_].offset;
  TF_TRY(file_->Blame(CheckHash(*list_, piece_, ahead_)));
  return ahead_;
}

Result<bool> PieceCursor::SeekAtOrBefore(std::string_view bound, std::size_t skip_bytes) {
  const std::size_t lists = CountAtOrBefore(file_->root_.labels, bound, skip_bytes);
  if (lists == 0) return false;
  TF_TRY(Load(lists - 1));
  // The first label is the root's, so it counts even if that part of the others is out of order.
  piece_ = std::max<std::size_t>(CountAtOrBefore(list_->labels, bound, skip_bytes), 1) - 1;
  return true;
}

Result<bool> PieceCursor::Next() {
  if (list_ != nullptr && piece_ + 1 < list_->labels.size()) {
    ++piece_;
    return true;
  }
  const std::size_t list = list_number_ ? *list_number_ + 1 : 0;
  if (list == file_->root_.labels.size()) return false;
  TF_TRY(Load(list));
  piece_ = 0;
  return true;
}

Result<bool> PieceCursor::Previous() {
  if (piece_ == 0) {
    if (list_number_.value_or(0) == 0) return false;
    TF_TRY(Load(*list_number_ - 1));
    piece_ = list_->labels.size();
  }
  --piece_;
  return true;
}

}  // namespace tallyfold::sealed
