#include "disk/read_queue.h"

#include <liburing.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cerrno>
#include <span>

#include "base/check.h"

namespace tallyfold {
namespace {

// A request that would block, as behind an append to its file, takes a kernel thread. Without a
// bound each caller may keep a hundred.
constexpr unsigned kKernelThreads = 4;
constexpr std::size_t kLargestTransferBytes = std::size_t{1} << 30;
constexpr long kBriefWaitNanoseconds = 2'000'000;

void End(QueuedRead& transfer, std::int64_t outcome) {
  transfer.outcome = outcome;
  if (transfer.ended != nullptr) ++*transfer.ended;
}

class UringQueue final : public ReadQueue {
 public:
  explicit UringQueue(unsigned flags)
      : error_(-io_uring_queue_init(kReadsInFlight, &ring_, flags)) {
    // A kernel too old to know this bound runs without it.
    std::array<unsigned, 2> most = {kKernelThreads, kKernelThreads};
    if (error_ == 0) io_uring_register_iowq_max_workers(&ring_, most.data());
  }
  UringQueue(const UringQueue&) = delete;
  UringQueue& operator=(const UringQueue&) = delete;
  ~UringQueue() override {
    if (error_ == 0) io_uring_queue_exit(&ring_);
  }

  int error() const { return error_; }
  int TryWaiting() const {
    return syscall(SYS_io_uring_enter, ring_.ring_fd, 0, 0, 0, nullptr, 0) < 0 ? errno : 0;
  }

  void Queue(QueuedRead& transfer) override {
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    TF_CHECK(entry != nullptr);
    const auto length = static_cast<unsigned>(std::min(transfer.length, kLargestTransferBytes));
    io_uring_prep_read(entry, transfer.descriptor, transfer.bytes, length, transfer.offset);
    io_uring_sqe_set_data(entry, &transfer);
  }

  std::size_t Complete(std::size_t wanted, Wait wait) override {
    __kernel_timespec brief{.tv_nsec = kBriefWaitNanoseconds};
    io_uring_cqe* first = nullptr;
    const int outcome = wait == Wait::kLong ? io_uring_submit_and_wait(&ring_, wanted)
                                            : io_uring_submit_and_wait_timeout(
                                                  &ring_, &first, wanted, &brief, nullptr);
    // The kernel still owns the buffers, so there is no safe way to give up.
    TF_CHECK(outcome >= 0 || outcome == -EINTR || outcome == -EAGAIN || outcome == -EBUSY ||
             outcome == -ENOMEM || outcome == -ETIME);
    std::size_t ended = 0;
    for (io_uring_cqe* entry = nullptr; io_uring_peek_cqe(&ring_, &entry) == 0; ++ended) {
      End(*static_cast<QueuedRead*>(io_uring_cqe_get_data(entry)), entry->res);
      io_uring_cqe_seen(&ring_, entry);
    }
    return ended;
  }

 private:
  io_uring ring_{};
  const int error_;
};

// These four system calls are all that libaio wraps, so embedders are spared that library.
class AioQueue final : public ReadQueue {
 public:
  AioQueue() : error_(syscall(SYS_io_setup, kReadsInFlight, &context_) == 0 ? 0 : errno) {}
  AioQueue(const AioQueue&) = delete;
  AioQueue& operator=(const AioQueue&) = delete;
  ~AioQueue() override {
    if (error_ == 0) syscall(SYS_io_destroy, context_);
  }

  int error() const { return error_; }
  int TryWaiting() {
    timespec no_time{};
    return syscall(SYS_io_getevents, context_, 0, 1, events_.data(), &no_time) < 0 ? errno : 0;
  }

  void Queue(QueuedRead& transfer) override {
    TF_CHECK(queued_ < kReadsInFlight);
    iocb& request = requests_[queued_];
    request = {};
    request.aio_data = reinterpret_cast<std::uintptr_t>(&transfer);
    request.aio_lio_opcode = IOCB_CMD_PREAD;
    request.aio_fildes = transfer.descriptor;
    request.aio_buf = reinterpret_cast<std::uintptr_t>(transfer.bytes);
    request.aio_nbytes = std::min(transfer.length, kLargestTransferBytes);
    request.aio_offset = static_cast<std::int64_t>(transfer.offset);
    pointers_[queued_++] = &request;
  }

  std::size_t Complete(std::size_t wanted, Wait wait) override {
    std::size_t rejected = 0;
    for (std::size_t next = 0; next < queued_;) {
      const long taken = syscall(SYS_io_submit, context_, queued_ - next, &pointers_[next]);
      // A failure is that of the first request alone.
      if (taken <= 0) {
        ++rejected;
        End(*std::bit_cast<QueuedRead*>(pointers_[next]->aio_data), 0);
      }
      next += std::max(taken, 1L);
    }
    queued_ = 0;

    timespec brief{.tv_nsec = kBriefWaitNanoseconds};
    const long ended =
        syscall(SYS_io_getevents, context_, wanted - std::min(wanted, rejected), events_.size(),
                events_.data(), wait == Wait::kLong ? nullptr : &brief);
    // The kernel still owns the buffers, so there is no safe way to give up.
    TF_CHECK(ended >= 0 || errno == EINTR);
    const std::span events(events_.data(), std::max(ended, 0L));
    for (const io_event& event : events) {
      End(*std::bit_cast<QueuedRead*>(event.data), event.res);
    }
    return rejected + events.size();
  }

 private:
  aio_context_t context_ = 0;
  const int error_;
  // The kernel copies a request when it takes it.
  std::array<iocb, kReadsInFlight> requests_{};
  std::array<iocb*, kReadsInFlight> pointers_{};
  std::size_t queued_ = 0;
  std::array<io_event, kReadsInFlight> events_{};
};

template <typename Queue>
OpenedQueue Checked(std::unique_ptr<Queue> queue) {
  if (queue->error() != 0) return {.error = queue->error()};
  // A sandbox may refuse only that call, and once reads are in flight it is too late to learn so.
  if (const int error = queue->TryWaiting(); error != 0 && error != EINTR) return {.error = error};
  return {std::move(queue)};
}

}  // namespace

bool OpenedQueue::refused() const { return error == ENOSYS || error == EPERM || error == EACCES; }

OpenedQueue OpenUringQueue(QueueUse use) {
  if (use == QueueUse::kThisThread) {
    // Completions then wait for the thread to ask, and do not interrupt it. That needs Linux 6.1.
    constexpr unsigned kFlags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN;
    OpenedQueue opened = Checked(std::make_unique<UringQueue>(kFlags));
    if (opened.error != EINVAL) return opened;
  }
  return Checked(std::make_unique<UringQueue>(0));
}

OpenedQueue OpenAioQueue(QueueUse /*use*/) { return Checked(std::make_unique<AioQueue>()); }

}  // namespace tallyfold
