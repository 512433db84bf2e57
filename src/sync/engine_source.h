#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <string>

#include "sync/reply_room.h"
#include "sync/source.h"

namespace tallyfold {

// Reads from an engine in this process, which must outlive it. It holds no leases: the sync server
// does that around it, and a stopped node's directory needs none.
class EngineSource final : public Source {
 public:
  // With a room, it refuses a version that would not fit.
  EngineSource(std::string name, const Engine& engine, std::optional<ReplyRoom> room = std::nullopt)
      : name_(std::move(name)), engine_(engine), room_(room) {}

  std::string name() const override { return name_; }
  Result<Offer> Describe(Duration timeout) override;
  Result<SnapshotHead> Lease(const VersionRequest& request, Duration timeout) override;
  Status Release(Version version, Duration timeout) override;
  Result<Chunk> ReadChunk(const ChunkRequest& request, Duration timeout) override;
  Result<HistoryBatch> ReadHistory(const HistoryRequest& request, Duration timeout) override;
  Result<AnchoredRecords> ReadRecords(const VersionRequest& request, Duration timeout) override;
  Result<ByteList> ReadShardRoots(const RootsRequest& request, Duration timeout) override;
  Result<sealed::Excerpt> ReadExcerpt(const sealed::ExcerptRequest& request,
                                      Duration timeout) override;
  Result<std::string> ReadMarks(const sealed::MarksRequest& request, Duration timeout) override;
  Result<std::string> ReadLandmarks(Version anchor, Duration /*timeout*/) override {
    return engine_.ExportLandmarks(anchor);
  }

  // As ReadChunk, but for a prefix of `least_length` or longer, where the tree is that deep.
  Result<Chunk> ReadNarrowChunk(const ChunkRequest& request, std::size_t least_length);
  // As ReadHistory, but the batch also ends once `out_of_time` says so.
  Result<HistoryBatch> ReadHistoryUntil(const HistoryRequest& request,
                                        const std::function<bool()>& out_of_time);

 private:
  // The prefix length at which a chunk is likely to fit.
  std::size_t LikelyLength(std::size_t limit_bytes);
  void Learn(const Chunk& chunk);
  Status CheckRoomFor(const Snapshot& version) const;

  const std::string name_;
  const Engine& engine_;
  const std::optional<ReplyRoom> room_;
  // An estimate of the whole state's EntryBytes, from the chunks read so far.
  std::atomic<double> state_bytes_ = 0;
};

}  // namespace tallyfold
