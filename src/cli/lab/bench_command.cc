// `bench`: the main job on one real replica, with the rest of the network played in-process.

#include <algorithm>
#include <cmath>
#include <map>

#include "base/buffer_pool.h"
#include "base/check.h"
#include "base/seconds.h"
#include "base/text.h"
#include "cli/program.h"
#include "disk/batch_reader.h"
#include "lab/bench/figures.h"
#include "lab/bench/load.h"
#include "lab/bench/read_rate.h"
#include "merkle/sha256.h"
#include "node/host/console.h"
#include "node/host/process.h"
#include "settlement/opening_state.h"
#include "stores/cache_lender.h"

namespace tallyfold {
namespace {

using bench::Rounded;
using bench::Usage;
using bench::Work;

constexpr std::size_t kMostPrefixBytes = 128;

struct BenchOptions {
  std::string directory;
  std::uint64_t accounts = 1'000'000;
  std::uint64_t name_digits = 0;
  std::string name_prefix;
  bool ibans = false;
  std::uint64_t memory_bytes = std::uint64_t{1} << 30;
  std::string skew = "zipf";
  std::uint64_t block_transactions = 2000;
  std::uint64_t drift_transactions = 0;
  double seconds = 10;
  double rate = 0;
  double reads_per_transaction = 0;
  std::uint64_t seed = 1;
  bool json = false;
  std::string work = "transfers";
  std::uint64_t record_bytes = 512;
  double warmup_seconds = 0;
  double interval_seconds = 0;
  std::optional<std::uint64_t> retained_versions;
  std::optional<std::uint64_t> threads;

  std::size_t engine_threads() const { return threads.value_or(DefaultThreads(memory_bytes)); }
};

std::uint64_t StateBytes(const Engine& engine) {
  std::uint64_t bytes = 0;
  for (const StoreStatistics& store : engine.statistics().stores) {
    if (store.name == "merkle" || store.name.starts_with("state_")) bytes += store.disk_bytes;
  }
  return bytes;
}

Json StageTable(const bench::TimesSummary& times) {
  return {{"typical", bench::StageFigures(times.typical)},
          {"slowest", bench::StageFigures(times.slowest)},
          {"worst", bench::StageFigures(times.worst)}};
}

// A figure that is a table has a line for each row.
void PrintFigures(const Json& figures) {
  for (const auto& [name, value] : figures.items()) {
    if (!value.is_object()) {
      PrintLine(fmt::format("{:<28}{}", name, value.dump()));
      continue;
    }
    std::string titles = fmt::format("{:<20}", name);
    for (const auto& column : value.front().items()) titles += fmt::format("{:>15}", column.key());
    PrintLine(titles);
    for (const auto& [row, cells] : value.items()) {
      std::string line = fmt::format("  {:<18}", row);
      for (const Json& cell : cells) line += fmt::format("{:>15}", cell.get<double>());
      PrintLine(line);
    }
  }
}

class Benchmark {
 public:
  Benchmark(const BenchOptions& options, const bench::TrafficOptions& traffic)
      : options_(options), traffic_options_(traffic), traffic_(traffic) {}
  ~Benchmark() { network_.Disconnect(); }

  Result<Json> Run(const ProgramContext& context) {
    TF_ASSIGN(Json figures, TimeTheNode(context));
    TF_ASSIGN(figures["disk_reads_per_second"], StopAndTimeTheDisk());
    return figures;
  }

 private:
  Result<Json> TimeTheNode(const ProgramContext& context) {
    LogHowReadsAreBatched(*runtime_);
    PoolIoBuffers(options_.memory_bytes);
    const Time start = runtime_->Now();
    TF_TRY(StartReplica(context));
    const Duration startup = runtime_->Now() - start;
    TF_ASSIGN(const CertifiedSnapshot first, replica_->ReadCertified());
    TF_TRY(traffic_.Begin(*first.snapshot));
    // A state that fits in memory is timed from memory, however short the run.
    if (options_.accounts * (256 + traffic_options_.record_bytes) <= options_.memory_bytes) {
      WorkerPool readers(*runtime_, "bench-read", options_.engine_threads());
      TF_TRY(traffic_.ReadAll(*first.snapshot, readers));
    }
    if (options_.warmup_seconds > 0) TF_TRY(Load(options_.warmup_seconds, 0, 0).status());

    const Json first_backlog = bench::BacklogFigures(*replica_->engine());
    const Usage before = Usage::Measure(*disk_, *replica_->engine());
    TF_ASSIGN(bench::LoadResult load,
              Load(options_.seconds, options_.rate, options_.interval_seconds));
    const Usage after = Usage::Measure(*disk_, *replica_->engine());
    const Json backlog = bench::BacklogFigures(*replica_->engine());

    TF_ASSIGN(const CertifiedSnapshot last, replica_->ReadCertified());
    const Version newest = last.snapshot->header().version;
    TF_TRY(traffic_.Check(*last.snapshot));
    TF_TRY(CheckOutcomes(newest));
    TF_ASSIGN(const double new_proof_ms, TimeProofs(newest, newest));
    // Pruning goes on meanwhile, so old proofs stay within the retention window.
    const std::uint64_t kept =
        std::min(Number(newest), options_.retained_versions.value_or(~0ULL) - 1);
    const Version oldest = std::max(Version{Number(newest) - kept}, *replica_->engine()->floor());
    TF_ASSIGN(const double old_proof_ms, TimeProofs(oldest, newest));

    const double seconds = ToSeconds(load.elapsed);
    const bench::TimesSummary times = bench::Summarize(std::move(load.blocks));
    const auto each = [&](double total) { return Rounded(total / load.transactions); };
    Json figures{{"txns_per_second", std::llround(load.transactions / seconds)},
                 {"p50_ms", Rounded(times.p50_ms)},
                 {"p99_ms", Rounded(times.p99_ms)},
                 {"state_bytes", StateBytes(*replica_->engine())},
                 {"peak_rss_bytes", Usage::Measure(*disk_, *replica_->engine()).peak_rss_bytes},
                 {"disk_reads_per_txn", each(after.disk_reads - before.disk_reads)},
                 {"bytes_written_per_txn", each(after.written_bytes - before.written_bytes)},
                 {"max_ms", Rounded(times.worst.total_ms())},
                 {"worst_block_seconds", Rounded(times.worst.due_seconds)},
                 {"growth_bytes_per_txn", each(after.stored_bytes - before.stored_bytes)},
                 {"cpu_cores", Rounded((after.cpu_seconds - before.cpu_seconds) / seconds)},
                 {"cpu_us_per_txn", each(1e6 * (after.cpu_seconds - before.cpu_seconds))},
                 {"proof_reads_per_second", std::llround(load.proof_reads / seconds)},
                 {"new_proof_p99_ms", new_proof_ms},
                 {"old_proof_p99_ms", old_proof_ms},
                 {"startup_seconds", Rounded(ToSeconds(startup))},
                 {"version", Number(newest)},
                 {"unsealed_versions_at_start", first_backlog["unsealed_versions"]}};
    figures.update(backlog);
    figures["stage_ms"] = StageTable(times);
    figures["io_per_txn"] = bench::IoFigures(before, after, load.transactions);
    return figures;
  }

  Status StartReplica(const ProgramContext& context) {
    ReplicaOptions member = network_.MemberOptions();
    OpeningState opening{.generated_record_bytes = options_.record_bytes,
                         .generated_names = traffic_options_.names};
    // The size is in the ledger id, so a directory that was loaded for another is refused.
    if (traffic_options_.uses_records()) {
      opening.generated_records = options_.accounts;
      member.genesis.ledger_id =
          fmt::format("bench-{}x{}", options_.accounts, options_.record_bytes);
    } else {
      opening.generated_accounts = options_.accounts;
      member.genesis.ledger_id = fmt::format("bench-{}", options_.accounts);
    }
    if (options_.name_digits != 0)
      member.genesis.ledger_id += fmt::format("-hex{}", options_.name_digits);
    if (options_.ibans) member.genesis.ledger_id += "-ibans";
    if (!options_.name_prefix.empty()) {
      member.genesis.ledger_id += "-" + ToHex(Sha256(options_.name_prefix)).substr(0, 8);
    }
    opening.rules = traffic_options_.rules();
    if (opening.rules.number > 0) member.genesis.ledger_id += "-" + options_.work;
    TF_ASSIGN(member.genesis.state, MakeGenesisState(member.genesis.ledger_id, opening));
    TF_ASSIGN(const std::uint64_t engine_bytes,
              MemberEngineMemory(options_.memory_bytes, member.genesis.validators.size()));
    TF_TRY(CheckTreeFits(options_.memory_bytes, options_.accounts));
    member.engine = {.directory = options_.directory,
                     .memory_bytes = engine_bytes,
                     .threads = options_.engine_threads(),
                     .retained_versions = options_.retained_versions,
                     .open_state = lender_.Serving(context.open_state)};
    member.pin = options_.directory + "/bench.pin";  // Its key ends with the directory.
    member.on_stage = [this](BlockStage stage, Version version) {
      clock_.EndStage(stage, version, runtime_->Now());
    };
    std::string ledger_id = member.genesis.ledger_id;
    TF_ASSIGN(replica_, Replica::Start(std::move(member), *disk_, *runtime_, network_));
    network_.Connect(*replica_, std::move(ledger_id));
    TF_TRY(replica_->WaitUntilOpen().During("opening the benchmark's ledger, which has one size"));
    for (;; runtime_->Sleep(std::chrono::milliseconds(2))) {
      const ReplicaStatus status = replica_->status();
      if (status.halt) return {Code::kHalted, status.reason};
      if (status.state == ReplicaState::kDiskFull) return {Code::kDiskFull, status.reason};
      if (status.state != ReplicaState::kServing) continue;
      network_.StartOrdering(status);
      return {};
    }
  }

  // Gives what prints a line for each interval from now on.
  auto IntervalPrinter() {
    return [this, began = Duration{}, before = Usage::Measure(*disk_, *replica_->engine())](
               Duration ended, std::deque<bench::BlockTimes> blocks) mutable {
      const Usage now = Usage::Measure(*disk_, *replica_->engine());
      const double seconds = ToSeconds(ended - began);
      const double transactions = blocks.size() * options_.block_transactions;
      Json line{{"seconds", Rounded(ToSeconds(ended))},
                {"txns_per_second", std::llround(transactions / seconds)},
                {"p99_ms", nullptr},
                {"max_ms", nullptr},
                {"cpu_cores", Rounded((now.cpu_seconds - before.cpu_seconds) / seconds)},
                {"rss_bytes", now.rss_bytes},
                {"disk_bytes", std::llround(now.stored_bytes)}};
      line.update(bench::BacklogFigures(*replica_->engine()));
      line["stage_ms"] = nullptr;
      if (!blocks.empty()) {
        const bench::TimesSummary times = bench::Summarize(std::move(blocks));
        line["p99_ms"] = Rounded(times.p99_ms);
        line["max_ms"] = Rounded(times.worst.total_ms());
        line["stage_ms"] = StageTable(times);
      }
      line["io_per_second"] = bench::IoFigures(before, now, seconds);
      PrintJson(line);
      static_cast<void>(CheckOutput());  // It flushes. The end of the run reports a failure.
      began = ended;
      before = now;
    };
  }

  Result<bench::LoadResult> Load(double seconds, double rate, double interval_seconds) {
    // Flat out, a few blocks keep every stage busy, and more would only add waiting. At a set
    // rate the window is as wide as memory allows, so that one sync can clear a backlog.
    // Until it is committed, a transaction holds the buckets that it replaced and a few copies of
    // its value.
    const std::uint64_t held_bytes =
        options_.block_transactions * (5120 + 8 * traffic_options_.record_bytes);
    const std::uint64_t affordable =
        std::max<std::uint64_t>(2, options_.memory_bytes / 8 / held_bytes);
    const std::uint64_t usual =
        std::clamp<std::uint64_t>(24'000 / options_.block_transactions, 4, 64);
    // With memory to spare, twice as many let one run of blocks overlap the next.
    const std::uint64_t flat_out =
        std::clamp(affordable * 5 / 6, usual, std::min<std::uint64_t>(2 * usual, 64));
    const std::uint64_t wanted = rate > 0 ? 64 : flat_out;
    return bench::RunLoad({.duration = FromSeconds(seconds),
                           .block_transactions = options_.block_transactions,
                           .transactions_per_second = rate,
                           .window_blocks = std::min(wanted, affordable),
                           .reads_per_transaction = options_.reads_per_transaction,
                           .interval = FromSeconds(interval_seconds),
                           .report = IntervalPrinter()},
                          traffic_, network_, *replica_, clock_, *runtime_);
  }

  Status CheckOutcomes(Version version) const {
    TF_ASSIGN(const auto snapshot, replica_->ReadAt(version));
    TF_ASSIGN(const BlockRecords records, snapshot->Records());
    const std::string all_ok(std::max(options_.block_transactions, records.transactions.size()),
                             static_cast<char>(Outcome::kOk));
    if (records.outcomes.bytes() == all_ok) return {};
    return Error(Code::kMismatch, "version {} holds a failed transaction", Number(version));
  }

  // The 99th percentile of single proofs, of keys picked evenly, at versions in a range.
  Result<double> TimeProofs(Version oldest, Version newest) {
    constexpr std::size_t kProofs = 200;
    const Time deadline = runtime_->Now() + std::chrono::seconds(3);
    std::mt19937_64 random(runtime_->Random());
    std::vector<double> samples_ms;
    do {
      const Version version{Number(oldest) + random() % (Number(newest) - Number(oldest) + 1)};
      const std::string key = traffic_.PickAnyKey(random);
      const Time start = runtime_->Now();
      TF_ASSIGN(const auto snapshot, replica_->ReadAt(version));
      TF_TRY(bench::ReadProved(*snapshot, {&key, 1}).status());
      samples_ms.push_back(1000 * ToSeconds(runtime_->Now() - start));
    } while (samples_ms.size() < kProofs && runtime_->Now() < deadline);
    std::ranges::sort(samples_ms);
    return Rounded(samples_ms[bench::QuantileIndex(samples_ms.size(), 0.99)]);
  }

  // The node's own work would share the disk, and delete files.
  Result<Json> StopAndTimeTheDisk() {
    constexpr double kLongestSeconds = 3;
    network_.Disconnect();
    replica_.reset();
    const Duration duration = FromSeconds(std::min(options_.seconds / 10, kLongestSeconds));
    TF_ASSIGN(const std::optional<double> rate,
              bench::MeasureReadRate(*disk_, *runtime_, options_.directory, duration));
    return rate ? Json(std::llround(*rate)) : Json();
  }

  const BenchOptions& options_;
  const bench::TrafficOptions traffic_options_;
  const std::unique_ptr<Runtime> runtime_ = NewRealRuntime(NewLogSink(Severity::kWarning));
  const std::unique_ptr<Disk> disk_ = NewRealDisk(NewLogSink(Severity::kWarning));
  CacheLender lender_{options_.memory_bytes, *runtime_};
  bench::Traffic traffic_;
  bench::StageClock clock_;
  bench::Network network_{*runtime_};
  std::unique_ptr<Replica> replica_;
};

Status Bench(const BenchOptions& options, const ProgramContext& context) {
  const std::map<std::string, Work> works{
      {"transfers", Work::kTransfers}, {"opens", Work::kOpens},   {"writes", Work::kWrites},
      {"deletes", Work::kDeletes},     {"signed", Work::kSigned}, {"groups", Work::kGroups},
      {"payments", Work::kPayments}};
  bench::TrafficOptions traffic{.work = works.at(options.work),
                                .keys = options.accounts,
                                .names = {options.name_digits, options.name_prefix, options.ibans},
                                .skew = options.skew == "zipf" ? Skew::kZipf : Skew::kUniform,
                                .drift_transactions = options.drift_transactions,
                                .block_transactions = options.block_transactions,
                                .seed = options.seed};
  if (options.ibans && options.name_digits != 0) {
    return Error(Code::kInvalid, "give either --ibans or --name-digits");
  }
  if (options.name_prefix.size() > (traffic.signs() ? 0 : kMostPrefixBytes)) {
    return Error(Code::kInvalid, "--name-prefix takes up to {} bytes, and signed work takes none",
                 kMostPrefixBytes);
  }
  if (traffic.signs()) traffic.names.prefix = bench::kOwnedNames;
  if (traffic.uses_records()) traffic.record_bytes = options.record_bytes;
  if (traffic.block_transactions *
          (32 + 2 * (options.name_digits + options.name_prefix.size()) + traffic.record_bytes) >
      kMaxBlockBytes) {
    return Error(Code::kInvalid,
                 "a block of that many transactions would be over the limit of 64 MiB");
  }
  TF_ASSIGN(const Json figures, Benchmark(options, traffic).Run(context));
  if (options.json) {
    PrintJson(figures);
    return {};
  }
  PrintFigures(figures);
  return {};
}

}  // namespace

void AddBenchCommand(Command program, const ProgramContext& context) {
  auto options = std::make_shared<BenchOptions>();
  Command command = program.Subcommand("bench", "Time the main job on one node");
  command.Add("--data", options->directory, "Loaded once, then reused").Named("DIR").Required();
  command.Add("--accounts", options->accounts, "Accounts, or records, in the state")
      .Between(2, kMaxGenerated);
  command.AddSize("--memory", options->memory_bytes, "The bound on the whole process");
  command.Add("--skew", options->skew, "How keys are picked").OneOf({"zipf", "uniform"});
  command.Add("--drift", options->drift_transactions,
              "Each popular key gives way to another after this many transactions");
  command.Add("--block", options->block_transactions, "Transactions in a block")
      .Between(1, kMaxBlockTransactions);
  command.Add("--seconds", options->seconds, "How long to measure").Between(0, 1e7);
  command.Add("--rate", options->rate, "Transactions offered a second; 0 is flat out")
      .Between(0, 1e9);
  command.Add("--reads-per-txn", options->reads_per_transaction, "Proof reads beside the load")
      .Between(0, 1000);
  command.Add("--name-digits", options->name_digits, "Names are this many random hex digits")
      .Between(kLeastNameDigits, kMostNameDigits);
  command.AddFlag("--ibans", options->ibans, "Names are IBANs");
  command.Add("--name-prefix", options->name_prefix, "Every name starts with this").Named("TEXT");
  command.Add("--seed", options->seed, "Picks the traffic");
  command.AddFlag("--json", options->json, "Print JSON");
  command.Add("--work", options->work, "What each transaction does")
      .OneOf({"transfers", "opens", "writes", "deletes", "signed", "groups", "payments"});
  command.AddSize("--record-bytes", options->record_bytes,
                  "A value's size, for writes and deletes");
  command.Add("--warmup", options->warmup_seconds, "Seconds of unmeasured load first")
      .Between(0, 1e7);
  command.Add("--interval", options->interval_seconds, "Print a line of JSON every so many seconds")
      .Between(0.1, 1e7);
  command.Add("--retain-versions", options->retained_versions, "Prune all but the newest versions")
      .Between(1, 1e18);
  command.Add("--threads", options->threads, "The engine's worker threads").Between(1, 1024);
  command.Run([options, &context] { return Bench(*options, context); });
}

}  // namespace tallyfold
