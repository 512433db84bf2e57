#pragma once

// One shard's marks over a range of versions, as a sealed file of the pieces of marks_piece.h. A
// piece's label is its first version (fixed64).

#include <cstddef>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "sealed/file/columns.h"
#include "sealed/file/keyed_sum.h"
#include "sealed/file/pieces.h"
#include "sealed/records/boundary.h"
#include "sealed/state/marks_piece.h"

namespace tallyfold::sealed {

// Streams marks to a ".new" name, and joins short pieces. After an error the file can only be
// abandoned. One thread at a time may call it.
class MarksWriter {
 public:
  MarksWriter(SectorWriter file, std::size_t piece_bytes)
      : pieces_(std::move(file)), piece_bytes_(piece_bytes) {}

  // Each starts just after the last.
  Status Add(MarksPiece piece);
  // The last call. On success the file and its name are durable.
  Status Finish(const Description& description);

 private:
  Status Flush();

  PieceWriter pieces_;
  std::size_t piece_bytes_;
  std::optional<MarksPiece> pending_;
};

// An open file of marks. It never changes, and any thread may use it.
class Marks {
 public:
  // Hashes do not compress. The compressor is taken so that every kind of file opens alike.
  static Result<Marks> Open(Disk& disk, const Address& address, Compressor& compressor);
  void KeepListsIn(PieceCache* cache) { file_.KeepListsIn(cache); }

  const SectorReader& sectors() const { return file_.sectors(); }
  const Description& description() const { return sectors().description(); }

  // Reads one piece, for one of its versions or the one before them. The result may be empty.
  Result<std::vector<Hash>> At(Version version, PieceCache* decoded = nullptr) const;
  Result<MarksPiece> PieceAt(Version version) const;
  // Oldest first. kCorrupt unless the pieces hold exactly the file's versions.
  // `sum` gets what AddUp would give it.
  Status ForEachPiece(const std::function<Status(MarksPiece)>& take, KeyedSum* sum = nullptr) const;
  // These two take the pieces as they are stored.
  Status CopyPieces(PieceWriter& out) const;
  Status AddUp(KeyedSum& sum) const;

 private:
  explicit Marks(PieceFile file) : file_(std::move(file)) {}
  Result<std::shared_ptr<const MarksPiece>> Find(Version version, PieceCache* decoded) const;
  Result<MarksPiece> DecodePiece(std::string_view label, std::string_view bytes) const;
  Result<MarksPiece> ReadPiece(PieceCursor& cursor, KeyedSum* sum = nullptr) const;

  PieceFile file_;
};

// Gives the trusted roots of each version from `first` to `last`, in order.
using RootSource = std::function<Status(Version first, Version last, const RootVisitor&)>;

// Proves that marks give their shard's root at every version from the floor up. Its files share one
// reading of the roots.
class MarksProof {
 public:
  explicit MarksProof(Version floor) : floor_(floor) {}

  // Reads a file, which need not stay open. Threads may call it together.
  Status Add(const Marks& file, KeyedSum* sum = nullptr);
  // The last call. kCorrupt unless all are right.
  Status Check(const RootSource& roots);

 private:
  // The roots that one piece gives, and the true ones so far, each as a chain of hashes.
  struct Claim {
    std::shared_ptr<const std::string> path;
    std::uint8_t shard = 0;
    Version first{};
    Version last{};
    Hash claimed;
    Hash found;
  };
  // They are in order of their first versions, and leave none out up to `last`.
  static Status CheckClaims(std::span<Claim> claims, Version last, const RootSource& roots);

  const Version floor_;
  std::mutex mutex_;
  std::vector<Claim> claims_;  // Guarded by mutex_.
};

}  // namespace tallyfold::sealed
