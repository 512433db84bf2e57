#include "replica/lifecycle/node_state.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <array>
#include <set>

namespace tallyfold::replica {
namespace {

using Outcome = event::OpenEnded::Outcome;

constexpr std::array<std::string_view, std::variant_size_v<NodeState>> kStates = {
    "Opening",         "Vetting",      "Withdrawing", "Discarding", "Placing",
    "BuildingGenesis", "Syncing",      "CatchingUp",  "Serving",    "Stranded",
    "Recovering",      "BeyondRepair", "Halted"};
constexpr std::array<std::string_view, std::variant_size_v<Action>> kActions = {
    "Open",        "WithdrawRequest", "DiscardHistory", "BuildGenesis", "FetchSnapshot",
    "Recover",     "BeginVetting",    "BeginStartup",   "Attach",       "Detach",
    "NoteFailure", "PostponeRepair",  "HaltAsDamaged"};

// Such as "Recovering: NoteFailure Detach".
std::string Describe(const Transition& transition) {
  std::string text(kStates[transition.next.index()]);
  if (!transition.actions.empty()) text += ':';
  for (const Action& action : transition.actions)
    text += fmt::format(" {}", kActions[action.index()]);
  return text;
}

// Tells apart all states that behave differently.
std::string KeyOf(const NodeState& state) {
  std::string key(kStates[state.index()]);
  std::visit(
      [&](const auto& fields) {
        if constexpr (requires { fields.route; }) key += static_cast<char>(fields.route);
        if constexpr (requires { fields.stores; }) key += static_cast<char>(fields.stores);
        if constexpr (requires { fields.damaged; }) key += static_cast<char>(fields.damaged);
      },
      state);
  return key;
}

// A live node at version 100, whose replay limit is 1,000.
Facts Behind(std::uint64_t lag, std::optional<std::uint64_t> retained = {}) {
  return {.phase = Phase::kLive,
          .committed = Version{100},
          .target = Version{100},
          .certified = Version{100 + lag},
          .retained_versions = retained,
          .replay_limit_versions = 1000};
}
Facts Empty(CommitPoint target) { return {.target = target}; }
template <typename Field, typename Value>
Facts With(Facts facts, Field Facts::* field, Value value) {
  facts.*field = value;
  return facts;
}
Facts Broken(Facts facts) { return With(facts, &Facts::phase, Phase::kDamaged); }
Facts Resting(Facts facts) { return With(facts, &Facts::repair_is_due, false); }

Status Failure(Code code) { return {code, "it failed"}; }
event::JobEnded Ended(Code code) { return {code == Code::kOk ? Status() : Failure(code)}; }
event::OpenEnded Opened(Outcome outcome, std::optional<ResyncRequest> request = {}) {
  const bool opened = outcome == Outcome::kOpened || outcome == Outcome::kWasOpen;
  return {outcome, opened ? Status() : Failure(Code::kCorrupt), request};
}

constexpr event::Tick kTick;
constexpr ResyncRequest kRequest;

struct Row {
  NodeState state;
  Event event;
  Facts facts;
  std::string_view expected;
};

void ExpectRows(const std::vector<Row>& rows) {
  for (std::size_t i = 0; i < rows.size(); ++i) {
    const Row& row = rows[i];
    EXPECT_EQ(Describe(Step(row.state, row.event, row.facts)), row.expected) << "row " << i;
  }
}

TEST(NodeState, Opening) {
  const state::Opening opening;
  ExpectRows({
      {opening, kTick, {}, "Opening: Open"},
      {opening, kTick, {.may_start_job = false}, "Opening"},
      {opening, Opened(Outcome::kOpened), {}, "Placing: BeginStartup"},
      {opening, Opened(Outcome::kWasOpen), {}, "Recovering: BeginStartup"},
      {opening, Opened(Outcome::kFailed, kRequest), {}, "Opening: NoteFailure"},
      {opening, Opened(Outcome::kUnreadable), {}, "Halted: HaltAsDamaged"},
      {opening, Opened(Outcome::kUnreadable, kRequest), {}, "Vetting: BeginVetting"},
      {opening, Opened(Outcome::kOpened, kRequest), {}, "Vetting: BeginVetting"},
      {opening, Opened(Outcome::kStartedWrong, kRequest), {}, "Halted: HaltAsDamaged"},
  });
}

TEST(NodeState, AResync) {
  const state::Discarding unopened{kRequest, Stores::kClosed};
  ExpectRows({
      {state::Vetting{}, kTick, {}, "Vetting"},
      {state::Vetting{}, event::Vetted{}, {}, "Discarding"},
      {state::Vetting{}, event::Vetted{Failure(Code::kDenied)}, {}, "Withdrawing"},
      {state::Withdrawing{}, kTick, {}, "Withdrawing: WithdrawRequest"},
      {state::Withdrawing{}, Ended(Code::kIo), {}, "Withdrawing: NoteFailure"},
      {state::Withdrawing{}, Ended(Code::kOk), {}, "Opening"},
      {state::Discarding{}, kTick, {}, "Discarding: DiscardHistory"},
      {state::Discarding{}, Ended(Code::kIo), {}, "Discarding: NoteFailure"},
      {state::Discarding{}, Ended(Code::kOk), {}, "Placing: BeginStartup"},
      {unopened, Ended(Code::kOk), {}, "Opening"},
  });
}

TEST(NodeState, ReachingTheOthers) {
  const state::Placing placing;
  const state::Syncing syncing;
  ExpectRows({
      {placing, kTick, Behind(0), "CatchingUp: Attach"},
      {placing, kTick, Broken(Behind(0)), "Recovering"},
      {placing, kTick, Empty(std::nullopt), "Placing"},
      {placing, kTick, Empty(Version{64}), "BuildingGenesis: BuildGenesis"},
      {placing, kTick, Empty(Version{65}), "Syncing"},
      {placing, kTick, With(Empty(Version{9}), &Facts::given_up, Version{3}), "Syncing"},
      {placing, kTick, With(Empty(Version{9}), &Facts::phase, Phase::kRestoring), "Syncing"},
      {state::Placing{Route::kSnapshot}, kTick, Empty(Version{64}), "Syncing"},
      {state::BuildingGenesis{}, Ended(Code::kOk), {}, "Placing"},
      {state::BuildingGenesis{}, Ended(Code::kIo), {}, "Recovering: NoteFailure"},
      {syncing, kTick, Empty(Version{65}), "Syncing: FetchSnapshot"},
      {syncing, kTick, Behind(5000), "Placing"},
      {syncing, Ended(Code::kOk), {}, "Placing"},
      {syncing, Ended(Code::kUnavailable), {}, "Syncing: NoteFailure"},
      {syncing, Ended(Code::kUnavailable), Behind(50, 10), "Recovering: NoteFailure"},
      {syncing, Ended(Code::kDiskFull), Behind(50, 10), "Syncing: NoteFailure"},
      {syncing, Ended(Code::kDiskFull), {}, "Recovering: NoteFailure"},
  });
}

TEST(NodeState, Lag) {
  const state::CatchingUp catching_up;
  const state::Stranded stranded{Version{100}};
  Facts has_waited = Behind(500);
  has_waited.may_set_aside = true;
  const event::PeersPruned pruned;
  ExpectRows({
      {catching_up, kTick, Behind(64), "Serving"},
      {catching_up, kTick, Behind(65), "CatchingUp"},
      {catching_up, kTick, With(Behind(1), &Facts::target, Version{101}), "CatchingUp"},
      {catching_up, kTick, With(Behind(0), &Facts::directly_certified, false), "CatchingUp"},
      {state::Serving{}, kTick, Behind(256), "Serving"},
      {state::Serving{}, kTick, Behind(257), "CatchingUp"},
      {catching_up, kTick, Behind(1'000'000'000), "CatchingUp"},
      {catching_up, kTick, Behind(1000, 10), "CatchingUp"},
      {catching_up, kTick, Behind(1001, 10), "Recovering: Detach"},
      {catching_up, kTick, Behind(1001, 1002), "CatchingUp"},
      {catching_up, kTick, With(Behind(1001), &Facts::committed, Version{0}), "Recovering: Detach"},
      {state::CatchingUp{Route::kReplay}, kTick, Behind(1001, 10), "CatchingUp"},
      {catching_up, pruned, Behind(500), "Stranded"},
      {stranded, pruned, has_waited, "Recovering: Detach"},
      {catching_up, pruned, Behind(500, 501), "Stranded"},
      {catching_up, pruned, Behind(500, 500), "Recovering: Detach"},
      {stranded, kTick, Behind(499, 500), "Stranded"},
      {stranded, kTick, Behind(500, 500), "Recovering: Detach"},
      {state::Stranded{Version{99}}, kTick, Behind(500), "CatchingUp"},
  });
}

TEST(NodeState, OnlyReplacedBlocksKeepTheCache) {
  const auto keeps_cache = [](const Event& event) {
    const NodeState recovering = Step(state::Serving{}, event, Behind(0)).next;
    return std::get<action::Recover>(Step(recovering, kTick, Behind(0)).actions.at(0)).keeps_cache;
  };
  EXPECT_TRUE(keeps_cache(event::BlocksReplaced{}));
  EXPECT_FALSE(keeps_cache(event::CommitFailed{Failure(Code::kIo)}));
}

TEST(NodeState, FailuresAndDamage) {
  const state::Recovering recovering;
  const state::Recovering blocked{.damaged = Damaged::kPastCommitting};
  const event::DamageFound damage{Failure(Code::kCorrupt)};
  const Facts alone = With(Broken(Behind(0)), &Facts::has_peers, false);
  ExpectRows({
      {state::Serving{}, event::BlocksReplaced{}, Behind(0), "Recovering: Detach"},
      {state::Serving{}, event::CommitFailed{Failure(Code::kIo)}, Resting(Behind(0)),
       "Recovering: NoteFailure Detach"},
      {state::Serving{}, damage, Behind(0), "Recovering: NoteFailure Detach"},
      {state::Serving{}, damage, Resting(Behind(0)), "Serving"},
      {recovering, kTick, Behind(0), "Recovering: Recover"},
      {recovering, Ended(Code::kOk), Behind(0), "Placing"},
      {recovering, event::JobEnded{.fell_back = true}, {}, "Placing: BeginStartup"},
      {recovering, Ended(Code::kNotFound), Behind(0), "Halted: HaltAsDamaged"},
      {blocked, event::JobEnded{.unmended = damage.error}, Behind(0), "Placing: PostponeRepair"},
      {recovering, Ended(Code::kIo), Behind(0), "Recovering: NoteFailure"},
      {recovering, Ended(Code::kPruned), Behind(0), "Placing: PostponeRepair"},
      {recovering, Ended(Code::kCorrupt), Behind(0), "Placing: PostponeRepair"},
      {blocked, Ended(Code::kUnavailable), Behind(0), "Placing: PostponeRepair"},
      {blocked, Ended(Code::kPruned), Behind(0), "BeyondRepair: PostponeRepair"},
      {recovering, Ended(Code::kPruned), Broken(Behind(0)), "BeyondRepair: PostponeRepair"},
      {recovering, Ended(Code::kUnavailable), Broken(Behind(0)), "Recovering: NoteFailure"},
      {recovering, Ended(Code::kCorrupt), alone, "Halted: HaltAsDamaged"},
      {recovering, Ended(Code::kMismatch), Behind(0), "Halted: HaltAsDamaged"},
      {state::BeyondRepair{}, kTick, Resting(Broken(Behind(5000))), "BeyondRepair"},
      {state::BeyondRepair{}, kTick, Broken(Behind(5000)), "Recovering"},
      {state::BeyondRepair{}, kTick, Resting(Broken(Behind(10, 10))), "Syncing"},
  });
}

TEST(NodeState, Halting) {
  ExpectRows({
      {state::Serving{}, event::HaltDecided{}, {}, "Halted: Detach"},
      {state::Syncing{}, event::HaltDecided{}, {}, "Halted"},
      {state::Halted{Stores::kClosed}, kTick, {}, "Halted: Open"},
      {state::Halted{Stores::kOpen}, kTick, {}, "Halted"},
      {state::Halted{Stores::kUntouchable}, kTick, {}, "Halted"},
      {state::Halted{}, Opened(Outcome::kOpened, kRequest), {}, "Halted"},
      {state::Halted{}, Opened(Outcome::kFailed), {}, "Halted: NoteFailure"},
      {state::Halted{Stores::kOpen}, Ended(Code::kCancelled), {}, "Halted"},
      {state::Halted{}, event::Restarted{}, {}, "Opening"},
      {state::Serving{}, event::Restarted{}, {}, "Opening: Detach"},
  });
}

// Walks every path on which no request is read from the disk. The facts may change at each step.
TEST(NodeState, WithoutARequestNoPathDeletesAVersionThatRetentionKeeps) {
  std::vector<Event> events = {kTick,
                               event::Vetted{},
                               event::BlocksReplaced{},
                               event::PeersPruned{},
                               event::HaltDecided{},
                               event::Restarted{}};
  for (int code = 0; code <= static_cast<int>(Code::kExists); ++code) {
    const event::JobEnded ended = Ended(static_cast<Code>(code));
    events.insert(events.end(),
                  {ended, event::CommitFailed{ended.status}, event::DamageFound{ended.status}});
  }
  for (int outcome = 0; outcome <= static_cast<int>(Outcome::kStartedWrong); ++outcome) {
    events.emplace_back(Opened(static_cast<Outcome>(outcome)));
  }
  std::vector<Facts> circumstances;
  for (const std::uint64_t lag : {0, 9, 10, 500, 1'000'000}) {
    for (const Facts& facts : {Behind(lag), Behind(lag, 10), Behind(lag, 2'000'000)}) {
      circumstances.insert(circumstances.end(), {facts, Broken(facts), Resting(Broken(facts))});
    }
  }

  std::vector<NodeState> reached = {state::Opening{}};
  std::set<std::string> seen;
  std::size_t snapshots = 0;
  for (std::size_t i = 0; i < reached.size(); ++i) {
    for (const Event& event : events) {
      for (const Facts& facts : circumstances) {
        const auto [next, actions] = Step(reached[i], event, facts);
        if (seen.insert(KeyOf(next)).second) reached.push_back(next);
        for (const Action& action : actions) {
          ASSERT_FALSE(std::holds_alternative<action::DiscardHistory>(action));
          const auto* const fetch = std::get_if<action::FetchSnapshot>(&action);
          if (fetch == nullptr) continue;
          ++snapshots;
          ASSERT_TRUE(facts.retained_versions);
          ASSERT_GE(Number(fetch->minimum), Number(*facts.committed) + *facts.retained_versions);
        }
      }
    }
  }
  EXPECT_GT(snapshots, 0);
}

}  // namespace
}  // namespace tallyfold::replica
