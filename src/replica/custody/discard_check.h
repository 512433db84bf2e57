#pragma once

// Rule H1: before a resync deletes anything, a peer must say that it holds all of it and will keep
// it. The node has already begun to tell its peers that it is discarding, and counts only answers
// to questions sent since. So of two nodes that are asked at once, neither relies on the other.
// The peer must then show that it has the same header, and read all its stores back. That may take
// any time, so the check waits for as long as the peer gets further.

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "replica/custody/census.h"

namespace tallyfold::replica {

// Runs on the replica's loop.
class DiscardCheck {
 public:
  enum class Patience : std::uint8_t {
    kOfACommand,  // An operator waits for the answer.
    kOfAStart,    // The peers may be starting too, so it refuses only once a quorum has answered.
  };
  DiscardCheck(Context& context, Census& census, std::vector<Stake> stakes, Patience patience);

  // Empty until there is a verdict.
  std::optional<Status> Drive(Time now);

 private:
  struct Reading {
    ReadBackProgress progress;
    Time asked_at;
    Time moved_at;  // When it was first asked, or was last seen to have got further.
  };

  std::optional<Status> DriveStake(Time now);
  void AskForAHeader(const std::vector<NodeId>& candidates, Time now);
  // Says whether any of them is worth waiting for.
  bool DriveReadBacks(const std::vector<NodeId>& candidates, Time now);

  Context& context_;
  Census& census_;
  std::vector<Stake> stakes_;  // Those still to be checked, one at a time. Never empty.
  const Patience patience_;
  const Time began_;
  Time waits_from_;
  Time ask_at_;
  Epoch epoch_ = context_.epoch();  // By whose numbers the rest name members.
  std::map<NodeId, Time> header_asked_at_;
  std::shared_ptr<std::map<NodeId, Header>> headers_ = std::make_shared<std::map<NodeId, Header>>();
  std::shared_ptr<std::map<NodeId, Reading>> readings_ =
      std::make_shared<std::map<NodeId, Reading>>();
};

}  // namespace tallyfold::replica
