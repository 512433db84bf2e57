#include "stores/paged/history/block_list.h"

#include <algorithm>

#include "base/coding.h"

// A block is two or three varints: the distance from the top before, unless it is the first of its
// group; twice the bits in which its length differs, plus 1 if it does not follow the block before
// in the file; and in that case its offset.

namespace tallyfold::paged {
namespace {

std::uint64_t EndOf(const BaseBlock& block) { return std::uint64_t{block.offset} + block.length; }

}  // namespace

class BlockList::Cursor {
 public:
  Cursor(const BlockList& list, std::size_t group)
      : reader_(std::string_view(list.bytes_).substr(list.groups_[group].position)),
        block_{.first_top = list.groups_[group].first_top} {
    ReadExtent();
  }

  const BaseBlock& block() const { return block_; }
  void Next() {
    block_.first_top += reader_.ReadVarint();
    ReadExtent();
  }

 private:
  void ReadExtent() {
    const std::uint64_t word = reader_.ReadVarint();
    block_.offset = word % 2 == 1 ? reader_.ReadVarint() : EndOf(block_);
    block_.length ^= word / 2;
  }

  Reader reader_;
  BaseBlock block_;
};

BlockList::BlockList(std::span<const BaseBlock> blocks) : size_(blocks.size()) {
  groups_.reserve((size_ + kGroupBlocks - 1) / kGroupBlocks);
  for (std::size_t i = 0; i < size_; ++i) {
    const BaseBlock& block = blocks[i];
    const bool is_first = i % kGroupBlocks == 0;
    const BaseBlock before = is_first ? BaseBlock{} : blocks[i - 1];
    if (is_first) {
      groups_.push_back({block.first_top, bytes_.size()});
    } else {
      PutVarint(bytes_, block.first_top - before.first_top);
    }
    const bool follows = block.offset == EndOf(before);
    PutVarint(bytes_, 2 * (block.length ^ before.length) + (follows ? 0 : 1));
    if (!follows) PutVarint(bytes_, block.offset);
    data_bytes_ += block.length;
  }
  bytes_.shrink_to_fit();
}

BaseBlock BlockList::operator[](std::size_t index) const {
  Cursor cursor(*this, index / kGroupBlocks);
  for (std::size_t i = 0; i < index % kGroupBlocks; ++i) cursor.Next();
  return cursor.block();
}

std::size_t BlockList::CountBelow(std::uint64_t top) const {
  const std::size_t groups =
      std::ranges::lower_bound(groups_, top, {}, &Group::first_top) - groups_.begin();
  if (groups == 0) return 0;
  const std::size_t end = std::min(size_, groups * kGroupBlocks);
  Cursor cursor(*this, groups - 1);
  for (std::size_t index = (groups - 1) * kGroupBlocks + 1; index < end; ++index) {
    cursor.Next();
    if (cursor.block().first_top >= top) return index;
  }
  return end;
}

// Keys that share all 64 bits may lie on both sides of a block's start.
BlockList::Range BlockList::Covering(std::uint64_t first, std::uint64_t last) const {
  return {.begin = std::max<std::size_t>(CountBelow(first), 1) - 1,
          .end = last == UINT64_MAX ? size_ : CountBelow(last + 1)};
}

}  // namespace tallyfold::paged
