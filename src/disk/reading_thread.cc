#include "disk/reading_thread.h"

#include <pthread.h>

#include <utility>

#include "base/allocator.h"
#include "base/time_slice.h"

namespace tallyfold {

ReadingThread::ReadingThread(std::function<std::unique_ptr<ReadQueue>()> open_queue)
    : open_queue_(std::move(open_queue)), thread_([this] { Run(); }) {}

ReadingThread::~ReadingThread() {
  const std::lock_guard lock(mutex_);
  stopping_ = true;
  has_work_.notify_one();
}

void ReadingThread::Begin(Batch& batch) {
  const std::lock_guard lock(mutex_);
  batches_.push_back(&batch);
  has_work_.notify_one();
}

void ReadingThread::Await(Batch& batch) {
  std::unique_lock lock(mutex_);
  batch.is_done.wait(lock, [&] { return batch.done; });
}

void ReadingThread::Run() {
  pthread_setname_np(pthread_self(), "reader");
  KeepStackInSmallPages();
  // The device's queue is empty within a millisecond of this thread's last turn.
  SetTimeSlice(TimeSlice::kShort);
  std::unique_ptr<ReadQueue> queue;
  std::size_t in_flight = 0;
  std::unique_lock lock(mutex_);
  while (true) {
    has_work_.wait(lock, [this] { return stopping_ || !batches_.empty(); });
    if (batches_.empty()) return;
    if (queue == nullptr) queue = open_queue_();
    for (Batch* batch : batches_) {
      for (; queue != nullptr && batch->started < batch->transfers.size() &&
             in_flight < kReadsInFlight;
           ++in_flight) {
        QueuedRead& transfer = batch->transfers[batch->started++];
        transfer.ended = &batch->ended;
        queue->Queue(transfer);
      }
    }
    if (queue != nullptr) {
      // Each read that ends makes room for another at once, which keeps the queue full.
      // While there is room, one slow read must not keep a new batch out.
      const bool is_full = in_flight == kReadsInFlight;
      lock.unlock();
      in_flight -= queue->Complete(1, is_full ? ReadQueue::Wait::kLong : ReadQueue::Wait::kBrief);
      lock.lock();
    }
    std::erase_if(batches_, [&](Batch* batch) {
      if (queue != nullptr && batch->ended < batch->transfers.size()) return false;
      batch->done = true;
      batch->is_done.notify_one();
      return true;
    });
  }
}

}  // namespace tallyfold
