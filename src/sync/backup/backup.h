#pragma once

// Backups, made and restored by the code that syncs a node: creating one is a sync into files, and
// restoring one is a sync from them. So every byte is proved on its way in and on its way out.
//
// A backup directory belongs to one ledger. Its first backup holds a snapshot, and each later one
// holds the blocks since the one before. Damage costs only the versions that cannot be restored
// without the damaged file. docs/sync-and-backup.md has the format.

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sync/session.h"
#include "sync/snapshot_sync.h"
#include "tallyfold/engine.h"

namespace tallyfold {

struct BackupContext {
  Disk* disk = nullptr;
  Runtime* runtime = nullptr;
  std::string directory;
  SyncOptions sync;
  CertificateCheck check_certificate;
  // If set, succeeds only for the ledger's own version 0, which no certificate vouches for.
  std::function<Status(const Header&)> check_genesis;
  // Makes the marker's certificate for an earlier version, from its path in a certified one.
  std::function<Result<std::string>(const Committed& anchor, std::span<const Hash> path)>
      confirm_earlier;
  // If set, called a few times a second on another thread.
  std::function<void(const SyncProgress&)> show_progress;
};

struct BackupSummary {
  std::string name;
  bool finished = false;
  Version version{};             // Its newest.
  std::optional<Header> header;  // That version's, unless the manifest is lost.
  // With the backups before it, it restores every version from this one to its newest. Empty if its
  // newest cannot be restored.
  std::optional<Version> oldest;
  std::optional<Version> snapshot;
  bool proves_genesis = false;  // It shows which version 0 its history began with.
  Status damage;                // The first file, or earlier backup, that it lacks or finds bad.
  Status gap;                   // Names the versions just below `oldest` that no backup restores.
  std::uint64_t bytes = 0;
};

struct CreateOptions {
  // Leaves a snapshot of the newest version, so that restores replay less.
  bool full = false;
  // Starts a directory's first backup at this version, and not at the newest.
  std::optional<Version> since;
  // A source that has not reached this version is out of date, and is not backed up.
  Version minimum_version{};
  // Takes the files of earlier runs on their names. Otherwise it reads those that it depends on.
  bool quick = false;
};

// Finishes an interrupted backup, then backs up whatever the source has committed since the last.
// On success every file that a restore of that version needs has been read back, and any that was
// bad has been made needless. The summary's `oldest` claims no more than those files restore.
//
// If the source no longer holds some versions since the last backup, it saves all the rest and then
// fails with kPruned, which names them.
Result<BackupSummary> CreateBackup(const BackupContext& context, Sources sources,
                                   const CreateOptions& options);

// Oldest first, and damaged ones too. It reads only the manifests and the names of the files.
Result<std::vector<BackupSummary>> ListBackups(const BackupContext& context);

// Reads and proves every file of every finished backup. The error names each backup's first bad
// file, each gap, and the versions that can still be restored. A gap alone is kPruned.
Result<std::vector<BackupSummary>> VerifyBackups(const BackupContext& context);

struct Restored {
  Header header;
  // The newest backed-up version, if that is a later one and was not given up. The ledger must not
  // go on from `header` with other blocks.
  std::optional<Committed> later;
};

struct RestoreOptions {
  // Where to restore. With a zero `ledger`, the identity is taken from the backup.
  EngineOptions engine;
  // Empty is the newest that is backed up.
  std::optional<Version> version;
  // Gives up every later version, so that the ledger may go on from this one with other blocks. The
  // version must have a certificate of its own, as the newest of a backup has.
  bool go_back = false;
  // Asked, with what would be lost, before data or versions are given up. An error refuses.
  std::function<Status(std::string_view consequence)> confirm_overwrite;

  // These two may be unset. They are called under the directory's lock.

  // Gets the commit point that is about to be discarded.
  std::function<Status(const Committed&)> before_discard;
  // Runs once all has been read back, while the directory still has no commit point for others.
  std::function<Status(const Restored&)> before_finish;
};

// Leaves the engine's directory committed at the version, with every byte read back and checked.
// Until then the directory has no commit point. Run again after an interruption, it goes on from
// where it stopped, or starts over if that work is damaged.
Result<Restored> RestoreBackup(const BackupContext& context, const RestoreOptions& options);

}  // namespace tallyfold
