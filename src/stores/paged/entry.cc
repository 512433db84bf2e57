#include "stores/paged/entry.h"

#include <array>

#include "base/coding.h"
#include "merkle/sha256_lanes.h"
#include "stores/paged/chain.h"

namespace tallyfold::paged {
namespace {

// An entry starts with a varint that holds its coding under the length of its chain.
enum class Coding : std::uint8_t { kKeyAndValue, kTwoHashes, kDeleted, kKeyAndValueHash };
constexpr int kCodingBits = 2;

void PutStart(std::string& out, Coding coding, std::string_view chain) {
  PutVarint(out, chain.size() << kCodingBits | static_cast<std::uint8_t>(coding));
  out.append(chain);
}

void HashPresent(std::span<Entry> entries, std::string_view Entry::* field, Hash Entry::* hash) {
  constexpr std::size_t kBatch = 128;
  std::array<Entry*, kBatch> owners;
  std::array<std::string_view, kBatch> messages;
  std::array<Hash, kBatch> hashes;
  for (auto next = entries.begin(); next != entries.end();) {
    std::size_t count = 0;
    for (; next != entries.end() && count < kBatch; ++next) {
      if (((*next).*field).data() == nullptr) continue;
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
    PutStart(out, Coding::kKeyAndValue, chain);
    PutBytes(out, key);
    return PutBytes(out, value);
  }
  if (key.size() < sizeof(Hash)) {
    PutStart(out, Coding::kKeyAndValueHash, chain);
    PutBytes(out, key);
  } else {
    PutStart(out, Coding::kTwoHashes, chain);
    PutHash(out, key_hash);
  }
  PutHash(out, value_hash);
  PutVarint(out, key.size() + value.size());
}

void PutDeletedEntry(std::string& out, std::string_view chain, const Hash& key_hash) {
  PutStart(out, Coding::kDeleted, chain);
  PutHash(out, key_hash);
}

void ReadEntry(Reader& reader, Entry& entry) {
  const std::string_view start = reader.rest();
  const std::uint64_t tag = reader.ReadVarint();
  const auto coding = static_cast<Coding>(tag % (1 << kCodingBits));
  entry.chain = reader.ReadRaw(tag >> kCodingBits);
  if (coding == Coding::kKeyAndValue || coding == Coding::kKeyAndValueHash) {
    entry.key = reader.ReadBytes();
  } else {
    entry.key_hash = reader.ReadHash();
  }
  if (coding == Coding::kKeyAndValue) {
    entry.form = Entry::Form::kInline;
    entry.value = reader.ReadBytes();
    entry.size_bytes = entry.key.size() + entry.value.size();
  } else if (coding != Coding::kDeleted) {
    entry.form = Entry::Form::kOutside;
    entry.value_hash = reader.ReadHash();
    entry.size_bytes = reader.ReadVarint();
    entry.position = HeadOf(entry.chain);
  }
  entry.encoded = start.substr(0, start.size() - reader.rest().size());
}

[[gnu::flatten]] Status DecodeEntries(std::string_view bytes, std::vector<Entry>& entries) {
  Reader reader(bytes);
  while (!reader.done()) {
    // Copying a blank one is several times faster than the instruction that g++ would clear it
    // with.
    static constexpr Entry kBlank;
    ReadEntry(reader, entries.emplace_back(kBlank));
  }
  return reader.ok() ? Status() : reader.Finish("a bucket");
}

void HashKeys(std::span<Entry> entries) { HashPresent(entries, &Entry::key, &Entry::key_hash); }

void HashValues(std::span<Entry> entries) {
  HashPresent(entries, &Entry::value, &Entry::value_hash);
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
