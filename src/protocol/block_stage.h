#pragma once

#include <cstdint>
#include <functional>

#include "tallyfold/types.h"

namespace tallyfold {

// What a block passes through. Each includes the wait for its turn.
enum class BlockStage : std::uint8_t {
  // A node's pipeline, in order.
  kQueue,
  kRead,         // Hashing its keys, and reading and checking the pages that hold them.
  kExecute,      // With the computing of its roots.
  kSync,         // Of the 22 stores.
  kCertificate,  // It is checked, and names the header that the node has synced.

  // The rest of a node, in order.
  kReceived,
  kLogged,  // In the vote log.
  kVoted,
  kCertified,  // A certificate has come, which may be before the node's own vote.
  kMarker,
  kReported,      // The pin is durable, and the stub has been told.
  kAcknowledged,  // The node has heard that a quorum reported it.

  // The stub, in order.
  kOffered,  // The first offer since the last block was cut.
  kCut,
  kSent,
  kVotes,    // Of a quorum.
  kReports,  // Likewise.
};

// Whether the end of this stage for one version is its end for all earlier ones too.
constexpr bool CoversEarlierVersions(BlockStage stage) {
  using enum BlockStage;
  return (stage >= kCertificate && stage <= kAcknowledged && stage != kReceived) || stage >= kVotes;
}

// Told that this version has ended a stage, perhaps more than once. Any thread may call it, and it
// must not block.
using StageObserver = std::function<void(BlockStage, Version)>;

}  // namespace tallyfold
