#include "stores/paged/format/crown.h"

#include <algorithm>

#include "base/check.h"
#include "base/coding.h"

namespace tallyfold::paged {

Crown::Crown(std::span<const Subtree, kShardCount> shard_roots) {
  std::ranges::copy(shard_roots, nodes_.begin() + kShardCount);
  for (std::size_t node = kShardCount - 1; node > 0; --node) {
    nodes_[node] = Join(nodes_[2 * node], nodes_[2 * node + 1]);
  }
}

// The shapes are packed two bits each, ahead of the hashes that are not empty.
Result<Crown> Crown::Decode(std::string_view frame) {
  Reader reader(frame);
  std::uint32_t shapes = reader.ReadFixed32();
  std::array<Subtree, kShardCount> roots;
  for (Subtree& root : roots) {
    root.shape = static_cast<Subtree::Shape>(shapes % 4);
    shapes /= 4;
    if (root.shape > Subtree::Shape::kInner) reader.Fail();
    if (!root.empty()) root.hash = reader.ReadHash();
  }
  TF_TRY(reader.Finish("a frame of the Merkle store"));
  return Crown(roots);
}

std::string Crown::Encode() const {
  std::uint32_t shapes = 0;
  for (std::size_t index = 0; index < kShardCount; ++index) {
    shapes |= static_cast<std::uint32_t>(shard(index).shape) << (2 * index);
  }
  std::string frame;
  PutFixed32(frame, shapes);
  for (std::size_t index = 0; index < kShardCount; ++index) {
    if (!shard(index).empty()) PutHash(frame, shard(index).hash);
  }
  return frame;
}

}  // namespace tallyfold::paged
