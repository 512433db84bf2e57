#pragma once

// What a node does with its disk, as a pure state machine. lifecycle.h carries out its actions.
//
// H1  Only retention that an operator configured, or an operator's command, deletes history. Two
//     actions can delete any: DiscardHistory, which carries the operator's request, and
//     FetchSnapshot, which sets all that is held aside unless the window has passed it.
// H3  A node that was away keeps what it had. It replays however far behind it is, and if no peer
//     can supply the blocks it is stranded, and says so. After a while it takes a snapshot beside
//     its history, unless it cannot seal that.
//
//   state            the node                                  and then
//   Opening          opens its stores, which recovers (R1)     Placing, or Vetting for a resync
//   Vetting          asks who holds what a resync would lose   Discarding or Withdrawing
//   Withdrawing      drops the request                         Opening
//   Discarding       empties its stores, but not its vote log  Placing
//   Placing          chooses how to reach the others           one of the next three
//   BuildingGenesis  builds version 0                          Placing
//   Syncing          fetches a snapshot                        Placing
//   CatchingUp       replays blocks                            Serving or Stranded
//   Serving          commits, and answers clients              Recovering after a failure
//   Stranded         asks for blocks that its peers pruned     CatchingUp, if one turns up
//   Recovering       rolls back, and mends damage (C4)         Placing or BeyondRepair
//   BeyondRepair     waits for a peer that can mend it         Recovering
//   Halted           opens its stores, to grant terms (A4)     Opening, if an operator says so

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "protocol/halt_record.h"
#include "replica/lifecycle/resync_request.h"
#include "tallyfold/engine.h"
#include "tallyfold/report.h"

namespace tallyfold::replica {

// How a node that holds a ledger means to reach the others.
enum class Route : std::uint8_t {
  kShortest,  // Blocks, or a snapshot if it is past the replay limit and H1 allows one.
  kReplay,    // It has just had a snapshot, or found none, so another would not help.
  kSnapshot,
};

enum class Stores : std::uint8_t {
  kClosed,
  kOpen,
  kUntouchable,  // They would not open, and the operator must be free to move their files.
};

enum class Damaged : std::uint8_t {
  kPerhaps,
  kPastCommitting,  // Nothing can commit until the damage is mended.
};

namespace state {
struct Opening {};
struct Vetting {
  ResyncRequest request;
  Stores stores = Stores::kOpen;
};
struct Withdrawing {};
struct Discarding {
  ResyncRequest request;
  Stores stores = Stores::kOpen;
};
struct Placing {
  Route route = Route::kShortest;
};
struct BuildingGenesis {};
struct Syncing {};
struct CatchingUp {
  Route route = Route::kShortest;
};
struct Serving {};
struct Stranded {
  Version at{};
};
struct Recovering {
  Route route = Route::kShortest;
  Damaged damaged = Damaged::kPerhaps;
  bool keeps_cache = false;  // Nothing has failed: it only drops prepared versions.
};
struct BeyondRepair {
  std::string cause;
};
struct Halted {
  Stores stores = Stores::kClosed;
};
}  // namespace state
using NodeState = std::variant<state::Opening, state::Vetting, state::Withdrawing,
                               state::Discarding, state::Placing, state::BuildingGenesis,
                               state::Syncing, state::CatchingUp, state::Serving, state::Stranded,
                               state::Recovering, state::BeyondRepair, state::Halted>;

// Whether the engine and the vote log are open in this state.
bool IsOpen(const NodeState& state);
// Whether the pipeline runs in this state.
bool IsRunning(const NodeState& state);

namespace event {
struct Tick {};
struct OpenEnded {
  enum class Outcome : std::uint8_t {
    kOpened,
    kWasOpen,       // An earlier pipeline may have left prepared versions behind.
    kFailed,        // Another attempt may succeed.
    kUnreadable,    // Only an operator can mend the stores, and a resync is one way.
    kStartedWrong,  // The directory is another ledger's, or is not this process's to use.
  };
  Outcome outcome = Outcome::kOpened;
  Status error;
  std::optional<ResyncRequest> request;
};
// Any job but the one that opens.
struct JobEnded {
  Status status;
  // The stores' commit point is lower than before the job, or too low for their new floor's window.
  bool fell_back = false;
  Status unmended;  // Damage that a repair which succeeded had to leave.
};
struct Vetted {
  Status verdict;
};
struct CommitFailed {
  Status error;
};
// A read, a checkpoint or the scrub met it, and commits may not need those bytes.
struct DamageFound {
  Status error;
};
struct BlocksReplaced {};
struct PeersPruned {};
struct HaltDecided {};
// An operator has cleared a halt, or asked for a resync.
struct Restarted {};
}  // namespace event
using Event = std::variant<event::Tick, event::OpenEnded, event::JobEnded, event::Vetted,
                           event::CommitFailed, event::DamageFound, event::BlocksReplaced,
                           event::PeersPruned, event::HaltDecided, event::Restarted>;

// How things stand when an event comes.
struct Facts {
  // No job is running, none is waiting out a failure, and the halt keeper has done its writing.
  bool may_start_job = true;
  bool repair_is_due = true;
  bool has_peers = true;
  // It has been stranded for a while, and knows of no damage that would keep it from sealing.
  bool may_set_aside = false;
  Phase phase = Phase::kEmpty;
  CommitPoint committed;
  bool directly_certified = true;
  Version given_up{};  // See given_up.h.
  CommitPoint target;  // What it must reach before it serves. Empty until it has heard a quorum.
  Version certified{};
  std::optional<std::uint64_t> retained_versions;
  std::uint64_t replay_limit_versions = 0;
};

namespace action {
// These are jobs. Each ends with an event, and is asked for again until it has succeeded.
struct Open {};
struct WithdrawRequest {};
struct DiscardHistory {
  ResyncRequest licence;
};
struct BuildGenesis {};
struct FetchSnapshot {
  Version minimum{};
  Keeping keeping = Keeping::kOlderHistory;
};
struct Recover {
  Damaged damaged = Damaged::kPerhaps;
  Version newest{};  // Of the ledger, as far as the node knows.
  bool keeps_cache = false;
};

// These are done at once.
struct BeginVetting {};
struct BeginStartup {};  // Rule A5.
struct Attach {};
struct Detach {};
struct NoteFailure {
  Status error;
};
struct PostponeRepair {
  Status cause;
};
struct HaltAsDamaged {
  std::string message;
  bool may_write = true;  // If not, the next start finds the cause again (R2).
};
}  // namespace action
using Action =
    std::variant<action::Open, action::WithdrawRequest, action::DiscardHistory,
                 action::BuildGenesis, action::FetchSnapshot, action::Recover, action::BeginVetting,
                 action::BeginStartup, action::Attach, action::Detach, action::NoteFailure,
                 action::PostponeRepair, action::HaltAsDamaged>;

struct Transition {
  NodeState next;
  std::vector<Action> actions;
};
// An event that means nothing in a state leaves it as it is.
Transition Step(const NodeState& state, const Event& event, const Facts& facts);

}  // namespace tallyfold::replica
