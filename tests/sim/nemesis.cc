#include "sim/nemesis.h"

#include <algorithm>
#include <array>
#include <utility>

namespace tallyfold::sim {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using Ending = Cluster::Ending;

// Other faults may keep a validator from healing, and the stubs do not wait for ever.
constexpr Duration kLongestForgetting = std::chrono::seconds(5);
constexpr Duration kLongestStageOfDoubling = std::chrono::seconds(4);

}  // namespace

std::vector<Nemesis::Harm> Nemesis::HarmsToAgreement() {
  return {
      {"replica crashes", 6, &Nemesis::CrashReplica},
      {"stub crashes", 3, &Nemesis::CrashStub},
      {"power cuts everywhere", 1, &Nemesis::CutAllPower},
      {"crashes aimed at an I/O", 6, &Nemesis::CrashDuringIo, Counted::kWhenItStrikes},
      {"failures aimed at an I/O", 12, &Nemesis::FailIo, Counted::kWhenItStrikes},
      {"full disks", 3, &Nemesis::FillDisk, Counted::kWhenItStrikes},
      {"slow disks", 3, &Nemesis::SlowDisk, Counted::kWhenItStrikes},
      {"partitions", 5, &Nemesis::Partition},
      {"censorships", 5, &Nemesis::Censor},
      {"unfinished terms", 5, &Nemesis::EndTermEarly},
      {"changes of weather", 3, &Nemesis::ChangeWeather, Counted::kWhenItStrikes},
      {"empty disks", 2, &Nemesis::EmptyDisk},
      {"old disks", 2, &Nemesis::OldDisk},
      {"rounds of forgetting", 2, &Nemesis::ForgetInTurn},
      {"restores", 3, &Nemesis::BackUpOrRestore},
      {"flipped bits", 2, &Nemesis::Corrupt},
      {"wrong executions", 1, &Nemesis::ExecuteWrongly},
      {"resyncs", 1, &Nemesis::Resync},
      {"doubled keys", 6, &Nemesis::DoubleKey},
  };
}

Nemesis::Nemesis(Cluster& cluster, std::uint64_t seed, Aim aim) : cluster_(cluster), random_(seed) {
  if (aim == Aim::kHistory) inventory_.emplace(cluster, tallies_);
  const std::vector<Harm> all = aim == Aim::kHistory ? HarmsToHistory() : HarmsToAgreement();
  while (harms_.empty()) {
    for (const Harm& harm : all) {
      if (Below(3) != 0) harms_.insert(harms_.end(), harm.weight, harm);
    }
  }
}

void Nemesis::Strike() {
  const Harm& harm = harms_[Below(harms_.size())];
  if (!(this->*harm.inflict)()) return;
  ++tallies_[harm.name];
  if (harm.counted == Counted::kAtOnce) ++faults_;
  TakeInventory();
}

void Nemesis::TakeInventory() {
  if (inventory_) inventory_->Take();
}

void Nemesis::Tend() {
  const Time now = cluster_.runtime().Now();
  while (!undos_.empty() && undos_.begin()->first <= now) undos_.extract(undos_.begin()).mapped()();
  for (const NodeId id : cluster_.replicas()) TendReplica(id);
  TendForgetting(now);
  TendDoubling(now);
  for (auto due = restart_at_.begin(); due != restart_at_.end();) {
    const bool awaits_twin = doubling_ && doubling_->validator == due->first &&
                             doubling_->stage == Doubling::Stage::kTwinHeals;
    if (due->second > now || awaits_twin ||
        (!to_forget_.empty() && cluster_.genesis().IsStub(due->first))) {
      ++due;
      continue;
    }
    must_reach_[due->first] = cluster_.oracle().acknowledged();
    cluster_.Start(due->first);
    due = restart_at_.erase(due);
  }
}

void Nemesis::Relent() {
  while (!undos_.empty()) undos_.extract(undos_.begin()).mapped()();
  for (const NodeId id : cluster_.replicas()) cluster_.disk(id).ClearFaults();
  to_forget_.clear();
  if (doubling_) doubling_->ends_at = Time::min();
  for (auto& [id, time] : restart_at_) time = Time::min();
  cluster_.network().SetWeather({});
}

bool Nemesis::CrashReplica() {
  const NodeId id = AnyOf(cluster_.replicas());
  if (!cluster_.IsRunning(id)) return false;
  Stop(id, static_cast<Ending>(Below(3)));
  if (Below(4) != 0) return true;
  cluster_.SaveImage(id);
  imaged_halting_[id] = stopped_halting_.contains(id);
  return true;
}

bool Nemesis::CrashStub() {
  const NodeId id = AnyOf(cluster_.stubs());
  if (!cluster_.IsRunning(id)) return false;
  Stop(id, Ending::kKill);
  return true;
}

bool Nemesis::CutAllPower() {
  std::vector<NodeId> running = cluster_.replicas();
  running.insert(running.end(), cluster_.stubs().begin(), cluster_.stubs().end());
  std::erase_if(running, [this](NodeId id) { return !cluster_.IsRunning(id); });
  for (const NodeId id : running) cluster_.CutPower(id);
  for (const NodeId id : running) Stop(id, Ending::kPowerCut);
  return !running.empty();
}

bool Nemesis::CrashDuringIo() {
  const Fault::Kind kind = Below(3) == 0 ? Fault::Kind::kKill : Fault::Kind::kPowerCut;
  cluster_.disk(AnyOf(cluster_.replicas())).Inject(AimedFault(kind));
  return true;
}

bool Nemesis::FailIo() {
  Fault fault = AimedFault(Fault::Kind::kFail);
  fault.times = 1 + Below(4);
  if (Below(4) == 0) fault.error = Code::kDiskFull;
  if (Below(8) == 0) {
    fault.operations = Operations::kRead;
    fault.error = Code::kIo;
  }
  cluster_.disk(AnyOf(cluster_.replicas())).Inject(fault);
  return true;
}

bool Nemesis::FillDisk() {
  FaultDisk& disk = cluster_.disk(AnyOf(cluster_.replicas()));
  Result<Quota> quota = disk.Usage();
  if (!quota.ok()) return false;
  *quota->bytes += Below(2) * Below(40'000);
  if (Below(4) != 0) quota->inodes.reset();
  if (!disk.SetQuota(*quota).ok()) return false;
  UndoLater([&disk] { TF_CHECK(disk.SetQuota({}).ok()); });
  return true;
}

bool Nemesis::SlowDisk() {
  FaultDisk& disk = cluster_.disk(AnyOf(cluster_.replicas()));
  Fault fault = AimedFault(Below(2) == 0 ? Fault::Kind::kSlow : Fault::Kind::kHold);
  fault.times = 1 + Below(20);
  fault.delay = milliseconds(Below(100));
  disk.Inject(fault);
  UndoLater([&disk] { disk.Release(); });
  return true;
}

bool Nemesis::Partition() {
  // Either two sides, or any set of links.
  const std::uint64_t sides = random_();
  const std::uint64_t links = Below(3) == 0 ? random_() | random_() : 0;
  const bool one_way = Below(3) == 0;
  cluster_.network().SetFilter([=](NodeId from, NodeId to, const wire::Message* /*message*/) {
    if (links != 0) return (links >> (Number(from) * 11 + Number(to)) % 64 & 1) != 0;
    const std::uint64_t from_side = sides >> Number(from) & 1;
    return from_side == (sides >> Number(to) & 1) || (one_way && from_side == 0);
  });
  UndoLater([this] { cluster_.network().SetFilter({}); });
  return true;
}

// Each kind of message misses its own set of members.
bool Nemesis::Censor() {
  std::array<std::uint64_t, std::variant_size_v<wire::Message> + 1> deaf{};
  for (std::uint64_t& members : deaf) members = Below(3) == 0 ? random_() : 0;
  cluster_.network().SetFilter([deaf](NodeId, NodeId to, const wire::Message* message) {
    return (deaf[message != nullptr ? message->index() : deaf.size() - 1] >> Number(to) & 1) == 0;
  });
  UndoLater([this] { cluster_.network().SetFilter({}); });
  return true;
}

// Only some members hear of new blocks, and fewer of their certificates. Then the stubs die, and
// the next term begins without one of the validators.
bool Nemesis::EndTermEarly() {
  const std::uint64_t hear_blocks = random_() | Below(2) * random_();
  const NodeId hears_certificates = AnyOf(cluster_.replicas());
  const Version head = cluster_.oracle().certified();
  cluster_.network().SetFilter([=](NodeId, NodeId to, const wire::Message* message) {
    if (to == hears_certificates) return true;
    if (message == nullptr || std::holds_alternative<wire::Supply>(*message)) return false;
    const bool hears_blocks = (hear_blocks >> Number(to) & 1) != 0;
    if (std::holds_alternative<wire::Shard>(*message)) return hears_blocks;
    const auto* const bulletin = std::get_if<wire::Bulletin>(message);
    return bulletin == nullptr || bulletin->head.version <= head ||
           (!bulletin->certificate && hears_blocks);
  });
  UndoLater([this, absent = Below(2) == 0 ? hears_certificates : AnyOf(cluster_.replicas())] {
    for (const NodeId stub : cluster_.stubs()) Stop(stub, Ending::kKill);
    cluster_.network().SetFilter([absent](NodeId from, NodeId to, const wire::Message*) {
      return from != absent && to != absent;
    });
    UndoLater([this] { cluster_.network().SetFilter({}); });
  });
  return true;
}

bool Nemesis::ChangeWeather() {
  const NodeId late = AnyOf(Below(2) == 0 ? cluster_.stubs() : cluster_.replicas());
  cluster_.network().SetWeather(
      {.delay = microseconds(50 + Below(2000)),
       .jitter = milliseconds(Below(2) * Below(60)),
       .loss = static_cast<double>(Below(2) * Below(25)) / 100,
       .repeats = static_cast<double>(Below(2) * Below(20)) / 100,
       .spoiled_shards = static_cast<double>(Below(90)) / 100,
       .sites = 1 + Below(3),
       .site_delay = milliseconds(Below(40)),
       .uplinks = {{late, {.delay = milliseconds(Below(2) * Below(500))}}}});
  return true;
}

bool Nemesis::EmptyDisk() { return Empty(AnyOf(cluster_.replicas())); }
bool Nemesis::OldDisk() { return Rewind(AnyOf(cluster_.replicas())); }

// Votes go on for a moment, but no validator hears of their certificates. Then the stubs stop, and
// stay stopped while each validator in turn loses its disk.
bool Nemesis::ForgetInTurn() {
  const Genesis& genesis = cluster_.genesis();
  if (!to_forget_.empty() || genesis.validators.size() < 4) return false;
  cluster_.network().SetFilter([&genesis](NodeId, NodeId to, const wire::Message* message) {
    if (!genesis.IsValidator(to) || message == nullptr) return true;
    const auto* const bulletin = std::get_if<wire::Bulletin>(message);
    return bulletin != nullptr ? !bulletin->certificate
                               : !std::holds_alternative<wire::Supply>(*message);
  });
  UndoLater([this, &genesis] {
    for (const NodeId stub : cluster_.stubs()) Stop(stub, Ending::kKill);
    cluster_.network().SetFilter({});
    to_forget_.assign(cluster_.replicas().begin(), cluster_.replicas().end());
    to_forget_.resize(genesis.validators.size());
    std::ranges::shuffle(to_forget_, random_);
    forget_until_ = cluster_.runtime().Now() + kLongestForgetting;
  });
  return true;
}

void Nemesis::TendForgetting(Time now) {
  if (now > forget_until_) to_forget_.clear();
  if (to_forget_.empty()) return;
  const NodeId id = to_forget_.back();
  if (!(Below(2) == 0 ? Empty(id) : Rewind(id))) return;
  restart_at_[id] = now;
  to_forget_.pop_back();
  if (to_forget_.empty()) ++tallies_["rounds of forgetting that finished"];
}

bool Nemesis::Empty(NodeId id) {
  if (!MayLose(id)) return false;
  Stop(id, Ending::kPowerCut);
  cluster_.Wipe(id);
  return true;
}

bool Nemesis::Rewind(NodeId id) {
  if (!MayLose(id)) return false;
  Stop(id, Ending::kPowerCut);
  using enum Cluster::Image;
  cluster_.RestoreImage(id, cluster_.replacements(id) % 2 == 0 ? kDataOnly : kWholeMachine);
  stopped_halting_.erase(id);
  if (imaged_halting_[id]) stopped_halting_.insert(id);
  return true;
}

bool Nemesis::BackUpOrRestore() {
  const NodeId id = AnyOf(cluster_.replicas());
  if (!has_backup_ || Below(2) == 0) {
    BackUp(id);
    return false;
  }
  if (!MayLose(id)) return false;
  Stop(id, Ending::kPowerCut);
  if (cluster_.RestoreFromBackup(id).ok()) ++tallies_["restores that finished"];
  return true;
}

void Nemesis::BackUp(NodeId id) {
  cluster_.disk(id).Release();
  const CreateOptions options{.full = inventory_ && Below(2) == 0};
  if (cluster_.Serve({id}, Version{1}) && cluster_.BackUp(id, options).ok()) has_backup_ = true;
}

bool Nemesis::Corrupt() {
  const NodeId id = AnyOf(cluster_.replicas());
  if (!MayLose(id)) return false;
  // A flip may stay hidden for long, so the validator counts as lost for the rest of the run.
  if (!cluster_.disk(id).FlipStoredBit(kDataDirectory).ok()) return false;
  corrupted_.insert(id);
  if (cluster_.genesis().IsValidator(id)) cluster_.oracle().Excuse(id);
  return true;
}

bool Nemesis::ExecuteWrongly() {
  const NodeId id = AnyOf(cluster_.replicas());
  if (!MayLose(id)) return false;
  wrong_.insert(id);
  cluster_.SetWrongExecution(id, true);
  UndoLater([this, id] { cluster_.SetWrongExecution(id, false); });
  return true;
}

// It keeps the vote log, but drops the blocks that are committed, so it stays within the limit too.
bool Nemesis::Resync() {
  const NodeId id = AnyOf(cluster_.replicas());
  if (!cluster_.IsRunning(id) || !MayLose(id)) return false;
  if (cluster_.MayVote(id)) cluster_.oracle().NoteLoss(id);
  cluster_.disk(id).Release();
  const ResyncRequest request{.last_copy = Below(2) == 0};
  const Status answer = history_.Resync(id, request);
  if (inventory_ && !request.last_copy && answer.code() != Code::kDenied) {
    inventory_->NoteVouchedResync(id);
  }
  return answer.ok();
}

// A validator moves to a spare machine, and back, where its disk is by then old. The spare runs on,
// and is heard again once it no longer counts as a fault. The oracle then ignores it, and so
// objects to any quorum that needed it.
bool Nemesis::DoubleKey() {
  const NodeId id = AnyOf(cluster_.replicas());
  if (doubling_ || !cluster_.genesis().IsValidator(id) || !MayLose(id) || !cluster_.Serve({id}))
    return false;
  Stop(id, Ending::kPowerCut);
  cluster_.oracle().NoteStart(id);
  doubling_ = {
      id,
      std::make_unique<Twin>(cluster_, id, Twin::Options{.copies_data = true, .is_watched = true}),
      cluster_.runtime().Now() + kLongestStageOfDoubling};
  return true;
}

void Nemesis::TendDoubling(Time now) {
  if (!doubling_) return;
  using enum Doubling::Stage;
  auto& [id, twin, ends_at, stage, seat] = *doubling_;
  Oracle& oracle = cluster_.oracle();
  if (now >= ends_at) {
    twin->Seclude({});
    if (stage == kTwinHeals) oracle.NoteLoss(id);
    return doubling_.reset();
  }
  if (stage == kTwinHeals && twin->status().healed) {
    twin->Seclude({});
    oracle.NoteLoss(id);
    seat = oracle.SeatOf(id);
    stage = kValidatorTakesOver;
  } else if (stage == kValidatorTakesOver && twin->status().healed && oracle.IsRetired(id, seat)) {
    std::set<NodeId> everyone(cluster_.replicas().begin(), cluster_.replicas().end());
    everyone.insert(cluster_.stubs().begin(), cluster_.stubs().end());
    twin->Seclude(std::move(everyone));
    ++tallies_["superseded processes that came back"];
    stage = kTwinIsBack;
  } else {
    return;
  }
  ends_at = now + kLongestStageOfDoubling;
}

void Nemesis::TendReplica(NodeId id) {
  if (inventory_) inventory_->Look(id);
  if (!cluster_.IsRunning(id)) return;
  if (cluster_.disk(id).down()) return Stop(id, Ending::kKill);

  const ReplicaStatus status = cluster_.StatusOf(id);
  if (status.committed) cluster_.oracle().CheckCommitted(id, *status.committed);
  if (status.state == ReplicaState::kServing && status.committed->version < must_reach_[id]) {
    cluster_.oracle().Report("A5: {} serves version {}, though {} was acknowledged before it began",
                             cluster_.genesis().Describe(id), Number(status.committed->version),
                             Number(must_reach_[id]));
  }
  const bool only_follows = cluster_.members_change() && status.epoch == cluster_.chain().epoch() &&
                            std::ranges::count(cluster_.validators(), id) == 0;
  if ((status.healed || only_follows) && status.state == ReplicaState::kServing) {
    cluster_.oracle().NoteHealed(id);
  }
  history_.Look(id);
  if (status.state == ReplicaState::kStranded && Below(64) == 0) {
    cluster_.disk(id).Release();
    if (history_.Resync(id, {.last_copy = true}).ok()) ++tallies_["stranded replicas resynced"];
  }
  if (status.halt) AttendHalt(id, *status.halt);
}

void Nemesis::AttendHalt(NodeId id, const HaltRecord& halt) {
  const bool disagreed =
      halt.reason == HaltReason::kRootMismatch || halt.reason == HaltReason::kOutvoted;
  const bool lost_evidence =
      stopped_halting_.contains(id) && halt.message.starts_with("the node halted, and the record");
  const bool damaged =
      halt.reason == HaltReason::kDamaged && (corrupted_.contains(id) || lost_evidence);
  if (!(disagreed && wrong_.contains(id)) && !damaged &&
      halt.reason != HaltReason::kRecurringFault) {
    return cluster_.oracle().Report("{} halted without cause: {}", cluster_.genesis().Describe(id),
                                    halt.message);
  }
  if (Below(8) != 0) return;
  cluster_.disk(id).Release();
  const bool resyncs = damaged && corrupted_.contains(id);
  if ((resyncs ? history_.Resync(id, {.last_copy = true}) : cluster_.replica(id)->ClearHalt())
          .ok()) {
    stopped_halting_.erase(id);
    ++tallies_[fmt::format("halts: {}", HaltReasonName(halt.reason))];
  }
}

void Nemesis::Stop(NodeId id, Ending ending) {
  if (cluster_.StatusOf(id).state == ReplicaState::kHalting) stopped_halting_.insert(id);
  cluster_.Stop(id, ending);
  restart_at_.emplace(id, cluster_.runtime().Now() + AnyPause());
}

bool Nemesis::MayLose(NodeId id) const {
  const Genesis& genesis = cluster_.genesis();
  if (!cluster_.MayVote(id)) return true;
  std::set<NodeId> faulty = cluster_.oracle().lost();
  faulty.insert(corrupted_.begin(), corrupted_.end());
  faulty.insert(wrong_.begin(), wrong_.end());
  if (doubling_ && doubling_->stage != Doubling::Stage::kTwinIsBack) {
    faulty.insert(doubling_->validator);
  }
  faulty.insert(id);
  std::erase_if(faulty, [&](NodeId member) { return !cluster_.MayVote(member); });
  return 3 * faulty.size() < genesis.validators.size();
}

Fault Nemesis::AimedFault(Fault::Kind kind) {
  Fault fault{.kind = kind, .after = Below(4)};
  switch (Below(4)) {
    case 0:
      fault.path = "/" + StoreNames()[Below(kStoreCount)];
      break;
    case 1:
      fault.path = Below(2) == 0 ? "/votes" : "/marker";
      break;
    default:
      fault.after = Below(200);
  }
  if (Below(3) == 0) fault.operations = Operations::kSync;
  return fault;
}

void Nemesis::UndoLater(std::function<void()> undo) {
  undos_.emplace(cluster_.runtime().Now() + AnyPause(), std::move(undo));
}

Duration Nemesis::AnyPause() { return milliseconds(Below(Below(6) == 0 ? 3000 : 300)); }

}  // namespace tallyfold::sim
