#include "disk/ring_pool.h"

#include <liburing.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "base/check.h"

namespace tallyfold {
namespace {

// Deeper queues only add waiting, and on some devices they lower the rate as well.
constexpr std::size_t kRequestsInFlight = 128;
// A request that would block, as behind an append to its file, takes a kernel thread. Without a
// bound each caller may keep a hundred.
constexpr unsigned kKernelThreads = 4;
constexpr std::size_t kIdleRings = 32;
constexpr std::size_t kLargestTransferBytes = std::size_t{1} << 30;

}  // namespace

class RingPool::Ring {
 public:
  Ring() : error_(-io_uring_queue_init(kRequestsInFlight, &ring_, 0)) {
    // A kernel too old to know this bound runs without it.
    std::array<unsigned, 2> most = {kKernelThreads, kKernelThreads};
    if (error_ == 0) io_uring_register_iowq_max_workers(&ring_, most.data());
  }
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  ~Ring() {
    if (error_ == 0) io_uring_queue_exit(&ring_);
  }

  int error() const { return error_; }

  void Queue(Transfer& transfer) {
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    TF_CHECK(entry != nullptr);
    const auto length = static_cast<unsigned>(std::min(transfer.length, kLargestTransferBytes));
    io_uring_prep_read(entry, transfer.descriptor, transfer.bytes, length, transfer.offset);
    io_uring_sqe_set_data(entry, &transfer);
  }

  // Submits what is queued, waits for about `wanted` transfers to end, and says how many did.
  std::size_t Complete(std::size_t wanted) {
    const int outcome = io_uring_submit_and_wait(&ring_, static_cast<unsigned>(wanted));
    // The kernel still owns the buffers, so there is no safe way to give up.
    TF_CHECK(outcome >= 0 || outcome == -EINTR || outcome == -EAGAIN || outcome == -EBUSY ||
             outcome == -ENOMEM);
    std::size_t ended = 0;
    for (io_uring_cqe* entry = nullptr; io_uring_peek_cqe(&ring_, &entry) == 0; ++ended) {
      static_cast<Transfer*>(io_uring_cqe_get_data(entry))->outcome = entry->res;
      io_uring_cqe_seen(&ring_, entry);
    }
    return ended;
  }

 private:
  io_uring ring_{};
  const int error_;
};

RingPool::RingPool() = default;
RingPool::~RingPool() = default;

std::unique_ptr<RingPool::Ring> RingPool::Borrow() {
  const std::lock_guard lock(mutex_);
  if (refused_) return nullptr;
  if (!idle_.empty()) {
    std::unique_ptr<Ring> ring = std::move(idle_.back());
    idle_.pop_back();
    return ring;
  }
  auto ring = std::make_unique<Ring>();
  if (ring->error() == 0) return ring;
  // A lack of memory or descriptors may pass. A kernel or a sandbox that says no will not.
  refused_ = ring->error() == ENOSYS || ring->error() == EPERM;
  return nullptr;
}

void RingPool::Read(std::span<Transfer> transfers) {
  if (transfers.size() < 2) return;
  std::unique_ptr<Ring> ring = Borrow();
  if (!ring) return;

  ++batches_;
  std::size_t started = 0;
  std::size_t in_flight = 0;
  while (started < transfers.size() || in_flight > 0) {
    // Equal shares keep a client's few reads from queueing behind a block's thousands.
    const std::size_t share = std::max<std::size_t>(1, kRequestsInFlight / batches_);
    for (; started < transfers.size() && in_flight < share; ++in_flight) {
      ring->Queue(transfers[started++]);
    }
    // Waking for a quarter at a time keeps the device busy with few system calls.
    const bool all_started = started == transfers.size();
    in_flight -= ring->Complete(all_started ? in_flight : (in_flight + 3) / 4);
  }
  --batches_;

  const std::lock_guard lock(mutex_);
  if (idle_.size() < kIdleRings) idle_.push_back(std::move(ring));
}

}  // namespace tallyfold
