#include "sim/wide_area.h"

#include <algorithm>
#include <map>
#include <random>
#include <utility>
#include <vector>

#include "settlement/transaction.h"
#include "sim/cluster.h"
#include "support/sim_runtime.h"

namespace tallyfold::sim {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

constexpr std::size_t kSites = 3;
constexpr std::size_t kTransferBytes = 150;
// The load goes on for this long after the measured time, so that its last waits are usual ones.
constexpr Duration kCoolDown = 1s;
constexpr Duration kAfterSurge = 2s;
// A validator of four cores is full at about 140,000 transfers a second.
constexpr Duration kWorkPerByte = 45ns;
// Of the 14 ms that a block costs among 120 validators. Only a starved one is charged for it.
constexpr Duration kWorkPerBlock = 3ms;

// Submits at a fixed rate, whatever the answers, and tries each refused submission elsewhere.
class Load {
 public:
  Load(const WideAreaCase& given, Time begins)
      : given_(given),
        begins_(begins),
        from_(begins + given.stall + given.warm_up),
        until_(from_ + given.measured),
        random_(given.seed) {}

  void RunUntil(Cluster& cluster, Time end) {
    Runtime& runtime = cluster.runtime();
    for (Time now = runtime.Now(); now < end; runtime.Sleep(1ms), now = runtime.Now()) {
      const double due =
          Seconds(now - begins_).count() * given_.transfers_per_second +
          Seconds(std::clamp(now, from_, until_) - from_).count() * given_.surge_per_second;
      while (static_cast<double>(made_ * kTransfersEach) < due) {
        open_.emplace(made_, now);
        to_send_.push_back(made_++);
      }
      for (const std::uint64_t id : std::exchange(to_send_, {})) Submit(cluster, id);
    }
  }

  // Of the waits of what was due between these times.
  Duration Percentile(std::size_t percent, Time from, Time until, Time now) const {
    std::vector<Duration> waits;
    for (const auto& [due, wait] : waits_) {
      if (from <= due && due < until) waits.push_back(wait);
    }
    for (const auto& [id, due] : open_) {
      if (from <= due && due < until) waits.push_back(now - due);
    }
    std::ranges::sort(waits);
    return waits.empty() ? Duration::max() : waits[waits.size() * percent / 100];
  }

  void Describe(Time now, WideAreaFigures& figures) const {
    figures.median = Percentile(50, from_, until_, now);
    figures.p99 = Percentile(99, from_, until_, now);
    const double each = kTransfersEach / Seconds(given_.measured).count();
    figures.transfers_per_second = each * static_cast<double>(acknowledged_);
    figures.refused_per_second = each * static_cast<double>(refused_);
  }

 private:
  bool IsMeasured(Time time) const { return from_ <= time && time < until_; }

  std::string RandomName() {
    std::string name;
    while (name.size() < kTransfersEach * kTransferBytes / 2) {
      name += fmt::format("{:016x}", random_());
    }
    return name;
  }

  void Submit(Cluster& cluster, std::uint64_t id) {
    const std::size_t sick = given_.sick_validators;
    const auto replica =
        cluster.replica(Genesis::Validator(sick + random_() % (given_.validators - sick)));
    if (replica == nullptr) return to_send_.push_back(id);
    const std::string from = RandomName();
    const std::string to = RandomName();
    Submission submission;
    Transaction transaction{Transfer{from, to, 1}};
    if (given_.is_harsh) transaction.sender = {std::string_view(from).substr(0, 16), 1};
    submission.transactions.Add(EncodeTransaction(transaction));
    replica->Submit(std::move(submission), given_.patience,
                    [this, id, &runtime = cluster.runtime()](const auto& answer) {
                      if (answer.status().code() == Code::kOverloaded &&
                          given_.surge_per_second > 0 && open_.at(id) < until_ + kAfterSurge) {
                        if (IsMeasured(open_.extract(id).mapped())) ++refused_;
                        return;
                      }
                      if (!answer.ok()) return to_send_.push_back(id);
                      const Time due = open_.extract(id).mapped();
                      if (IsMeasured(runtime.Now())) ++acknowledged_;
                      waits_.emplace_back(due, runtime.Now() - due);
                    });
  }

  const WideAreaCase& given_;
  const Time begins_;
  const Time from_;
  const Time until_;
  std::mt19937_64 random_;
  std::uint64_t made_ = 0;
  std::map<std::uint64_t, Time> open_;  // When each was due.
  std::vector<std::uint64_t> to_send_;
  std::uint64_t acknowledged_ = 0;
  std::uint64_t refused_ = 0;
  std::vector<std::pair<Time, Duration>> waits_;  // Each with when it was due.
};

ClusterOptions OptionsOf(const WideAreaCase& given) {
  ClusterOptions options{.seed = given.seed,
                         .validators = given.validators,
                         .stubs = 2,
                         .followers = given.followers,
                         .disk_latency = given.disk_latency,
                         .log = given.log,
                         .members_change = given.replaces_validator};
  options.block_limit = BlockLimit(std::max(given.memory_bytes, BlockLimit::kUsualMemoryBytes));
  if (given.is_harsh) {
    options.work_cost = [&given](NodeId member) {
      const bool is_starved = given.last_slowness > 1 && Number(member) + 1 == given.validators;
      return is_starved
                 ? WorkCost{kWorkPerBlock * given.last_slowness, kWorkPerByte * given.last_slowness}
                 : WorkCost{{}, kWorkPerByte};
    };
  }
  options.adjust_stub = [&given](OrdererOptions& stub) {
    stub.block_transactions /= kTransfersEach;
    stub.fan_out = given.fan_out;
  };
  options.adjust_replica = [&given](ReplicaOptions& replica) {
    replica.engine.memory_bytes = given.memory_bytes;
    replica.engine.tuning = {};
    replica.vote_log_bytes = 4 << 20;
  };
  return options;
}

Topology TopologyOf(const WideAreaCase& given) {
  Topology topology{.hosts = std::vector(given.validators, given.validator),
                    .far_loss = given.loss,
                    .windows_shrink = given.is_harsh};
  topology.hosts.insert(topology.hosts.end(), {given.stub, given.standby.value_or(given.stub)});
  topology.hosts.insert(topology.hosts.end(), given.followers, given.validator);
  std::fill_n(
      topology.hosts.begin(), given.sick_validators,
      Host{.megabits_per_second = given.validator.megabits_per_second / 10, .pause = 500ms});
  for (std::size_t i = 0; i < topology.hosts.size(); ++i) {
    topology.hosts[i].site =
        given.is_harsh ? std::min(i * kSites / given.validators, kSites - 1) : i % kSites;
  }
  return topology;
}

void Stall(Cluster& cluster, Load& load, Duration length) {
  for (const NodeId id : cluster.replicas()) {
    cluster.disk(id).Inject({.kind = Fault::Kind::kHold, .times = Fault::kForever});
  }
  load.RunUntil(cluster, cluster.runtime().Now() + length);
  for (const NodeId id : cluster.replicas()) {
    cluster.disk(id).ClearFaults();
    cluster.disk(id).Release();
  }
}

std::uint64_t TermsTaken(Cluster& cluster) {
  std::uint64_t terms = 0;
  for (const NodeId stub : cluster.stubs()) terms += cluster.StubStatusOf(stub).terms_taken;
  return terms;
}

void Revive(Cluster& cluster, Load& load, const std::vector<NodeId>& dead,
            const WideAreaCase& given, WideAreaFigures& figures) {
  Runtime& runtime = cluster.runtime();
  const Time began = runtime.Now();
  for (const NodeId validator : dead) {
    cluster.Start(validator);
    load.RunUntil(cluster, runtime.Now() + given.between_starts);
  }
  while (!cluster.Serve(cluster.replicas()) && runtime.Now() < began + given.longest_return) {
    load.RunUntil(cluster, runtime.Now() + 100ms);
  }
  figures.until_all_serve = runtime.Now() - began;
}

Result<WideAreaFigures> Measure(Runtime& runtime, const WideAreaCase& given) {
  const double seconds = Seconds(given.measured).count();
  WideAreaFigures figures;
  bool is_measuring = false;
  ClusterOptions options = OptionsOf(given);
  std::pair<Version, Time> certified;
  options.observer = [&](NodeId from, NodeId, const wire::Message& message) {
    if (const auto* const bulletin = std::get_if<wire::Bulletin>(&message);
        bulletin != nullptr && bulletin->certified > certified.first) {
      const Time now = runtime.Now();
      if (is_measuring)
        figures.longest_pause = std::max(figures.longest_pause, now - certified.second);
      certified = {bulletin->certified, now};
    }
    if (const auto* const offer = std::get_if<wire::Offer>(&message);
        offer != nullptr && is_measuring) {
      figures.offered_per_second +=
          static_cast<double>(offer->transactions.size() * kTransfersEach) / seconds;
    }
    const auto* const supply = std::get_if<wire::Supply>(&message);
    if (supply == nullptr || !is_measuring) return;
    for (const BlockPointer& block : supply->blocks) {
      (Number(from) < given.validators ? figures.validator_repairs : figures.stub_repairs) +=
          static_cast<double>(block->transactions.size() * kTransfersEach) /
          (given.transfers_per_second * seconds);
    }
  };
  Network* network = nullptr;
  if (given.pauses_threads) {
    options.runs_at = [&](NodeId member, Time now) { return network->AwakeAt(member, now); };
  }
  std::optional<Load> load;  // The replicas answer it as they stop.
  Cluster cluster(runtime, std::move(options));
  network = &cluster.network();
  network->SetTopology(TopologyOf(given));
  cluster.StartAll();
  if (!cluster.WaitFor(60s, [&] { return cluster.Serve(cluster.replicas()); })) {
    TF_TRY(cluster.oracle().verdict());
    return Error(Code::kUnavailable, "the network did not start");
  }

  for (std::size_t i = 0; i < given.sick_validators; ++i) {
    cluster.disk(Genesis::Validator(i))
        .Inject({.kind = Fault::Kind::kSlow, .times = Fault::kForever, .delay = 100ms});
  }
  load.emplace(given, runtime.Now());
  if (given.stall > Duration{}) Stall(cluster, *load, given.stall);
  load->RunUntil(cluster, runtime.Now() + given.warm_up);
  std::vector<NodeId> dying = cluster.replicas();
  dying.resize(given.validators - (given.last_slowness > 1 ? 1 : 0));
  std::ranges::shuffle(dying, std::mt19937_64(given.seed));
  dying.resize(given.dying_validators);
  for (const NodeId validator : dying) cluster.CutPower(validator);
  for (const NodeId validator : dying) cluster.Stop(validator, Cluster::Ending::kPowerCut);

  std::vector<double> sent(given.validators + cluster.stubs().size());
  const auto add_sent = [&](double sign) {
    for (std::uint32_t i = 0; i < sent.size(); ++i) {
      sent[i] +=
          sign * 8e-6 * static_cast<double>(cluster.network().WireBytesFrom(NodeId{i})) / seconds;
    }
  };
  add_sent(-1);
  is_measuring = true;
  const Time measured_from = runtime.Now();
  const Version first_measured = certified.first;
  if (given.replaces_validator) {
    const auto next = std::span(cluster.replicas()).subspan(1, given.validators);
    const NodeId newcomer = next.back();
    cluster.replica(newcomer)->Submit(cluster.ChangeTo({next.begin(), next.end()}), 30s,
                                      [](const auto&) {});
  }
  load->RunUntil(cluster, runtime.Now() + given.measured);
  is_measuring = false;
  add_sent(1);
  figures.blocks_per_second =
      static_cast<double>(Number(certified.first) - Number(first_measured)) / seconds;
  if (given.replaces_validator &&
      (cluster.chain().epoch() == Epoch{0} || certified.first == cluster.chain().floor())) {
    return Error(Code::kUnavailable, "the ledger did not go on after the change");
  }
  for (std::size_t i = 0; i < given.followers; ++i) {
    const Version reached = cluster.StatusOf(cluster.genesis().Follower(i)).committed->version;
    figures.follower_lag_versions = std::max(
        figures.follower_lag_versions, Number(cluster.oracle().certified()) - Number(reached));
  }
  load->RunUntil(cluster, runtime.Now() + (given.surge_per_second > 0 ? kAfterSurge : kCoolDown));

  if (const Time from = runtime.Now(); given.dead_return || given.surge_per_second > 0) {
    const std::uint64_t terms = TermsTaken(cluster);
    if (given.dead_return) Revive(cluster, *load, dying, given, figures);
    load->RunUntil(cluster, from + kAfterSurge);
    const Time until = runtime.Now();
    load->RunUntil(cluster, until + kCoolDown);
    // Healers may serve before the stub has taken the term that follows.
    figures.terms_until_all_serve = TermsTaken(cluster) - terms;
    figures.later_p99 = load->Percentile(99, from, until, runtime.Now());
    figures.whole_p99 = load->Percentile(99, measured_from, until, runtime.Now());
  }

  load->Describe(runtime.Now(), figures);
  figures.stub_sends = sent[given.validators] + sent[given.validators + 1];
  sent.resize(given.validators);
  std::ranges::sort(sent);
  figures.busiest_validator_sends = sent.back();
  figures.median_validator_sends = sent[sent.size() / 2];
  TF_TRY(cluster.oracle().verdict());
  return figures;
}

}  // namespace

Result<WideAreaFigures> RunWideArea(const WideAreaCase& given) {
  const std::unique_ptr<SimRuntime> runtime = SimRuntime::Create({.seed = given.seed});
  Result<WideAreaFigures> figures = WideAreaFigures{};
  runtime->Run([&] { figures = Measure(*runtime, given); });
  return figures;
}

std::string Describe(const WideAreaCase& given, const WideAreaFigures& figures) {
  std::string text = fmt::format(
      "{:.0f} tx/s, p50 {} ms, p99 {} ms; Mbit/s from the stubs {:.0f}, the busiest "
      "validator {:.0f}, the median one {:.0f}; copies repaired by stubs {:.1f}, by validators "
      "{:.1f}",
      figures.transfers_per_second, figures.median / 1ms, figures.p99 / 1ms, figures.stub_sends,
      figures.busiest_validator_sends, figures.median_validator_sends, figures.stub_repairs,
      figures.validator_repairs);
  if (given.followers > 0) {
    text += fmt::format("; followers are within {} versions", figures.follower_lag_versions);
  }
  if (given.replaces_validator)
    text += fmt::format("; commits paused for {} ms", figures.longest_pause / 1ms);
  if (given.dead_return) {
    text += fmt::format(
        "; all serve after {} ms and {} terms, with a p99 of {} ms meanwhile and {} in all",
        figures.until_all_serve / 1ms, figures.terms_until_all_serve, figures.later_p99 / 1ms,
        figures.whole_p99 / 1ms);
  }
  if (given.surge_per_second > 0) {
    text += fmt::format("; {:.0f} tx/s refused, {:.0f} sent to the stub; from 2 s later, p99 {} ms",
                        figures.refused_per_second, figures.offered_per_second,
                        figures.later_p99 / 1ms);
  }
  return text;
}

}  // namespace tallyfold::sim
