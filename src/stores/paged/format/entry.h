#pragma once

// What a bucket holds for one key. A small key and value are stored as they are, and no hash is:
// hashing them again across lanes costs less than reading and caching 64 more bytes a key. Beside
// a small value, a long key's hash stands for the key. Formats 1 to 3 stored that key too, and such
// an entry stays as it is until its key changes.

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/coding.h"
#include "merkle/sparse_tree.h"
#include "stores/paged/format/chain.h"
#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold::paged {

// Whether the entry holds the value itself. Any other stays in the change log or the base.
bool HoldsValue(std::string_view key, std::string_view value);

// A decoded entry. The views point into the bytes that it was decoded from.
struct Entry {
  enum class Form : std::uint8_t {
    kInline,   // Has its key and value.
    kKeyless,  // Has its key hash and value. The key is in the change log or the base.
    kOutside,  // Has its value hash and size, and the shorter of its key and key hash.
    kDeleted,  // Has its key hash, and stays so that the key's history can be found.
  };

  Hash key_hash;
  Hash value_hash;
  std::string_view key;
  std::string_view value;
  std::string_view chain;
  std::string_view encoded;
  std::uint64_t position = 0;    // Of a rewound entry's record in the log, or zero.
  std::uint32_t size_bytes = 0;  // Of the key and value together.
  Form form = Form::kDeleted;

  bool present() const { return form != Form::kDeleted; }
  bool lacks_bytes() const { return form == Form::kKeyless || form == Form::kOutside; }
  // Where the log has its key and value. Zero, or a position before the base, means the base.
  std::uint64_t source() const { return chain.empty() ? position : HeadOf(chain); }
};

void PutEntry(std::string& out, std::string_view chain, const Hash& key_hash, std::string_view key,
              std::string_view value, const Hash& value_hash);
void PutDeletedEntry(std::string& out, std::string_view chain, const Hash& key_hash);

// An entry where it lies. A hash that it does not store is null, until a batch has computed it.
struct EntryView {
  std::string_view encoded;
  std::string_view chain;
  std::string_view key;
  std::string_view value;
  const Hash* key_hash = nullptr;
  const Hash* value_hash = nullptr;
  std::uint32_t size_bytes = 0;
  Entry::Form form = Entry::Form::kDeleted;

  bool present() const { return form != Entry::Form::kDeleted; }
  bool IsForgotten(std::uint64_t forget_before) const {
    return !present() && HeadOf(chain) < forget_before;
  }
  Entry ToEntry() const;
};

// Sets only the fields that the entry has.
void ReadEntry(Reader& reader, EntryView& entry);

// Returns its chain.
std::string_view SkipEntry(Reader& reader);

// These append to `entries`. The first returns whether the bytes decode.
[[nodiscard]] bool ViewEntries(std::string_view bytes, std::vector<EntryView>& entries);
Status DecodeEntries(std::string_view bytes, std::vector<Entry>& entries);

// An entry starts with its coding and its chain. Then comes the part that stands for its key.
struct EntryParts {
  std::string_view start;
  std::string_view key;
  std::string_view rest;
};
EntryParts CutEntry(std::string_view encoded);
std::string_view ReadEntryStart(Reader& reader);
// It reads no further than that start.
std::string_view ChainOfEntry(std::string_view encoded);

// The same entries without their heat, which depends on the node's memory.
std::string WithoutHeat(std::string_view body);

// These set the hashes of the keys, or values, that the entries have.
void HashKeys(std::span<Entry> entries);
void HashValues(std::span<Entry> entries);

// Decodes bytes that are known to decode, and hashes their keys.
std::vector<Entry> KeyedEntries(std::string_view bytes);

// The subtree `depth` levels down that holds these entries, which are hashed and in order.
Subtree RootOfEntries(std::span<const Entry> entries, std::size_t depth);

}  // namespace tallyfold::paged
