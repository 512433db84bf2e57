#pragma once

// The keys and values of the RocksDB layout. Versions are 8 bytes big-endian, so keys that start
// with one sort before the lettered keys.
//
//   database   key                                value
//   all        version 0xff                       progress, and the key hashes that it wrote
//   all        'i'                                ledger and store name
//   shard      'c' prefix                         nothing: this chunk is loaded
//   shard      's' key hash, inverted version     the key and its value, or nothing if deleted
//   merkle     version, path nibbles, 0x10        a tree node
//   merkle     version 0x11                       the number of keys
//
// The byte that ends a node's path puts it just after its children, in the order they are made.

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "merkle/sparse_tree.h"
#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold::rocks {

inline constexpr std::string_view kIdentityKey = "i";
inline constexpr char kChunkTag = 'c';
inline constexpr char kEntryTag = 's';

std::string ProgressKey(Version version);
bool IsProgressKey(std::string_view key);
std::string KeyCountKey(Version version);
std::string ChunkKey(const Prefix& prefix);
Result<Prefix> DecodeChunkKey(std::string_view key);

// Names a record that never changes: a tree node, or with a full-length path one key's entry.
struct RecordId {
  Prefix path;
  Version version{};

  static RecordId Entry(const Hash& key_hash, Version version) {
    return {{.bits = key_hash, .length = kMaxTreeDepth}, version};
  }
  static RecordId Root(Version version) { return {{}, version}; }
  bool is_entry() const { return path.length == kMaxTreeDepth; }
};
void PutRecordKey(std::string& out, const RecordId& id);
std::string RecordKey(const RecordId& id);
Result<RecordId> DecodeEntryKey(std::string_view key);

struct Entry {
  std::string_view key;
  std::string_view value;
};
void PutEntry(std::string& out, const Entry& entry);
// The result points into `bytes`, which are not those of a deletion.
Result<Entry> DecodeEntry(std::string_view bytes);

inline constexpr std::size_t kNodeBits = 4;
inline constexpr std::size_t kNodeWidth = 1 << kNodeBits;

// Which child of the node `depth` bits down leads to `hash`.
inline std::size_t NibbleAt(const Hash& hash, std::size_t depth) {
  return (hash.bytes[depth / 8] >> (4 - depth % 8)) & 0xf;
}
Prefix ChildPath(const Prefix& path, std::size_t nibble);

// Four levels of the binary tree. A leaf lies in its parent, and is no node of its own. Every
// version has a root node, and every other node has two leaves or more below it.
struct Node {
  struct Child {
    Subtree subtree;
    Version version{};  // Of the child's node, or of the leaf's entry.
    Hash key_hash;      // Of a leaf.

    bool is_leaf() const { return subtree.shape == Subtree::Shape::kLeaf; }
    bool is_node() const { return subtree.shape == Subtree::Shape::kInner; }
  };

  std::array<Child, kNodeWidth> children;

  // The binary subtree over `count` children, which is a power of two that divides `first`.
  Subtree Fold(std::size_t first = 0, std::size_t count = kNodeWidth) const;
  // The first child from `first` on that is not empty. There must be one.
  const Child& FirstChild(std::size_t first = 0) const;
  // What this node's parent holds for it. The node is stored only if that is a node.
  Child AsChild(Version version) const;
};
void PutNode(std::string& out, const Node& node);
Result<Node> DecodeNode(std::string_view bytes);

}  // namespace tallyfold::rocks
