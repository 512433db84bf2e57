#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "disk/fault_disk.h"
#include "support/expect.h"
#include "support/history.h"
#include "tallyfold/directory.h"

namespace tallyfold {

// Marks a closed engine as releases before 0.4.0 did once they had built its archive.
Status MarkArchiveAttached(Disk& disk, const std::string& directory);

// An engine on real threads and a fault disk in memory, beside the model that it must match.
// Failures are reported to the running test.
class TestLedger {
 public:
  explicit TestLedger(HistoryOptions history_options = {});

  Status Open();
  // Opens the engine and commits the genesis.
  void Start();
  void Close() { engine.reset(); }
  void Reopen();

  // Adds a random block to the model, and prepares it.
  Result<Header> PrepareNext();
  void CommitBlocks(std::size_t count);
  // Commits the blocks that the model has and `target` lacks, up to `last`.
  void CatchUp(Engine& target, Version last) const;
  // Restores `target` to a version of this ledger's engine.
  void RestoreInto(Engine& target, Version version, bool with_records = true) const;

  // Compares every kind of read with the model, at each version from the floor upwards.
  void ExpectMatchesModel(const Engine& subject, Code below_floor = Code::kPruned) const;
  void ExpectMatchesModel() const { ExpectMatchesModel(*engine); }

  // The options of another engine of the same ledger on the same disk.
  EngineOptions OptionsFor(const std::string& name) const;
  std::string PathOf(const std::string& name) const { return options.directory + "/" + name; }
  // Every file on the disk with its bytes, to show that nothing was written.
  std::map<std::string, std::string> Files() const;
  // Changes one stored byte, as a bad sector would.
  void FlipByte(const std::string& path, std::uint64_t offset) const;
  // Polls for what a background thread should bring about. False after a minute.
  bool Eventually(const std::function<bool()>& condition) const;

  const std::unique_ptr<Runtime> runtime;
  const std::unique_ptr<Disk> base_disk;
  const std::unique_ptr<FaultDisk> disk;
  EngineOptions options;
  RandomHistory history;
  Model model;
  std::unique_ptr<Engine> engine;

 private:
  void ExpectStateMatches(const Snapshot& snapshot, Version floor) const;
  void ExpectRecordsMatch(const Snapshot& snapshot) const;
  void ExpectAccumulatorMatches(const Snapshot& snapshot, Version floor) const;
};

}  // namespace tallyfold
