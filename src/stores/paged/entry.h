#pragma once

// What a bucket holds for one key. A small key and value are stored as they are, and no hash is:
// hashing them again across lanes costs less than reading and caching 64 more bytes a key.

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/coding.h"
#include "merkle/sparse_tree.h"
#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold::paged {

// A key and value that together are longer than this stay in the change log or the base.
inline constexpr std::size_t kInlineBytes = 72;
inline bool IsInline(std::string_view key, std::string_view value) {
  return key.size() + value.size() <= kInlineBytes;
}

// A decoded entry. The views point into the bytes that it was decoded from.
struct Entry {
  enum class Form : std::uint8_t {
    kInline,   // Has its key and value.
    kOutside,  // Has its value hash and size, and the shorter of its key and key hash.
    kDeleted,  // Has its key hash, and stays so that the key's history can be found.
  };

  Hash key_hash;
  Hash value_hash;
  std::string_view key;
  std::string_view value;
  std::string_view chain;
  std::string_view encoded;
  std::uint64_t position = 0;    // Of an outside value's record in the log, or zero.
  std::uint32_t size_bytes = 0;  // Of the key and value together.
  Form form = Form::kDeleted;

  bool present() const { return form != Form::kDeleted; }
};

void PutEntry(std::string& out, std::string_view chain, const Hash& key_hash, std::string_view key,
              std::string_view value, const Hash& value_hash);
void PutDeletedEntry(std::string& out, std::string_view chain, const Hash& key_hash);

// Sets only the fields that the entry has.
void ReadEntry(Reader& reader, Entry& entry);
// Appends to `entries`.
Status DecodeEntries(std::string_view bytes, std::vector<Entry>& entries);

// These set the hashes of the keys, or values, that the entries have.
void HashKeys(std::span<Entry> entries);
void HashValues(std::span<Entry> entries);

// The subtree `depth` levels down that holds these entries, which are hashed and in order.
Subtree RootOfEntries(std::span<const Entry> entries, std::size_t depth);

}  // namespace tallyfold::paged
