#pragma once

// The first version of an engine: a genesis, which loads under the Empty marker and is redone
// after a crash, or a restore, which loads under Restoring and is taken up where it stopped. Either
// way one write of the overall marker, after the root has been read back, turns the engine live.

#include <mutex>
#include <set>
#include <span>
#include <vector>

#include "engine/commit.h"

namespace tallyfold {

// WriteChunk and chunks may run on several threads. The rest run alone.
class Loader {
 public:
  Loader(const Site& site, StoreSet& stores, Committer& committer, std::span<const Prefix> loaded)
      : site_(site), stores_(stores), committer_(committer), done_(loaded.begin(), loaded.end()) {}

  // These two need an empty engine with no error latched.
  Result<Header> Initialize(const GenesisState& genesis);
  Status BeginRestore(const Engine::RestoreTarget& target);

  // Starts the state's load, or takes it up again.
  Status BeginLoad(Version version);
  Status WriteChunk(const Prefix& prefix, const EntryList& entries);
  std::vector<Prefix> chunks() const;
  // kCorrupt means that what is on disk does not give the target's root.
  Status FinishRestore(const Engine::RestoreTarget& target, std::optional<VersionRecords> records);

 private:
  const Site& site_;
  StoreSet& stores_;
  Committer& committer_;

  mutable std::mutex mutex_;  // Guards these two.
  std::set<Prefix> done_;
  std::set<Prefix> writing_;
};

// Fails unless the target is of this ledger and its frontier gives its accumulator root.
Status CheckRestoreTarget(const Site& site, const Engine::RestoreTarget& target);

}  // namespace tallyfold
