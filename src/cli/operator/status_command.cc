// `status`: one member in detail, or a line for each.

#include <unistd.h>

#include <algorithm>
#include <map>
#include <span>
#include <thread>

#include "base/check.h"
#include "base/seconds.h"
#include "base/text.h"
#include "cli/common/target_options.h"
#include "cli/operator/survey.h"
#include "cli/program.h"
#include "node/host/console.h"
#include "node/monitor/metrics.h"
#include "rpc/cards/courier.h"
#include "tallyfold/v1/ledger.grpc.pb.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;
using Lines = std::vector<std::string>;

struct StatusArguments {
  TargetArguments target;
  bool watch = false;
  bool json = false;
};

// What a member did between two of its statuses.
struct Activity {
  double transactions_per_second = 0;
  double growth_bytes_per_second = 0;
  LatencyHistogram latency;

  static Activity Between(const v1::NodeStatus& before, const v1::NodeStatus& after) {
    const double seconds = after.process().uptime_seconds() - before.process().uptime_seconds();
    if (seconds <= 0 || before.process().pid() != after.process().pid()) return {};
    const auto grown =
        static_cast<double>(after.storage().disk_bytes()) - before.storage().disk_bytes();
    return {.transactions_per_second = (Transactions(after) - Transactions(before)) / seconds,
            .growth_bytes_per_second = before.has_storage() ? grown / seconds : 0,
            .latency = Latency(after).Since(Latency(before))};
  }

  std::string Milliseconds(double fraction) const {
    if (latency.count == 0) return "-";
    return fmt::format("{:.1f}", 1000 * ToSeconds(latency.Quantile(fraction)));
  }

 private:
  static std::uint64_t Transactions(const v1::NodeStatus& status) {
    const auto found = status.counters().find(status.role() == "stub" ? "transactions_ordered"
                                                                      : "transactions_committed");
    return found == status.counters().end() ? 0 : found->second;
  }

  static LatencyHistogram Latency(const v1::NodeStatus& status) {
    LatencyHistogram histogram;
    const auto& counts = status.commit_latency().counts();
    for (int i = 0; i < std::min<int>(counts.size(), LatencyHistogram::kBuckets); ++i) {
      histogram.counts[i] = counts[i];
      histogram.count += counts[i];
    }
    return histogram;
  }
};

std::string TimeSpan(double seconds) {
  if (seconds >= 2 * 86400) return fmt::format("{:.0f} days", seconds / 86400);
  if (seconds >= 2 * 3600) return fmt::format("{:.0f} hours", seconds / 3600);
  if (seconds >= 120) return fmt::format("{:.0f} minutes", seconds / 60);
  return fmt::format("{:.0f} s", seconds);
}

std::string SyncText(const v1::SyncProgress& sync) {
  const auto amount = [&](double value) {
    const auto whole = static_cast<std::uint64_t>(value);
    return sync.unit() == "bytes" ? FormatSize(whole) : fmt::format("{} {}", whole, sync.unit());
  };
  return fmt::format("{} {} {} of {}, {} a second{}", sync.phase(),
                     ProgressBar(sync.done(), sync.total()), amount(sync.done()),
                     amount(sync.total()), amount(sync.per_second()),
                     sync.has_seconds_left() ? ", " + TimeSpan(sync.seconds_left()) + " left" : "");
}

std::string RangeText(const v1::VersionRange& range) {
  return tallyfold::RangeText({Version{range.first()}, Version{range.last()}});
}

std::string StoreLine(const v1::Storage::Store& store, const v1::NodeStatus& status) {
  std::string line = fmt::format("{:<13}", store.name());
  const auto ahead = static_cast<std::int64_t>(store.synced() - status.version());
  line += store.has_synced() ? fmt::format("{:>12} {:>+5}", store.synced(), ahead)
                             : fmt::format("{:>12} {:>5}", "-", "-");
  line += fmt::format("{:>12}", FormatSize(store.disk_bytes()));
  if (store.cut_bytes() > 0) line += "  cut " + FormatSize(store.cut_bytes());
  if (store.replayed_versions() > 0)
    line += fmt::format("  replayed {}", store.replayed_versions());
  if (store.repaired_versions() > 0)
    line += fmt::format("  repaired {}", store.repaired_versions());
  if (!store.damage().empty()) line += "  DAMAGED: " + Escape(store.damage());
  return line;
}

// The links that are likeliest to be the limit come first: those that are down, and then by
// backlog.
void AddLinks(const v1::NodeStatus& status, Lines& lines) {
  constexpr std::size_t kMostShown = 12;
  std::vector<v1::PeerStatus> peers(status.peers().begin(), status.peers().end());
  std::erase_if(peers, [](const auto& peer) { return !peer.linked() && peer.problem().empty(); });
  std::ranges::stable_sort(peers, std::greater(), [](const v1::PeerStatus& peer) {
    return std::pair(!peer.linked(), peer.backlog_bytes());
  });
  const auto row = [](const auto&... cells) {
    return fmt::format("{:<13}{:>12}{:>14}{:>12}  {}", cells...);
  };
  if (!peers.empty()) lines.push_back("\n" + row("LINK", "ROUND TRIP", "SENDS", "BACKLOG", "OVER"));
  for (const v1::PeerStatus& peer : std::span(peers).first(std::min(peers.size(), kMostShown))) {
    if (!peer.linked()) {
      lines.push_back(Escape(fmt::format("{:<13}down: {}", peer.name(), peer.problem())));
      continue;
    }
    lines.push_back(
        row(Escape(peer.name()), fmt::format("{:.1f} ms", 1000 * peer.round_trip_seconds()),
            FormatSize(peer.sent_bytes_per_second()) + "/s", FormatSize(peer.backlog_bytes()),
            fmt::format("{} TCP{}", peer.connections(), peer.bbr() ? ", BBR" : "")));
  }
  if (peers.size() <= kMostShown) return;
  lines.push_back(fmt::format("and {} more, which --json lists", peers.size() - kMostShown));
}

std::string StagedText(const v1::NodeStatus& status) {
  const auto staged = status.gauges().find("staged_protocol");
  if (staged == status.gauges().end() || staged->second == 0) return {};
  return fmt::format("ready for protocol {}", staged->second);
}

Lines Detail(const v1::NodeStatus& status, const Activity& activity) {
  Lines lines;
  const auto add = [&](std::string_view label, const std::string& text) {
    lines.push_back(fmt::format("{:<13}{}", label, Escape(text)));
  };
  add(status.name(), fmt::format("{} {} {}", status.role(),
                                 status.role() == "retired" ? "from" : "of", status.ledger()));
  add("state", status.state() + (status.reason().empty() ? "" : ": " + status.reason()));
  if (!status.files_problem().empty()) add("files", status.files_problem());
  for (const v1::Volume& volume : status.volumes()) {
    if (!volume.trouble().empty()) add("slow disk", volume.trouble());
  }
  if (const std::string staged = StagedText(status); !staged.empty()) add("upgrade", staged);
  if (status.gauges().contains("spare_validators")) {
    add("validators",
        fmt::format("{} heard, and {} more may fail", status.gauges().at("validators_heard"),
                    status.gauges().at("spare_validators")));
  }
  if (status.has_sync()) add("sync", SyncText(status.sync()));
  if (status.has_version()) {
    add("commit point",
        fmt::format("{}, root {}", status.version(), ToHex(status.header().state_root())));
  }
  add("ordering",
      fmt::format("ordered {}, certified {}, acknowledged {}, term {}, epoch {}", status.ordered(),
                  status.certified(), status.acknowledged(), status.term(), status.epoch()));
  add("rate",
      fmt::format("{:.0f} tx/s, commit ms: median {}, p99 {}", activity.transactions_per_second,
                  activity.Milliseconds(0.5), activity.Milliseconds(0.99)));
  add("peers",
      fmt::format("{} linked", std::ranges::count_if(status.peers(), &v1::PeerStatus::linked)));
  add("memory", fmt::format("{} of {}", FormatSize(status.process().resident_bytes()),
                            FormatSize(status.process().memory_limit_bytes())));
  if (!status.has_storage()) return lines;

  const v1::Storage& storage = status.storage();
  const double growth = activity.growth_bytes_per_second;
  add("disk", fmt::format("{} used, {} free{}", FormatSize(storage.disk_bytes()),
                          FormatSize(storage.free_bytes()),
                          growth > 0 ? ", full in " + TimeSpan(storage.free_bytes() / growth) +
                                           " if nothing were sealed"
                                     : ""));
  for (const v1::Volume& volume : status.volumes()) {
    if (!volume.has_free_bytes() || volume.folder() == status.process().data_dir()) continue;
    add("volume", fmt::format("{} free in {}", FormatSize(volume.free_bytes()), volume.folder()));
  }
  if (storage.has_floor()) add("history", fmt::format("from version {}", storage.floor()));
  if (storage.has_sealed_version()) {
    add("sealed", fmt::format("through version {}, in place of the logs below {}",
                              storage.sealed_version(), storage.log_horizon()));
  }
  if (!storage.cold_error().empty()) add("cold volume", Escape(storage.cold_error()));
  for (const std::string& damage : storage.damage()) add("damage", Escape(damage));
  const v1::HistoryStatus& history = status.history();
  for (const auto& [holder, version] : std::map(history.leases().begin(), history.leases().end())) {
    add("leased by", fmt::format("{}: from version {}", holder, version));
  }
  for (const v1::VersionRange& range : history.older()) add("also holds", RangeText(range));
  for (const v1::VersionRange& range : history.set_aside())
    add("set aside", RangeText(range) + ", until shown to be of this history");
  const std::string why = status.has_backfill() ? SyncText(status.backfill()) : history.obstacle();
  const std::string because = why.empty() ? "" : ": " + why;
  std::string gaps;
  for (const v1::VersionRange& gap : history.gaps())
    gaps += (gaps.empty() ? "" : " and ") + RangeText(gap);
  if (!gaps.empty()) add("missing", gaps + because);
  if (history.paused_bytes() > 0) {
    add("archive",
        fmt::format("{} that it does not serve, which `tallyfold history drop` deletes{}",
                    FormatSize(history.paused_bytes()), gaps.empty() ? because : ""));
  }
  for (const v1::HistoryStatus::Range& range : history.ranges()) {
    add("held by", fmt::format("{} of {} members: {}", range.holders(), history.members(),
                               RangeText(range.versions())));
  }
  if (storage.has_recovered_version()) {
    add("recovery", fmt::format("found version {} in {} ms", storage.recovered_version(),
                                storage.recovery_ms()));
  }
  lines.push_back(fmt::format("\n{:<13}{:>12} {:>5}{:>12}  {}", "STORE", "SYNCED", "AHEAD", "SIZE",
                              "AT RECOVERY"));
  for (const auto& store : storage.stores()) lines.push_back(StoreLine(store, status));
  return lines;
}

std::string Remark(const v1::NodeStatus& status) {
  if (!status.files_problem().empty()) return status.files_problem();
  if (status.has_sync()) return SyncText(status.sync());
  std::string remark = status.reason();
  if (remark.empty() && status.history().has_missing())
    remark = "lacks " + RangeText(status.history().missing());
  for (const v1::Volume& volume : status.volumes()) {
    if (!volume.trouble().empty()) return remark + (remark.empty() ? "" : "; ") + volume.trouble();
  }
  return remark.empty() ? StagedText(status) : remark;
}

// Keeps each member's last status, to show rates.
class Watcher {
 public:
  Watcher(const StatusArguments& arguments, Target target)
      : arguments_(arguments), target_(std::move(target)), client_(target_.client) {}

  Result<Lines> Look() {
    if (arguments_.target.node.empty() && arguments_.target.config.empty()) return LookAtAll();
    TF_ASSIGN(const v1::NodeStatus status,
              client_.Call(&v1::Ledger::Stub::GetStatus, v1::GetStatusRequest()));
    if (arguments_.json) return Lines{StatusJson(status)};
    Lines lines = Detail(status, Remember(status));
    AddLinks(status, lines);
    return lines;
  }

 private:
  // Any member may say that the validators have changed.
  std::vector<Sighting> SurveyNewest() {
    Network& network = target_.network;
    for (CardBook& book = *network.cards;; network.Learn()) {
      const Epoch surveyed = book.epoch();
      std::vector<const Member*> members;
      members.reserve(network.members.size());
      for (const Member& member : network.members) members.push_back(&member);
      std::vector<Sighting> sightings = Survey(arguments_.target.cluster, members);
      const auto is_ahead = [&](const Sighting& one) {
        return Epoch{one.status.epoch()} > book.epoch();
      };
      if (std::ranges::any_of(sightings, is_ahead)) SeekNews(book);
      if (book.epoch() == surveyed) return sightings;
    }
  }

  Lines LookAtAll() {
    const auto row = [](const auto&... cells) {
      return fmt::format("{:<9}{:<12}{:>10}{:>9}{:>8}  {}", cells...);
    };
    Lines lines;
    if (!arguments_.json) lines.push_back(row("NAME", "STATE", "VERSION", "TX/S", "P99 MS", ""));
    for (Sighting& sighting : SurveyNewest()) {
      v1::NodeStatus& status = sighting.status;
      status.set_name(sighting.member->endpoint.name);
      status.set_state(sighting.state);
      const Activity activity = Remember(status);
      lines.push_back(arguments_.json
                          ? StatusJson(status)
                          : row(status.name(), Escape(status.state()),
                                status.has_version() ? std::to_string(status.version()) : "-",
                                static_cast<std::uint64_t>(activity.transactions_per_second),
                                activity.Milliseconds(0.99), Escape(Remark(status))));
    }
    return lines;
  }

  Activity Remember(const v1::NodeStatus& status) {
    return Activity::Between(std::exchange(last_[status.name()], status), status);
  }

  const StatusArguments& arguments_;
  Target target_;
  Client client_;
  std::map<std::string, v1::NodeStatus> last_;
};

Status ShowStatus(const StatusArguments& arguments) {
  TF_ASSIGN(Target target, ResolveTarget(arguments.target));
  Watcher watcher(arguments, std::move(target));
  // Rates need two looks.
  if (!arguments.json && watcher.Look().ok()) std::this_thread::sleep_for(500ms);
  const bool redraws = arguments.watch && !arguments.json && isatty(STDOUT_FILENO) != 0;
  for (;; std::this_thread::sleep_for(1s)) {
    Result<Lines> lines = watcher.Look();
    if (!arguments.watch) TF_TRY(lines.status());
    if (redraws) std::fputs("\x1b[H\x1b[2J", stdout);
    if (!lines.ok()) PrintNote(Escape(lines.status().message()));
    for (const std::string& line : lines.ok() ? *lines : Lines()) PrintLine(line);
    if (!arguments.watch) return {};
  }
}

}  // namespace

void AddStatusCommand(Command program) {
  auto arguments = std::make_shared<StatusArguments>();
  Command command = program.Subcommand("status", "Show one member in detail, or a line for each");
  AddTargetOptions(command, arguments->target);
  command.AddFlag("--watch", arguments->watch, "Show it again every second");
  command.AddFlag("--json", arguments->json, "Print each member's whole status as a line of JSON");
  command.Run([arguments] { return ShowStatus(*arguments); });
}

}  // namespace tallyfold
