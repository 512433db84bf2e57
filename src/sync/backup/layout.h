#pragma once

// The files of a backup directory. Each is written whole, under a checksum, and never changes.
//
//   backup-<version>/plan       what is being backed up; renamed to `manifest` once all is there
//   backup-<version>/records    the snapshot version's own records
//   backup-<version>/chunk-*    the snapshot, one proved subtree a file
//   backup-<version>/history-*  the blocks, each with its header and its path in <version>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sync/source.h"
#include "tallyfold/disk.h"

namespace tallyfold::backup {

inline constexpr std::string_view kPlanFile = "plan";
inline constexpr std::string_view kManifestFile = "manifest";
inline constexpr std::string_view kRecordsFile = "records";

struct Manifest {
  Committed newest;
  // The backup holds the blocks after this version, up to the newest.
  Version after{};
  std::optional<SnapshotHead> snapshot;
  // The limit that its chunks were cut to, which tells a restore how many fit in memory.
  std::uint64_t piece_bytes = 0;

  Version version() const { return newest.header.version; }
};

std::string EncodeManifest(const Manifest& manifest);
// kNewerFormat if a later release wrote it, and otherwise kCorrupt if it is malformed.
Result<Manifest> DecodeManifest(std::string_view bytes);

struct HistoryFile {
  Version after{};
  Version last{};

  std::string name() const;
};

// One backup as it lies on disk.
struct Folder {
  std::string name;
  std::string path;
  bool finished = false;
  Manifest manifest;
  std::vector<Prefix> chunks;        // Ascending.
  std::vector<HistoryFile> history;  // Ascending.

  std::string PathOf(std::string_view file) const;
};

std::string FolderName(Version version);

// Every backup in the directory, oldest first. It fails, naming the backup, if a manifest is
// damaged or missing, or if they are not all of one ledger.
Result<std::vector<Folder>> ReadFolders(Disk& disk, const std::string& directory);

// Names the first file that a finished backup should have and does not.
Status CheckNothingIsMissing(const Folder& folder);

// Removes an unfinished backup, in an order that leaves it recognisable after a crash.
Status RemoveFolder(Disk& disk, const Folder& folder);

// kMismatch, naming `what`, unless the two headers have one ledger and one validator set.
Status CheckSameLedger(const Header& header, const Header& expected, std::string_view what);

}  // namespace tallyfold::backup
