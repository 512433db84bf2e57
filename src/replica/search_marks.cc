#include "replica/search_marks.h"

#include <algorithm>
#include <optional>

#include "merkle/sha256.h"

namespace tallyfold::replica {
namespace {

constexpr std::size_t kMostMarks = 1024;

// Each transaction's encoding shows where it ends, so the bytes alone name the list.
Hash ContentsOf(const ByteList& transactions) { return Sha256(transactions.bytes()); }

}  // namespace

void SearchMarks::Note(RequestId request, const ByteList& transactions, Version after,
                       Version through) {
  marks_.push_back({request, ContentsOf(transactions), after, through});
  if (marks_.size() > kMostMarks) marks_.pop_front();
}

Version SearchMarks::Resume(RequestId request, const ByteList& transactions, Version after) const {
  std::optional<Hash> contents;
  for (const Mark& mark : marks_) {
    if (mark.request != request || mark.after > after) continue;
    if (!contents) contents = ContentsOf(transactions);
    if (mark.contents == *contents) after = std::max(after, mark.through);
  }
  return after;
}

}  // namespace tallyfold::replica
