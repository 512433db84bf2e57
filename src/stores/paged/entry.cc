#include "stores/paged/entry.h"

#include <array>

#include "base/coding.h"
#include "merkle/sha256_lanes.h"
#include "stores/paged/chain.h"

namespace tallyfold::paged {
namespace {

// An entry starts with a varint that holds its form under the length of its chain.
constexpr int kFormBits = 2;

void PutStart(std::string& out, Entry::Form form, std::string_view chain) {
  PutVarint(out, chain.size() << kFormBits | static_cast<std::uint8_t>(form));
  out.append(chain);
}

void HashInline(std::span<Entry> entries, std::string_view Entry::* field, Hash Entry::* hash) {
  constexpr std::size_t kBatch = 128;
  std::array<Entry*, kBatch> owners;
  std::array<std::string_view, kBatch> messages;
  std::array<Hash, kBatch> hashes;
  for (auto next = entries.begin(); next != entries.end();) {
    std::size_t count = 0;
    for (; next != entries.end() && count < kBatch; ++next) {
      if (next->form != Entry::Form::kInline) continue;
      owners[count] = &*next;
      messages[count++] = (*next).*field;
    }
    Sha256Many(std::span(messages).first(count), std::span(hashes).first(count));
    for (std::size_t i = 0; i < count; ++i) owners[i]->*hash = hashes[i];
  }
}

}  // namespace

void PutEntry(std::string& out, std::string_view chain, const Hash& key_hash, std::string_view key,
              std::string_view value, const Hash& value_hash) {
  if (IsInline(key, value)) {
    PutStart(out, Entry::Form::kInline, chain);
    PutBytes(out, key);
    PutBytes(out, value);
  } else {
    PutStart(out, Entry::Form::kOutside, chain);
    PutHash(out, key_hash);
    PutHash(out, value_hash);
    PutVarint(out, key.size() + value.size());
  }
}

void PutDeletedEntry(std::string& out, std::string_view chain, const Hash& key_hash) {
  PutStart(out, Entry::Form::kDeleted, chain);
  PutHash(out, key_hash);
}

Status DecodeEntries(std::string_view bytes, std::vector<Entry>& entries) {
  Reader reader(bytes);
  while (!reader.done()) {
    const std::string_view start = reader.rest();
    Entry& entry = entries.emplace_back();
    const std::uint64_t tag = reader.ReadVarint();
    entry.form = static_cast<Entry::Form>(tag % (1 << kFormBits));
    entry.chain = reader.ReadRaw(tag >> kFormBits);
    switch (entry.form) {
      case Entry::Form::kInline:
        entry.key = reader.ReadBytes();
        entry.value = reader.ReadBytes();
        entry.size_bytes = entry.key.size() + entry.value.size();
        break;
      case Entry::Form::kOutside:
        entry.key_hash = reader.ReadHash();
        entry.value_hash = reader.ReadHash();
        entry.size_bytes = reader.ReadVarint();
        entry.position = HeadOf(entry.chain);
        break;
      case Entry::Form::kDeleted:
        entry.key_hash = reader.ReadHash();
        break;
      default:
        reader.Fail();
    }
    entry.encoded = start.substr(0, start.size() - reader.rest().size());
  }
  return reader.ok() ? Status() : reader.Finish("a bucket");
}

void HashKeys(std::span<Entry> entries) { HashInline(entries, &Entry::key, &Entry::key_hash); }

void HashValues(std::span<Entry> entries) {
  HashInline(entries, &Entry::value, &Entry::value_hash);
}

Subtree RootOfEntries(std::span<const Entry> entries, std::size_t depth) {
  std::vector<Hash> key_hashes;
  std::vector<Hash> hashes;
  key_hashes.reserve(entries.size());
  hashes.reserve(entries.size());
  for (const Entry& entry : entries) {
    if (!entry.present()) continue;
    key_hashes.push_back(entry.key_hash);
    hashes.push_back(entry.value_hash);
  }
  Sha256Nodes(kLeafTag, key_hashes, hashes, hashes);
  return RootOf(LeafRun{key_hashes, hashes, depth});
}

}  // namespace tallyfold::paged
