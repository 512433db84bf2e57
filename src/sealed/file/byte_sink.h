#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <string_view>
#include <utility>

namespace tallyfold::sealed {

// Bytes that grow at their end, as a string's do. A transfer takes some fifty short appends to
// encode, and each of these is a comparison and a store. A move leaves the bytes where they are.
class ByteSink {
 public:
  static constexpr std::size_t kLongestVarintBytes = 10;

  ByteSink() = default;
  explicit ByteSink(std::size_t capacity)
      : bytes_(std::make_unique_for_overwrite<char[]>(capacity)), capacity_(capacity) {}
  ByteSink(ByteSink&& other) noexcept { *this = std::move(other); }
  ByteSink& operator=(ByteSink&& other) noexcept {
    bytes_ = std::move(other.bytes_);
    size_ = std::exchange(other.size_, 0);
    capacity_ = std::exchange(other.capacity_, 0);
    return *this;
  }

  std::size_t size() const { return size_; }
  std::size_t capacity() const { return capacity_; }
  std::string_view view() const { return {bytes_.get(), size_}; }
  // It keeps its memory.
  void Clear() { size_ = 0; }
  // So many more bytes will move none.
  void Reserve(std::size_t bytes) {
    if (bytes > capacity_ - size_) Grow(bytes);
  }

  // Adds bytes for the caller to fill.
  char* Extend(std::size_t bytes) {
    Reserve(bytes);
    return bytes_.get() + std::exchange(size_, size_ + bytes);
  }
  void Append(std::string_view bytes) {
    if (!bytes.empty()) std::memcpy(Extend(bytes.size()), bytes.data(), bytes.size());
  }
  // As PutVarint.
  void AppendVarint(std::uint64_t value) {
    Reserve(kLongestVarintBytes);
    char* next = bytes_.get() + size_;
    for (; value >= 0x80; value >>= 7) *next++ = static_cast<char>(value | 0x80);
    *next++ = static_cast<char>(value);
    size_ = next - bytes_.get();
  }

 private:
  // So that the few bytes that follow a large value do not copy it.
  static constexpr std::size_t kSpareBytes = 256;

  [[gnu::noinline]] void Grow(std::size_t bytes) {
    const std::size_t capacity = std::max(2 * capacity_, size_ + bytes + kSpareBytes);
    auto larger = std::make_unique_for_overwrite<char[]>(capacity);
    view().copy(larger.get(), size_);
    bytes_ = std::move(larger);
    capacity_ = capacity;
  }

  std::unique_ptr<char[]> bytes_;
  std::size_t size_ = 0;
  std::size_t capacity_ = 0;
};

}  // namespace tallyfold::sealed
