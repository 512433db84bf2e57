#pragma once

// Answers requests for chunks before their askers give up, however slow the disk is. A chunk is cut
// to what can be read in about half a second, a request that has waited too long is refused unread,
// and a reply that came late all the same is kept for the next to ask.

#include <cstddef>
#include <mutex>
#include <optional>
#include <string>

#include "sync/engine_source.h"
#include "sync/throttle.h"

namespace tallyfold {

// Any thread may call it.
class ChunkServer {
 public:
  ChunkServer(const Engine& engine, EngineSource& source, Throttle& throttle, Runtime& runtime)
      : engine_(engine), source_(source), throttle_(throttle), runtime_(runtime) {}

  Result<std::string> Serve(const ChunkRequest& request);

 private:
  struct LateReply {
    Header header;  // A version's number may be used again.
    Prefix asked;
    std::size_t limit_bytes = 0;
    std::string bytes;
  };

  Result<Chunk> ReadInTime(const ChunkRequest& request);
  std::optional<std::string> TakeLateReply(const Header& header, const ChunkRequest& request);

  const Engine& engine_;
  EngineSource& source_;
  Throttle& throttle_;
  Runtime& runtime_;

  std::mutex mutex_;              // Guards everything below.
  std::size_t least_length_ = 0;  // A chunk of a shorter prefix is likely to take too long.
  Time measure_at_ = Time::min();
  std::optional<LateReply> late_;
};

}  // namespace tallyfold
