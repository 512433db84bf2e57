#pragma once

// The kernel's two ways to keep many reads in flight for one thread.

#include <cstddef>
#include <cstdint>
#include <memory>

namespace tallyfold {

// Deeper queues only add waiting, and on some devices they lower the rate as well.
inline constexpr std::size_t kReadsInFlight = 128;

struct QueuedRead {
  int descriptor = -1;
  std::uint64_t offset = 0;
  char* bytes = nullptr;
  std::size_t length = 0;
  std::uint64_t device = 0;
  // Bytes read, or a negated errno. It stays 0 if the read was not tried.
  std::int64_t outcome = 0;
  std::size_t* ended = nullptr;  // If set, Complete adds one to it when the read has ended.
};

// One thread at a time may call it.
class ReadQueue {
 public:
  virtual ~ReadQueue() = default;

  // Takes up to kReadsInFlight that have not ended. The kernel may read less than was asked.
  virtual void Queue(QueuedRead& transfer) = 0;
  // Submits what is queued, waits for about `wanted` transfers to end, and says how many did.
  // A brief wait ends after a few milliseconds in any case, and needs a queue that is not full.
  enum class Wait : std::uint8_t { kLong, kBrief };
  virtual std::size_t Complete(std::size_t wanted, Wait wait) = 0;
};

struct OpenedQueue {
  std::unique_ptr<ReadQueue> queue;  // Null on failure.
  int error = 0;                     // An errno.

  // A lack of memory or descriptors may pass. A kernel or a sandbox that says no will not.
  bool refused() const;
};

// A queue that only the thread that opened it will use can be quicker.
enum class QueueUse : std::uint8_t { kAnyThread, kThisThread };

OpenedQueue OpenUringQueue(QueueUse use = QueueUse::kAnyThread);
// Linux's older interface, which sandboxes allow. Only direct reads overlap in it.
OpenedQueue OpenAioQueue(QueueUse use = QueueUse::kAnyThread);

}  // namespace tallyfold
