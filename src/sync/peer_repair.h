#pragma once

#include "sync/session.h"
#include "tallyfold/engine.h"

namespace tallyfold {

// Gives Engine::Repair the versions and key prefixes that it has lost, and nothing more. All of it
// is proved against `anchor`, which is the damaged engine's own commit point. It fails with
// kUnavailable while no source answers, and with kPruned if they no longer hold what was lost.
class PeerRepair final : public RepairSource {
 public:
  PeerRepair(SyncSession& session, const Header& anchor, Version newest = {});

  Result<VersionRecords> FetchRecords(Version version) override;
  // kOverloaded if they are too many: ask for the halves.
  Result<EntryList> FetchEntries(const Header& header, const Prefix& prefix) override;
  Result<std::vector<VersionRecords>> FetchRun(Version first, Version last,
                                               const Hash& last_header) override;
  Result<ByteList> FetchShardRoots(std::span<const Header> headers) override;
  bool stopped() const override { return session_.pool().cancelled(); }
  Version newest() const override { return newest_; }

 private:
  Status AnchorRunsAt(Version version, const Hash& header);

  SyncSession& session_;
  const Header anchor_;
  const Version newest_;
  Header run_anchor_;  // For FetchRun, which one thread at a time may call.
};

}  // namespace tallyfold
