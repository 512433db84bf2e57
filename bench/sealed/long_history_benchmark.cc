// Grows a ledger to a number of quiet versions, each of one Zipf transfer among 100,000 accounts
// with names of 64 digits, or times what must not grow with it. Measuring adds a few versions.
// old_values_benchmark times the reads of the same directory.
//
//   long_history_benchmark grow DIRECTORY VERSIONS
//   long_history_benchmark measure DIRECTORY NEW_BACKUP_DIRECTORY

#include <fmt/core.h>

#include <algorithm>
#include <ctime>
#include <random>

#include "base/check.h"
#include "merkle/sha256.h"
#include "settlement/execution.h"
#include "settlement/opening_state.h"
#include "settlement/workload.h"
#include "tallyfold/backup.h"

namespace tallyfold {
namespace {

using std::chrono::milliseconds;

constexpr std::uint64_t kAccounts = 100'000;
constexpr std::uint64_t kRunVersions = 50;
constexpr std::uint64_t kReportVersions = 100'000;
// Versions come a hundred times as fast as a quiet ledger's, so growing waits for sealing.
constexpr std::uint64_t kMostUnsealedVersions = 40'000;

void Must(const Status& status) {
  if (!status.ok()) CheckFailed(__FILE__, __LINE__, status.ToString());
}
template <typename T>
T Must(Result<T> result) {
  Must(result.status());
  return *std::move(result);
}

class Ledger {
 public:
  explicit Ledger(std::string directory) : directory_(std::move(directory)) {}

  void Grow(std::uint64_t versions) {
    Open({.seal_interval_ms = 2000});
    if (!engine_->committed()) Must(engine_->Initialize(Must(MakeGenesisState("long", opening_))));
    while (newest() < versions) {
      Commit(std::min(kRunVersions, versions - newest()));
      while (newest() > Number(engine_->statistics().sealed.point.value_or(Version{})) +
                            kMostUnsealedVersions) {
        runtime_->Sleep(milliseconds(500));
      }
      if (newest() % kReportVersions < kRunVersions) PrintSizes();
    }
    Must(engine_->Compact());
    PrintSizes();
  }

  void Measure(const std::string& backup_directory) {
    Cost("start", [&] { Open({}); });
    PrintSizes();
    TimeScrub();
    const Backups backups{.disk = disk_.get(),
                          .runtime = runtime_.get(),
                          .directory = backup_directory,
                          .check_certificate = [](const Committed&) { return Status(); }};
    Cost("first backup", [&] { Must(CreateBackup(backups, *engine_)); });
    for (int round = 0; round < 3; ++round) {
      for (int i = 0; i < 1000; ++i) Commit(1);
      Cost("backup of 1,000 more versions", [&] { Must(CreateBackup(backups, *engine_)); });
    }
    WatchLogs();
    engine_.reset();
    Cost("start with those logs", [&] { Open({}); });
  }

 private:
  std::uint64_t newest() const { return Number(engine_->committed()->header.version); }

  // The scrub runs only when it is asked to, so that it adds nothing to other costs.
  void Open(const Tuning& tuning) {
    engine_ = Must(Engine::Open({.directory = directory_,
                                 .ledger = Sha256("long"),
                                 .memory_bytes = 1 << 30,
                                 .scrub_bytes_per_second = 0,
                                 .tuning = tuning},
                                *disk_, *runtime_));
  }

  void Commit(std::size_t versions) {
    Executor executor = Must(Executor::After(*engine_));
    const Header tip = engine_->committed()->header;
    std::deque<BlockPlan> plans;
    std::vector<std::unique_ptr<PendingBlock>> owned;
    std::vector<const PendingBlock*> run;
    for (Version version = Next(tip.version); run.size() < versions; version = Next(version)) {
      const auto [payer, payee] = picker_.PickPair(random_);
      const std::string from = opening_.generated_names(payer);
      const std::string to = opening_.generated_names(payee);
      ByteList transactions;
      transactions.Add(EncodeTransaction(
          {Transfer{from, to, 1 + random_() % 100}, Sender{"gate", Number(version)}}));
      const Hash parent = plans.empty() ? tip.block : plans.back().block->hash;
      const BlockPlan& plan =
          plans.emplace_back(Must(PlanBlock(MakeBlock(version, parent, transactions), *engine_)));
      owned.push_back(
          Must(executor.Execute(plan, {tip.version, Must(engine_->ReadTip(plan.read_hashes))})));
      run.push_back(owned.back().get());
    }
    Must(engine_->Commit(Must(PrepareBlocks(*engine_, run)).back().header, "certified"));
  }

  std::uint64_t UnsealedBytes() const {
    const EngineStatistics statistics = engine_->statistics();
    return statistics.disk_bytes - statistics.sealed.disk_bytes;
  }

  void PrintSizes() const {
    const SealedStatistics sealed = engine_->statistics().sealed;
    fmt::print("{} versions: {} sealed bytes each, in {} files, and {} MB of state and logs\n",
               newest(), sealed.disk_bytes / Number(sealed.point.value_or(Version{1})),
               sealed.files, UnsealedBytes() / 1'000'000);
    std::fflush(stdout);
  }

  template <typename Work>
  void Cost(std::string_view name, Work work) {
    const auto before = disk_->counters();
    const std::clock_t clock_before = std::clock();
    const Time began = runtime_->Now();
    work();
    fmt::print("{}: {} ms, {} ms of processor time, {} reads of {} KB\n", name,
               (runtime_->Now() - began) / milliseconds(1),
               (std::clock() - clock_before) * 1000 / CLOCKS_PER_SEC,
               disk_->counters().reads - before.reads,
               (disk_->counters().read_bytes - before.read_bytes) / 1000);
  }

  void TimeScrub() {
    Cost("whole scrub", [&] {
      ReadBackProgress progress = Must(engine_->ReadBack(0));
      while (progress.stage == ReadBackProgress::Stage::kUnderWay) {
        runtime_->Sleep(milliseconds(5));
        progress = Must(engine_->ReadBack(progress.ticket));
      }
      TF_CHECK(progress.stage == ReadBackProgress::Stage::kWhole);
    });
  }

  // It spans two intervals of sealing.
  void WatchLogs() {
    std::uint64_t most_bytes = 0;
    const Time began = runtime_->Now();
    for (Duration due{}; due < std::chrono::seconds(130); due += milliseconds(25)) {
      runtime_->Sleep(began + due - runtime_->Now());
      Commit(1);
      most_bytes = std::max(most_bytes, UnsealedBytes());
    }
    fmt::print("state and logs at 40 versions a second: {} MB at most\n", most_bytes / 1'000'000);
  }

  const std::string directory_;
  const std::unique_ptr<Disk> disk_ = NewRealDisk();
  const std::unique_ptr<Runtime> runtime_ = NewRealRuntime();
  const OpeningState opening_{.generated_accounts = kAccounts, .generated_names = {.digits = 64}};
  const KeyPicker picker_{kAccounts, Skew::kZipf};
  std::mt19937_64 random_{runtime_->Random()};
  std::unique_ptr<Engine> engine_;
};

}  // namespace
}  // namespace tallyfold

int main(int count, char** arguments) {
  const std::string_view verb = count == 4 ? arguments[1] : "";
  if (verb == "grow") {
    tallyfold::Ledger(arguments[2]).Grow(std::stoull(arguments[3]));
  } else if (verb == "measure") {
    tallyfold::Ledger(arguments[2]).Measure(arguments[3]);
  } else {
    fmt::print(stderr, "The head of long_history_benchmark.cc gives the usage.\n");
    return 2;
  }
}
