#pragma once

// How far history was searched for whole blocks that were not made in the end. A retry goes on from
// there, so a search that is too long for one attempt still ends.

#include <deque>

#include "replica/replica.h"

namespace tallyfold::replica {

// It keeps only the latest. One thread at a time may use it.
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

}  // namespace tallyfold::replica
