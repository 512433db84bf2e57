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

Status WriteSum::Add(const TableCursor& cursor) {
  if (const PieceCursor* const piece = cursor.unread_piece()) {
    TF_ASSIGN(const Hash hash, piece->Stream());
    Add({cursor.position(), piece->label(), hash.view()});
  } else {
    Add(cursor.entry());
  }
  return {};
}

Status WriteSum::Add(const Table& table, Version after, Version last) {
  const Description& description = table.description();
  TableCursor cursor(table, large_values_);
  Position earlier;
  TF_ASSIGN(bool found, cursor.SeekFirst());
  while (found) {
    const Position position = cursor.position();
    if (position <= earlier || ShardOf(position.key_hash) != description.shard ||
        !description.Holds(position.version)) {
      return Wrong(table, "has an entry that is out of place");
    }
    earlier = position;
    if (position.version > after && position.version <= last) TF_TRY(Add(cursor));
    TF_ASSIGN(found, cursor.Next());
  }
  return {};
}

Status WriteSum::Prove(const Table& table, Version after, Version last) {
  WriteSum stored(key_, large_values_);
  TF_TRY(stored.Add(table, after, last));
  stored.HashPending();
  HashPending();
  return stored.sum_ == sum_ ? Status() : Wrong(table, "does not hold the writes that it should");
}

}  // namespace tallyfold::sealed
