#pragma once

// Two ways through a shard's change log that spare most of the waits of following chains link by
// link.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string_view>

#include "log/log.h"
#include "stores/paged/format/record.h"

namespace tallyfold::paged {

// Nodes of the first tier change so often that a few frames hold a record of nearly all. This reads
// on from the frame at `bound` while that pays, and visits the first record that it meets of each
// place, with the place's index.
Status ScanForTiers(const Log& log, std::uint64_t bound, std::span<const Place> places,
                    const std::function<void(std::size_t, const Record&)>& visit);

// Reads one chain's records from newer to older. A record links to older ones as well as to the one
// before it, so each round reads the next record and the nearest others that are known by then.
// For one thread.
class ChainWalk {
 public:
  // It reads `length` bytes of each record, and nothing before `horizon`.
  ChainWalk(const Log& log, std::uint64_t horizon, std::size_t length)
      : log_(log), horizon_(horizon), length_(length) {}

  void Learn(const Links& links);
  // The start of a record that is older than the last one. The view lasts until the next call.
  // `wanted` is how many records the caller may still take.
  Result<std::string_view> Read(std::uint64_t position, std::size_t wanted);

 private:
  void ReadRound(std::size_t window);

  const Log& log_;
  const std::uint64_t horizon_;
  const std::size_t length_;
  std::map<std::uint64_t, std::optional<LogRead>, std::greater<>> known_;  // Newest first.
};

}  // namespace tallyfold::paged
