#pragma once

// Gets the blocks and certificates that did not come by themselves. A short gap is filled from
// peers' memory and vote logs, which also hold what nobody has committed yet. A long or stubborn
// one is filled from their committed history, in parallel (S4). A validator that hears no stub
// asks its peers what they have committed, and so finds its gaps.
//
// Where there are relays, a block that seems lost is mostly on its way, and too many validators
// could want it for the stub to serve them. So a validator there first waits, and then asks peers.

#include <cstddef>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "replica/commit/committer.h"
#include "replica/commit/relay.h"
#include "replica/context.h"
#include "sync/session.h"

namespace tallyfold::replica {

// Runs on the replica's loop, and has threads of its own while it fetches history.
class Fetcher {
 public:
  Fetcher(Context& context, Committer& committer, const Relay& relay);
  ~Fetcher();

  // A validator has said that it committed this version.
  void NoteCommitted(NodeId validator, Version version);
  void Enter();
  void OnSupply(NodeId from, const wire::Supply& supply);
  // Returns when its wait for a missing block ends, if it waits.
  Time Drive(Time now);

  // Whether a dear block has the node's memory, so that no other large one may be fetched or taken
  // in. That ends without any other node's help: a block waits for votes only for so long.
  bool IsFull() const;

  // Whether the peers have pruned the history that was needed. Asking clears it.
  bool TakePruned() { return std::exchange(pruned_, false); }
  SyncProgress progress() const;

 private:
  class HistoryFetch;

  void PollPeer(Time now);
  Version Announced() const;
  bool LacksCertificate() const;
  bool RepairsFromPeers(Time now) const;
  Duration Grace() const;
  void NoteGap(Time now);
  void SendWant();
  std::optional<NodeId> NextHelper(Time now);
  std::optional<NodeId> NextSource();
  void DriveHistory(Time now);

  Context& context_;
  Committer& committer_;
  const Relay& relay_;

  std::optional<NodeId> reporter_;
  Version reported_{};
  Time poll_at_;
  Time unsynced_at_;  // When the next version was last seen not to have synced.

  std::size_t attempts_ = 0;  // Wants sent since one was last of use.
  Time want_at_ = Time::min();
  std::optional<NodeId> supplier_;  // Its blocks were the last of use, so its lane is open.

  // What it lacked when it last began to wait. A gap that is left once those have come is new.
  struct Gap {
    Version block{};
    Version certificate{};
    Time ask_from;
  };
  std::optional<Gap> gap_;

  std::unique_ptr<HistoryFetch> history_;
  // A fetch that follows a good one asks the same peers, since their lanes are open and warm.
  std::vector<NodeId> sources_;
  Time keeps_sources_until_ = Time::min();
  Time history_at_ = Time::min();
  bool pruned_ = false;
  CommitPoint pruned_at_;  // Its commit point when that last happened.
};

}  // namespace tallyfold::replica
