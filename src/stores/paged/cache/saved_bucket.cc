#include "stores/paged/cache/saved_bucket.h"

#include <algorithm>
#include <utility>

#include "stores/paged/format/delta.h"
#include "stores/paged/format/record.h"

namespace tallyfold::paged {
namespace {

// Without its delta. It is null unless the record is of the handle's page and keys.
BucketRef BucketAsSaved(const SavedBucket& saved, const BucketHandle& handle) {
  if (saved.place != handle.place || saved.page != handle.page.address ||
      saved.keyed_records != CountKeyedRecords(handle.delta)) {
    return nullptr;
  }
  return ThinBucketOf(saved.place.depth, saved.entry_count, saved.cells, saved.body);
}

// A record with no key could then be taken for the wrong entry's.
bool SharesAMark(std::span<const EntryView> entries, std::size_t depth) {
  const auto mark_of = [&](const EntryView& entry) { return MarkOf(entry.key_hash->top(), depth); };
  return std::ranges::adjacent_find(entries, {}, mark_of) != entries.end();
}

}  // namespace

void PutSavedBucket(std::string& out, NodeId id, PageAddress page, const Bucket& bucket) {
  if (bucket.body_bytes == 0) return;
  EntryView first;
  Reader reader(bucket.body());
  ReadEntry(reader, first);
  const Hash key_hash = first.key_hash != nullptr ? *first.key_hash : Sha256(first.key);
  PutVarint(out, id);
  PutPlace(out, Place::Of(key_hash.top(), bucket.depth));
  PutBytes(out, bucket.whole != 0 ? "" : bucket.cells());
  if (bucket.whole != 0) return;
  PutFixed64(out, page.word);
  PutVarint(out, bucket.entry_count);
  PutVarint(out, CountKeyedRecords(bucket.Delta()));
  PutBytes(out, bucket.body());
}

SavedBucket ReadSavedBucket(Reader& reader) {
  SavedBucket saved{.node = static_cast<NodeId>(reader.ReadVarint()), .place = ReadPlace(reader)};
  saved.cells = reader.ReadBytes();
  if (saved.cells.empty()) return saved;
  saved.page = {reader.ReadFixed64()};
  saved.entry_count = reader.ReadVarint();
  saved.keyed_records = reader.ReadVarint();
  saved.body = reader.ReadBytes();
  return saved;
}

std::vector<BucketHandle*> BucketReviver::Revive(std::span<const SavedBucket> saved,
                                                 std::span<BucketHandle> handles) {
  if (held_deltas_.size() < saved.size()) held_deltas_.resize(saved.size());
  std::vector<BucketHandle*> revived;
  entries_.Clear();
  for (std::size_t i = 0; i < saved.size(); ++i) {
    BucketHandle& handle = handles[i];
    handle.known = handle.bucket == nullptr ? BucketAsSaved(saved[i], handle) : nullptr;
    if (handle.known == nullptr) continue;
    handle.wanted = handle.known->HeldSpots();
    const auto is_held = [&](std::uint16_t mark) { return handle.wanted[mark >> kSpotBits]; };
    held_deltas_[i].clear();
    AppendRecordsIf(handle.delta, is_held, held_deltas_[i]);
    entries_.Add({handle.place, saved[i].body, held_deltas_[i]});
    revived.push_back(&handle);
  }
  if (entries_.Decode()) return {};

  for (std::size_t i = 0; i < revived.size(); ++i) {
    builder_.AddRecut(*revived[i]->known, entries_.of(i), revived[i]->delta, revived[i]->wanted);
  }
  built_.clear();
  builder_.Finish(built_);
  for (std::size_t i = 0; i < revived.size(); ++i) {
    BucketHandle& handle = *revived[i];
    if (built_[i].root != handle.root || SharesAMark(entries_.of(i), handle.place.depth)) {
      revived[i] = nullptr;
    } else {
      handle.bucket = std::move(built_[i].bucket);
    }
  }
  std::erase(revived, nullptr);
  return revived;
}

}  // namespace tallyfold::paged
