#pragma once

// The erasure code by which a block's bulletin reaches a large network. The stub sends one shard to
// each holder, and each holder passes its own to every other validator. Any third of up to 30
// shards rebuild the bulletin, and under half of more, so no validator waits for a holder that is
// dead or slow.
//
// - A shard is kept or passed on only if it lies under a root that a listed stub has signed.
// - What is rebuilt is then checked like any other bulletin, so a block never rests on this code.

#include <bitset>
#include <cstddef>
#include <map>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/wire.h"

namespace tallyfold {

inline constexpr std::size_t kMostShards = 128;
// A larger block travels whole, since links find room in memory for a message by its size. The
// margin is for the rest of its bulletin.
inline constexpr std::size_t kMostCodedBlockBytes = wire::kMostPackedBytes / 4 * 3;

// How many shards suit a bulletin of this size, if there are so many holders.
std::size_t ShardsFor(std::size_t bytes);

// `label` gives the term, the serial and the number of shards.
std::vector<wire::Shard> CutIntoShards(std::string_view bulletin, wire::ShardLabel label,
                                       const SigningKey& stub_key);

// A collector with this much has room for any bulletin, whatever other stubs' shards are replayed.
std::size_t LeastRoomForShards(const Genesis& genesis);

// Gathers shards until they rebuild their bulletin. Any thread may call it.
class ShardCollector {
 public:
  // Beyond `limit_bytes` it forgets the oldest bulletins of the stub that takes the most room.
  ShardCollector(const Genesis& genesis, std::size_t limit_bytes)
      : genesis_(genesis), limit_bytes_(limit_bytes) {}

  struct Outcome {
    bool pass_on = false;  // The stub has made this validator the shard's holder.
    wire::Bytes bulletin;  // Set once, by the shard that completes it.
  };
  // Fails for a forged or damaged shard, unless it is of no more use and so is not looked at.
  Result<Outcome> Add(NodeId from, wire::Shard shard);

  std::size_t pending_bytes() const;

 private:
  struct Gathering {
    std::map<std::size_t, std::string> shards;  // By index, until it is rebuilt.
    std::bitset<kMostShards> passed_on;
    bool is_rebuilt = false;
  };

  void ForgetOne();
  void Release(Gathering& gathering);

  const Genesis& genesis_;
  const std::size_t limit_bytes_;

  mutable std::mutex mutex_;                          // Guards everything below.
  std::map<wire::ShardLabel, Gathering> gatherings_;  // Each label's signature has been checked.
  std::size_t pending_bytes_ = 0;
};

}  // namespace tallyfold
