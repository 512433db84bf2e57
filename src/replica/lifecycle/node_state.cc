#include "replica/lifecycle/node_state.h"

#include <algorithm>
#include <concepts>
#include <utility>

#include "protocol/window.h"

namespace tallyfold::replica {
namespace {

using Outcome = event::OpenEnded::Outcome;

template <typename State>
concept Running = std::same_as<State, state::CatchingUp> || std::same_as<State, state::Serving> ||
                  std::same_as<State, state::Stranded>;

Route RouteOf(const state::CatchingUp& state) { return state.route; }
Route RouteOf(const auto& /*state*/) { return Route::kShortest; }

// The rules, as one overload for each state and event that means something together.
class Rules {
 public:
  explicit Rules(const Facts& facts) : facts_(facts) {}

  Transition operator()(const auto& state, const auto& /*event*/) const { return {state}; }

  // Opening.

  Transition operator()(const state::Opening& state, const event::Tick& /*event*/) const {
    return Job(state, action::Open{});
  }
  Transition operator()(const state::Opening& state, const event::OpenEnded& event) const {
    if (event.outcome == Outcome::kFailed) return {state, {action::NoteFailure{event.error}}};
    if (event.request && event.outcome != Outcome::kStartedWrong) {
      const Stores stores = event.error.ok() ? Stores::kOpen : Stores::kClosed;
      return {state::Vetting{*event.request, stores}, {action::BeginVetting{}}};
    }
    if (event.outcome == Outcome::kOpened) return {state::Placing{}, {action::BeginStartup{}}};
    if (event.outcome == Outcome::kWasOpen) return {state::Recovering{}, {action::BeginStartup{}}};
    return Untouchable(event.error);
  }

  // A resync.

  Transition operator()(const state::Vetting& state, const event::Vetted& event) const {
    if (!event.verdict.ok()) return {state::Withdrawing{}};
    return {state::Discarding{state.request, state.stores}};
  }
  Transition operator()(const state::Withdrawing& state, const event::Tick& /*event*/) const {
    return Job(state, action::WithdrawRequest{});
  }
  Transition operator()(const state::Withdrawing& state, const event::JobEnded& event) const {
    if (!event.status.ok()) return {state, {action::NoteFailure{event.status}}};
    return {state::Opening{}};
  }
  Transition operator()(const state::Discarding& state, const event::Tick& /*event*/) const {
    return Job(state, action::DiscardHistory{state.request});
  }
  Transition operator()(const state::Discarding& state, const event::JobEnded& event) const {
    if (!event.status.ok()) return {state, {action::NoteFailure{event.status}}};
    if (state.stores != Stores::kOpen) return {state::Opening{}};
    return {state::Placing{}, {action::BeginStartup{}}};
  }

  // Reaching the others.

  Transition operator()(const state::Placing& state, const event::Tick& /*event*/) const {
    if (facts_.phase == Phase::kDamaged) return {state::Recovering{state.route}};
    if (!facts_.may_start_job) return {state};
    if (facts_.phase == Phase::kLive && state.route != Route::kSnapshot) {
      return {state::CatchingUp{state.route}, {action::Attach{}}};
    }
    if (!facts_.target) return {state};
    const bool hardly_begun = facts_.phase == Phase::kEmpty && facts_.given_up == Version{0} &&
                              Number(*facts_.target) <= kWindowVersions;
    if (hardly_begun && state.route != Route::kSnapshot)
      return {state::BuildingGenesis{}, {action::BuildGenesis{}}};
    return {state::Syncing{}};
  }
  Transition operator()(const state::BuildingGenesis& /*state*/,
                        const event::JobEnded& event) const {
    if (event.status.ok()) return {state::Placing{}};
    // The genesis's opening file may be gone or changed, and a snapshot needs none.
    const Code code = event.status.code();
    const bool may_pass = code == Code::kIo || code == Code::kDiskFull ||
                          code == Code::kOverloaded || code == Code::kCorrupt;
    const bool asks_peers = !may_pass && facts_.has_peers && facts_.target > Version{0};
    return {state::Recovering{asks_peers ? Route::kSnapshot : Route::kShortest},
            {action::NoteFailure{event.status}}};
  }
  Transition operator()(const state::Syncing& state, const event::Tick& /*event*/) const {
    const std::optional<Version> minimum = LowestHarmlessSnapshot();
    if (minimum) return Job(state, action::FetchSnapshot{*minimum});
    if (!facts_.may_set_aside) return {state::Placing{Route::kReplay}};
    return Job(state, action::FetchSnapshot{Next(*facts_.committed), Keeping::kEveryVersion});
  }
  Transition operator()(const state::Syncing& state, const event::JobEnded& event) const {
    const Code code = event.status.code();
    if (code == Code::kOk) return {state::Placing{Route::kReplay}};
    const action::NoteFailure note{event.status};
    // A ledger that could not be given up is only waiting to be discarded, not to be mended.
    if (code == Code::kDiskFull && facts_.committed) return {state, {note}};
    if (code != Code::kUnavailable) return {state::Recovering{Route::kSnapshot}, {note}};
    // Peers with no snapshot to give may still have the blocks, in their vote logs.
    if (facts_.phase == Phase::kLive) return {state::Recovering{Route::kReplay}, {note}};
    return {state, {note}};
  }

  // Running. A node stops serving at a far greater lag than it starts at, so that it does not flap.

  Transition operator()(const state::CatchingUp& state, const event::Tick& /*event*/) const {
    if (IsWithin(kWindowVersions)) return {state::Serving{}};
    const bool outrun = state.route == Route::kShortest && lag() > facts_.replay_limit_versions;
    return outrun ? SnapshotOr(state) : Transition{state};
  }
  Transition operator()(const state::Serving& state, const event::Tick& /*event*/) const {
    return IsWithin(4 * kWindowVersions) ? Transition{state} : Transition{state::CatchingUp{}};
  }
  Transition operator()(const state::Stranded& state, const event::Tick& /*event*/) const {
    return facts_.committed > state.at ? Transition{state::CatchingUp{}} : SnapshotOr(state);
  }
  Transition operator()(const Running auto& /*state*/, const event::PeersPruned& /*event*/) const {
    if (facts_.may_set_aside) return {state::Recovering{Route::kSnapshot}, {action::Detach{}}};
    return SnapshotOr(state::Stranded{*facts_.committed});
  }
  Transition operator()(const Running auto& state, const event::BlocksReplaced& /*event*/) const {
    return {state::Recovering{.route = RouteOf(state), .keeps_cache = true}, {action::Detach{}}};
  }
  Transition operator()(const Running auto& state, const event::CommitFailed& event) const {
    const Damaged damaged =
        event.error.code() == Code::kCorrupt ? Damaged::kPastCommitting : Damaged::kPerhaps;
    return {state::Recovering{RouteOf(state), damaged},
            {action::NoteFailure{event.error}, action::Detach{}}};
  }
  Transition operator()(const Running auto& state, const event::DamageFound& event) const {
    if (!facts_.repair_is_due) return {state};
    return {state::Recovering{RouteOf(state)},
            {action::NoteFailure{event.error}, action::Detach{}}};
  }

  // Recovering.

  Transition operator()(const state::Recovering& state, const event::Tick& /*event*/) const {
    return Job(state, action::Recover{state.damaged, newest(), state.keeps_cache});
  }
  Transition operator()(const state::Recovering& state, const event::JobEnded& event) const {
    const Code code = event.status.code();
    // Its files were replaced while it ran, so it knows no more than a node that has just started.
    if (code == Code::kOk && event.fell_back) return {state::Placing{}, {action::BeginStartup{}}};
    if (code == Code::kOk && !event.unmended.ok()) {
      return {state::Placing{state.route}, {action::PostponeRepair{event.unmended}}};
    }
    if (code == Code::kOk) return {state::Placing{state.route}};
    if (code == Code::kNotFound) return Untouchable(event.status);
    const bool beyond_repair = code == Code::kCorrupt || code == Code::kPruned;
    const action::PostponeRepair postpone{event.status};
    // The engine refuses only the reads that touch the damage, and silent peers may need this
    // node's votes before they can help.
    const bool may_go_on =
        code == Code::kUnavailable || (beyond_repair && state.damaged == Damaged::kPerhaps);
    if (may_go_on && facts_.phase == Phase::kLive) return {state::Placing{state.route}, {postpone}};
    if (beyond_repair && facts_.has_peers && facts_.phase != Phase::kEmpty) {
      return {state::BeyondRepair{event.status.message()}, {postpone}};
    }
    if (!beyond_repair && code != Code::kMismatch) {
      return {state, {action::NoteFailure{event.status}}};
    }
    return {state::Halted{Stores::kOpen}, {action::HaltAsDamaged{event.status.message()}}};
  }
  Transition operator()(const state::BeyondRepair& state, const event::Tick& /*event*/) const {
    if (facts_.target && LowestHarmlessSnapshot()) return {state::Syncing{}};
    if (!facts_.repair_is_due) return {state};
    return {state::Recovering{.damaged = Damaged::kPastCommitting}};
  }

  // Halted. A new stub may need this node's grant, which needs its vote log and its marker (A3).

  Transition operator()(const state::Halted& state, const event::Tick& /*event*/) const {
    return state.stores == Stores::kClosed ? Job(state, action::Open{}) : Transition{state};
  }
  Transition operator()(const state::Halted& state, const event::OpenEnded& event) const {
    if (event.outcome == Outcome::kFailed) return {state, {action::NoteFailure{event.error}}};
    return {state::Halted{event.error.ok() ? Stores::kOpen : Stores::kUntouchable}};
  }

 private:
  static Transition Untouchable(const Status& cause) {
    return {state::Halted{Stores::kUntouchable},
            {action::HaltAsDamaged{cause.message(), /*may_write=*/false}}};
  }

  Transition Job(NodeState state, Action job) const {
    if (!facts_.may_start_job) return {std::move(state)};
    return {std::move(state), {std::move(job)}};
  }

  Version newest() const { return std::max(facts_.certified, facts_.target.value_or(Version{0})); }

  std::uint64_t lag() const {
    const Version committed = facts_.committed.value_or(Version{0});
    return Number(std::max(newest(), committed)) - Number(committed);
  }

  bool IsWithin(std::uint64_t versions) const {
    return facts_.target && facts_.committed >= facts_.target && facts_.directly_certified &&
           lag() <= versions;
  }

  // Rule H1. A snapshot replaces all that the node holds, so it must hold nothing but version 0, or
  // nothing that its retention window would keep. Empty if the ledger has no such snapshot yet.
  std::optional<Version> LowestHarmlessSnapshot() const {
    if (facts_.committed <= Version{0}) return Version{0};
    if (!facts_.retained_versions || lag() < *facts_.retained_versions) return std::nullopt;
    return Version{Number(*facts_.committed) + *facts_.retained_versions};
  }

  Transition SnapshotOr(NodeState otherwise) const {
    if (!LowestHarmlessSnapshot()) return {std::move(otherwise)};
    return {state::Recovering{Route::kSnapshot}, {action::Detach{}}};
  }

  const Facts& facts_;
};

}  // namespace

bool IsOpen(const NodeState& state) {
  return std::visit(
      []<typename State>(const State& present) {
        if constexpr (requires { present.stores; }) {
          return present.stores == Stores::kOpen;
        } else {
          return !std::same_as<State, state::Opening> && !std::same_as<State, state::Withdrawing>;
        }
      },
      state);
}

bool IsRunning(const NodeState& state) {
  return std::visit([]<typename State>(const State& /*present*/) { return Running<State>; }, state);
}

Transition Step(const NodeState& state, const Event& event, const Facts& facts) {
  // These two end any state.
  const bool restarts = std::holds_alternative<event::Restarted>(event);
  const bool halts = std::holds_alternative<event::HaltDecided>(event) &&
                     !std::holds_alternative<state::Halted>(state);
  if (!restarts && !halts) return std::visit(Rules(facts), state, event);

  Transition transition{state::Opening{}};
  if (halts) transition.next = state::Halted{IsOpen(state) ? Stores::kOpen : Stores::kClosed};
  if (IsRunning(state)) transition.actions.emplace_back(action::Detach{});
  return transition;
}

}  // namespace tallyfold::replica
