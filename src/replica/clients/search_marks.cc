#include "replica/clients/search_marks.h"

#include <algorithm>
#include <optional>

#include "merkle/sha256.h"

namespace tallyfold::replica {
namespace {

constexpr std::size_t kMostMarks = 1024;
// Those of the two largest submissions.
constexpr std::size_t kMostReceipts = 200'000;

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

FoundOriginals::Findings FoundOriginals::Recall(const Engine& engine,
                                                const ByteList& transactions) const {
  std::optional<Hash> contents;
  for (const Search& search : searches_) {
    if (search.findings->receipts.size() != transactions.size()) continue;
    if (!contents) contents = ContentsOf(transactions);
    if (search.contents != *contents) continue;
    // A header binds all before it, which may since have been given up and made again.
    const Result<Header> held = engine.HeaderAt(search.newest.version);
    if (held.ok() && *held == search.newest) return search.findings;
  }
  return nullptr;
}

void FoundOriginals::Keep(const Engine& engine, const ByteList& transactions, Findings findings) {
  const Result<Header> newest = engine.HeaderAt(findings->version);
  if (!newest.ok()) return;
  const Hash contents = ContentsOf(transactions);
  const auto forget = [this](const std::deque<Search>::iterator& search) {
    receipts_ -= search->findings->receipts.size();
    searches_.erase(search);
  };
  const auto earlier = std::ranges::find(searches_, contents, &Search::contents);
  if (earlier != searches_.end()) forget(earlier);
  receipts_ += findings->receipts.size();
  searches_.push_back({contents, *newest, std::move(findings)});
  while (searches_.size() > kMostMarks || receipts_ > kMostReceipts) forget(searches_.begin());
}

}  // namespace tallyfold::replica
