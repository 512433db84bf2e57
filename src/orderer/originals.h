#pragma once

// Recognises a client's retry of a submission that is still under way, so that it shares the
// original's place. Ordering it again would add work just when the network is too slow to answer.
//
// A retry is shared only if running it again could not change its outcome. So it must be the same
// bytes, covers included, numbered upwards by one client, and nothing with a lower number of that
// client's may have come since the original: that could have closed a gap which made it fail.
// Nor may a new owner, who could make its signature count.

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "protocol/wire.h"

namespace tallyfold::orderer {

using StreamId = std::pair<NodeId, std::uint64_t>;

// An offer that the stub has taken.
struct Original {
  // An offer that waits to hear where this one went: itself, or a retry.
  struct Waiter {
    StreamId stream;
    std::uint64_t number = 0;
  };

  wire::Offer offer;
  std::vector<Waiter> waiters;
  std::uint64_t cost_bytes = 0;
  std::optional<wire::BlockId> block;  // Once it has been placed.
  std::uint32_t first_index = 0;

  // The client, and the number of its last transaction.
  using Key = std::pair<std::string, std::uint64_t>;
  std::optional<Key> key;
  std::optional<Hash> digest;  // Set once it stands for the offer's transactions.
};

// One thread at a time may use it.
class Originals {
 public:
  // Null unless the offer is a retry that may share a place.
  std::shared_ptr<Original> Find(const wire::Offer& offer) const;
  // Takes every offer that will be ordered, in that order.
  void Add(const std::shared_ptr<Original>& original);
  // For one that a block now holds. If it is large, it keeps only a digest.
  static void Shrink(Original& original);
  void Remove(const Original& original);

 private:
  using Key = Original::Key;
  static std::optional<Key> KeyOf(const wire::Offer& offer);

  std::map<Key, std::shared_ptr<Original>> by_key_;
};

}  // namespace tallyfold::orderer
