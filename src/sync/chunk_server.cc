#include "sync/chunk_server.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "base/check.h"
#include "sync/wire.h"

namespace tallyfold {
namespace {

// An asker's first timeout is 4 seconds by default.
constexpr Duration kChunkTime = std::chrono::milliseconds(500);
constexpr Duration kLongestWait = std::chrono::seconds(2);
constexpr Duration kLate = std::chrono::seconds(3);
constexpr Duration kMeasureLasts = std::chrono::seconds(10);
// A smaller chunk costs no less, since its proof takes reads too.
constexpr std::uint64_t kFewestKeys = 32;
// A quick read may only have been lucky with the cache.
constexpr double kMostBitsWider = 4;

// The prefix length at which a read like this one would just fit the time.
std::size_t FittingLength(std::size_t length, Duration took) {
  const double ratio = std::chrono::duration<double>(took) / kChunkTime;
  const double more_bits = std::max(std::ceil(std::log2(ratio)), -kMostBitsWider);
  return static_cast<std::size_t>(std::max(static_cast<double>(length) + more_bits, 0.0));
}

}  // namespace

Result<std::string> ChunkServer::Serve(const ChunkRequest& request) {
  const Time asked = runtime_.Now();
  TF_ASSIGN(const Header header, engine_.HeaderAt(request.version));
  if (std::optional<std::string> kept = TakeLateReply(header, request)) return *std::move(kept);
  const auto read = [&]() -> Result<std::string> {
    // The read that this one waited for may have been of the same chunk.
    if (std::optional<std::string> kept = TakeLateReply(header, request)) return *std::move(kept);
    TF_ASSIGN(const Chunk chunk, ReadInTime(request));
    std::string reply = wire::Encode(chunk);
    if (runtime_.Now() >= asked + kLate) {
      const std::lock_guard lock(mutex_);
      late_ = {header, request.prefix, request.limit_bytes, reply};
    }
    return reply;
  };
  return throttle_.Run(read, asked + kLongestWait);
}

std::optional<std::string> ChunkServer::TakeLateReply(const Header& header,
                                                      const ChunkRequest& request) {
  const std::lock_guard lock(mutex_);
  if (!late_ || late_->header != header || late_->asked != request.prefix ||
      late_->limit_bytes > request.limit_bytes) {
    return std::nullopt;
  }
  return std::exchange(late_, std::nullopt)->bytes;
}

// With no recent measure it begins with the smallest chunk, and widens that while reads are quick.
Result<Chunk> ChunkServer::ReadInTime(const ChunkRequest& request) {
  const std::size_t longest = std::bit_width(engine_.statistics().key_count / (2 * kFewestKeys));
  std::unique_lock lock(mutex_);
  const bool measures = runtime_.Now() >= measure_at_;
  std::size_t length = measures ? longest : std::min(least_length_, longest);
  while (true) {
    lock.unlock();
    const Time began = runtime_.Now();
    TF_ASSIGN(Chunk chunk, source_.ReadNarrowChunk(request, length));
    const Time ended = runtime_.Now();
    const std::size_t got = chunk.prefix.length;
    const std::size_t fitting = FittingLength(got, ended - began);
    const bool cut_for_time = got == length && got > request.prefix.length;

    lock.lock();
    // A chunk that was small for another reason says little about larger ones, unless it was slow.
    least_length_ = fitting > got ? fitting : std::min(fitting, length);
    measure_at_ = ended + kMeasureLasts;
    if (!measures || !cut_for_time || fitting + 1 >= got) return chunk;
    length = fitting;
  }
}

}  // namespace tallyfold
