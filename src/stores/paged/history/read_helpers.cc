#include "stores/paged/history/read_helpers.h"

#include <algorithm>

#include "base/worker_pool.h"

namespace tallyfold::paged {
namespace {

constexpr std::size_t kItemsPerThread = 12;
constexpr std::size_t kMostThreadsPerRead = 7;
constexpr std::uint64_t kMostThreads = 28;
constexpr std::uint64_t kMemoryPerThread = 16 << 20;

}  // namespace

ReadHelpers::ReadHelpers(const StateOptions& options)
    : runtime_(*options.runtime),
      spare_threads_(
          std::clamp<std::uint64_t>(options.memory_bytes / kMemoryPerThread, 1, kMostThreads)) {}

Status ReadHelpers::TryEach(std::size_t count, std::size_t items,
                            const std::function<Status(std::size_t)>& body) {
  std::unique_lock lock(mutex_);
  const std::size_t threads =
      std::min({items / kItemsPerThread, kMostThreadsPerRead, spare_threads_});
  spare_threads_ -= threads;
  lock.unlock();
  Status status = WorkerPool(runtime_, "read-helper", threads + 1).TryEach(count, body);
  lock.lock();
  spare_threads_ += threads;
  return status;
}

}  // namespace tallyfold::paged
