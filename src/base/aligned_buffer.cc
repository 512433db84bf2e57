#include "base/aligned_buffer.h"

#include <new>

#include "base/buffer_pool.h"

namespace tallyfold {
namespace {

constexpr std::align_val_t kAlignment{kPageBytes};

char* Allocate(std::size_t size) {
  // One page is in one piece wherever it lies.
  BufferPool* const pool = size > kPageBytes ? IoBufferPool() : nullptr;
  char* const pooled = pool != nullptr ? pool->Take(size) : nullptr;
  return pooled != nullptr ? pooled : static_cast<char*>(::operator new(size, kAlignment));
}

}  // namespace

AlignedBuffer::AlignedBuffer(std::size_t size) : bytes_(Allocate(size)), size_(size) {}

AlignedBuffer::~AlignedBuffer() {
  if (BufferPool* const pool = IoBufferPool(); pool != nullptr && pool->Owns(bytes_)) {
    pool->GiveBack(bytes_, size_);
  } else {
    ::operator delete(bytes_, kAlignment);
  }
}

}  // namespace tallyfold
