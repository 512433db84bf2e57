#include "stores/paged/format/page_entries.h"

#include <algorithm>

#include "stores/paged/format/delta.h"

namespace tallyfold::paged {

std::optional<std::size_t> PageEntries::Decode() {
  constexpr std::size_t kUsualEntries = 64;
  paged_.Clear();
  paged_.Reserve(bodies_.size() * kUsualEntries);
  for (std::size_t i = 0; i < bodies_.size(); ++i) {
    if (!paged_.Add(bodies_[i].bytes)) return i;
  }
  paged_.HashKeys();
  if (const std::optional<std::size_t> bad = MergeDeltas()) return bad;
  for (std::size_t i = 0; i < bodies_.size(); ++i) {
    if (!InOrderAndPlace(of(i), bodies_[i].place)) return i;
  }
  return std::nullopt;
}

std::optional<std::size_t> PageEntries::MergeDeltas() {
  constexpr std::size_t kUsualChanges = 6;
  constexpr std::size_t kUsualEntryBytes = 56;
  changed_bytes_.clear();
  changed_bytes_.reserve(bodies_.size() * kUsualChanges * kUsualEntryBytes);
  changed_ends_.clear();
  for (std::size_t i = 0; i < bodies_.size(); ++i) {
    const BucketBody& body = bodies_[i];
    if (!ExpandDelta(body.delta, paged_.run(i), body.place.depth, changed_bytes_)) return i;
    changed_ends_.push_back(changed_bytes_.size());
  }
  if (changed_bytes_.empty()) return std::nullopt;

  changed_.Clear();
  changed_.Reserve(bodies_.size() * kUsualChanges);
  const std::string_view bytes = changed_bytes_;
  for (std::size_t i = 0, begin = 0; i < bodies_.size(); begin = changed_ends_[i++]) {
    if (!changed_.Add(bytes.substr(begin, changed_ends_[i] - begin))) return i;
  }
  changed_.HashKeys();
  for (std::size_t i = 0; i < bodies_.size(); ++i) {
    // Records that share a mark may be in any order.
    std::ranges::sort(changed_.run(i), [](const EntryView& a, const EntryView& b) {
      return *a.key_hash < *b.key_hash;
    });
    paged_.Merge(i, changed_.run(i));
  }
  return std::nullopt;
}

}  // namespace tallyfold::paged
