#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

namespace tallyfold {

// Runs batches of reads through io_uring. Any thread may call it: each batch borrows a
// ring, and the batches under way share one bound on the requests in flight.
class RingPool {
 public:
  struct Transfer {
    int descriptor = -1;
    std::uint64_t offset = 0;
    char* bytes = nullptr;
    std::size_t length = 0;
    // Bytes read, or a negated errno. It stays 0 if the kernel refuses io_uring.
    std::int64_t outcome = 0;
  };

  RingPool();
  ~RingPool();

  // Tries each transfer once, and returns when none is in flight. The caller finishes what is
  // short with plain calls.
  void Read(std::span<Transfer> transfers);

 private:
  class Ring;

  std::unique_ptr<Ring> Borrow();

  std::atomic<std::size_t> batches_ = 0;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Ring>> idle_;  // Guarded by mutex_.
  bool refused_ = false;                     // Guarded by mutex_.
};

}  // namespace tallyfold
