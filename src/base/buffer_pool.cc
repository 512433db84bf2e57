#include "base/buffer_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <functional>
#include <memory>

#include "base/aligned_buffer.h"
#include "base/allocator.h"
#include "base/check.h"

// Null unless the program runs under a sanitizer that watches allocations.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" [[gnu::weak]] std::size_t __sanitizer_get_current_allocated_bytes();

namespace tallyfold {
namespace {

constexpr std::size_t kProcessBytesPerPoolByte = 32;
// A smaller pool would be full of the pages of one or two blocks.
constexpr std::size_t kLeastPoolBytes = 16 << 20;
constexpr std::size_t kMostPoolBytes = 64 << 20;

// It is never destroyed, since a thread may free a buffer while the process exits.
std::atomic<BufferPool*> io_buffer_pool = nullptr;

}  // namespace

BufferPool::BufferPool(std::size_t most_bytes, std::size_t huge_page_bytes)
    : huge_page_bytes_(huge_page_bytes) {
  if (huge_page_bytes == 0 || most_bytes < huge_page_bytes) return;
  const std::size_t size_bytes = RoundDown(most_bytes, huge_page_bytes);
  std::size_t space_bytes = size_bytes + huge_page_bytes;
  void* start =
      mmap(nullptr, space_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) return;
  mapped_ = {static_cast<char*>(start), space_bytes};
  std::align(huge_page_bytes, size_bytes, start, space_bytes);
  usable_ = {static_cast<char*>(start), size_bytes};
  madvise(start, size_bytes, MADV_HUGEPAGE);
  free_[0] = size_bytes;
}

BufferPool::~BufferPool() {
  if (!mapped_.empty()) munmap(mapped_.data(), mapped_.size());
}

char* BufferPool::Take(std::size_t size_bytes) {
  if (size_bytes == 0 || size_bytes > usable_.size()) return nullptr;
  const std::size_t length = RoundUp(size_bytes, kPageBytes);
  const std::lock_guard lock(mutex_);
  const auto fit =
      std::ranges::find_if(free_, [&](const auto& run) { return run.second >= length; });
  if (fit == free_.end()) return nullptr;
  auto run = free_.extract(fit);
  char* const bytes = usable_.data() + run.key();
  run.key() += length;
  run.mapped() -= length;
  if (run.mapped() > 0) free_.insert(std::move(run));
  return bytes;
}

bool BufferPool::Owns(const char* bytes) const {
  return std::less_equal<const char*>()(usable_.data(), bytes) &&
         std::less<const char*>()(bytes, usable_.data() + usable_.size());
}

void BufferPool::GiveBack(char* bytes, std::size_t size_bytes) {
  TF_CHECK(Owns(bytes));
  const auto offset = static_cast<std::size_t>(bytes - usable_.data());
  // An allocation that is refused purges the pool, so none is made under the lock.
  decltype(free_) given{{offset, RoundUp(size_bytes, kPageBytes)}};
  const std::lock_guard lock(mutex_);
  const auto inserted = free_.insert(given.extract(offset));
  TF_CHECK(inserted.inserted);
  const auto join_with_next = [this](auto run) {
    const auto next = std::next(run);
    if (next == free_.end()) return;
    TF_CHECK(run->first + run->second <= next->first);
    if (run->first + run->second < next->first) return;
    run->second += next->second;
    free_.erase(next);
  };
  join_with_next(inserted.position);
  if (inserted.position != free_.begin()) join_with_next(std::prev(inserted.position));
}

void BufferPool::Purge() {
  const std::lock_guard lock(mutex_);
  for (const auto& [offset, length] : free_) {
    const std::size_t begin = RoundUp(offset, huge_page_bytes_);
    const std::size_t end = RoundDown(offset + length, huge_page_bytes_);
    if (begin < end) madvise(usable_.data() + begin, end - begin, MADV_DONTNEED);
  }
}

void PoolIoBuffers(std::size_t process_bytes) {
  const std::size_t bytes = std::min(process_bytes / kProcessBytesPerPoolByte, kMostPoolBytes);
  if (bytes < kLeastPoolBytes || __sanitizer_get_current_allocated_bytes != nullptr) return;
  static auto* const kPool = new BufferPool(bytes, SystemHugePageBytes());
  io_buffer_pool = kPool;
}

BufferPool* IoBufferPool() { return io_buffer_pool; }

}  // namespace tallyfold
