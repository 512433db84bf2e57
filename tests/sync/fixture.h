#pragma once

// Nodes on faulty memory disks, and a ledger that serves them through the real sync server.

#include <gtest/gtest.h>

#include <atomic>
#include <functional>
#include <memory>
#include <random>
#include <string>

#include "disk/fault_disk.h"
#include "settlement/block_run.h"
#include "support/expect.h"
#include "support/model.h"
#include "sync/remote_source.h"
#include "sync/server.h"
#include "sync/snapshot_sync.h"
#include "sync/wire.h"

namespace tallyfold {

// Runs `body` under a simulated runtime.
void Simulate(std::uint64_t seed, const std::function<void(Runtime&)>& body);

// Sleeps until `done`, for up to a minute of the runtime's time.
bool Eventually(Runtime& runtime, const std::function<bool()>& done);

// Small enough that a few blocks roll segments and write checkpoints.
EngineOptions SmallEngineOptions();

// Pieces so small that each shard has several.
SyncOptions SmallSyncOptions();

class TestNode {
 public:
  TestNode(Runtime& runtime, std::uint64_t seed, EngineOptions options = SmallEngineOptions());

  Status Open();
  void Close() { engine_.reset(); }
  // Clears every fault, and recovers: in place if the node is still up, or else by a restart.
  Status Recover();
  // Cuts the power and restarts.
  Status PowerCycle();
  // Delays every change to the files whose paths contain `path`, through restarts too.
  void Stall(std::string path, Duration delay);

  Engine& engine() { return *engine_; }
  FaultDisk& disk() { return *disk_; }
  EngineOptions& options() { return options_; }
  Runtime& runtime() { return runtime_; }

 private:
  void Observe(Operations operation, const std::string& path);

  Runtime& runtime_;
  EngineOptions options_;
  std::string stalled_path_;
  Duration stall_{};
  const std::unique_ptr<Disk> memory_;
  const std::unique_ptr<FaultDisk> disk_;
  std::unique_ptr<Engine> engine_;
};

// Stands between a client and the server. It gets the request, and a way to pass one on.
using Forward = std::function<Result<std::string>(const wire::Request&)>;
using Interceptor = std::function<Result<std::string>(const wire::Request&, const Forward&)>;

struct LedgerShape {
  std::uint64_t seed = 1;
  std::size_t accounts = 300;
  std::size_t versions = 6;
  EngineOptions engine = SmallEngineOptions();
  SyncServerOptions server;
};

// Its blocks move money among a few hot accounts and many cold ones, and put and delete records.
class ServingLedger {
 public:
  ServingLedger(Runtime& runtime, LedgerShape shape);

  // Commits more versions, and gives them to the model.
  void Grow(std::size_t versions);
  void Commit(ByteList transactions);
  // Commits, on another engine, the versions after its commit point up to `last`.
  Status Feed(Engine& engine, Version last) const;

  std::unique_ptr<Source> Connect(Interceptor intercept = {});
  Sources Peers(std::size_t count, const Interceptor& intercept = {});

  const Model& model() const { return model_; }
  const Header& newest() const { return model_.header(model_.tip()); }
  const GenesisState& genesis() const { return genesis_; }
  Engine::RestoreTarget TargetAt(Version version);
  TestNode& node() { return node_; }
  SyncServer& server() { return *server_; }
  // The bytes of all the chunk replies so far.
  std::uint64_t chunk_bytes() const { return chunk_bytes_; }

 private:
  ByteList RandomTransactions();

  const LedgerShape shape_;
  std::mt19937_64 random_;
  const KeyValues opening_;
  const GenesisState genesis_;
  Model model_;
  TestNode node_;
  std::unique_ptr<SyncServer> server_;
  std::atomic<std::uint64_t> chunk_bytes_ = 0;
};

// These stand in for the validators' signatures.
std::string TestCertificate(const Header& header);
Status CheckTestCertificate(const Committed& committed);
SnapshotSyncOptions TestSnapshotOptions();

// One attempt at what a replica does: a snapshot unless the engine is live, then the history up
// to `anchor`.
Status SyncUpTo(TestNode& node, Sources sources, const Header& anchor,
                const SyncOptions& options = SmallSyncOptions());

// The engine has the model's header, records and every key at the version, and proves some keys.
testing::AssertionResult MatchesAt(const Engine& engine, const Model& model, Version version);
// The same from `floor` to the model's tip. Older versions are refused, and every byte verifies.
// It restarts the node.
testing::AssertionResult HoldsFrom(TestNode& node, const Model& model, Version floor);

}  // namespace tallyfold
