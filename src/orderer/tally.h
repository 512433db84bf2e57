#pragma once

#include <cstddef>
#include <optional>
#include <set>
#include <vector>

#include "protocol/certificate.h"

namespace tallyfold::orderer {

// The votes of one term for one block. A validator's first vote is its only one, and signatures are
// checked together, once enough have come to matter. One thread at a time may use it.
class Tally {
 public:
  Tally(const Genesis& genesis, Term term, WorkerPool& workers)
      : genesis_(genesis), term_(term), workers_(workers) {}

  void Add(const Header& header, const Vote& vote);

  std::optional<Certificate> Certify() { return Collect(genesis_.quorum()); }
  // The votes for one header, if it has so many.
  std::optional<Certificate> Collect(std::size_t needed);
  // Empty while all votes agree. Otherwise each header that more than a third have signed.
  std::vector<Certificate> Dissent();

 private:
  struct Side {
    Header header;
    std::vector<Vote> genuine;
    std::vector<Vote> unchecked;
  };

  std::optional<Certificate> Gather(Side& side, std::size_t needed);

  const Genesis& genesis_;
  const Term term_;
  WorkerPool& workers_;
  std::set<NodeId> voters_;
  std::vector<Side> sides_;
};

}  // namespace tallyfold::orderer
