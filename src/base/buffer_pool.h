#pragma once

// Memory in huge pages, for direct I/O. A device takes a list of pieces of memory, and a buffer in
// small pages is as many pieces as it has pages. One long request can then fill a device's queue.

#include <cstddef>
#include <map>
#include <mutex>
#include <span>

namespace tallyfold {

// Gives out the lowest place that fits, so that no more pages become resident than are needed at
// once. Where the kernel has no huge page to give, it works in small ones. Any thread may call it.
class BufferPool {
 public:
  // It holds as many whole huge pages as fit in `most_bytes`, or none if it is refused the memory.
  // `huge_page_bytes` is zero, or a multiple of the system's page.
  BufferPool(std::size_t most_bytes, std::size_t huge_page_bytes);
  BufferPool(const BufferPool&) = delete;
  BufferPool& operator=(const BufferPool&) = delete;
  ~BufferPool();

  // Aligned to kPageBytes. Null if there is no room.
  char* Take(std::size_t size_bytes);
  bool Owns(const char* bytes) const;
  // The size is that which was asked for.
  void GiveBack(char* bytes, std::size_t size_bytes);
  // Returns to the kernel each huge page that no buffer lies in.
  void Purge();

 private:
  const std::size_t huge_page_bytes_;
  std::span<char> mapped_;
  std::span<char> usable_;

  std::mutex mutex_;
  // From offset to length. No two touch. Guarded by mutex_.
  std::map<std::size_t, std::size_t> free_;
};

// From now on AlignedBuffers come from one pool for as long as it has room. It is for a process
// that calls PurgeFreedPages before it needs all of its bound, and only the first call counts.
// It does nothing under a small bound, or under a sanitizer, which must see every allocation.
void PoolIoBuffers(std::size_t process_bytes);
// Null until then.
BufferPool* IoBufferPool();

}  // namespace tallyfold
