#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "stores/paged/format/entry.h"
#include "stores/paged/format/place.h"

namespace tallyfold::paged {

// Decodes many runs of entries where they lie, and hashes their keys and values together. The bytes
// must stay in place. For one thread.
class EntryBatch {
 public:
  void Reserve(std::size_t entry_count) { entries_.reserve(entry_count); }
  void Clear();

  // Adds a run, and returns whether it decodes.
  [[nodiscard]] bool Add(std::string_view bytes);
  // The same for more entries of the last run.
  [[nodiscard]] bool Extend(std::string_view bytes);

  // Each may be called once, after the last run.
  void HashKeys() { HashMissing(&EntryView::key, &EntryView::key_hash, key_hashes_); }
  void HashValues() { HashMissing(&EntryView::value, &EntryView::value_hash, value_hashes_); }

  // Puts these into a run, in place of any that have their keys. Both are ascending, with hashed
  // keys. Their batch must stay as it is.
  void Merge(std::size_t index, std::span<const EntryView> newer);

  std::size_t entry_count() const { return entries_.size(); }
  std::span<EntryView> run(std::size_t index) {
    return std::span(entries_).subspan(runs_[index].begin, runs_[index].end - runs_[index].begin);
  }

 private:
  struct Run {
    std::size_t begin;
    std::size_t end;
  };

  void HashMissing(std::string_view EntryView::* field, const Hash* EntryView::* hash,
                   std::vector<Hash>& hashes);

  std::vector<EntryView> entries_;
  std::vector<Run> runs_;
  std::vector<std::string_view> messages_;
  std::vector<Hash> key_hashes_;
  std::vector<Hash> value_hashes_;
};

// Whether the hashed keys are ascending, distinct and under `place`.
bool InOrderAndPlace(std::span<const EntryView> entries, const Place& place);

}  // namespace tallyfold::paged
