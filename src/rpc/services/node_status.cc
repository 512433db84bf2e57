#include "rpc/services/node_status.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <fstream>
#include <initializer_list>
#include <limits>

#include "base/check.h"
#include "base/seconds.h"
#include "base/text.h"
#include "rpc/messages.h"
#include "tallyfold/verify.h"

namespace tallyfold {
namespace {

using Numbers = google::protobuf::Map<std::string, std::uint64_t>;

Duration ToDuration(const timeval& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec);
}

void Add(Numbers& numbers, std::initializer_list<std::pair<const char*, std::uint64_t>> values) {
  for (const auto& [name, value] : values) numbers[name] = value;
}

void ToMessage(const LatencyHistogram& histogram, v1::Histogram& out) {
  for (std::size_t bucket = 0; bucket + 1 < LatencyHistogram::kBuckets; ++bucket) {
    out.add_bounds_seconds(ToSeconds(LatencyHistogram::UpperBound(bucket)));
  }
  out.mutable_counts()->Add(histogram.counts.begin(), histogram.counts.end());
  out.set_sum_seconds(ToSeconds(histogram.sum));
}

void ToMessage(const SyncProgress& progress, v1::SyncProgress& out) {
  out.mutable_phase()->assign(SyncPhaseName(progress.phase));
  if (progress.target) out.set_target(Number(*progress.target));
  out.set_done(progress.done);
  out.set_total(progress.total);
  out.mutable_unit()->assign(progress.unit());
  out.set_per_second(progress.per_second);
  if (progress.time_left) out.set_seconds_left(ToSeconds(*progress.time_left));
}

void ToMessage(const VersionRange& range, v1::VersionRange& out) {
  out.set_first(Number(range.first));
  out.set_last(Number(range.last));
}

void ToMessage(const HistoryStatus& history, v1::HistoryStatus& out) {
  if (history.own.versions) ToMessage(*history.own.versions, *out.mutable_held());
  out.set_custody(history.own.custody == Custody::kContradicted
                      ? v1::HistoryStatus::HALTED
                      : static_cast<v1::HistoryStatus::Custody>(history.own.custody));
  for (const VersionRange& range : history.own.older) ToMessage(range, *out.add_older());
  for (const VersionRange& gap : history.gaps) ToMessage(gap, *out.add_gaps());
  for (const auto& [first, last] : history.set_aside)
    ToMessage(VersionRange{first, last}, *out.add_set_aside());
  if (!history.gaps.empty()) {
    ToMessage(VersionRange{history.gaps.front().first, history.gaps.back().last},
              *out.mutable_missing());
  }
  out.set_obstacle(history.obstacle);
  out.set_paused_bytes(history.paused_bytes);
  for (const HeldRange& range : history.ranges) {
    v1::HistoryStatus::Range& added = *out.add_ranges();
    ToMessage(range.versions, *added.mutable_versions());
    added.set_holders(static_cast<std::uint32_t>(range.holders));
  }
  out.set_members(static_cast<std::uint32_t>(history.members));
}

void DescribeCounters(const ReplicaCounters& counters, Numbers& out) {
  Add(out, {{"versions_committed", counters.versions_committed},
            {"transactions_committed", counters.transactions_committed},
            {"votes_cast", counters.votes_cast},
            {"certificates_checked", counters.certificates_checked},
            {"terms_granted", counters.terms_granted},
            {"rollbacks", counters.rollbacks},
            {"blocks_replaced", counters.blocks_replaced},
            {"repairs", counters.repairs},
            {"snapshot_syncs", counters.snapshot_syncs},
            {"versions_fetched", counters.versions_fetched},
            {"submissions_acknowledged", counters.submissions_acknowledged},
            {"submissions_overloaded", counters.submissions_overloaded},
            {"fresh_read_questions", counters.fresh_read_questions},
            {"messages_sent", counters.messages_sent},
            {"messages_received", counters.messages_received},
            {"messages_dropped", counters.messages_dropped}});
}

void DescribeCommitPoint(const Header& header, v1::NodeStatus& out) {
  out.set_version(Number(header.version));
  ToMessage(header, *out.mutable_header());
}

void DescribeEngine(const Engine& engine, v1::NodeStatus& out) {
  const EngineStatistics statistics = engine.statistics();
  const RecoveryReport recovery = engine.recovery_report();
  v1::Storage& storage = *out.mutable_storage();
  storage.mutable_phase()->assign(PhaseName(statistics.phase));
  if (statistics.floor) storage.set_floor(Number(*statistics.floor));
  storage.set_disk_bytes(statistics.disk_bytes);
  if (statistics.sealed.point) storage.set_sealed_version(Number(*statistics.sealed.point));
  storage.set_log_horizon(Number(statistics.sealed.horizon));
  storage.set_sealed_bytes(statistics.sealed.disk_bytes);
  storage.set_cold_bytes(statistics.sealed.cold_bytes);
  storage.mutable_cold_error()->assign(statistics.sealed.cold_error.message());
  storage.set_stray_files(statistics.sealed.stray_files);
  storage.set_key_count(statistics.key_count);
  if (!statistics.error.ok()) storage.set_error(statistics.error.ToString());
  for (const Damage& damage : statistics.damage) {
    storage.add_damage(fmt::format("{}: {}", damage.store, damage.cause));
  }
  for (const LostHistory& lost : statistics.lost_history) storage.add_damage(lost.ToString());
  if (recovery.commit_point) storage.set_recovered_version(Number(*recovery.commit_point));
  storage.set_recovery_ms(recovery.elapsed_ms);

  for (const StoreStatistics& store : statistics.stores) {
    v1::Storage::Store& added = *storage.add_stores();
    added.set_name(store.name);
    if (store.synced) added.set_synced(Number(*store.synced));
    added.set_disk_bytes(store.disk_bytes);
    const auto damage = std::ranges::find(statistics.damage, store.name, &Damage::store);
    if (damage != statistics.damage.end()) added.set_damage(damage->cause);
    const auto recovered = std::ranges::find(recovery.stores, store.name, &StoreRecovery::name);
    if (recovered == recovery.stores.end()) continue;
    added.set_cut_bytes(recovered->cut_bytes);
    added.set_replayed_versions(recovered->replayed_versions);
    added.set_repaired_versions(recovered->repaired_versions);
  }
  (*out.mutable_counters())["repairs"] += statistics.sealed.repairs;
  Add(*out.mutable_counters(), {{"sync_rounds", statistics.sync_rounds},
                                {"marker_writes", statistics.marker_writes},
                                {"recoveries", statistics.recoveries},
                                {"scrub_passes", statistics.scrub.passes},
                                {"sealed_reads", statistics.sealed.reads},
                                {"scrubbed_bytes", statistics.scrub.checked_bytes}});
}

}  // namespace

void ToMessage(const HaltRecord& halt, v1::Halt& out) {
  out.mutable_reason()->assign(HaltReasonName(halt.reason));
  out.set_message(halt.message);
  if (halt.own) ToMessage(*halt.own, *out.mutable_own());
  if (halt.others) ToMessage(*halt.others, *out.mutable_others());
}

void DescribePeers(PeerTransport& transport, std::span<const Endpoint> members,
                   v1::NodeStatus& out) {
  const std::vector<PeerTraffic> traffic = transport.Traffic();
  PeerTraffic total;
  for (std::size_t index = 0; index < std::min(traffic.size(), members.size()); ++index) {
    if (members[index].welcome == Welcome::kGone) continue;
    const PeerTraffic& peer = traffic[index];
    if (peer.sent_bytes + peer.received_bytes + peer.dropped_messages == 0) continue;
    v1::PeerStatus& added = *out.add_peers();
    added.set_name(members[index].name);
    added.set_linked(peer.link.has_value());
    added.set_problem(peer.problem);
    if (peer.link) {
      added.set_round_trip_seconds(ToSeconds(peer.link->round_trip));
      added.set_sent_bytes_per_second(peer.wire_bytes_per_second);
      added.set_backlog_bytes(peer.link->backlog_bytes);
      added.set_connections(static_cast<std::uint32_t>(peer.link->connections));
      added.set_bbr(peer.link->has_bbr);
    }
    added.set_sent_bytes(peer.sent_bytes);
    added.set_received_bytes(peer.received_bytes);
    added.set_dropped_messages(peer.dropped_messages);
    total.sent_bytes += peer.sent_bytes;
    total.received_bytes += peer.received_bytes;
  }
  Add(*out.mutable_counters(),
      {{"peer_sent_bytes", total.sent_bytes}, {"peer_received_bytes", total.received_bytes}});
}

void DescribeReplica(const Replica& replica, std::span<const Endpoint> members,
                     v1::NodeStatus& out) {
  const ReplicaStatus status = replica.status();
  out.mutable_state()->assign(StateName(status.state));
  out.set_reason(status.reason);
  if (status.stall) {
    out.mutable_stall()->assign(CauseName(status.stall->cause));
    out.set_reason("stalled: " + status.stall->message);
  }
  ToMessage(status.history, *out.mutable_history());
  for (const auto& [holder, version] : status.history.leases) {
    const bool is_member = Number(holder) < members.size();
    auto& leases = *out.mutable_history()->mutable_leases();
    leases[is_member ? members[Number(holder)].name : "(commands)"] = Number(version);
  }
  if (status.halt) ToMessage(*status.halt, *out.mutable_halt());
  if (status.committed) DescribeCommitPoint(*status.committed, out);
  out.set_ordered(Number(status.ordered));
  out.set_certified(Number(status.certified));
  out.set_acknowledged(Number(status.acknowledged));
  out.set_term(Number(status.term));
  if (status.stub && Number(*status.stub) < members.size()) {
    out.set_stub(members[Number(*status.stub)].name);
  }
  for (const PeerStatus& peer : status.peers) {
    if (Number(peer.node) >= members.size()) continue;
    const auto listed = std::ranges::find(*out.mutable_peers(), members[Number(peer.node)].name,
                                          &v1::PeerStatus::name);
    if (listed == out.mutable_peers()->end()) continue;
    listed->set_silent_seconds(ToSeconds(peer.silent_for));
    if (peer.committed) listed->set_version(Number(*peer.committed));
  }
  if (status.sync.phase != SyncPhase::kIdle) ToMessage(status.sync, *out.mutable_sync());
  if (status.backfill.phase != SyncPhase::kIdle)
    ToMessage(status.backfill, *out.mutable_backfill());
  DescribeCounters(status.counters, *out.mutable_counters());
  Add(*out.mutable_gauges(), {{"pending_submissions", status.pending_submissions},
                              {"noted_version", Number(status.noted)},
                              {"pin_version", Number(status.pin)},
                              {"history_withheld", status.history.withholds ? 1 : 0},
                              {"validates", status.validates ? 1 : 0},
                              {"healed", status.healed ? 1 : 0},
                              {"blank", status.blank ? 1 : 0},
                              {"pin_failing", status.pin_failing ? 1 : 0}});
  ToMessage(status.ordered_to_committed, *out.mutable_commit_latency());
  const Engine* const engine = replica.engine();
  if (engine == nullptr) return;
  DescribeEngine(*engine, out);
  // The replica hears of a marker after the engine, which may by then have moved its floor. A floor
  // beside an older version would show less history than the node keeps.
  const std::optional<Committed> marked = engine->committed();
  if (status.committed && marked && marked->header.version > status.committed->version) {
    DescribeCommitPoint(marked->header, out);
  }
}

void DescribeLineage(const Replica& replica, v1::Lineage& out) {
  const ReplicaStatus status = replica.status();
  out.set_certified_term(Number(status.certified_term));
  out.set_fence_term(Number(status.fence.term));
  out.set_fence_version(Number(status.fence.version));
  out.set_closing(status.closing);
  const Engine* const engine = replica.engine();
  const std::optional<Committed> marked = engine != nullptr ? engine->committed() : std::nullopt;
  if (!marked) return;
  const Result<Confirmation> confirmation = DecodeConfirmation(marked->certificate);
  if (confirmation.ok()) ToMessage(confirmation->certificate, *out.mutable_certificate());
}

void DescribeOrderer(const Orderer& orderer, std::span<const Endpoint> validators,
                     v1::NodeStatus& out) {
  OrdererStatus status = orderer.status();
  // A validator that lacks the certificate too refuses the link, so the orderer hears nothing of
  // it.
  for (const v1::PeerStatus& peer : out.peers()) {
    if (!peer.problem().starts_with(links::kRefused) ||
        std::ranges::count(validators, peer.name(), &Endpoint::name) == 0) {
      continue;
    }
    ++status.unlisted_by;
    if (status.obstacle.empty()) {
      status.obstacle =
          fmt::format("some validators, such as {}, refuse this stub's certificate", peer.name());
    }
  }
  out.set_state(status.ordering ? "ordering" : "standby");
  out.set_reason(status.obstacle);
  out.set_epoch(Number(status.epoch));
  out.set_ordered(Number(status.ordered));
  out.set_certified(Number(status.certified));
  out.set_acknowledged(Number(status.acknowledged));
  out.set_term(Number(status.term));
  Add(*out.mutable_counters(), {{"terms_taken", status.terms_taken},
                                {"blocks_ordered", status.blocks_ordered},
                                {"transactions_ordered", status.transactions_ordered},
                                {"retries_shared", status.retries_shared},
                                {"reminders_sent", status.reminders_sent}});
  Add(*out.mutable_gauges(), {{"queued_transactions", status.queued_transactions},
                              {"validators_heard", status.validators_heard},
                              {"unlisted_by_validators", status.unlisted_by},
                              {"blocked_seconds", status.blocked_for / std::chrono::seconds(1)}});
  if (const std::size_t quorum = QuorumOf(validators.size()); status.validators_heard >= quorum) {
    (*out.mutable_gauges())["spare_validators"] = status.validators_heard - quorum;
    (*out.mutable_gauges())["silent_validators"] =
        validators.size() - std::min(status.validators_heard, validators.size());
  }
  ToMessage(status.ordered_to_acknowledged, *out.mutable_commit_latency());
}

std::string DirectoryIdOf(Disk& disk, const std::string& directory) {
  const Result<PathFacts> facts = disk.Stat(directory);
  if (!facts.ok() || facts->id == FileId{}) return {};
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  return ToHex(HashOf(fmt::format("{} {} {}", boot, facts->id.device, facts->id.inode)));
}

void DescribeDisk(Disk& disk, const std::string& directory, v1::NodeStatus& out) {
  out.mutable_process()->set_data_dir(directory);
  out.mutable_process()->set_data_dir_id(DirectoryIdOf(disk, directory));
  const Disk::Counters counters = disk.counters();
  Add(*out.mutable_counters(), {{"disk_reads", counters.reads},
                                {"disk_read_bytes", counters.read_bytes},
                                {"disk_writes", counters.writes},
                                {"disk_written_bytes", counters.written_bytes},
                                {"disk_syncs", counters.syncs}});
  if (!out.has_storage()) return;
  const Result<std::uint64_t> free_bytes = disk.FreeBytes(directory);
  if (free_bytes.ok()) out.mutable_storage()->set_free_bytes(*free_bytes);
}

void DescribeVolumes(const TimedDisk& disk, v1::NodeStatus& out) {
  for (const VolumeTimes& times : disk.Times()) {
    v1::Volume& volume = *out.add_volumes();
    volume.set_folder(times.folder);
    if (times.free_bytes) volume.set_free_bytes(*times.free_bytes);
    volume.set_recent_sync_seconds(ToSeconds(times.recent_sync));
    volume.set_trouble(times.Trouble());
    for (const VolumeTimes::OfWork* work : {&times.foreground, &times.background}) {
      const double age = work->oldest ? ToSeconds(work->oldest->age) : 0;
      volume.set_oldest_call_seconds(std::max(volume.oldest_call_seconds(), age));
      for (std::size_t call = 0; call < kDiskCallNames.size(); ++call) {
        v1::Volume::Calls& calls = *volume.add_calls();
        calls.mutable_operation()->assign(kDiskCallNames[call]);
        calls.set_background(work == &times.background);
        calls.set_count(work->ended[call].calls);
        calls.set_seconds(ToSeconds(work->ended[call].time));
      }
    }
  }
}

void DescribeProcess(v1::Process& out) {
  out.set_pid(static_cast<std::uint64_t>(getpid()));
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  out.set_cpu_seconds(ToSeconds(ToDuration(usage.ru_utime) + ToDuration(usage.ru_stime)));

  std::ifstream facts("/proc/self/status");
  const auto number = [&facts] {
    std::uint64_t value = 0;
    facts >> value;
    return value;
  };
  for (std::string name; facts >> name;) {
    if (name == "VmRSS:") out.set_resident_bytes(number() << 10);
    if (name == "VmHWM:") out.set_peak_resident_bytes(number() << 10);
    if (name == "Threads:") out.set_threads(number());
    facts.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
}

}  // namespace tallyfold
