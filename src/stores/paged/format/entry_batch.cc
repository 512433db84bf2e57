#include "stores/paged/format/entry_batch.h"

#include <algorithm>

#include "merkle/sha256_lanes.h"

namespace tallyfold::paged {

void EntryBatch::Clear() {
  entries_.clear();
  ends_.clear();
}

bool EntryBatch::Add(std::string_view bytes) {
  const bool decoded = ViewEntries(bytes, entries_);
  ends_.push_back(entries_.size());
  return decoded;
}

void EntryBatch::AddMerged(std::span<const EntryView> older, std::span<const EntryView> newer) {
  auto next = older.begin();
  for (const EntryView& entry : newer) {
    const auto end = std::find_if(
        next, older.end(), [&](const EntryView& old) { return *old.key_hash >= *entry.key_hash; });
    entries_.insert(entries_.end(), next, end);
    entries_.push_back(entry);
    next = end != older.end() && *end->key_hash == *entry.key_hash ? end + 1 : end;
  }
  entries_.insert(entries_.end(), next, older.end());
  ends_.push_back(entries_.size());
}

void EntryBatch::HashMissing(std::string_view EntryView::* field, const Hash* EntryView::* hash,
                             std::vector<Hash>& hashes) {
  if (hashes.size() < entries_.size()) hashes.resize(entries_.size());
  if (messages_.size() < entries_.size()) messages_.resize(entries_.size());
  std::size_t count = 0;
  for (EntryView& entry : entries_) {
    if (entry.*hash != nullptr || !entry.present()) continue;
    entry.*hash = &hashes[count];
    messages_[count++] = entry.*field;
  }
  if (count > 0) Sha256Many(std::span(messages_).first(count), std::span(hashes).first(count));
}

bool InOrderAndPlace(std::span<const EntryView> entries, const Place& place) {
  if (entries.empty()) return true;
  const auto out_of_order = [](const EntryView& a, const EntryView& b) {
    return *a.key_hash >= *b.key_hash;
  };
  return std::ranges::adjacent_find(entries, out_of_order) == entries.end() &&
         place.Contains(entries.front().key_hash->top()) &&
         place.Contains(entries.back().key_hash->top());
}

}  // namespace tallyfold::paged
