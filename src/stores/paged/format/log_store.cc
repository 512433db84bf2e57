#include "stores/paged/format/log_store.h"

#include <algorithm>

#include "base/aligned_buffer.h"
#include "base/check.h"

namespace tallyfold::paged {
namespace {

// Pruning frees whole segments, and there are 17 of these logs, so theirs are shorter.
constexpr std::uint64_t kSegmentDivisor = 4;
constexpr std::uint64_t kMemoryPerCachedByte = 2048;

}  // namespace

LogStore::LogStore(const StateOptions& options, std::string_view name)
    : log_(*options.disk,
           {.directory = options.directory_of(name),
            .ledger = options.ledger,
            .store = std::string(name),
            .segment_bytes = RoundUp(options.tuning.segment_bytes / kSegmentDivisor, kPageBytes),
            .cache_bytes = options.memory_bytes / kMemoryPerCachedByte,
            .horizon = options.horizon_of(name),
            .on_rebuilt = options.read_only ? nullptr : options.on_damage}),
      floor_(name == kMerkleStore ? options.floor : std::nullopt) {}

Result<Frame> FrameStream::Next() {
  if (!scanner_) {
    TF_ASSIGN(const FrameInfo first, log_.Find(first_));
    scanner_.emplace(log_, first.position, read_bytes_);
  }
  TF_ASSIGN(std::optional<Frame> frame, scanner_->Next());
  if (!frame) return Error(Code::kCorrupt, "the log of {} ends too soon", log_.options().store);
  return *std::move(frame);
}

}  // namespace tallyfold::paged
