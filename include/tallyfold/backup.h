#pragma once

// Backups of an engine, and restores that prove every byte. Link Tallyfold::backup for these.
//
// A backup directory belongs to one ledger. Its first backup holds a snapshot, and each later one
// holds the records of the versions since, so a restore executes nothing. All of it is proved
// against a header whose certificate the caller has accepted. Any thread may call these, and each
// blocks until it is done.

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tallyfold/engine.h"

namespace tallyfold {

struct Backups {
  Disk* disk = nullptr;
  Runtime* runtime = nullptr;
  std::string directory;
  // Required. It gets the newest version of a backup, with what was given to Engine::Commit, and
  // succeeds if that header is to be trusted. Version 0's certificate is empty. Any thread may call
  // it. A restore of any version that does not end a backup leaves an empty certificate too.
  std::function<Status(const Committed&)> check_certificate;
  // For what has been read and not yet written.
  std::uint64_t memory_bytes = std::uint64_t{64} << 20;
  // Verifying and restoring fail with kMismatch if nothing proves which version 0 a backup began
  // with, as after release 0.3.0 or an earlier one pruned it. This lets them go on.
  bool accept_unproved_opening = false;
  // They fail so too for versions below a gap, which no hash links to the later ones.
  bool accept_unproved_gap = false;
};

struct BackupSummary {
  std::string name;
  bool finished = false;
  // Its newest, which is below the one in its name if its source pruned the rest.
  Version version{};
  std::optional<Header> header;  // That version's, unless it is such a one or its manifest is lost.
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
  // Starts a directory's first backup at this version, and not at the newest. A later run fills any
  // gap from this version on that the source can.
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
// It saves both sides of any versions that the source cannot give, and then fails and names them:
// with kCorrupt if some are damaged, kUnavailable if some may yet come, or else kPruned.
//
// If the source no longer holds some versions since the last backup, nothing shows that it has the
// same history. So the rest is saved in a new backup directory, `after-gap` inside this one, and
// the call fails with kMismatch.
Result<BackupSummary> CreateBackup(const Backups& backups, const Engine& source,
                                   const CreateOptions& options = {});

// Oldest first, and damaged ones too. It reads only the manifests and the names of the files.
Result<std::vector<BackupSummary>> ListBackups(const Backups& backups);

// Reads and proves every file of every finished backup. The error names each backup's first bad
// file, each gap, and the versions that can still be restored. A gap alone is kPruned.
Result<std::vector<BackupSummary>> VerifyBackups(const Backups& backups);

struct Restored {
  Header header;
  // The newest backed-up version, if that is a later one and was not given up. The ledger must not
  // go on from `header` with other blocks.
  std::optional<Committed> later;
  // The same by its number alone, which is known even if that backup's manifest is lost.
  std::optional<Version> reached;
  bool proves_genesis = false;  // The backups show which version 0 its history began with.
};

// History that a restore would delete, and that the backups do not hold.
struct Unsaved {
  enum class Kind : std::uint8_t {
    kVersions,
    kOtherHistory,  // The backups have other blocks at these versions.
    kUnknown,       // The directory cannot be read, so it may hold any version.
  };
  Kind kind = Kind::kUnknown;
  Version first{};
  Version last{};
  // With kVersions, the directory's header of `last`, or of a later version if that is unreadable.
  // Others hold these versions only if they have this header.
  Header header;
};

struct RestoreOptions {
  // Where to restore. With a zero `ledger`, the identity is taken from the backup.
  EngineOptions engine;
  // Empty is the newest that is backed up.
  std::optional<Version> version;
  // Gives up every later version, so that the ledger may go on from this one with other blocks. The
  // version must have a certificate of its own, as the newest of a backup has.
  bool go_back = false;
  // Asked, with what would be lost, before data or versions are given up. An error refuses,
  // and so does leaving it unset, as kExists.
  std::function<Status(std::string_view consequence)> confirm_overwrite;

  // These may be unset. They are called under the directory's lock.

  // Asked about each range just before it is discarded. An error refuses.
  std::function<Status(const Unsaved&)> check_unsaved;
  // Gets the commit point that is about to be discarded.
  std::function<Status(const Committed&)> before_discard;
  // Runs once all has been read back, while the directory still has no commit point for others.
  std::function<Status(const Restored&)> before_finish;
};

// Leaves the engine's directory committed at the version, with every byte read back and checked.
// Until then the directory has no commit point. Run again after an interruption, it goes on from
// where it stopped, or starts over if that work is damaged.
Result<Restored> RestoreBackup(const Backups& backups, const RestoreOptions& options);

// Copies the versions below a restored engine's floor from another engine, which holds that floor
// too. It proves them, executes nothing, and may run beside commits. A later call resumes it.
Status CopyHistory(Engine& engine, const Engine& source, Runtime& runtime);
// The same from the archives that a release before 0.4.0 left in the directory of the engine, which
// has these options. Call it after each Open until it has succeeded once. It deletes them once the
// engine holds all their versions or its retention has passed them, and keeps them after any error.
Status ImportArchives(Engine& engine, const EngineOptions& options, Disk& disk, Runtime& runtime);
// Gives them up instead, with any versions that only they have.
Status DropArchives(Engine& engine, const EngineOptions& options, Disk& disk);

}  // namespace tallyfold
