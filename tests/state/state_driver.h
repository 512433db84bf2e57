#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "state/layouts.h"
#include "support/model.h"
#include "support/temporary_directory.h"

namespace tallyfold {

// Plays the engine's part for a state in a fresh directory. The overall marker is kept in memory.
class StateDriver {
 public:
  explicit StateDriver(const Layout& layout);
  // On the caller's disk, which already has the directory, and threads.
  StateDriver(const Layout& layout, Disk& disk, Runtime& runtime, std::string directory);

  State& state() { return *state_; }
  Disk& disk() { return disk_; }
  const std::string& directory() const { return directory_; }
  Version floor() const { return floor_; }
  // The newest applied version.
  Version tip() const { return tip_; }

  // Destroys the state and opens it again, with no recovery.
  Status Open(bool read_only = false);
  void Close() { state_.reset(); }
  // Opens the state and cuts every store to nothing.
  Status OpenEmpty();
  // Ends a load of `version` and commits it.
  Result<Hash> FinishLoad(Version version);
  // All the steps of a load, in chunks of one prefix length.
  Result<Hash> Load(const KeyValues& entries, Version version = {},
                    std::size_t prefix_length = kShardBits);

  Result<Hash> Apply(const TestBlock& block);
  Result<Hash> Apply(std::span<const Update> updates);
  // Flushes all the stores and moves the marker.
  Status Commit(Version version);

  // Raises the floor as far towards `wanted` as the state allows, and frees what is below it.
  Status Prune(Version wanted);
  // Opens the state and repairs it, with the model as its write sets and, if asked, its peers.
  // Returns how many entries were fetched.
  Result<std::size_t> Repair(const Model& model, bool with_peers,
                             std::optional<Location> met_at = {});

  // How each store stands against the marker.
  Result<std::vector<Store::Standing>> Examine();
  // Opens the state again at the marker, and returns the root there.
  Result<Hash> Recover(bool read_only = false);
  // The same with what the state bequeaths, and says whether it did.
  Result<bool> RollBack();

 private:
  Result<Hash> RecoverWith(std::unique_ptr<State::Memory> kept, bool read_only);

  const Layout layout_;
  const std::unique_ptr<TemporaryDirectory> own_directory_;
  const std::unique_ptr<Runtime> own_runtime_;
  const std::unique_ptr<Disk> own_disk_;
  const std::string directory_;
  Runtime& runtime_;
  Disk& disk_;
  WorkerPool workers_;
  std::unique_ptr<State> state_;
  Version floor_{};
  Version tip_{};
  std::vector<Progress> marker_;
};

}  // namespace tallyfold
