#include "bench/rocksdb/format.h"

#include <span>

#include "base/check.h"
#include "base/coding.h"

namespace tallyfold::rocks {
namespace {

constexpr std::uint8_t kPathEnd = 0x10;
constexpr std::uint8_t kKeyCountTag = 0x11;
constexpr std::uint8_t kProgressTag = 0xff;

std::string VersionKey(Version version, std::uint8_t tag) {
  std::string key;
  PutFixed64(key, Number(version));
  PutByte(key, tag);
  return key;
}

}  // namespace

std::string ProgressKey(Version version) { return VersionKey(version, kProgressTag); }

bool IsProgressKey(std::string_view key) {
  Reader reader(key);
  return ProgressKey(Version{reader.ReadFixed64()}) == key;
}

std::string KeyCountKey(Version version) { return VersionKey(version, kKeyCountTag); }

std::string ChunkKey(const Prefix& prefix) {
  std::string key(1, kChunkTag);
  PutHash(key, prefix.bits);
  PutVarint(key, prefix.length);
  return key;
}

Result<Prefix> DecodeChunkKey(std::string_view key) {
  Reader reader(key);
  reader.ReadByte();
  const Hash bits = reader.ReadHash();
  const std::uint64_t length = reader.ReadVarint();
  if (length > kMaxTreeDepth) reader.Fail();
  TF_TRY(reader.Finish("a chunk's key"));
  return Prefix::Of(bits, length);
}

void PutRecordKey(std::string& out, const RecordId& id) {
  if (id.is_entry()) {
    PutByte(out, kEntryTag);
    PutHash(out, id.path.bits);
    PutFixed64(out, ~Number(id.version));
    return;
  }
  PutFixed64(out, Number(id.version));
  for (std::size_t depth = 0; depth < id.path.length; depth += kNodeBits) {
    PutByte(out, NibbleAt(id.path.bits, depth));
  }
  PutByte(out, kPathEnd);
}

std::string RecordKey(const RecordId& id) {
  std::string key;
  PutRecordKey(key, id);
  return key;
}

Result<RecordId> DecodeEntryKey(std::string_view key) {
  Reader reader(key);
  if (reader.ReadByte() != kEntryTag) reader.Fail();
  const Hash key_hash = reader.ReadHash();
  const Version version{~reader.ReadFixed64()};
  TF_TRY(reader.Finish("an entry's key"));
  return RecordId::Entry(key_hash, version);
}

void PutEntry(std::string& out, const Entry& entry) {
  PutBytes(out, entry.key);
  PutBytes(out, entry.value);
}

Result<Entry> DecodeEntry(std::string_view bytes) {
  Reader reader(bytes);
  const Entry entry{.key = reader.ReadBytes(), .value = reader.ReadBytes()};
  TF_TRY(reader.Finish("a state entry"));
  return entry;
}

Prefix ChildPath(const Prefix& path, std::size_t nibble) {
  TF_CHECK(path.length < kMaxTreeDepth);
  Prefix child = path;
  child.bits.bytes[path.length / 8] |= nibble << (4 - path.length % 8);
  child.length += kNodeBits;
  return child;
}

Subtree Node::Fold(std::size_t first, std::size_t count) const {
  std::array<Subtree, kNodeWidth> level;
  for (std::size_t i = 0; i < count; ++i) level[i] = children[first + i].subtree;
  return JoinLevel(std::span(level).first(count));
}

const Node::Child& Node::FirstChild(std::size_t first) const {
  while (children.at(first).subtree.empty()) ++first;
  return children[first];
}

Node::Child Node::AsChild(Version version) const {
  const Child whole{.subtree = Fold(), .version = version};
  return whole.is_leaf() ? FirstChild() : whole;
}

// Two bits of shape for each child, then the children that are not empty.
void PutNode(std::string& out, const Node& node) {
  std::uint32_t shapes = 0;
  for (std::size_t i = 0; i < kNodeWidth; ++i) {
    shapes |= static_cast<std::uint32_t>(node.children[i].subtree.shape) << (2 * i);
  }
  PutFixed32(out, shapes);
  for (const Node::Child& child : node.children) {
    if (child.subtree.empty()) continue;
    PutVarint(out, Number(child.version));
    PutHash(out, child.subtree.hash);
    if (child.is_leaf()) PutHash(out, child.key_hash);
  }
}

Result<Node> DecodeNode(std::string_view bytes) {
  Reader reader(bytes);
  Node node;
  std::uint32_t shapes = reader.ReadFixed32();
  for (Node::Child& child : node.children) {
    child.subtree.shape = static_cast<Subtree::Shape>(shapes & 3);
    shapes >>= 2;
    if (child.subtree.empty()) continue;
    child.version = Version{reader.ReadVarint()};
    child.subtree.hash = reader.ReadHash();
    if (child.is_leaf()) {
      child.key_hash = reader.ReadHash();
    } else if (!child.is_node()) {
      reader.Fail();
    }
  }
  TF_TRY(reader.Finish("a tree node"));
  return node;
}

}  // namespace tallyfold::rocks
