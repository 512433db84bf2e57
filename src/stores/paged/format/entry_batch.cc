#include "stores/paged/format/entry_batch.h"

#include <algorithm>
#include <utility>

#include "merkle/sha256_lanes.h"

namespace tallyfold::paged {

void EntryBatch::Clear() {
  entries_.clear();
  runs_.clear();
}

bool EntryBatch::Add(std::string_view bytes) {
  runs_.emplace_back().begin = entries_.size();
  return Extend(bytes);
}

bool EntryBatch::Extend(std::string_view bytes) {
  const bool decoded = ViewEntries(bytes, entries_);
  runs_.back().end = entries_.size();
  return decoded;
}

// An entry is replaced where it lies. Only a run that gains one moves, to the end of the batch.
void EntryBatch::Merge(std::size_t index, std::span<const EntryView> newer) {
  Run& own = runs_[index];
  for (std::size_t offset = 0; const EntryView& entry : newer) {
    const std::span<EntryView> older = run(index);
    while (offset < older.size() && *older[offset].key_hash < *entry.key_hash) ++offset;
    if (offset < older.size() && *older[offset].key_hash == *entry.key_hash) {
      older[offset++] = entry;
      continue;
    }
    if (own.end != entries_.size()) {
      const Run from = std::exchange(own, {entries_.size(), entries_.size() + older.size()});
      for (std::size_t i = from.begin; i < from.end; ++i) entries_.push_back(entries_[i]);
    }
    entries_.insert(entries_.begin() + static_cast<std::ptrdiff_t>(own.begin + offset++), entry);
    ++own.end;
  }
}

void EntryBatch::HashMissing(std::string_view EntryView::* field, const Hash* EntryView::* hash,
                             std::vector<Hash>& hashes) {
  const auto is_missing = [&](const EntryView& entry) {
    return entry.*hash == nullptr && entry.present();
  };
  const auto first = std::ranges::find_if(entries_, is_missing);
  if (first == entries_.end()) return;
  if (hashes.size() < entries_.size()) hashes.resize(entries_.size());
  if (messages_.size() < entries_.size()) messages_.resize(entries_.size());
  std::size_t count = 0;
  for (EntryView& entry : std::span(first, entries_.end())) {
    if (!is_missing(entry)) continue;
    entry.*hash = &hashes[count];
    messages_[count++] = entry.*field;
  }
  Sha256Many(std::span(messages_).first(count), std::span(hashes).first(count));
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
