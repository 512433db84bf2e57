// The Nth thread is refused, and all later ones, for every N.

#include <gtest/gtest-spi.h>

#include <atomic>
#include <climits>
#include <system_error>
#include <thread>

#include "base/check.h"
#include "disk/forwarding_disk.h"
#include "support/expect.h"
#include "support/test_ledger.h"

namespace tallyfold {
namespace {

class RationedRuntime final : public Runtime {
 public:
  RationedRuntime(Runtime& below, int threads) : threads_left(threads), below_(below) {}

  Time Now() override { return below_.Now(); }
  void Sleep(Duration duration) override { below_.Sleep(duration); }
  std::unique_ptr<Thread> Spawn(std::string_view name, std::function<void()> body) override {
    if (--threads_left >= 0) return below_.Spawn(name, std::move(body));
    throw std::system_error(std::make_error_code(std::errc::resource_unavailable_try_again));
  }
  std::unique_ptr<Condition> NewCondition() override { return below_.NewCondition(); }
  std::uint64_t Random() override { return below_.Random(); }
  void Log(Severity severity, std::string_view message) override { below_.Log(severity, message); }

  std::atomic<int> threads_left;

 private:
  Runtime& below_;
};

TEST(RefusedThreads, GiveAnErrorThatPassesWithTheShortage) {
  TestLedger ledger;
  ASSERT_NO_FATAL_FAILURE(ledger.Start());
  ASSERT_NO_FATAL_FAILURE(ledger.CommitBlocks(3));
  int errors = 0;
  bool was_refused = true;
  for (int threads = 0; was_refused; ++threads) {
    SCOPED_TRACE(threads);
    RationedRuntime runtime(*ledger.runtime, threads);
    const EngineOptions options = ledger.OptionsFor(std::to_string(threads));
    std::unique_ptr<Engine> engine;
    const auto start = [&]() -> Status {
      if (engine != nullptr) {
        TF_TRY(engine->Abort());
      } else {
        TF_ASSIGN(engine, Engine::Open(options, *ledger.disk, runtime));
      }
      if (!engine->committed())
        TF_TRY(engine->Initialize(GenesisOf(ledger.history.genesis())).status());
      TF_TRY(engine->Compact());
      return engine->Reload();
    };
    const Status started = start();
    if (!started.ok()) {
      ASSERT_TRUE(HasCode(started, Code::kOverloaded));
      ++errors;
    }
    was_refused = runtime.threads_left.exchange(INT_MAX) < 0;
    ASSERT_OK(start());
    ASSERT_NO_FATAL_FAILURE(ledger.CatchUp(*engine, Version{3}));
    ledger.ExpectMatchesModel(*engine);
  }
  EXPECT_GE(errors, 6);
}

TEST(RefusedThreads, StopNeitherCommitsNorSealingOnceTheEngineRuns) {
  TestLedger ledger;
  ASSERT_NO_FATAL_FAILURE(ledger.Start());
  ASSERT_NO_FATAL_FAILURE(ledger.CommitBlocks(12));
  RationedRuntime runtime(*ledger.runtime, INT_MAX);
  const auto engine = Engine::Open(ledger.OptionsFor("other"), *ledger.disk, runtime);
  ASSERT_OK(engine);
  ASSERT_OK((*engine)->Initialize(GenesisOf(ledger.history.genesis())));
  runtime.threads_left = 0;
  for (std::uint64_t version = 1; version <= 12; ++version) {
    ASSERT_NO_FATAL_FAILURE(ledger.CatchUp(**engine, Version{version}));
    ASSERT_OK((*engine)->Compact());
  }
  EXPECT_TRUE(ledger.Eventually([&] { return runtime.threads_left < 0; }));
  ledger.ExpectMatchesModel(**engine);
}

class DiskWithNoMemory final : public ForwardingDisk {
 public:
  using ForwardingDisk::ForwardingDisk;

  Result<PathFacts> Stat(const std::string& path) override {
    if (is_refused && std::this_thread::get_id() != host_) throw std::bad_alloc();
    return below().Stat(path);
  }

  std::atomic<bool> is_refused = false;

 private:
  const std::thread::id host_ = std::this_thread::get_id();
};

void CommitWithNoMemory() {
  TestLedger ledger;
  ledger.Start();
  ledger.Close();
  DiskWithNoMemory disk(*ledger.disk);
  ledger.engine = *Engine::Open(ledger.options, disk, *ledger.runtime);
  disk.is_refused = true;
  std::ignore = ledger.PrepareNext();
  std::ignore = ledger.engine->WaitSynced(Version{1});
  std::_Exit(0);
}

void ExpectTheHostToGoOn() {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(CommitWithNoMemory(), testing::ExitedWithCode(0), "");
}

// Known issue: A program that embeds the engine aborts if it is refused memory
TEST(RefusedMemory, DoesNotEndTheHost) {
  EXPECT_NONFATAL_FAILURE(ExpectTheHostToGoOn(), "terminate called");
}

}  // namespace
}  // namespace tallyfold
