#pragma once

// Where snapshots and history come from: a peer, an engine in this process, or a backup. Nothing
// that a source says is believed until sync/checks.h has proved it.

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "merkle/ordered_block.h"
#include "sealed/records/excerpt.h"
#include "sealed/state/marks_piece.h"
#include "tallyfold/engine.h"

namespace tallyfold {

// The map of a source's history.
struct Offer {
  Version floor{};  // It holds every version from this one to the newest.
  Committed newest;
  std::vector<VersionSpan> older;  // What it holds below the floor, oldest first.
  std::vector<Hole> holes;

  HistoryMap map() const;
  std::vector<VersionSpan> spans() const { return map().Readable(); }
};

// A source with more spans, or more holes, tells of its newest.
inline constexpr std::size_t kMostOfferedSpans = 1024;

// An anchor is a version whose header the asker already trusts. Every earlier header is a leaf of
// its accumulator, so a path to that leaf confirms the earlier version. The anchor's own path is
// empty.
using AnchorPath = std::vector<Hash>;

struct VersionRequest {
  Version version{};
  Version anchor{};
};

// What a snapshot holds beside its chunks.
struct SnapshotHead {
  Header header;
  AnchorPath path;
  std::vector<Hash> frontier;
};

// What executing a version produced, for an engine that cannot execute it.
struct AnchoredRecords {
  VersionRecords version;
  AnchorPath path;
};

struct ChunkRequest {
  Version version{};
  Prefix prefix;
  std::size_t limit_bytes = 0;
};

struct HistoryRequest {
  Version after{};
  Version last{};
  Version anchor{};
  std::size_t limit_bytes = 0;
  bool prove_each = false;    // A path for every version, and not only for the batch's last.
  bool with_records = false;  // In place of blocks.
  // If the first version is a large one, the source may give an empty batch instead.
  bool only_small = false;
};

struct RootsRequest {
  Version first{};
  std::size_t count = 0;  // Up to kMaxBatchVersions.
};

struct HistoryVersion {
  Header header;
  BlockPointer block;
  AnchorPath path;
  // If set, there is no block. Records need no execution, so they suit any program's transactions.
  std::shared_ptr<const VersionRecords> records;

  // Of the block's transactions, or of all the records.
  std::size_t content_bytes() const;
  // Roughly the memory that it takes.
  std::size_t bytes() const;
};

inline constexpr std::size_t kMaxBatchVersions = 256;
// A backup may pack several batches into one.
inline constexpr std::size_t kMostPackedVersions = 4096;

// Consecutive versions: one at least, unless the request was for small ones only.
struct HistoryBatch {
  Header parent;
  std::vector<HistoryVersion> versions;

  const HistoryVersion& last() const { return versions.back(); }
  // Roughly the memory that the batch takes.
  std::size_t bytes() const;
};

// Any thread may call a source. A version that it no longer holds is kPruned, and no answer
// within the timeout is kUnavailable.
class Source {
 public:
  virtual ~Source() = default;

  virtual std::string name() const = 0;

  virtual Result<Offer> Describe(Duration timeout) = 0;

  // Takes or renews a lease on a version and the history after it.
  virtual Result<SnapshotHead> Lease(const VersionRequest& request, Duration timeout) = 0;
  virtual Status Release(Version version, Duration timeout) = 0;

  // The source picks the size: it gives the leftmost subtree under the prefix that fits the
  // limit. A backup, whose chunks are already cut, may instead give one that holds the prefix.
  virtual Result<Chunk> ReadChunk(const ChunkRequest& request, Duration timeout) = 0;

  // The first of the versions asked for, and perhaps more. The batch ends once it has reached the
  // limit, so its last block may take it past.
  virtual Result<HistoryBatch> ReadHistory(const HistoryRequest& request, Duration timeout) = 0;

  virtual Result<AnchoredRecords> ReadRecords(const VersionRequest& request, Duration timeout) = 0;
  // As Engine::ShardRoots. A backup has none.
  virtual Result<ByteList> ReadShardRoots(const RootsRequest& /*request*/, Duration /*timeout*/) {
    return Status(Code::kPruned, "this source has no shard roots");
  }
  // As Engine::ExportExcerpt and ExportMarks. A backup has neither.
  virtual Result<sealed::Excerpt> ReadExcerpt(const sealed::ExcerptRequest& /*request*/,
                                              Duration /*timeout*/) {
    return Status(Code::kPruned, "this source has no excerpts");
  }
  virtual Result<std::string> ReadMarks(const sealed::MarksRequest& /*request*/,
                                        Duration /*timeout*/) {
    return Status(Code::kPruned, "this source has no marks");
  }
  // As Engine::ExportLandmarks. A backup has none.
  virtual Result<std::string> ReadLandmarks(Version /*anchor*/, Duration /*timeout*/) {
    return Status(Code::kPruned, "this source has no landmarks");
  }
};

using Sources = std::vector<std::unique_ptr<Source>>;
Sources OneSource(std::unique_ptr<Source> source);

// The bytes of the keys, their hashes and the values.
std::size_t EntryBytes(const EntryList& entries);

}  // namespace tallyfold
