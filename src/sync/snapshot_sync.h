#pragma once

// Brings an engine to a certified version without replaying the blocks before it.
//
//   S1  A chunk is a whole subtree, and is proved against the certified root before it is written.
//   S2  Chunks share nothing. One counts as done only when the engine has made it durable.
//   S3  The engine turns live in one step, after it has read every chunk back. It reads one
//       as soon as it is written, and again at the end if the sync was interrupted since.
//   S5  Sources lease the target. If it is gone from them all, the sync starts over.
//
//   stopped during            the engine is     the next call
//   choosing                  as it was         chooses again
//   fetching                  restoring         fetches the chunks that are not recorded
//   reading back              restoring         reads back again
//   the marker's write        restoring or live reads back again, or has nothing to do

#include <functional>
#include <vector>

#include "sync/session.h"
#include "tallyfold/engine.h"

namespace tallyfold {

// Succeeds if the genesis file's validators confirm the header. Any thread may call it.
using CertificateCheck = std::function<Status(const Committed&)>;

struct SnapshotSyncOptions {
  CertificateCheck check_certificate;  // No target that it refuses is taken, or resumed.
  // Rule A2: no lower target is taken, or resumed.
  Version minimum_version{};
  // If set, called with each new target before the engine discards anything for it. An error
  // ends the sync.
  std::function<Status(const Committed&)> before_restore;
  // If set, called with the target once the engine has discarded what it held.
  std::function<void(const Header&)> once_begun;
};

// Resumes the engine's restore, or else discards what it holds for the newest version that the
// sources offer. On success the engine is live, and the session still holds the lease.
//
// After kUnavailable, call it again. Any other error but kCancelled is the engine's: call
// Engine::Abort, and then this again.
Status SyncSnapshot(SyncSession& session, Engine& engine, const SnapshotSyncOptions& options);

// The same for one given target, which the caller trusts. kPruned if the sources have lost it.
// If `once_begun` is set, it runs when the engine has discarded what it held. Its error ends this.
Status RestoreSnapshot(SyncSession& session, Engine& engine, const Engine::RestoreTarget& target,
                       const std::function<Status()>& once_begun = {});

// The newest version that some of the sources offer with a good certificate.
Result<Committed> FindNewest(SyncSession& session, const SnapshotSyncOptions& options);

// Leases `version`, and proves its header and frontier against the anchor.
Result<SnapshotHead> LeaseSnapshot(SyncSession& session, Version version, const Header& anchor);

// A version's records, proved against the anchor.
Result<AnchoredRecords> FetchRecords(SyncSession& session, Version version, const Header& anchor);
// Nothing if the sources that answer at once have no proof of version 0.
std::optional<OpeningProof> FetchOpening(SyncSession& session, const Header& anchor);

}  // namespace tallyfold
