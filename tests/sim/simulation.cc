#include "sim/simulation.h"

#include <array>
#include <map>
#include <memory>
#include <random>

#include "disk/files.h"
#include "protocol/lead.h"
#include "sim/banks.h"
#include "sim/clients.h"
#include "support/sim_runtime.h"

namespace tallyfold::sim {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kTimeToConverge = seconds(120);

ClusterOptions ShapeOf(const SimulationOptions& simulation, std::mt19937_64& random) {
  constexpr std::array<std::size_t, 8> kValidators = {1, 2, 4, 4, 4, 4, 5, 7};
  ClusterOptions options{.seed = random(),
                         .validators = kValidators[random() % kValidators.size()],
                         .stubs = 1 + random() % 2,
                         .followers = random() % 3,
                         .disk_latency = microseconds(1 + random() % 1500),
                         .log = simulation.log};
  if (HasSettlementRules(simulation.seed))
    options.more_state = BanksState(simulation.seed % 1000 < 700 ? 1 : 2);
  options.adjust_stub = [fan_out = 2 + random() % 4, full = 2 + random() % 20,
                         codes = simulation.seed % 3 != 0](OrdererOptions& stub) {
    if (codes) stub.least_coded_bytes = 0;
    stub.fan_out = fan_out;
    stub.block_transactions = full;
  };
  options.adjust_replica = [retained = random() % 4 == 0 ? 5 + random() % 40 : 0,
                            replay_limit = random() % 3 == 0 ? 8 + random() % 30 : 0,
                            scrubs = random() % 2 == 0, cramped = random() % 4 == 0,
                            wide = simulation.seed % 4 == 0, has_cold = simulation.seed % 5 < 2,
                            keepers = simulation.seed / 4 % 4](ReplicaOptions& replica) {
    if (wide) replica.engine.threads = 3;  // So each store has a writer, as on most real nodes.
    if (cramped) replica.engine.memory_bytes = 64 << 10;
    // In most runs that prune, some members keep everything.
    const bool keeps = keepers != 0 && Number(replica.self) % 3 + 1 == keepers;
    if (retained != 0 && !keeps) replica.engine.retained_versions = retained;
    if (has_cold) {
      // It outlasts the data directory, so old images meet stamps that are ahead of them.
      replica.engine.cold_directory = ParentOf(kPinPath);
      replica.engine.hot_versions = 8;
    }
    if (replay_limit != 0) replica.replay_limit_versions = replay_limit;
    if (scrubs) replica.engine.scrub_bytes_per_second = 256 << 10;
  };
  return options;
}

// Four founders and one or two who may join. Each keeps history in its own way, and seals soon.
ClusterOptions ShapeForHistory(ClusterOptions options, std::mt19937_64& random) {
  options.validators = 4;
  options.followers = 1 + random() % 2;
  options.members_change = true;
  const auto most_of_them = [&] {
    const std::uint64_t half = random();
    return half | random();
  };
  options.adjust_replica = [adjust = std::move(options.adjust_replica), cold = most_of_them(),
                            pruning = random() % 2 == 0 ? most_of_them() : random(),
                            window = 5 + random() % 40](ReplicaOptions& replica) {
    adjust(replica);
    const auto is_among = [&](std::uint64_t set) { return (set >> Number(replica.self) & 1) != 0; };
    replica.engine.retained_versions = is_among(pruning) ? std::optional(window) : std::nullopt;
    replica.engine.cold_directory = is_among(cold) ? ParentOf(kPinPath) : "";
    replica.engine.hot_versions = 8;
    replica.engine.tuning.seal_interval_ms = 1000;
  };
  return options;
}

// A validator serves only in a later term than any that a stub held before it started (A8), or else
// in that term, and beyond any vote that it could have given by then (A16).
class TermWatch {
 public:
  void Look(Cluster& cluster) {
    const std::vector<NodeId> validators = cluster.validators();
    for (const NodeId id : cluster.replicas()) {
      const std::shared_ptr<Replica> replica = cluster.replica(id);
      Life& life = lives_[id];
      if (life.replica.lock() != replica) life = {replica, held_, certified_};
      const ReplicaStatus status = cluster.StatusOf(id);
      const auto [epoch, term] = life.held_before;
      if (status.state == ReplicaState::kServing && std::ranges::count(validators, id) > 0 &&
          term != Term{0} && status.epoch == cluster.chain().epoch() && status.epoch == epoch &&
          status.term <= term) {
        if (status.term == term &&
            status.committed->version >= LastVotable(life.certified_before)) {
          rejoined_ += std::exchange(life.has_rejoined, true) ? 0 : 1;
          continue;
        }
        cluster.oracle().Report("A8: {} serves in term {}, but started after a stub held term {}",
                                cluster.genesis().Describe(id), Number(status.term), Number(term));
      }
    }
    for (const NodeId id : cluster.stubs()) {
      const OrdererStatus status = cluster.StubStatusOf(id);
      if (status.ordering) held_ = std::max(held_, {status.epoch, status.term});
    }
    certified_ = cluster.oracle().certified();
  }

  std::uint64_t rejoined() const { return rejoined_; }

 private:
  struct Life {
    std::weak_ptr<Replica> replica;
    std::pair<Epoch, Term> held_before;
    Version certified_before{};
    bool has_rejoined = false;
  };

  std::map<NodeId, Life> lives_;
  std::pair<Epoch, Term> held_;  // Each epoch counts its own terms.
  Version certified_{};
  std::uint64_t rejoined_ = 0;
};

std::string DescribeReplicas(Cluster& cluster) {
  std::string text = fmt::format("version {} is certified", Number(cluster.oracle().certified()));
  for (const NodeId id : cluster.replicas()) {
    const ReplicaStatus status = cluster.StatusOf(id);
    text += fmt::format(
        "\n  {}: {} at {} in term {}. {}", cluster.genesis().Describe(id), StateName(status.state),
        status.committed ? std::to_string(Number(status.committed->version)) : "none",
        Number(status.term), status.reason);
  }
  return text;
}

Status Converge(Cluster& cluster, Nemesis& nemesis, Clients& clients) {
  Oracle& oracle = cluster.oracle();
  const auto all_reach = [&](const std::function<Version()>& version) -> Status {
    const bool reached = cluster.WaitFor(kTimeToConverge, [&] {
      nemesis.Tend();
      return cluster.Serve(cluster.replicas(), version());
    });
    TF_TRY(oracle.verdict());
    if (reached) return {};
    return Error(Code::kInternal, "no convergence: {}", DescribeReplicas(cluster));
  };
  nemesis.Relent();
  TF_TRY(all_reach([later = Version{Number(oracle.certified()) + 10}] { return later; }));
  clients.Stop();
  return all_reach([&] { return oracle.certified(); });
}

Status CheckFinalLedgers(Cluster& cluster, Nemesis& nemesis) {
  Oracle& oracle = cluster.oracle();
  for (const NodeId id : cluster.replicas()) {
    const Result<CertifiedSnapshot> last = cluster.replica(id)->ReadCertified();
    const Status read =
        last.ok() ? oracle.CheckSnapshot(id, *last->snapshot, oracle.Keys()) : last.status();
    if (!nemesis.MayBeCorrupt(id)) TF_TRY(read.During(cluster.genesis().Describe(id)));
  }
  cluster.StopAll(Cluster::Ending::kPowerCut);
  for (const NodeId id : cluster.replicas()) {
    if (!nemesis.MayBeCorrupt(id)) {
      TF_TRY(nemesis.Verify(id).During(cluster.genesis().Describe(id)));
    }
  }
  return oracle.verdict();
}

void Count(Cluster& cluster, const Nemesis& nemesis, const Clients& clients,
           SimulationResult& result) {
  Tallies& tallies = result.tallies;
  tallies = nemesis.tallies();
  for (const NodeId id : cluster.replicas()) {
    tallies["I/Os struck"] += cluster.disk(id).tally().struck;
  }
  result.faults = nemesis.faults() + tallies["I/Os struck"];
  const ReplicaCounters counters = cluster.past_counters();
  tallies["messages lost or repeated"] = cluster.network().mishaps();
  tallies["shards lost, damaged or forged"] = cluster.network().spoiled_shards();
  tallies["versions certified"] = Number(cluster.oracle().certified());
  tallies["changes of validators"] = Number(cluster.chain().epoch());
  tallies["terms"] = Number(cluster.oracle().highest_term());
  tallies["rollbacks"] = counters.rollbacks;
  tallies["blocks replaced"] = counters.blocks_replaced;
  tallies["repairs"] = counters.repairs;
  tallies["snapshot syncs"] = counters.snapshot_syncs;
  tallies["versions fetched"] = counters.versions_fetched;
  tallies["submissions acknowledged"] = clients.acknowledged();
  tallies["retries given their first receipt"] = clients.retried();
  tallies["signed batches run"] = clients.signed_batches();
  tallies["reads checked"] = clients.reads();
}

void Run(Runtime& runtime, const SimulationOptions& options, SimulationResult& result) {
  std::mt19937_64 random(options.seed);
  const bool for_history = AimsAtHistory(options.seed);
  const ClusterOptions shape = ShapeOf(options, random);
  Cluster cluster(runtime, for_history ? ShapeForHistory(shape, random) : shape);
  Nemesis nemesis(cluster, random(),
                  for_history ? Nemesis::Aim::kHistory : Nemesis::Aim::kAgreement);
  cluster.StartAll();
  // Every inventory reads the whole history, so those runs make fewer versions.
  Clients clients(cluster, random(), milliseconds((for_history ? 500 : 60) + random() % 300));

  const std::uint64_t ticks_per_strike = for_history ? 24 << random() % 2 : 4 << random() % 4;
  TermWatch terms;
  const Time end = runtime.Now() + options.faulty_time;
  while (runtime.Now() < end && cluster.oracle().verdict().ok()) {
    runtime.Sleep(microseconds(random() % 20'000));
    if (random() % ticks_per_strike == 0) nemesis.Strike();
    nemesis.Tend();
    terms.Look(cluster);
  }

  result.verdict = Converge(cluster, nemesis, clients);
  clients.Stop();
  if (result.verdict.ok()) nemesis.TakeInventory();
  std::uint64_t sealed_reads = 0;
  std::uint64_t short_logs = 0;
  for (const NodeId id : cluster.replicas()) {
    const std::shared_ptr<Replica> replica = cluster.replica(id);
    if (replica == nullptr || replica->engine() == nullptr) continue;
    const EngineStatistics statistics = replica->engine()->statistics();
    sealed_reads += statistics.sealed.reads;
    if (statistics.own_floor && statistics.sealed.horizon > statistics.own_floor) ++short_logs;
  }
  if (result.verdict.ok()) result.verdict = CheckFinalLedgers(cluster, nemesis);
  Count(cluster, nemesis, clients, result);
  result.tallies["reads from sealed files"] = sealed_reads;
  result.tallies["validators that rejoined"] = terms.rejoined();
  result.tallies["nodes whose logs sealed files replaced"] = short_logs;
}

}  // namespace

SimulationResult Simulate(const SimulationOptions& options) {
  const std::unique_ptr<SimRuntime> runtime = SimRuntime::Create({.seed = options.seed});
  SimulationResult result;
  runtime->Run([&] { Run(*runtime, options, result); });
  result.fingerprint = runtime->fingerprint();
  return result;
}

}  // namespace tallyfold::sim
