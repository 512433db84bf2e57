#include "stores/paged/format/entry.h"

#include <array>

#include "base/check.h"
#include "base/coding.h"
#include "merkle/sha256_lanes.h"

namespace tallyfold::paged {
namespace {

// An entry starts with a varint that holds its coding under the length of its chain. An entry with
// one hash goes on with the length of its key. A key shorter than a hash follows, and the hash is
// the value's. Otherwise the hash is the key's, and the value follows.
enum class Coding : std::uint8_t { kKeyAndValue, kTwoHashes, kDeleted, kOneHash };
constexpr int kCodingBits = 2;

constexpr std::size_t kInlineBytes = 72;

// Copying this is several times faster than the instruction that g++ would clear one with.
constexpr EntryView kBlankView;

bool IsInline(std::string_view key, std::string_view value) {
  return key.size() + value.size() <= kInlineBytes;
}

bool IsKeyless(std::string_view key, std::string_view value) {
  return key.size() >= sizeof(Hash) && value.size() <= sizeof(Hash);
}

Coding ReadStart(Reader& reader, std::string_view& chain) {
  const std::uint64_t tag = reader.ReadVarint();
  chain = reader.ReadRaw(tag >> kCodingBits);
  return static_cast<Coding>(tag % (1 << kCodingBits));
}

const Hash* ViewHash(Reader& reader) {
  return reinterpret_cast<const Hash*>(reader.ReadRaw(sizeof(Hash)).data());
}

// Sets the key or its hash. Returns the key's length, or zero if the entry does not say.
std::size_t ReadKey(Reader& reader, Coding coding, EntryView& entry) {
  const bool has_length = coding == Coding::kKeyAndValue || coding == Coding::kOneHash;
  const std::uint64_t length = has_length ? reader.ReadVarint() : 0;
  if (coding == Coding::kKeyAndValue || (has_length && length < sizeof(Hash))) {
    entry.key = reader.ReadRaw(length);
  } else {
    entry.key_hash = ViewHash(reader);
  }
  return length;
}

void PutStart(std::string& out, Coding coding, std::string_view chain) {
  PutVarint(out, chain.size() << kCodingBits | static_cast<std::uint8_t>(coding));
  out.append(chain);
}

void HashPresent(std::span<Entry> entries, std::string_view Entry::* field, Hash Entry::* hash) {
  if (entries.empty()) return;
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

bool HoldsValue(std::string_view key, std::string_view value) {
  return IsKeyless(key, value) || IsInline(key, value);
}

void PutEntry(std::string& out, std::string_view chain, const Hash& key_hash, std::string_view key,
              std::string_view value, const Hash& value_hash) {
  if (IsKeyless(key, value)) {
    PutStart(out, Coding::kOneHash, chain);
    PutVarint(out, key.size());
    PutHash(out, key_hash);
    return PutBytes(out, value);
  }
  if (IsInline(key, value)) {
    PutStart(out, Coding::kKeyAndValue, chain);
    PutBytes(out, key);
    return PutBytes(out, value);
  }
  if (key.size() < sizeof(Hash)) {
    PutStart(out, Coding::kOneHash, chain);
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

void ReadEntry(Reader& reader, EntryView& entry) {
  const std::string_view start = reader.rest();
  const Coding coding = ReadStart(reader, entry.chain);
  const std::size_t key_bytes = ReadKey(reader, coding, entry);
  if (coding == Coding::kKeyAndValue || key_bytes >= sizeof(Hash)) {
    entry.form = coding == Coding::kKeyAndValue ? Entry::Form::kInline : Entry::Form::kKeyless;
    entry.value = reader.ReadBytes();
    entry.size_bytes = key_bytes + entry.value.size();
  } else if (coding != Coding::kDeleted) {
    entry.form = Entry::Form::kOutside;
    entry.value_hash = ViewHash(reader);
    entry.size_bytes = reader.ReadVarint();
  }
  entry.encoded = start.substr(0, start.size() - reader.rest().size());
}

[[gnu::flatten]] std::string_view SkipEntry(Reader& reader) {
  EntryView entry;
  ReadEntry(reader, entry);
  return entry.chain;
}

std::string_view ReadEntryStart(Reader& reader) {
  const std::string_view bytes = reader.rest();
  std::string_view chain;
  ReadStart(reader, chain);
  return bytes.substr(0, bytes.size() - reader.rest().size());
}

std::string_view ChainOfEntry(std::string_view encoded) {
  Reader reader(encoded);
  std::string_view chain;
  ReadStart(reader, chain);
  return chain;
}

[[gnu::flatten]] EntryParts CutEntry(std::string_view encoded) {
  Reader reader(encoded);
  EntryView entry;
  const Coding coding = ReadStart(reader, entry.chain);
  const std::string_view keyed = reader.rest();
  ReadKey(reader, coding, entry);
  return {.start = encoded.substr(0, encoded.size() - keyed.size()),
          .key = keyed.substr(0, keyed.size() - reader.rest().size()),
          .rest = reader.rest()};
}

Entry EntryView::ToEntry() const {
  return {.key_hash = key_hash != nullptr ? *key_hash : Hash(),
          .value_hash = value_hash != nullptr ? *value_hash : Hash(),
          .key = key,
          .value = value,
          .chain = chain,
          .encoded = encoded,
          .position = 0,
          .size_bytes = size_bytes,
          .form = form};
}

[[gnu::flatten]] bool ViewEntries(std::string_view bytes, std::vector<EntryView>& entries) {
  Reader reader(bytes);
  while (!reader.done()) ReadEntry(reader, entries.emplace_back(kBlankView));
  return reader.ok();
}

[[gnu::flatten]] Status DecodeEntries(std::string_view bytes, std::vector<Entry>& entries) {
  Reader reader(bytes);
  while (!reader.done()) {
    EntryView entry = kBlankView;
    ReadEntry(reader, entry);
    entries.push_back(entry.ToEntry());
  }
  return reader.ok() ? Status() : reader.Finish("a bucket");
}

std::string WithoutHeat(std::string_view body) {
  std::string out;
  out.reserve(body.size());
  for (Reader reader(body); !reader.done();) {
    EntryView entry;
    ReadEntry(reader, entry);
    Reader parts(entry.encoded);
    const Coding coding = ReadStart(parts, entry.chain);
    // A chain that could be misread without its first byte keeps it.
    if (HasHeat(entry.chain) && !HasHeat(entry.chain.substr(1))) entry.chain.remove_prefix(1);
    PutStart(out, coding, entry.chain);
    out.append(parts.rest());
  }
  return out;
}

void HashKeys(std::span<Entry> entries) { HashPresent(entries, &Entry::key, &Entry::key_hash); }

void HashValues(std::span<Entry> entries) {
  HashPresent(entries, &Entry::value, &Entry::value_hash);
}

std::vector<Entry> KeyedEntries(std::string_view bytes) {
  std::vector<Entry> entries;
  TF_CHECK(DecodeEntries(bytes, entries).ok());
  HashKeys(entries);
  return entries;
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
