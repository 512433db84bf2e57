#include "sync/source.h"

namespace tallyfold {

HistoryMap Offer::map() const {
  HistoryMap map{older, holes};
  map.held.push_back({floor, newest.header.version});
  return map;
}

std::size_t HistoryVersion::content_bytes() const {
  if (!records) return block->transactions.bytes().size();
  const auto& [transactions, outcomes, events, write_sets] = records->records;
  return transactions.bytes().size() + outcomes.bytes().size() + events.bytes().size() +
         write_sets.bytes().size();
}

std::size_t HistoryVersion::bytes() const {
  return kHeaderBytes + content_bytes() + path.size() * sizeof(Hash);
}

std::size_t HistoryBatch::bytes() const {
  std::size_t total = 0;
  for (const HistoryVersion& version : versions) total += version.bytes();
  return total;
}

Sources OneSource(std::unique_ptr<Source> source) {
  Sources sources;
  sources.push_back(std::move(source));
  return sources;
}

std::size_t EntryBytes(const EntryList& entries) {
  return entries.size() * sizeof(Hash) + entries.keys.bytes().size() +
         entries.values.bytes().size();
}

}  // namespace tallyfold
