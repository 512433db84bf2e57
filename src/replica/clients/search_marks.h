#pragma once

// How far history was searched for a submission. A retry goes on from there, so a search that is
// too long for one attempt still ends.

#include <deque>
#include <memory>

#include "replica/replica.h"

namespace tallyfold::replica {

// For whole blocks that were not made in the end. It keeps only the latest. One thread at a time
// may use it.
class SearchMarks {
 public:
  // No version above `after`, and up to `through`, is this request's block.
  void Note(RequestId request, const ByteList& transactions, Version after, Version through);
  // The highest version that a search which begins above `after` may begin above instead.
  Version Resume(RequestId request, const ByteList& transactions, Version after) const;

 private:
  struct Mark {
    RequestId request{};
    Hash contents;
    Version after{};
    Version through{};
  };

  std::deque<Mark> marks_;
};

// For the originals of duplicates. It keeps only the latest. One thread at a time may use it.
class FoundOriginals {
 public:
  using Findings = std::shared_ptr<const Acknowledgement>;

  // Null unless a search for these transactions was kept, in the history that the engine holds now.
  Findings Recall(const Engine& engine, const ByteList& transactions) const;
  // They may still grow, and take the place of an earlier search's for these transactions.
  void Keep(const Engine& engine, const ByteList& transactions, Findings findings);

 private:
  struct Search {
    Hash contents;
    Header newest;  // Of the versions that it searched.
    Findings findings;
  };

  std::deque<Search> searches_;
  std::size_t receipts_ = 0;
};

}  // namespace tallyfold::replica
