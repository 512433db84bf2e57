// What the lifecycle says about the node, to its operator and to its peers.

#include <algorithm>

#include "base/text.h"
#include "replica/lifecycle/lifecycle.h"

namespace tallyfold::replica {
namespace {

constexpr std::string_view kWaysToGiveUp =
    "To give up what it holds instead, back it up and run `tallyfold resync --last-copy`, or set "
    "storage.retain_versions so low that none of it would be kept";

// `held` ends with the engine's commit point, and `spans` is a part of it.
Holding HoldingOf(std::span<const VersionSpan> spans, std::span<const VersionSpan> held,
                  Version last) {
  constexpr std::size_t kMostSpans = 128;
  Holding holding{.versions = VersionRange{last, last}};
  for (const VersionSpan& span : spans.last(std::min(spans.size(), kMostSpans)))
    holding.older.push_back({span.first, span.last});
  if (spans.empty() || spans.back().last != held.back().last) return holding;
  holding.versions->first = std::min(last, holding.older.back().first);
  holding.older.pop_back();
  return holding;
}

}  // namespace

Lifecycle::Standing Lifecycle::standing() const {
  if (halt()) {
    if (keeper_.durable()) return {ReplicaState::kHalted, halt()->message};
    const Status& refusal = keeper_.refusal();
    return {ReplicaState::kHalting,
            fmt::format("its halt record is not durable yet ({}): {}",
                        refusal.ok() ? "writing it" : refusal.message(), halt()->message)};
  }
  if (const Status full = DiskFull(); !full.ok()) {
    Standing standing{ReplicaState::kDiskFull, full.message()};
    if (const std::uint64_t bytes = storage_.paused_bytes(); bytes > 0) {
      standing.reason += fmt::format(". `tallyfold history drop` would free {}", FormatSize(bytes));
    } else if (const Engine* const engine = storage_.engine();
               engine != nullptr && engine->held().size() > 1) {
      standing.reason += ". `tallyfold history drop` would free the history below its gap";
    }
    return standing;
  }

  Standing standing = Activity();
  const bool mends = standing.state == ReplicaState::kRecovering || Is<state::BeyondRepair>();
  if (startup_ && !mends && (!startup_->target() || standing.state == ReplicaState::kServing)) {
    const bool checks_genesis =
        startup_->target() ? !genesis_check_.passed() : !genesis_check_.same_ledger();
    if (checks_genesis) return {ReplicaState::kStarting, genesis_check_.obstacle()};
    if (!startup_->finished()) return {ReplicaState::kStarting, startup_->obstacle()};
  }
  const Status& trouble = setbacks_.trouble();
  if (!IsRunning(state_) && !trouble.ok()) standing.reason += ", after: " + trouble.message();
  return standing;
}

Lifecycle::Standing Lifecycle::Activity() const {
  const Version committed = committer_.chain().base().version;
  if (Is<state::Serving>()) return {ReplicaState::kServing};
  if (Is<state::Stranded>()) {
    const std::string held = RangeText(*HeldVersions().versions);
    return {
        ReplicaState::kStranded,
        fmt::format("its peers have pruned too much to replay version {}. It soon sets its {} "
                    "aside and takes a snapshot, unless damage or a full disk prevents that. Then "
                    "start a member that still has that version, or restore a backup that has. {}",
                    Number(Next(committed)), held, kWaysToGiveUp)};
  }
  if (const auto* const beyond = std::get_if<state::BeyondRepair>(&state_)) {
    return {ReplicaState::kStranded,
            fmt::format("no peer can mend its stores ({}). Start a member that holds more history, "
                        "or restore a backup. {}",
                        beyond->cause, kWaysToGiveUp)};
  }
  if (Is<state::Vetting>() || Is<state::Withdrawing>()) {
    return {ReplicaState::kStarting, "asking its peers who holds what the resync would delete"};
  }
  if (Is<state::Discarding>()) return {ReplicaState::kSyncing, "discarding the stores"};
  if (Is<state::BuildingGenesis>()) return {ReplicaState::kSyncing, "building version 0"};
  if (Is<state::Syncing>()) return {ReplicaState::kSyncing, "fetching a snapshot"};
  if (Is<state::Recovering>()) {
    const bool repairs = !storage_.engine()->statistics().damage.empty();
    return {ReplicaState::kRecovering, repairs ? "repairing its stores" : "rolling back"};
  }
  if (!startup_ || !startup_->target()) return {ReplicaState::kStarting, "recovering its disk"};
  if (!committer_.committed()) return {ReplicaState::kSyncing, "it has no version yet"};
  return {ReplicaState::kCatchingUp,
          fmt::format("at version {} of {}", Number(committed),
                      Number(std::max(*startup_->target(), committer_.certified())))};
}

Census::Own Lifecycle::inventory() const {
  Census::Own own;
  // Until it has opened, it does not know whether a resync has been asked for.
  const EngineStatistics statistics =
      IsOpen(state_) ? storage_.engine()->statistics() : EngineStatistics{};
  if (IsOpen(state_) && committer_.committed()) {
    const Version last = committer_.committed()->header.version;
    own = {opening_root(), HoldingOf(statistics.map().Whole(), statistics.held, last)};
  }
  Custody& custody = own.holding.custody;
  if (resync_ || drop_.under_way() || Is<state::Vetting>() || Is<state::Discarding>()) {
    custody = Custody::kDiscards;
  } else if (halt()) {
    custody =
        halt()->reason == HaltReason::kContradicted ? Custody::kContradicted : Custody::kHalted;
  } else if (!statistics.is_whole()) {
    custody = Custody::kDamaged;
  } else if (context_.options.engine.prunes()) {
    custody = Custody::kPrunes;
  }
  // For a moment after a repair has failed, the phase does not show the damage.
  const auto* const recovering = std::get_if<state::Recovering>(&state_);
  own.holding.awaits_repair =
      statistics.phase == Phase::kDamaged ||
      (recovering != nullptr && recovering->damaged == Damaged::kPastCommitting);
  own.holding.serving = standing().state == ReplicaState::kServing;
  return own;
}

Status Lifecycle::DiskFull() const {
  for (const Status* const failure : {&setbacks_.trouble(), &voter_.failure()}) {
    if (failure->code() == Code::kDiskFull) return *failure;
  }
  return {};
}

std::optional<Hash> Lifecycle::opening_root() const {
  const std::optional<Committed>& committed = committer_.committed();
  if (!committed || committed->header.version != Version{0}) return std::nullopt;
  return committed->header.state_root;
}

Holding Lifecycle::HeldVersions() const {
  if (!committer_.committed()) return {};
  const std::vector<VersionSpan> held = storage_.engine()->held();
  return HoldingOf(held, held, committer_.committed()->header.version);
}

std::vector<Stake> Lifecycle::StakesFor(const ResyncRequest& request) const {
  if (request.last_copy) return {Stake{Stake::Kind::kNothing}};
  const Engine* const engine = storage_.engine();
  if (engine == nullptr) return {Stake{Stake::Kind::kUnknown}};
  const CommitPoint floor = engine->statistics().own_floor;
  return {StakeOf(floor, engine->committed())};
}

}  // namespace tallyfold::replica
