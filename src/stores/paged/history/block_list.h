#pragma once

// Where the blocks of a base lie. It stays in memory, so that a value takes only one read, and is
// packed to about nine bytes a block: each is told by how it differs from the one before.

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace tallyfold::paged {

struct BaseBlock {
  std::uint64_t first_top;
  std::uint64_t offset : 40;
  std::uint64_t length : 24;
};

// Immutable. Any thread may call it.
class BlockList {
 public:
  // They are in hash order.
  explicit BlockList(std::span<const BaseBlock> blocks);

  std::size_t size() const { return size_; }
  std::uint64_t data_bytes() const { return data_bytes_; }
  std::size_t memory_bytes() const {
    return bytes_.capacity() + groups_.capacity() * sizeof(Group);
  }

  BaseBlock operator[](std::size_t index) const;

  struct Range {
    std::size_t begin = 0;
    std::size_t end = 0;
  };
  // The blocks that may hold a key whose top is from `first` to `last`.
  Range Covering(std::uint64_t first, std::uint64_t last) const;

 private:
  static constexpr std::size_t kGroupBlocks = 16;

  // Decoding can start at each of these.
  struct Group {
    std::uint64_t first_top;
    std::size_t position;  // In bytes_.
  };

  // Decodes the blocks of one group in turn.
  class Cursor;

  // How many blocks start below this top.
  std::size_t CountBelow(std::uint64_t top) const;

  std::size_t size_;
  std::uint64_t data_bytes_ = 0;
  std::vector<Group> groups_;
  std::string bytes_;
};

}  // namespace tallyfold::paged
