#include "sealed/table/write_sum.h"

#include <vector>

#include "base/check.h"
#include "merkle/sha256_lanes.h"

namespace tallyfold::sealed {
namespace {

// Enough to fill the hash's lanes, and little enough to stay in the cache.
constexpr std::size_t kBatchBytes = 32 << 10;

Status Wrong(const Table& table, std::string_view what) {
  const std::string& path = table.sectors().path();
  return Error(Code::kCorrupt, "{} {}", path, what).At({.file = path});
}

}  // namespace

void WriteSum::Add(const Entry& entry) {
  std::string& message = pending_.buffer();
  PutIdentity(message, key_);
  PutFixed64(message, Number(entry.position.version));
  PutFixed32(message, entry.position.index);
  AppendWrite(message, entry.key, entry.value);
  pending_.EndItem();
  if (message.size() >= kBatchBytes) HashPending();
}

void WriteSum::Add(WriteSum& part) {
  TF_CHECK(part.key_ == key_);
  part.HashPending();
  for (std::size_t i = 0; i < sum_.size(); ++i) sum_[i] += part.sum_[i];
}

void WriteSum::HashPending() {
  if (pending_.empty()) return;
  std::vector<Hash> hashes(pending_.size());
  Sha256Many(pending_, hashes);
  for (const Hash& hash : hashes) {
    Reader words(hash.view());
    for (std::uint64_t& word : sum_) word += words.ReadFixed64();
  }
  pending_ = {};
}

Status WriteSum::Add(const Table& table, Version after) {
  const Description& description = table.description();
  TableCursor cursor(table);
  Position earlier;
  TF_ASSIGN(bool found, cursor.SeekFirst());
  while (found) {
    const Entry entry = cursor.entry();
    if (entry.position <= earlier || ShardOf(entry.position.key_hash) != description.shard ||
        !description.Holds(entry.position.version)) {
      return Wrong(table, "has an entry that is out of place");
    }
    earlier = entry.position;
    if (entry.position.version > after) Add(entry);
    TF_ASSIGN(found, cursor.Next());
  }
  return {};
}

Status WriteSum::Prove(const Table& table, Version after) {
  WriteSum stored(key_);
  TF_TRY(stored.Add(table, after));
  stored.HashPending();
  HashPending();
  return stored.sum_ == sum_ ? Status() : Wrong(table, "does not hold the writes that it should");
}

}  // namespace tallyfold::sealed
