#include "stores/paged/cache/loans.h"

#include <algorithm>

#include "base/allocator.h"

namespace tallyfold::paged {
namespace {

// A tree is locked while it gives up this much, which takes about a millisecond. The shards take
// turns, because a thread that took the same lock again at once would keep the writer out.
constexpr std::size_t kStepBytes = 64 << 10;
constexpr std::size_t kStepsPerRelease = 4;

}  // namespace

void SetLoans(Shards shards, std::uint64_t total_bytes) {
  const std::size_t wanted_bytes = total_bytes / shards.size();
  std::size_t bytes = shards.front()->tree().summary().loan_bytes;
  const bool shrinks = wanted_bytes < bytes;
  for (std::size_t step = 1; bytes != wanted_bytes; ++step) {
    bytes = std::max(wanted_bytes, bytes - std::min(bytes, kStepBytes));
    for (const auto& shard : shards) shard->tree().SetLoan(bytes);
    if (shrinks && (bytes == wanted_bytes || step % kStepsPerRelease == 0)) {
      for (const auto& shard : shards) shard->tree().ReleaseFreeMemory();
    }
  }
  if (shrinks) PurgeFreedPages();
}

}  // namespace tallyfold::paged
