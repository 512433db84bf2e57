#include "sync/source.h"

namespace tallyfold {

std::size_t HistoryBatch::bytes() const {
  std::size_t total = 0;
  for (const HistoryVersion& version : versions) {
    total += kHeaderBytes + version.block->transactions.bytes().size() +
             version.path.size() * sizeof(Hash);
  }
  return total;
}

std::size_t EntryBytes(const EntryList& entries) {
  return entries.size() * sizeof(Hash) + entries.keys.bytes().size() +
         entries.values.bytes().size();
}

}  // namespace tallyfold
