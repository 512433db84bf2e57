#pragma once

#include <functional>
#include <memory>

#include "sync/backup/backup.h"
#include "sync/backup/catalog.h"
#include "sync/history_fetch.h"

namespace tallyfold::backup {

// A session for backup work. Its errors keep their codes, and it shows its progress.
class BackupSession {
 public:
  BackupSession(const BackupContext& context, Sources sources, SyncOptions options);
  ~BackupSession();

  SyncSession& operator*() { return session_; }
  SyncSession* operator->() { return &session_; }

 private:
  SyncSession session_;
  std::mutex mutex_;
  const std::unique_ptr<Condition> ended_;
  bool ending_ = false;  // Guarded by mutex_.
  std::unique_ptr<Thread> reporter_;
};

// A session whose one source is the folder's files. The folder must outlive it.
BackupSession ReadingSession(const BackupContext& context, const Folder& folder);

// Checks the certificate, and the heads of the snapshot and version 0. A manifest that fails is
// noted as the folder's damage. The only error is kMismatch, for a backup of another ledger.
Status CheckManifest(const BackupContext& context, Folder& folder);
// Asks the context about the version 0 that the manifest shows, if it shows one.
Status CheckGenesisOf(const BackupContext& context, const Manifest& manifest);
// kMismatch if the folder shows another version 0 than `opening`, which is that of `name`.
Status CheckSameOpening(const Folder& folder, const std::optional<Header>& opening,
                        std::string_view name);
// kMismatch if the two manifests alone show that `later`, which `name` names, does not come from
// the history of the folder. It is all that can be compared where no block links them.
Status CheckMayPrecede(const BackupContext& context, const Folder& folder, const Manifest& later,
                       std::string_view name);
// Whether the backup's newest version has a certificate that tells of no later one.
bool HasOwnCertificate(const BackupContext& context, const Manifest& manifest);

// Proves the folder's history files that hold any version after `after`, up to `last`, and gives
// them to `consume` in order and whole.
Status ReadHistory(const BackupContext& context, const Folder& folder, Version after, Version last,
                   const HistoryConsumer& consume);

// The proved header of a version that the folder holds. Without its secret key, that is only what
// a label says, and kDenied inside a file. The checks below then go by checksums and labels.
Result<Header> BackedUpHeader(const BackupContext& context, const Folder& folder, Version version);

// Each proves one part of a folder, notes what is bad as the folder's damage, and returns that.
Status CheckSnapshot(const BackupContext& context, Folder& folder);
Status CheckBlocks(const BackupContext& context, const Leg& leg);
// The leg is one of the route's, and must follow on from what comes before it there.
Status CheckLeg(const BackupContext& context, const Route& route, const Leg& leg);

// The same for all that a route needs, up to the first bad file.
Status CheckRoute(const BackupContext& context, const Route& route);
// The same for both parts of a folder. Returns its damage, old or new.
Status CheckFolder(const BackupContext& context, Folder& folder);

}  // namespace tallyfold::backup
