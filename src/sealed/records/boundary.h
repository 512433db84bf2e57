#pragma once

// Headers are not stored. A reader starts from a boundary, and derives them by hashing what follows
// it. These are plain values.

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "merkle/accumulator.h"
#include "merkle/sparse_tree.h"
#include "tallyfold/block.h"
#include "tallyfold/status.h"

namespace tallyfold::sealed {

// No hash covers a shape, so a peer can pass a leaf off as an inner node. Its hash is still right.
// Compare these by their hashes, and take an inner node's shape from what is rebuilt under it.
using ShardRoots = std::array<Subtree, kShardCount>;

// What the root of a shard with one entry is the hash of.
struct OnlyEntry {
  Hash key_hash;
  Hash value_hash;

  Subtree root() const { return Subtree::Leaf(LeafHash(key_hash, value_hash)); }
};
using OnlyEntries = std::array<OnlyEntry, kShardCount>;

// As nodes exchange them: for each shard its shape (byte), and an inner node's hash or a leaf's two
// hashes. A leaf floats, so only those show that it is one, and of which shard.
std::string EncodeShardRoots(const ShardRoots& roots, const OnlyEntries& leaves);
// The roots of the first header, and perhaps of later ones. kCorrupt unless the headers prove them.
Result<std::vector<ShardRoots>> CheckShardRoots(const ByteList& encoded,
                                                std::span<const Header> headers);

using RootVisitor = std::function<void(Version, const ShardRoots&)>;

// What a version adds to its header, apart from its transactions.
struct VersionEnd {
  Hash block;
  ShardRoots shard_roots;
  std::optional<Hash> validators;  // Set if they are not its parent's.

  friend bool operator==(const VersionEnd&, const VersionEnd&) = default;
};

// Consecutive transactions of one version, which may be all of them.
struct Slice {
  Version version{};
  std::uint32_t first_index = 0;
  BlockRecords records;
  std::optional<VersionEnd> end;  // Set if the version has no more.

  std::size_t size() const { return records.transactions.size(); }
  friend bool operator==(const Slice&, const Slice&) = default;
};

// A place in the history: between two versions, or between two transactions of one.
struct Boundary {
  Header header;           // Of the last version that has ended.
  ShardRoots shard_roots;  // Of that version too.
  Frontier frontier;       // With every leaf up to this place.

  // Of the transaction that comes next.
  Version version() const { return Next(header.version); }
  std::uint64_t index() const;
  bool is_between_versions() const { return frontier.size() == header.accumulator_size; }
  // Whether it is between versions, and its header commits to the roots and the frontier.
  bool MatchesHeader() const;
  // The same, but the roots may be left empty. A node has none of the version before its floor.
  bool CanStartFile() const;

  // Moves past a slice that starts here, and returns the accumulator nodes that this completed.
  CompletedNodes Pass(const Slice& slice);
  // Ends the version whose leaves have all been appended to the frontier.
  void EndVersion(const VersionEnd& end);

  friend bool operator==(const Boundary&, const Boundary&) = default;
};

}  // namespace tallyfold::sealed
