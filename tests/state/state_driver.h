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

  State& state() { return *state_; }
  Disk& disk() { return *disk_; }
  // The newest applied version.
  Version tip() const { return tip_; }

  // Destroys the state and opens it again, with no recovery.
  Status Open(bool read_only = false);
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

  // How each store stands against the marker.
  Result<std::vector<Store::Standing>> Examine();
  // Opens the state again at the marker, and returns the root there.
  Result<Hash> Recover(bool read_only = false);

 private:
  const Layout layout_;
  const TemporaryDirectory directory_;
  const std::unique_ptr<Runtime> runtime_ = NewRealRuntime();
  const std::unique_ptr<Disk> disk_;
  WorkerPool workers_;
  std::unique_ptr<State> state_;
  Version floor_{};
  Version tip_{};
  std::vector<Progress> marker_;
};

}  // namespace tallyfold
