#pragma once

// The content of a sealed file: pieces in ascending order of a label, and a two-level index of
// them. A label says where its piece starts. All of a file's labels have one length, and order as
// their bytes do.
//
//   content = for each 256 pieces, the pieces and then their list; at the end, the root list
//   list    = for each piece, or in the root for each list: its first label, offset and length
//             (varints)
//
// Writer and reader keep the root in memory, which is about 70 bytes for each 256 pieces. A seek
// reads one list and one piece.
//
// Anyone can make checksums. So a file may also have a digest, which whoever lists it keeps, and to
// which each piece leads by SHA-256. A reader that expects none never meets these hashes:
//
//   after each list   the hash of each of its pieces
//   before the root   for each list, its number of pieces (fixed32) and the hash of it with their
//                     hashes; then the digest, which is of all that, the root's hash and the
//                     description

#include <cstddef>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sealed/file/index_list.h"
#include "sealed/file/piece_cache.h"
#include "sealed/file/sectors.h"

namespace tallyfold::sealed {

// A larger piece is read only once it is known to be wanted.
inline constexpr std::size_t kLargePieceBytes = 64 << 10;

class PieceCursor;

// One thread at a time may call it. After an error the file can only be abandoned.
class PieceWriter {
 public:
  enum class Digest : std::uint8_t { kNone, kKept };
  explicit PieceWriter(SectorWriter file, Digest digest = Digest::kNone)
      : file_(std::move(file)), has_digest_(digest == Digest::kKept) {}

  Status Add(std::string_view label, std::string_view piece);
  // The same for the piece that a cursor stands at, in little memory.
  Status Copy(const PieceCursor& from);
  // As SectorWriter::Finish.
  Status Finish(const Description& description);

 private:
  Status EndPiece(std::string_view label, Extent extent, const Hash& hash);
  Status EndList();

  SectorWriter file_;
  bool has_digest_;
  std::string piece_hashes_;  // Of list_.
  std::string list_hashes_;
  std::string root_;
  std::string list_;
  std::string first_label_;  // Of list_.
  std::size_t list_size_ = 0;
};

// It never changes, and any thread may call it.
class PieceFile {
 public:
  // kMismatch if the file is of another kind.
  static Result<PieceFile> Open(Disk& disk, const Address& address, Kind kind,
                                std::size_t label_bytes);

  // Before any read. A seek that finds its list there takes one read, as a log's record does. The
  // cache must outlive the file.
  void KeepListsIn(PieceCache* cache) { cache_ = cache; }
  // Before any read. From then on, whatever does not lead to this digest is kCorrupt.
  Status Expect(const Hash& digest);
  // What the file says of itself. There is none if it was written without.
  Result<std::optional<Hash>> ReadDigest() const;

  const SectorReader& sectors() const { return *sectors_; }
  // The error for content that passes its checksums and makes no sense.
  Status Blame(const Status& error) const;

 private:
  friend class PieceCursor;
  // What lies before the root, or nothing unless that ends with its own digest.
  Result<std::string> ReadListHashes() const;
  std::shared_ptr<const IndexList> CachedList(std::size_t number) const {
    return cache_ != nullptr ? cache_->Find<IndexList>({identity_, number}) : nullptr;
  }

  std::unique_ptr<SectorReader> sectors_;
  std::size_t label_bytes_ = 0;
  IndexList root_;  // With a digest, each extent takes in the hashes after its list.
  std::vector<std::uint32_t> piece_counts_;
  Identity identity_;
  PieceCache* cache_ = nullptr;
};

// Stands at one piece of a file, which must outlive it. A move that returns false or an error
// leaves it where it was, which at first is nowhere. One thread at a time may call it.
class PieceCursor {
 public:
  // Cursors with the same `decoded` share what their callers make of the pieces.
  explicit PieceCursor(const PieceFile& file, PieceCache* decoded = nullptr)
      : file_(&file), decoded_(decoded) {}

  // Goes to the last piece whose label is at most `bound`. Only as many bytes as `bound` has are
  // compared, from `skip_bytes` on, and that part of the labels must ascend too.
  Result<bool> SeekAtOrBefore(std::string_view bound, std::size_t skip_bytes = 0);
  // From nowhere, this goes to the first piece.
  Result<bool> Next();
  Result<bool> Previous();

  std::string_view label() const { return list_->labels[piece_]; }
  std::uint64_t stored_bytes() const { return list_->extents[piece_].length; }
  // Some bytes within the piece. No digest vouches for them.
  Result<std::string> ReadPart(Extent part) const;
  // All of it in short parts, which are known to be right only once it has returned their hash.
  Result<Hash> Stream(const std::function<Status(std::string_view)>& take = {}) const;
  // From the third of a run of pieces on, it reads ahead by up to a group of sectors.
  Result<std::string> Read();
  // The same for a piece that may well be asked for again.
  Result<std::string> ReadAndKeep();

  // What `decode` makes of the piece that has just been read, unless another caller already has.
  // Every caller still reads it, and so meets damage or an absent volume at once.
  template <typename Decoded>
  Result<std::shared_ptr<const Decoded>> Share(
      const std::function<Result<std::shared_ptr<const Decoded>>()>& decode) const {
    if (decoded_ == nullptr) return decode();
    const PieceCache::Key key{file_->identity_, list_->extents[piece_].offset};
    if (auto known = decoded_->Find<Decoded>(key)) return known;
    Result<std::shared_ptr<const Decoded>> made = decode();
    if (made.ok()) decoded_->Add(key, *made, (*made)->memory_bytes());
    return made;
  }

  struct Seek {
    PieceCursor* cursor;
    std::string bound;
  };
  // Reads what some seeks and their pieces need, in two rounds of parallel reads, and keeps it
  // until the next call. It may move the cursors. What it cannot read is left for each cursor to
  // read, or to report.
  static void Preload(std::span<const Seek> seeks);

 private:
  Status Load(std::size_t list);
  Result<IndexList> ReadList(std::size_t list) const;
  bool IsAhead(Extent extent) const;
  Result<std::string> Fetch(Extent extent) const;

  const PieceFile* file_;
  PieceCache* decoded_;
  std::optional<std::size_t> list_number_;
  std::shared_ptr<const IndexList> list_;
  std::size_t piece_ = 0;
  std::uint64_t run_end_ = 0;  // Where the last piece that was read ends.
  std::size_t run_length_ = 0;
  std::uint64_t ahead_offset_ = 0;
  std::string ahead_;
  std::map<std::uint64_t, std::string> preloaded_;  // By offset. Empty if the read failed.
};

}  // namespace tallyfold::sealed
