#pragma once

// The production engine on a fault disk in memory, beside a model of what it must hold.
//
// After every recovery the rig makes five checks:
//
//   1. The commit point is at least the last version acknowledged or shown, and at most the last
//      whose marker write began.
//   2. Every version reads as the model says, a full verify passes, and each of the 22 logs holds
//      the very frames of a node that never failed, and nothing more.
//   3. A different next block leaves no trace of the abandoned one.
//   4. Recovering again, after a power cut, changes nothing.
//   5. The engine comes back, and unless the test has damaged its files it finds nothing to repair.

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "disk/fault_disk.h"
#include "support/history.h"
#include "support/model.h"
#include "support/sim_runtime.h"
#include "tallyfold/engine.h"

namespace tallyfold {

struct RigOptions {
  std::uint64_t seed = 1;
  std::size_t sector_bytes = 512;
  Survival survival = Survival::kSeeded;
  // Its seed is replaced by the one above.
  HistoryOptions history{
      .key_count = 80, .genesis_keys = 24, .max_transactions = 10, .large_value_bytes = 6000};
  std::optional<std::uint64_t> retained_versions;
  // Without this, a repair is a failure: it would hide a missing sync.
  bool damages_files = false;
  std::string own_volume;  // A folder that seems to be on another device, within the same quota.
  // Sealed files replace all but the last frame of each log, whenever the rig settles.
  bool cuts_logs = false;
};

// The paths and contents of a tree of files.
using DiskImage = std::map<std::string, std::string>;

// It lives inside SimRuntime::Run. A failed check is a GoogleTest failure.
class CrashRig {
 public:
  static constexpr const char* kDirectory = "/node";

  CrashRig(SimRuntime& runtime, RigOptions options);
  ~CrashRig();

  // Runs `body` on a new rig in a new simulation.
  static void Run(const RigOptions& options, const std::function<void(CrashRig&)>& body);

  SimRuntime& runtime() const { return runtime_; }
  const RigOptions& options() const { return options_; }
  // The files themselves. What is changed here, while the engine is stopped, is durable.
  Disk& files() const { return *files_; }
  FaultDisk& disk() const { return *disk_; }
  EngineOptions& engine_options() { return engine_options_; }
  bool is_open() const { return engine_ != nullptr; }
  Engine& engine() const { return *engine_; }
  // Holds the prepared versions too.
  const Model& model() const { return model_; }
  CommitPoint acknowledged() const { return acknowledged_; }
  DiskImage Image(const std::string& path = kDirectory) const;

  // Sees each disk operation as it begins.
  std::function<void(Operations, const std::string&)> observe;

  // Driving the engine. Each stops at the first error.

  Status Open();
  // Replaces the genesis, before any has been committed.
  void SetGenesis(const KeyValues& genesis);
  Status Initialize();
  // Opens, commits the genesis, and commits this many blocks.
  Status Boot(std::size_t versions = 0);
  TestBlock NextBlock() { return history_.NextBlock(); }
  Status Prepare(const TestBlock& block);
  Status Commit(Version version);
  Status Commit(const TestBlock& block);
  Status CommitBlocks(std::size_t count);
  // Lets background work finish.
  void Settle();

  // These destroy the engine, and bring the disk up again with no faults.
  void CutPower();
  void Kill();
  // A clean stop, after which everything is durable.
  void Stop();

  // Recovering and checking.

  // Aborts the engine, or opens it if it is closed or its disk went down. Makes check 1, and takes
  // the model back to the commit point.
  Status Recover();
  // Recover, then all five checks. It commits one more block, and the genesis if there is none.
  void RecoverAndCheck();
  // Check 2, which leaves the engine running.
  void CheckContents();

  // For a test that brings the engine to a version by other means, such as a restore: that version
  // of `source` may be the commit point from now on, or with `acknowledged` it must be.
  void Expect(const Model& source, Version version, bool acknowledged);

 private:
  void Rewind(Version version);
  void CheckLogs();
  void CheckRecoveringAgain();
  void CheckAnotherBlock();

  SimRuntime& runtime_;
  const std::unique_ptr<Runtime> engine_runtime_;
  const RigOptions options_;
  const std::unique_ptr<Disk> files_;
  const std::unique_ptr<Disk> volumes_;
  const std::unique_ptr<FaultDisk> disk_;
  EngineOptions engine_options_;
  RandomHistory history_;
  Model model_;
  CommitPoint acknowledged_;
  CommitPoint committing_;    // The version of the latest call that may write a marker.
  CommitPoint marker_begun_;  // The latest for which one was being written.
  std::unique_ptr<Engine> engine_;
};

}  // namespace tallyfold
