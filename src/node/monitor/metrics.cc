#include "node/monitor/metrics.h"

#include <google/protobuf/util/json_util.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <limits>
#include <map>
#include <optional>
#include <vector>

#include "base/check.h"
#include "base/seconds.h"
#include "protocol/status.h"

namespace tallyfold {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricType;
using Labels = std::vector<ClientMetric::Label>;

class Metrics {
 public:
  void Gauge(const std::string& name, const std::string& help, double value, Labels labels = {}) {
    Add(name, help, MetricType::Gauge, std::move(labels)).gauge.value = value;
  }

  void Counter(const std::string& name, const std::string& help, double value) {
    Add(name + "_total", help, MetricType::Counter, {}).counter.value = value;
  }

  void Histogram(const std::string& name, const std::string& help, const v1::Histogram& source) {
    ClientMetric::Histogram& histogram = Add(name, help, MetricType::Histogram, {}).histogram;
    histogram.sample_sum = source.sum_seconds();
    for (int i = 0; i < source.counts_size(); ++i) {
      histogram.sample_count += source.counts(i);
      const bool is_bounded = i < source.bounds_seconds_size();
      histogram.bucket.push_back(
          {histogram.sample_count,
           is_bounded ? source.bounds_seconds(i) : std::numeric_limits<double>::infinity()});
    }
  }

  void Summary(const std::string& name, const std::string& help, std::uint64_t count, double sum,
               Labels labels) {
    Add(name, help, MetricType::Summary, std::move(labels)).summary = {count, sum};
  }

  std::string Text() const {
    std::vector<prometheus::MetricFamily> families;
    families.reserve(families_.size());
    for (const auto& [name, family] : families_) families.push_back(family);
    return prometheus::TextSerializer().Serialize(families);
  }

 private:
  ClientMetric& Add(const std::string& name, const std::string& help, MetricType type,
                    Labels labels) {
    const std::string full_name = "tallyfold_" + name;
    auto& family = families_.try_emplace(name, full_name, help, type).first->second;
    ClientMetric& metric = family.metric.emplace_back();
    metric.label = std::move(labels);
    return metric;
  }

  std::map<std::string, prometheus::MetricFamily> families_;
};

// "versions_committed" becomes "Versions committed".
std::string InWords(std::string name) {
  std::ranges::replace(name, '_', ' ');
  if (!name.empty()) name[0] = static_cast<char>(std::toupper(name[0]));
  return name;
}

std::string HelpForGauge(const std::string& name) {
  static const std::map<std::string_view, const char*> kHelp{
      {"blank", "1 while the validator counts as having lost its data."},
      {"blocked_seconds", "How long the stub has seen no stub that a quorum can vote for."},
      {"healed", "1 once the validator has caught up since its start, and may vote."},
      {"history_withheld",
       "1 if it may hold history that it cannot serve now, as on a volume that is away."},
      {"noted_version", "The newest that it held before a snapshot, or that its backups had."},
      {"pin_failing", "1 while the validator cannot write its pin."},
      {"pin_version", "The version that the validator's pin names."},
      {"protocol", "The protocol that its release speaks."},
      {"silent_validators", "Validators that the ordering stub has not heard lately."},
      {"spare_validators", "How many more validators may fail before commits stop."},
      {"staged_protocol", "The newest later protocol that it has a program for, or 0."},
      {"validates", "1 if the node is a validator of the present epoch."}};
  const auto known = kHelp.find(name);
  return known != kHelp.end() ? known->second : InWords(name) + ".";
}

void AddStanding(const v1::NodeStatus& status, Metrics& metrics) {
  metrics.Gauge("info", "Names the member.", 1,
                {{"name", status.name()},
                 {"role", status.role()},
                 {"ledger", status.ledger()},
                 {"release", status.process().release()}});
  // Every state has a series, so that an alert on one sees it return to zero.
  std::vector<std::string> states{"ordering", "standby"};
  if (status.role() != "stub") {
    states.clear();
    for (int state = 0; state <= static_cast<int>(ReplicaState::kHalted); ++state) {
      states.emplace_back(StateName(static_cast<ReplicaState>(state)));
    }
  }
  for (const std::string& state : states) {
    metrics.Gauge("state", "1 for the state that the member is in.", state == status.state(),
                  {{"state", state}});
  }
  if (status.role() != "stub") {
    for (int cause = 0; cause <= static_cast<int>(Stall::Cause::kNoCommits); ++cause) {
      const std::string name(CauseName(static_cast<Stall::Cause>(cause)));
      metrics.Gauge("stalled", "1 for the cause, while the node serves and nothing can commit.",
                    name == status.stall(), {{"cause", name}});
    }
  }
  if (status.has_halt()) {
    metrics.Gauge("halt_info", "Why the node is halting or halted.", 1,
                  {{"reason", status.halt().reason()}});
  }
  if (status.has_version())
    metrics.Gauge("committed_version", "The commit point.", status.version());
  metrics.Gauge("ordered_version", "The newest block heard of.", status.ordered());
  metrics.Gauge("certified_version", "The newest certificate held.", status.certified());
  metrics.Gauge("acknowledged_version", "The newest marker known to be on a quorum.",
                status.acknowledged());
  metrics.Gauge("epoch", "How many changes of the validators or rules it knows of.",
                status.epoch());
  metrics.Gauge("term", "The ordering term.", status.term());
  metrics.Gauge("linked_peers", "Peers with an open connection.",
                std::ranges::count_if(status.peers(), &v1::PeerStatus::linked));
  if (status.backfill().has_seconds_left()) {
    metrics.Gauge("history_fill_seconds_left", "Until the gap that it is filling has closed.",
                  status.backfill().seconds_left());
  }
  if (status.has_sync() && status.sync().total() > 0) {
    metrics.Gauge("sync_progress_ratio", "How much of the sync's phase is done.",
                  static_cast<double>(status.sync().done()) / status.sync().total(),
                  {{"phase", status.sync().phase()}});
  }
}

void AddLink(const v1::PeerStatus& peer, Metrics& metrics) {
  const Labels labels{{"peer", peer.name()}};
  metrics.Gauge("link_round_trip_seconds", "As TCP measures it.", peer.round_trip_seconds(),
                labels);
  metrics.Gauge("link_sent_bytes_per_second", "After compression, in the last whole second.",
                peer.sent_bytes_per_second(), labels);
  metrics.Gauge("link_backlog_bytes", "Queued, or sent and not yet acknowledged.",
                peer.backlog_bytes(), labels);
  metrics.Gauge("link_connections", "The link's TCP connections.", peer.connections(), labels);
}

void AddStorage(const v1::Storage& storage, Metrics& metrics) {
  if (storage.has_floor())
    metrics.Gauge("floor_version", "The oldest readable version.", storage.floor());
  metrics.Gauge("sealed_version", "The newest version in sealed files, or 0.",
                storage.sealed_version());
  metrics.Gauge("log_horizon", "Sealed files have replaced the logs below this version.",
                storage.log_horizon());
  metrics.Gauge("sealed_bytes", "The size of the sealed files.", storage.sealed_bytes());
  metrics.Gauge("cold_bytes", "The size of the sealed files on the cold volume.",
                storage.cold_bytes());
  metrics.Gauge("cold_volume_failing", "Whether the cold volume is away, hung or takes no files.",
                storage.cold_error().empty() ? 0 : 1);
  metrics.Gauge("disk_free_bytes", "Free space under the data directory.", storage.free_bytes());
  metrics.Gauge("state_keys", "An estimate of the keys in the state.", storage.key_count());
  metrics.Gauge("damaged_stores", "Damage that is found and not yet repaired.",
                storage.damage_size());
  metrics.Gauge("recovery_seconds", "How long the latest recovery took.",
                storage.recovery_ms() / 1e3);
  for (const v1::Storage::Store& store : storage.stores()) {
    const Labels labels{{"store", store.name()}};
    metrics.Gauge("store_bytes", "The store's size on disk.", store.disk_bytes(), labels);
    if (!store.has_synced()) continue;
    metrics.Gauge("store_synced_version", "The store's progress marker.", store.synced(), labels);
  }
}

void AddVolume(const v1::Volume& volume, Metrics& metrics) {
  const Labels labels{{"volume", volume.folder()}};
  if (volume.has_free_bytes()) {
    metrics.Gauge("volume_free_bytes", "Free space in the folder.", volume.free_bytes(), labels);
  }
  metrics.Gauge("volume_oldest_call_seconds", "The age of the oldest disk call that is under way.",
                volume.oldest_call_seconds(), labels);
  for (const v1::Volume::Calls& calls : volume.calls()) {
    metrics.Summary("volume_call_seconds", "Disk calls that have ended.", calls.count(),
                    calls.seconds(),
                    {labels[0],
                     {"operation", calls.operation()},
                     {"work", calls.background() ? "background" : "foreground"}});
  }
}

void AddHistory(const v1::HistoryStatus& history, Metrics& metrics) {
  // Each member that prunes adds a range, and the oldest have the fewest holders.
  constexpr int kMostRanges = 8;
  std::uint64_t missing = 0;
  for (const v1::VersionRange& gap : history.gaps()) missing += gap.last() - gap.first() + 1;
  metrics.Gauge("history_missing_versions", "Versions below its floor that it should hold.",
                missing);
  metrics.Gauge("history_paused_bytes", "Size of an archive that it is not importing.",
                history.paused_bytes());
  metrics.Gauge("history_members", "Members heard of lately, itself included.", history.members());
  for (const auto& [holder, version] : history.leases()) {
    metrics.Gauge("leased_version", "The oldest version that the holder keeps from being pruned.",
                  version, {{"holder", holder}});
  }
  // A damaged node reports that in place of its window, but misses nothing below its floor.
  const bool prunes = history.custody() == v1::HistoryStatus::PRUNES ||
                      (history.custody() == v1::HistoryStatus::DAMAGED && !history.has_missing());
  std::optional<std::uint32_t> fewest;
  for (int i = 0; i < history.ranges_size(); ++i) {
    const v1::HistoryStatus::Range& range = history.ranges(i);
    const bool pruned = prunes && range.versions().last() < history.held().first();
    if (!pruned) fewest = std::min(fewest.value_or(range.holders()), range.holders());
    if (i >= kMostRanges) continue;
    const Labels labels{{"range", std::to_string(i)}};
    metrics.Gauge("history_range_first_version", "Where the range begins. It ends at the next.",
                  range.versions().first(), labels);
    metrics.Gauge("history_range_holders", "Members that hold the range.", range.holders(), labels);
  }
  if (!fewest) return;
  metrics.Gauge("history_fewest_holders", "Holders of the rarest version that it should hold.",
                *fewest);
}

}  // namespace

std::string MetricsText(const v1::NodeStatus& status, const Timeline& timeline) {
  Metrics metrics;
  AddStanding(status, metrics);
  for (const v1::PeerStatus& peer : status.peers()) {
    if (peer.linked()) AddLink(peer, metrics);
  }
  if (status.has_storage()) AddStorage(status.storage(), metrics);
  for (const v1::Volume& volume : status.volumes()) AddVolume(volume, metrics);
  if (status.history().has_held()) AddHistory(status.history(), metrics);
  for (const auto& [name, value] : status.counters()) {
    metrics.Counter(name, InWords(name) + ", since the process started.", value);
  }
  for (const auto& [name, value] : status.gauges()) metrics.Gauge(name, HelpForGauge(name), value);
  for (const auto& [holder, seconds] : status.certificate_expiries()) {
    metrics.Gauge("listed_certificate_expiry_timestamp_seconds",
                  "When a member's certificate, or the first of those in a file, ends.",
                  static_cast<double>(seconds), {{"holder", holder}});
  }
  metrics.Histogram("commit_latency_seconds", "From a block's ordering until it is committed.",
                    status.commit_latency());
  for (const auto& [stage, versions, since_first_seen] : timeline.Totals()) {
    metrics.Summary("stage_reached_seconds", "From a version's first sign until it ends the stage.",
                    versions, ToSeconds(since_first_seen), {{"stage", std::string(stage)}});
  }
  const v1::Process& process = status.process();
  metrics.Counter("cpu_seconds", "Processor time used.", process.cpu_seconds());
  metrics.Gauge("uptime_seconds", "Time since the process started.", process.uptime_seconds());
  metrics.Gauge("resident_bytes", "Memory in use.", process.resident_bytes());
  metrics.Gauge("memory_limit_bytes", "The configured bound on memory.",
                process.memory_limit_bytes());
  return metrics.Text();
}

std::string StatusJson(const v1::NodeStatus& status) {
  google::protobuf::util::JsonPrintOptions options;
#if GOOGLE_PROTOBUF_VERSION < 5026000
  options.always_print_primitive_fields = true;
#else
  options.always_print_fields_with_no_presence = true;
#endif
  options.preserve_proto_field_names = true;
  std::string json;
  TF_CHECK(google::protobuf::util::MessageToJsonString(status, &json, options).ok());
  return json;
}

}  // namespace tallyfold
