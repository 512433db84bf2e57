#include "sealed/file/index_list.h"

#include "base/check.h"

namespace tallyfold::sealed {
namespace {

// A full list of a table, whose labels are the longest.
constexpr std::size_t kListBytes = (80 + sizeof(Hash)) * kPiecesPerList;

}  // namespace

Result<IndexList> IndexList::Decode(std::string_view bytes, std::size_t label_bytes) {
  IndexList list;
  const std::size_t most_items = bytes.size() / (label_bytes + 2);
  list.labels.Reserve(most_items, most_items * label_bytes);
  list.extents.reserve(most_items);
  Reader reader(bytes);
  while (!reader.done()) {
    const std::string_view label = reader.ReadRaw(label_bytes);
    if (!list.labels.empty() && label <= list.labels[list.labels.size() - 1]) reader.Fail();
    list.labels.Add(label);
    list.extents.push_back({.offset = reader.ReadVarint(), .length = reader.ReadVarint()});
  }
  TF_TRY(reader.Finish("an index list"));
  return list;
}

ListCache::ListCache(std::size_t memory_bytes) : most_lists_(memory_bytes / kListBytes) {}

std::shared_ptr<const IndexList> ListCache::Find(const Key& key) {
  const std::lock_guard lock(mutex_);
  const auto found = places_.find(key);
  if (found == places_.end()) return nullptr;
  uses_.splice(uses_.begin(), uses_, found->second);
  return uses_.front().second;
}

void ListCache::Add(const Key& key, std::shared_ptr<const IndexList> list) {
  const std::lock_guard lock(mutex_);
  if (places_.contains(key)) return;
  uses_.emplace_front(key, std::move(list));
  places_.emplace(key, uses_.begin());
  if (uses_.size() <= most_lists_) return;
  places_.erase(uses_.back().first);
  uses_.pop_back();
}

}  // namespace tallyfold::sealed
