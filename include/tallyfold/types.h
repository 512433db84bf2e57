#pragma once

#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tallyfold {

// One ordered block: one commit and one state root. Genesis is version 0.
enum class Version : std::uint64_t {};
// Empty on a node that has never committed.
using CommitPoint = std::optional<Version>;

constexpr std::uint64_t Number(Version version) { return static_cast<std::uint64_t>(version); }
constexpr Version Next(Version version) { return Version{Number(version) + 1}; }
constexpr Version Previous(Version version) { return Version{Number(version) - 1}; }

// A SHA-256 digest. Digests order as their bytes do, which is the state tree's left to right.
struct Hash {
  std::array<std::uint8_t, 32> bytes{};

  std::string_view view() const {
    return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
  }
  // The first 64 bits, with the first bit on top.
  std::uint64_t top() const {
    std::uint64_t word = 0;
    std::memcpy(&word, bytes.data(), sizeof(word));
    return __builtin_bswap64(word);
  }
  bool Bit(std::size_t index) const { return ((bytes[index / 8] >> (7 - index % 8)) & 1) != 0; }

  friend bool operator==(const Hash& a, const Hash& b) {
    return std::memcmp(a.bytes.data(), b.bytes.data(), a.bytes.size()) == 0;
  }
  friend std::strong_ordering operator<=>(const Hash& a, const Hash& b) {
    if (a.top() != b.top()) return a.top() <=> b.top();
    return std::memcmp(a.bytes.data(), b.bytes.data(), a.bytes.size()) <=> 0;
  }
};

// The subtree of all key hashes that start with the first `length` bits of `bits`. The other
// bits are zero.
struct Prefix {
  Hash bits;
  std::uint16_t length = 0;

  // The first `length` bits of `hash`.
  static Prefix Of(const Hash& hash, std::size_t length);
  // The `index`th, from the left, of the 2^length prefixes of a length up to 64.
  static Prefix Nth(std::uint64_t index, std::size_t length);

  bool Contains(const Hash& hash) const { return Of(hash, length).bits == bits; }
  Prefix Child(bool right) const;

  friend auto operator<=>(const Prefix&, const Prefix&) = default;
};

// The first four bits of a key's hash pick its state shard.
inline constexpr std::size_t kShardBits = 4;
inline constexpr std::size_t kShardCount = 1 << kShardBits;
inline std::size_t ShardOf(const Hash& key_hash) { return key_hash.bytes[0] >> (8 - kShardBits); }

// A list of byte strings in one buffer, so that a block costs two allocations and not one for
// each transaction.
class ByteList {
 public:
  std::size_t size() const { return ends_.size(); }
  bool empty() const { return ends_.empty(); }
  std::string_view operator[](std::size_t index) const {
    const std::size_t begin = index == 0 ? 0 : ends_[index - 1];
    return {bytes_.data() + begin, ends_[index] - begin};
  }
  // All the items, end to end.
  std::string_view bytes() const { return bytes_; }

  void Add(std::string_view item) {
    bytes_.append(item);
    EndItem();
  }
  // Builds an item in place: append to the buffer, then end the item.
  std::string& buffer() { return bytes_; }
  void EndItem() { ends_.push_back(bytes_.size()); }

  void Append(const ByteList& other);
  void Reserve(std::size_t items, std::size_t total_bytes) {
    ends_.reserve(items);
    bytes_.reserve(total_bytes);
  }

  friend bool operator==(const ByteList&, const ByteList&) = default;

 private:
  std::string bytes_;
  std::vector<std::size_t> ends_;
};

// State entries in ascending order of key hash. The three lists run in parallel.
struct EntryList {
  std::vector<Hash> key_hashes;
  ByteList keys;
  ByteList values;

  std::size_t size() const { return key_hashes.size(); }
  void Add(const Hash& key_hash, std::string_view key, std::string_view value) {
    key_hashes.push_back(key_hash);
    keys.Add(key);
    values.Add(value);
  }

  friend bool operator==(const EntryList&, const EntryList&) = default;
};

// A key's value, or nothing if the key is absent. An empty value is a value.
using Value = std::optional<std::string>;

}  // namespace tallyfold
