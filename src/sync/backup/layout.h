#pragma once

// The files of a backup directory. Each is written whole, under a checksum, and never changes.
//
//   backup-<version>/plan       what is being backed up; renamed to `manifest` once all is there
//   backup-<version>/records    the snapshot version's own records
//   backup-<version>/chunk-*    the snapshot, one proved subtree a file
//   backup-<version>/history-*  the blocks, each with its header and its path in <version>
//
// Further backups of the same version are named backup-<version>-2, and so on. A folder has such a
// name only while it has a plan or a manifest, so an empty one has lost its files.

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sync/backup/store.h"
#include "sync/source.h"
#include "tallyfold/directory.h"

namespace tallyfold::backup {

inline constexpr std::string_view kPlanFile = "plan";
inline constexpr std::string_view kManifestFile = "manifest";
inline constexpr std::string_view kRecordsFile = "records";
// A store that cannot rename a folder gives it up by writing this as its manifest.
inline constexpr std::string_view kGivenUpManifest = "tallyfold-given-up";

struct Manifest {
  Committed newest;
  // The backup holds the blocks after this version, up to the newest.
  Version after{};
  std::optional<SnapshotHead> snapshot;
  // The limit that its chunks were cut to, which tells a restore how many fit in memory.
  std::uint64_t piece_bytes = 0;
  // Version 0 with its path, and no frontier. A backup has it if it has a snapshot, and its source
  // could still prove that version.
  std::optional<SnapshotHead> genesis;
  bool with_records = false;  // Its history has each version's records, in place of its block.
  // Set if its source lacked the rest, or pruned it meanwhile. Its blocks end at this version.
  std::optional<Version> cut_at;
  bool source_had_eras = false;  // So the ledger cannot have gone back on it within its era.
  bool packed = false;           // Its files may be compressed, and may each hold several batches.
  std::string
      recipient;  // The public key that they are encrypted to, if any. They are then packed.
  std::optional<Hash> founders;  // Set once the validators have changed.
  // Every manifest repeats them, so those that ReadFolders gives share one copy of each.
  std::vector<std::shared_ptr<const std::string>> handovers;

  Identity identity() const {
    return {newest.header.ledger, founders.value_or(newest.header.validators)};
  }
  Version version() const { return newest.header.version; }
  // The header of version 0, if the manifest has it anywhere.
  std::optional<Header> first_header() const;
};

std::string EncodeManifest(const Manifest& manifest);
// kNewerFormat if a later release wrote it, and otherwise kCorrupt if it is malformed.
Result<Manifest> DecodeManifest(std::string_view bytes);

struct HistoryFile {
  Version after{};
  Version last{};

  std::string name() const;
};

// One backup as it lies on disk, and what is known to be wrong with it.
struct Folder {
  Version version{};
  std::uint64_t number = 1;  // Among the backups of that version.
  std::string path;
  bool finished = false;
  bool given_up = false;
  std::optional<Manifest> manifest;  // Empty if it is missing or damaged.
  std::vector<Prefix> chunks;        // Ascending, without those that lie within another.
  std::vector<HistoryFile> history;  // Ascending, and without overlaps.

  Status damage;  // The first that was found.
  bool snapshot_usable = false;
  Version history_end{};  // The blocks are usable from the manifest's `after` up to this version.

  bool proves_genesis() const { return finished && manifest && manifest->first_header(); }
  // The newest version that it held when it was finished: `version`, unless it was cut short.
  Version newest_saved() const;
  std::string name() const;
  std::string PathOf(std::string_view file) const;
  // The names of the snapshot's files, if it has one.
  std::vector<std::string> SnapshotFiles() const;
  // The files that hold any version after `after`, up to `last`.
  std::vector<HistoryFile> HistoryBetween(Version after, Version last) const;

  // Each gives up a part, for a reason that is an error.
  void LoseSnapshot(const Status& cause);
  void LoseHistoryAfter(Version last_good, const Status& cause);
  void LoseAll(const Status& cause);
};

std::string FolderName(Version version, std::uint64_t number = 1);

// The folder with nothing read yet, if the path's last name is that of a backup.
std::optional<Folder> FolderAt(std::string path);

// Whether a file has part of a snapshot or of the history.
bool IsContents(std::string_view name);
// Whether an interrupted run had not yet given it its name.
bool IsHalfWritten(std::string_view name);

// Reads the folder's manifest and the names of its files again. A failure is noted as its damage.
// Returns false if it holds none of a backup's files, or was given up.
bool ReadFolder(Store& store, Folder& folder);

// Every backup in the directory, oldest first. It fails, naming the backup, if they are not all of
// one ledger. A folder with none of its files counts, as a damaged backup, only if no finished one
// follows it.
Result<std::vector<Folder>> ReadFolders(Store& store, Runtime& runtime,
                                        const std::string& directory);

// The size of the files that can be opened.
std::uint64_t BytesOf(Store& store, const Folder& folder);

// Makes the folder, with its manifest as the plan, under the first number that is free.
Status MakeFolder(Store& store, const std::string& directory, Folder& folder);
// Finishes a backup with only what is usable of it, which its source can no longer add to.
Status CutShort(Store& store, Folder& folder);

// kMismatch, naming `what`, unless the two have one ledger and the same founders.
Status CheckSameLedger(const Identity& found, const Identity& expected, std::string_view what);

}  // namespace tallyfold::backup
