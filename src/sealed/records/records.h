#pragma once

// The records of a range of whole versions, as a sealed file of the pieces of records_piece.h. A
// piece's label is where it starts: the version (fixed64), the transaction's index (fixed32) and
// the accumulator's size (fixed64).
//
// The accumulator's high nodes follow, as in high_nodes.h, though a file is whole without them. The
// piece that holds a node's last leaf gives that node, at any level.
//
// Reads trust the checksums. Records::Prove ties a file to a header, and must have passed before
// anything that was read from it is believed.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/blocking_mutex.h"
#include "base/worker_pool.h"
#include "sealed/file/pieces.h"
#include "sealed/records/excerpt.h"
#include "sealed/records/high_nodes.h"
#include "sealed/records/records_piece.h"

namespace tallyfold::sealed {

// Streams versions to a ".new" name, in the memory of one piece and 32 bytes for each transaction
// of one version. After an error the file can only be abandoned. One thread at a time may call it.
class RecordsWriter {
 public:
  // The file starts after `start`, which must match its header, or this is kMismatch. Tests and
  // benchmarks may ask for pieces smaller than the usual.
  static Result<RecordsWriter> Create(Disk& disk, const Address& address, const Boundary& start,
                                      Compressor& compressor,
                                      std::size_t piece_bytes = kRecordsPieceBytes);

  // Adds the next version. kMismatch unless the records and the roots give exactly this header.
  Status Add(const Header& header, const ShardRoots& shard_roots, const BlockRecords& records);
  // Adds the slice that comes next, which was decoded from a piece. The caller checks `end`.
  Status Add(const Slice& slice);
  // Where the next version, or the next file, starts.
  const Boundary& end() const { return boundary_; }
  std::uint64_t largest_transaction_bytes() const { return description_.largest_transaction_bytes; }
  // The last call, after at least one version. On success the file and its name are durable.
  Result<Description> Finish();

  // They hash and encode what is added from now on, and hold a piece each.
  void ShareWith(WorkerPool* workers) { workers_ = workers; }

 private:
  struct FullPiece {
    std::string label;
    RecordsPieceEncoder encoder;
    std::string bytes;
  };

  // Encodes all that is queued, and writes the pieces that are full.
  Status Flush();
  RecordsWriter(SectorWriter file, const Boundary& start, Compressor& compressor,
                std::size_t piece_bytes);
  bool IsFull() const { return encoder_.plain_bytes() >= piece_bytes_; }
  Status NextPiece();
  Status AddTransactions(const BlockRecords& records);

  PieceWriter pieces_;
  Compressor* compressor_;
  std::size_t piece_bytes_;
  Description description_;
  Boundary boundary_;
  WorkerPool* workers_ = nullptr;
  std::vector<FullPiece> full_;
  RecordsPieceEncoder encoder_;
  std::string label_;  // Of the encoder's piece.
  HighNodes nodes_;
  std::uint64_t version_bytes_ = 0;  // Of the version that was begun last.
};

// The pieces of an excerpt, and where they end.
struct PieceRun {
  ByteList pieces;
  bool passes_last = false;  // They go on after the last version that was asked for.
  std::uint64_t end_leaf = 0;
  bool ends_version = false;
};

// An open file of records, which is read through cursors. It never changes, and any thread may use
// it.
class Records {
 public:
  static Result<Records> Open(Disk& disk, const Address& address, Compressor& compressor);
  void KeepListsIn(PieceCache* cache) { file_.KeepListsIn(cache); }

  const SectorReader& sectors() const { return file_.sectors(); }
  const Description& description() const { return sectors().description(); }

  // Hashes the whole file, through its index. It succeeds only if every version in it leads to the
  // header with this hash, which the caller trusts. `take` sees each slice in order, before the
  // result is known, and its error ends the walk. Workers hold a piece each, and call it together.
  // `sum` gets what AddUp would give it.
  Status Prove(const Hash& last_header, const std::function<Status(const Slice&)>& take,
               WorkerPool* workers = nullptr, KeyedSum* sum = nullptr) const;
  // Sums the pieces of records as they are stored, and the high nodes. kCorrupt unless those are
  // `nodes`.
  Status AddUp(const HighNodes& nodes, KeyedSum& sum) const;
  // Whether it has the shard roots of the version before its first.
  Result<bool> StartsWithRoots() const;
  // A piece stands alone, so it can be part of a longer file as it is. The file's high nodes are
  // added to `nodes`.
  Status CopyPieces(PieceWriter& out, HighNodes& nodes) const;
  // Decodes nothing. A piece with a large transaction comes only as the first.
  Result<PieceRun> CopyExcerpt(const ExcerptRequest& request) const;
  // Hashes nothing. The first version may be the one before the file's.
  Status VisitRoots(Version first, Version last, const RootVisitor& visit) const;

 private:
  friend class RecordsCursor;
  Records(PieceFile file, Compressor& compressor)
      : file_(std::move(file)), compressor_(&compressor) {}
  std::size_t PieceLimitBytes() const;
  Result<RecordsPiece> DecodePiece(
      std::string_view label, std::string_view bytes,
      decltype(&RecordsPiece::Decode) decode = RecordsPiece::Decode) const;

  PieceFile file_;
  Compressor* compressor_;
};

// Reads one file, which must outlive it and stay in place. It keeps the last four pieces,
// so nearby reads cost nothing. What the file does not hold is kNotFound. One thread at a time may
// call it.
class RecordsCursor {
 public:
  // A read may have to hash a large transaction that it does not give. It holds `large_turn`, if
  // there is one, for as long as it has those bytes, so callers need find no memory for them.
  explicit RecordsCursor(const Records& records, BlockingMutex* large_turn = nullptr,
                         PieceCache* decoded = nullptr)
      : records_(&records),
        large_turn_(large_turn),
        pieces_(records.file_, decoded),
        high_nodes_(records.file_) {}

  // Where the file starts. It has the header of the version before its first.
  Result<Boundary> Start();
  // One piece, and no hashing. A piece is decoded whole only when it is asked for a second time.
  Result<StoredTransaction> Transaction(Version version, std::uint32_t index);

  struct Summary {
    Boundary end;  // It has the version's header, shard roots and frontier.
    std::uint64_t transaction_count = 0;
    Header parent;
  };
  // One piece, hashed as far as the version's end. Here and in Read and MostBytes, a file that
  // starts with version 1 gives the genesis too.
  Result<Summary> Summarise(Version version);
  // One piece, hashed as far as the node's last leaf, which must be in this file.
  Result<Hash> Node(AccumulatorNode node);
  // The accumulator just before a leaf of this file.
  Result<Frontier> FrontierBefore(std::uint64_t leaf_index);
  // A bound on the bytes of a version's records, from the index and its first piece.
  Result<std::uint64_t> MostBytes(Version version);
  // A whole version, in the form that nodes exchange.
  Result<VersionRecords> Read(Version version);

 private:
  // Cursors may share it. Its slices are hashed as far as any of them has needed.
  struct Piece {
    const Boundary& StartOf(std::size_t slice) const;
    std::size_t memory_bytes() const;

    std::string label;
    std::vector<Slice> slices;
    std::uint64_t dropped_bytes = 0;  // Of a large last transaction, left empty once it is hashed.

    // The lists have their full sizes from the start, and an item is set only once.
    mutable std::mutex mutex;
    mutable std::size_t hashed_slices = 0;  // Guarded by mutex.
    mutable std::vector<Boundary> starts;
    mutable std::vector<CompletedNodes> completed;
  };

  const Piece& piece() const { return *kept_.front(); }
  const std::vector<Slice>& slices() const { return piece().slices; }
  bool IsGenesis(Version version) const {
    return version == Version{0} && records_->description().first == Version{1};
  }
  // Loads the piece that holds this transaction, or else the version's end. Returns the slice's
  // number.
  Result<std::size_t> Seek(Version version, std::uint32_t index);
  // The same for a leaf, whose slice it also hashes.
  Result<std::size_t> SeekLeaf(std::uint64_t leaf_index);
  Status Load();
  Result<std::string> ReadPiece(std::unique_lock<BlockingMutex>& turn);
  static void DropLargeTransaction(Piece& piece);
  std::uint64_t DroppedFrom(std::size_t slice) const {
    return slice + 1 == slices().size() ? piece().dropped_bytes : 0;
  }
  // Decodes one transaction of the piece that was sought last, and keeps nothing.
  Result<BlockRecords> Skim(Version version, std::uint32_t index);
  // Where a slice of the piece starts. One more than the last slice gives the piece's end.
  const Boundary& StartOf(std::size_t slice);

  const Records* records_;
  BlockingMutex* large_turn_;
  PieceCursor pieces_;
  PieceCursor high_nodes_;
  std::string skimmed_label_;  // Of the piece that last gave one transaction alone.
  bool has_hashed_ = false;
  std::list<std::shared_ptr<const Piece>> kept_;  // The one that was loaded last comes first.
};

}  // namespace tallyfold::sealed
