#pragma once

// Backups, made and restored by the code that syncs a node: creating one is a sync into files, and
// restoring one is a sync from them. So every byte is proved on its way in and on its way out.
//
// A backup directory belongs to one ledger. Its first backup holds a snapshot, and each later one
// holds the blocks since the one before. docs/sync-and-backup.md has the format.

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
  // Makes the marker's certificate for an earlier version, from its path in a certified one.
  std::function<Result<std::string>(const Committed& anchor, std::span<const Hash> path)>
      confirm_earlier;
  // If set, called a few times a second on another thread.
  std::function<void(const SyncProgress&)> show_progress;
};

struct BackupSummary {
  std::string name;
  bool finished = false;
  Header newest;
  // With the backups before it, it can restore every version from this one to its newest.
  Version oldest{};
  std::optional<Version> snapshot;
  std::uint64_t bytes = 0;
};

struct CreateOptions {
  // Adds a snapshot even to a directory that has one, so that restores replay less.
  bool full = false;
  // Starts a directory's first backup at this version, and not at the newest.
  std::optional<Version> since;
};

// Finishes an interrupted backup, then backs up whatever the source has committed since the last.
// Returns the directory's newest backup.
Result<BackupSummary> CreateBackup(const BackupContext& context, Sources sources,
                                   const CreateOptions& options);

// Oldest first. It reads only the manifests.
Result<std::vector<BackupSummary>> ListBackups(const BackupContext& context);

// Reads and proves every file of every finished backup. The error names the first bad file.
Result<std::vector<BackupSummary>> VerifyBackups(const BackupContext& context);

struct RestoreOptions {
  // Where to restore. With a zero `ledger`, the identity is taken from the backup.
  EngineOptions engine;
  // Empty is the newest that is backed up.
  std::optional<Version> version;
  // Asked, with what would be lost, before existing data is discarded. An error refuses.
  std::function<Status(std::string_view consequence)> confirm_overwrite;
  // If set, called with the commit point that is about to be discarded, under the directory's lock.
  std::function<Status(const Committed&)> before_discard;
};

// Leaves the engine's directory committed at the version. Run again after an interruption, it
// goes on from where it stopped.
Result<Header> RestoreBackup(const BackupContext& context, const RestoreOptions& options);

}  // namespace tallyfold
