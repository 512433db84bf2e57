#pragma once

#include <functional>
#include <optional>

#include "base/blocking_mutex.h"
#include "tallyfold/engine.h"

namespace tallyfold {

// Passes a repair's questions on to `peers`. If there are none, or they have pruned version 0, it
// takes that version's entries from the genesis, once they are seen to be under the header's state
// root. That takes all of the genesis, unless the node's own tree gives the hashes beside them.
class GenesisRepair final : public RepairSource {
 public:
  // As Snapshot::Export, at version 0. Its answers are not trusted.
  using OwnExport = std::function<Result<std::optional<Chunk>>(const Prefix&)>;

  // The first three must outlive it. `peers` and `own` may be null.
  GenesisRepair(RepairSource* peers, const GenesisState& genesis, Runtime& runtime,
                OwnExport own = nullptr)
      : peers_(peers), genesis_(genesis), own_(std::move(own)), mutex_(runtime) {}

  Result<VersionRecords> FetchRecords(Version version) override;
  Result<std::vector<VersionRecords>> FetchRun(Version first, Version last,
                                               const Hash& last_header) override;
  Result<ByteList> FetchShardRoots(std::span<const Header> headers) override;
  Result<EntryList> FetchEntries(const Header& header, const Prefix& prefix) override;
  bool stopped() const override { return peers_ != nullptr && peers_->stopped(); }
  Version newest() const override { return peers_ != nullptr ? peers_->newest() : Version{0}; }

 private:
  Result<Hash> Root();
  // Whether the genesis is right under the prefix, as far as the node's own tree can tell.
  bool IsVouchedFor(const Header& header, const Prefix& prefix) const;

  RepairSource* const peers_;
  const GenesisState& genesis_;
  const OwnExport own_;
  BlockingMutex mutex_;
  std::optional<Hash> root_;  // Guarded by mutex_.
};

}  // namespace tallyfold
