#pragma once

#include <optional>

#include "base/blocking_mutex.h"
#include "tallyfold/engine.h"

namespace tallyfold {

// Passes a repair's questions on to `peers`. If there are none, or they have pruned version 0, it
// takes that version's entries from the genesis, once the whole of that has been seen to give the
// header's state root.
class GenesisRepair final : public RepairSource {
 public:
  // All three must outlive it. `peers` may be null.
  GenesisRepair(RepairSource* peers, const GenesisState& genesis, Runtime& runtime)
      : peers_(peers), genesis_(genesis), mutex_(runtime) {}

  Result<VersionRecords> FetchRecords(Version version) override;
  Result<std::vector<VersionRecords>> FetchRun(Version first, Version last,
                                               const Hash& last_header) override;
  Result<ByteList> FetchShardRoots(std::span<const Header> headers) override;
  Result<EntryList> FetchEntries(const Header& header, const Prefix& prefix) override;
  bool stopped() const override { return peers_ != nullptr && peers_->stopped(); }
  Version newest() const override { return peers_ != nullptr ? peers_->newest() : Version{0}; }

 private:
  Result<Hash> Root();

  RepairSource* const peers_;
  const GenesisState& genesis_;
  BlockingMutex mutex_;
  std::optional<Hash> root_;  // Guarded by mutex_.
};

}  // namespace tallyfold
