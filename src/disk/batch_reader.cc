#include "disk/batch_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <list>
#include <system_error>
#include <utility>

namespace tallyfold {
namespace {

constexpr std::size_t kIdleQueues = 32;

}  // namespace

std::unique_ptr<ReadQueue> BatchReader::Open(QueueUse use) {
  const std::lock_guard lock(mutex_);
  for (Interface& interface : interfaces_) {
    if (interface.refused) continue;
    OpenedQueue opened = interface.open(use);
    if (opened.queue) return std::move(opened.queue);
    interface.refused = opened.refused();
  }
  return nullptr;
}

std::unique_ptr<ReadQueue> BatchReader::Borrow() {
  if (const std::lock_guard lock(mutex_); !idle_.empty()) {
    std::unique_ptr<ReadQueue> queue = std::move(idle_.back());
    idle_.pop_back();
    return queue;
  }
  return Open(QueueUse::kAnyThread);
}

ReadingThread* BatchReader::ThreadOf(std::uint64_t device) {
  const std::lock_guard lock(mutex_);
  try {
    return &threads_.try_emplace(device, [this] { return Open(QueueUse::kThisThread); })
                .first->second;
  } catch (const std::system_error&) {
    return nullptr;
  }
}

void BatchReader::Read(std::span<QueuedRead> transfers) {
  if (transfers.size() <= kReadsInFlight) return ReadOnThisThread(transfers);
  std::list<std::pair<ReadingThread*, ReadingThread::Batch>> begun;
  while (!transfers.empty()) {
    const std::uint64_t device = transfers.front().device;
    const auto other = std::ranges::find_if(
        transfers, [&](const QueuedRead& one) { return one.device != device; });
    const std::span own(transfers.begin(), other);
    transfers = {other, transfers.end()};
    if (ReadingThread* const thread = ThreadOf(device)) {
      begun.emplace_back().first = thread;
      begun.back().second.transfers = own;
      thread->Begin(begun.back().second);
    } else {
      ReadOnThisThread(own);
    }
  }
  for (auto& [thread, batch] : begun) thread->Await(batch);
}

void BatchReader::ReadOnThisThread(std::span<QueuedRead> transfers) {
  if (transfers.size() < 2) return;
  std::unique_ptr<ReadQueue> queue = Borrow();
  if (!queue) return;

  ++batches_;
  std::size_t started = 0;
  std::size_t in_flight = 0;
  while (started < transfers.size() || in_flight > 0) {
    // The batches under way share one bound on the requests in flight.
    const std::size_t share = std::max<std::size_t>(1, kReadsInFlight / batches_);
    for (; started < transfers.size() && in_flight < share; ++in_flight) {
      queue->Queue(transfers[started++]);
    }
    // Waking for a quarter at a time keeps the device busy with few system calls.
    const bool all_started = started == transfers.size();
    in_flight -=
        queue->Complete(all_started ? in_flight : (in_flight + 3) / 4, ReadQueue::Wait::kLong);
  }
  --batches_;

  const std::lock_guard lock(mutex_);
  if (idle_.size() < kIdleQueues) idle_.push_back(std::move(queue));
}

void LogHowReadsAreBatched(Runtime& runtime) {
  const auto reason = [](const OpenedQueue& opened) {
    return std::generic_category().message(opened.error);
  };
  const OpenedQueue uring = OpenUringQueue();
  if (uring.queue) return;
  const OpenedQueue aio = OpenAioQueue();
  if (aio.queue) {
    runtime.Log(Severity::kInfo,
                fmt::format("io_uring is unavailable ({}), so reads use Linux AIO", reason(uring)));
  } else {
    runtime.Log(Severity::kWarning,
                fmt::format("io_uring ({}) and Linux AIO ({}) are both unavailable, so reads "
                            "from the disk go one at a time, and are several times slower",
                            reason(uring), reason(aio)));
  }
}

}  // namespace tallyfold
