#pragma once

#include <atomic>
#include <cstddef>
#include <functional>

#include "node/config/hash_sorter.h"

namespace tallyfold {

// Checks that each hold of an opening state is between two of its accounts, of one asset. A hold
// names no asset, so whoever opened its accounts later could choose what it pays out.
//
// Neither holds nor accounts need fit in memory. The holds are dealt out by one account's hash,
// take its asset, and are dealt out again by the other's.
class OpeningHolds {
 public:
  // Gets each unsound hold's key and fault, on any thread. An error from it ends the check.
  using OnUnsound = std::function<Status(std::string_view key, const Status& fault)>;

  OpeningHolds(std::size_t prefix_length, const Path& scratch_directory, OnUnsound on_unsound)
      : prefix_length_(prefix_length),
        on_unsound_(std::move(on_unsound)),
        by_payer_(prefix_length, scratch_directory),
        by_payee_(prefix_length, scratch_directory) {}

  // Takes the holds among some entries. Any thread may call it.
  Status AddFrom(const EntryList& entries);
  // Runs alone, after that. `state` has all the entries, by prefixes of the same length.
  Status CheckAgainst(const HashSorter& state, WorkerPool& workers);

 private:
  const std::size_t prefix_length_;
  const OnUnsound on_unsound_;
  std::atomic<bool> has_any_ = false;
  HashSorter by_payer_;
  HashSorter by_payee_;  // Each value is the payer's asset.
};

}  // namespace tallyfold
