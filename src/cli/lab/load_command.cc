// `tallyfold load`: skewed transfers, and proved reads beside them, through a cluster's public API.

#include <algorithm>
#include <atomic>
#include <cmath>
#include <csignal>
#include <deque>
#include <memory>
#include <mutex>
#include <numeric>

#include "base/check.h"
#include "base/seconds.h"
#include "base/worker_pool.h"
#include "cli/client/signers.h"
#include "cli/common/target_options.h"
#include "cli/program.h"
#include "lab/load/schedule.h"
#include "lab/load/senders.h"
#include "node/host/console.h"
#include "node/host/local_files.h"
#include "rpc/services/answers.h"

namespace tallyfold::load {
namespace {

using namespace std::chrono_literals;

constexpr double kTickSeconds = 0.005;
constexpr std::uint64_t kAccountsToOpen = 100'000;
constexpr std::size_t kAuditors = 32;

std::atomic<bool> interrupted = false;

struct Arguments {
  TargetArguments target{.timeout = 60s};
  double seconds = 10;
  double rate = 0;
  std::string skew = "zipf";
  std::optional<std::uint64_t> accounts;
  std::uint64_t clients = 32;
  std::vector<std::string> start_at;
  std::uint64_t batch = 1'000;
  std::vector<std::string> key_files;
  double read_rate = 0;
  std::uint64_t read_batch = 200;
  std::uint64_t readers = 16;
  std::uint64_t seed = 1;
  std::string trace;
  bool json = false;
  bool quiet = false;
};

double Milliseconds(Duration duration) { return std::round(ToSeconds(duration) * 1e5) / 100; }

double PerSecond(std::uint64_t items, Duration elapsed) {
  return items == 0 ? 0 : std::round(static_cast<double>(items) / ToSeconds(elapsed));
}

double QuantileMs(const Tally& tally, double fraction) {
  return Milliseconds(std::min(tally.latency.Quantile(fraction), tally.worst_latency));
}

// What happened between two tallies, such as "15000 tx/s, p50 9.1 ms, p99 14.0 ms".
std::string Describe(std::string_view unit, Tally now, const Tally& before, Duration elapsed) {
  now.latency = now.latency.Since(before.latency);
  return fmt::format("{:.0f} {}/s, p50 {:.1f} ms, p99 {:.1f} ms",
                     PerSecond(now.items - before.items, elapsed), unit, QuantileMs(now, 0.5),
                     QuantileMs(now, 0.99));
}

// The nodes that the clients are spread over at first.
Result<std::vector<std::size_t>> StartingNodes(const Target& target,
                                               const std::vector<std::string>& names) {
  std::vector<std::size_t> starts(names.empty() ? target.TrustedNodes().nodes.size() : 0);
  std::iota(starts.begin(), starts.end(), 0);
  const std::vector<Endpoint> nodes = target.FirstNodes(target.submitting_nodes).nodes;
  for (const std::string& name : names) {
    const auto node = std::ranges::find(nodes, name, &Endpoint::name);
    if (node == nodes.end()) {
      return Error(Code::kInvalid, "--start-at: {} is no node that this load submits to", name);
    }
    starts.push_back(node - nodes.begin());
  }
  return starts;
}

class Run {
 public:
  Run(const Arguments& arguments, const Target& target, const Genesis& genesis,
      std::uint64_t accounts, const std::vector<std::size_t>& starts, std::vector<SigningKey> keys)
      : arguments_(arguments),
        accounts_{target.network.opening.generated_names,
                  {accounts, arguments.skew == "zipf" ? Skew::kZipf : Skew::kUniform}},
        signers_{genesis.LedgerHash(), std::move(keys)} {
    ClientOptions options = target.FirstNodes(target.submitting_nodes);
    options.patience = arguments.target.timeout;
    options.outlast_outages = true;
    options.hedge = true;
    options.ranking = std::make_shared<NodeRanking>(
        std::set(arguments.start_at.begin(), arguments.start_at.end()));
    const std::uint64_t run = runtime_->Random() >> 24;
    // The registrar owns the names that start with a slash.
    const std::string_view prefix = signers_.keys.empty() ? "" : "/";
    for (std::uint64_t index = 0; index < arguments.clients; ++index) {
      options.first_node = starts[index % starts.size()];
      payers_.emplace_back(options, fmt::format("{}{:010x}-{}", prefix, run, index), accounts_,
                           signers_, (arguments.seed << 20) + index);
    }
    // An answered read is no sign that the ledger commits.
    options.hedges = std::make_shared<Hedges>();
    for (std::uint64_t index = 0; arguments.read_rate > 0 && index < arguments.readers; ++index) {
      options.first_node = starts[index % starts.size()];
      provers_.emplace_back(options, genesis, accounts_, ~((arguments.seed << 20) + index));
    }
  }

  // Real clients keep their connections, so handshakes are no part of a transfer's wait.
  void Connect() {
    WorkerPool workers(*runtime_, "connect", payers_.size());
    workers.ForEach(payers_.size(), [&](std::size_t index) { payers_[index].Connect(); });
    workers.ForEach(provers_.size(), [&](std::size_t index) { provers_[index].Connect(); });
  }

  Status OpenAccounts(std::uint64_t first, std::uint64_t end) {
    std::atomic<std::uint64_t> next = first;
    WorkerPool workers(*runtime_, "open", payers_.size());
    return workers.TryEach(payers_.size(), [&](std::size_t index) -> Status {
      for (std::uint64_t from; (from = next.fetch_add(arguments_.batch)) < end;) {
        TF_TRY(payers_[index].Open(from, std::min(from + arguments_.batch, end)));
      }
      return {};
    });
  }

  // Ends at the first error, or when the time is up.
  Status Drive() {
    const Duration duration = FromSeconds(arguments_.seconds);
    const auto tick_items = static_cast<std::uint64_t>(arguments_.rate * kTickSeconds);
    transfers_.emplace(
        ScheduleOptions{arguments_.rate, std::clamp<std::uint64_t>(tick_items, 1, arguments_.batch),
                        arguments_.batch, duration},
        *runtime_);
    reads_.emplace(ScheduleOptions{arguments_.read_rate, arguments_.read_batch,
                                   arguments_.read_batch, duration},
                   *runtime_);
    std::vector<std::unique_ptr<Thread>> threads;
    threads.reserve(payers_.size() + provers_.size());
    for (Payer& payer : payers_) {
      threads.push_back(
          Spawn(*transfers_, [this, &payer](auto& batch) { return Pay(payer, batch); }));
    }
    for (Prover& prover : provers_) {
      threads.push_back(
          Spawn(*reads_, [&prover](auto& batch) { return prover.Read(batch.items); }));
    }
    Watch();
    threads.clear();
    return error_;
  }

  Status Audit(const Verifier& first) {
    WorkerPool workers(*runtime_, "audit", std::min(payers_.size(), kAuditors));
    return workers.TryEach(payers_.size(), [&](std::size_t index) {
      Verifier verifier = first;
      return payers_[index].Audit(verifier);
    });
  }

  void PrintSummary() const {
    const Tally paid = transfers_->tally();
    const Tally read = reads_->tally();
    std::uint64_t failed = 0;
    std::uint64_t retries = 0;
    std::uint64_t version = 0;
    for (const Payer& payer : payers_) {
      failed += payer.failed_transfers();
      retries += payer.retries();
      version = std::max(version, payer.version());
    }
    if (!arguments_.json) {
      PrintLine(fmt::format("{} transfers acknowledged up to version {}, of which {} failed: {}",
                            paid.items, version, failed, Describe("tx", paid, {}, paid.elapsed)));
      if (provers_.empty()) return;
      PrintLine(fmt::format("{} proofs verified: {}", read.items,
                            Describe("reads", read, {}, read.elapsed)));
      return;
    }
    PrintJson({{"transactions", paid.items},
               {"failed", failed},
               {"retries", retries},
               {"version", version},
               {"seconds", std::round(Milliseconds(paid.elapsed)) / 1000},
               {"txns_per_second", PerSecond(paid.items, paid.elapsed)},
               {"p50_ms", QuantileMs(paid, 0.5)},
               {"p99_ms", QuantileMs(paid, 0.99)},
               {"max_ms", Milliseconds(paid.worst_latency)},
               {"longest_pause_ms", Milliseconds(paid.longest_pause)},
               {"reads", read.items},
               {"reads_per_second", PerSecond(read.items, read.elapsed)},
               {"read_p50_ms", QuantileMs(read, 0.5)},
               {"read_p99_ms", QuantileMs(read, 0.99)}});
  }

  // Only once the clients have ended.
  Status SaveTrace() const {
    return arguments_.trace.empty() ? Status() : ReplaceFile(arguments_.trace, trace_);
  }

 private:
  Status Pay(Payer& payer, const Batch& batch) {
    const Time sent = runtime_->Now();
    TF_TRY(payer.Pay(batch.items));
    if (arguments_.trace.empty()) return {};
    const Time answered = runtime_->Now();
    const auto in_us = [](Time time) { return time.time_since_epoch() / 1us; };
    const std::lock_guard lock(mutex_);
    for (const Time due : batch.due) {
      trace_ += fmt::format("{},{},{},{},{}\n", in_us(due), in_us(sent), in_us(answered),
                            payer.version(), batch.items / batch.due.size());
    }
    return {};
  }

  std::unique_ptr<Thread> Spawn(Schedule& schedule, std::function<Status(const Batch&)> send) {
    ++running_;
    return runtime_->Spawn("client", [this, &schedule, send = std::move(send)] {
      for (Batch batch = schedule.Take(); batch.items > 0; batch = schedule.Take()) {
        Status status = send(batch);
        if (!status.ok()) {
          if (!failed_.exchange(true)) error_ = std::move(status);
          break;
        }
        schedule.Finish(batch);
      }
      --running_;
    });
  }

  void Watch() {
    const Time start = runtime_->Now();
    Time shown = start;
    Tally paid;
    Tally read;
    while (running_ > 0) {
      runtime_->Sleep(10ms);
      if (interrupted || failed_) {
        transfers_->Stop();
        reads_->Stop();
      }
      const Time now = runtime_->Now();
      if (arguments_.quiet || now - shown < 1s) continue;
      const Tally paid_before = std::exchange(paid, transfers_->tally());
      const Tally read_before = std::exchange(read, reads_->tally());
      std::string line = fmt::format("{:4.0f} s  {:9} acknowledged  {}", ToSeconds(now - start),
                                     paid.items, Describe("tx", paid, paid_before, now - shown));
      if (!provers_.empty()) line += "; " + Describe("reads", read, read_before, now - shown);
      ShowProgress(line);
      shown = now;
    }
    if (shown != start) EndProgress();
  }

  const Arguments& arguments_;
  const std::unique_ptr<Runtime> runtime_ = NewRealRuntime();
  const load::Accounts accounts_;
  const Signers signers_;
  std::deque<Payer> payers_;
  std::deque<Prover> provers_;
  std::optional<Schedule> transfers_;
  std::optional<Schedule> reads_;
  std::atomic<std::size_t> running_ = 0;
  std::atomic<bool> failed_ = false;
  Status error_;  // Written by the thread that sets failed_, and read after all have ended.
  std::mutex mutex_;
  std::string trace_ = "due,sent,answered,version,transfers\n";  // Guarded by mutex_.
};

// The first signal ends the run with a summary, and a second ends the process.
void CatchInterrupts() {
  struct sigaction action{};
  action.sa_handler = [](int /*signal*/) { interrupted = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  sigaction(SIGINT, &action, nullptr);
  sigaction(SIGTERM, &action, nullptr);
}

Status Load(const Arguments& arguments) {
  TF_ASSIGN(const Target target, ResolveTarget(arguments.target));
  TF_ASSIGN(const Genesis genesis, target.network.ToGenesis());
  const std::uint64_t opened = target.network.opening.generated_accounts;
  const std::uint64_t accounts =
      arguments.accounts.value_or(opened >= 2 ? opened : kAccountsToOpen);
  TF_ASSIGN(const std::vector<std::size_t> starts, StartingNodes(target, arguments.start_at));
  TF_ASSIGN(std::vector<SigningKey> keys, LoadSigners(arguments.key_files));
  if (!keys.empty() && arguments.batch == kMaxBlockTransactions) {
    return Error(Code::kInvalid, "a signed batch needs room for its cover: lower --batch by one");
  }
  Run run(arguments, target, genesis, accounts, starts, std::move(keys));
  run.Connect();
  if (accounts > opened) {
    if (!arguments.quiet) PrintNote(fmt::format("Opening {} accounts", accounts - opened));
    TF_TRY(run.OpenAccounts(opened, accounts));
  }
  CatchInterrupts();
  const Status driven = run.Drive();
  run.PrintSummary();
  TF_TRY(run.SaveTrace());
  TF_TRY(driven);
  return run.Audit({genesis, target.client.book});
}

}  // namespace
}  // namespace tallyfold::load

namespace tallyfold {

void AddLoadCommand(Command program) {
  Command command = program.Subcommand("load", "Drive a test cluster with skewed transfers");
  const auto arguments = std::make_shared<load::Arguments>();
  AddTargetOptions(command, arguments->target);
  command.Add("--seconds", arguments->seconds, "How long to run").Between(0.01, 1e7);
  command.Add("--rate", arguments->rate, "Transfers a second, or 0 for flat out").Between(0, 1e9);
  command.Add("--skew", arguments->skew, "How accounts are picked").OneOf({"zipf", "uniform"});
  command.Add("--accounts", arguments->accounts, "How many to use. It opens any that genesis lacks")
      .Between(2, kMaxGenerated);
  command.Add("--clients", arguments->clients, "Each has one request in flight").Between(1, 1024);
  command.Add("--start-at", arguments->start_at, "The clients' own nodes (every validator)")
      .Named("NAME");
  command.Add("--batch", arguments->batch, "The most transfers in one request")
      .Between(1, kMaxBlockTransactions);
  command.Add("--sign", arguments->key_files, "Sign each request with this key of the registrar")
      .Named("KEYFILE")
      .OneEach();
  command.Add("--read-rate", arguments->read_rate, "Proved reads a second").Between(0, 1e9);
  command.Add("--read-batch", arguments->read_batch, "Reads in one request")
      .Between(1, kMaxBatchKeys);
  command.Add("--readers", arguments->readers, "Each has one request in flight").Between(1, 1024);
  command.Add("--seed", arguments->seed, "Picks the traffic");
  command.Add("--trace", arguments->trace, "Write when each request was due and answered, as CSV")
      .Named("FILE");
  command.AddFlag("--json", arguments->json, "Print the summary as JSON");
  command.AddFlag("--quiet", arguments->quiet, "Show no progress");
  command.Run([arguments] { return load::Load(*arguments); });
}

}  // namespace tallyfold
