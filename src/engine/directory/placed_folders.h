#pragma once

// Whose a store's folder is, when it is not simply a part of the data directory (H7).
//
// A folder is *placed* if it is configured to be elsewhere, or is a link or a mount point. The data
// directory's lock does not cover it, two directories may name it, and its volume may be away. So
// a writer locks it too, and keeps a stamp in it (stamp.h). `DIR/STORE.mounted` is there if a
// volume was mounted on the folder itself.
//
// A copy of a directory can share every sign of identity, so only progress is compared. A writer
// may use a folder that holds data if the stamp names its own path, and one of these holds:
//
//   the stamp                        since
//   has the marker's progress        all that lies beyond it is uncommitted
//   is no later than the marker,     a crash came between the marker and the stamp
//     whose last frame the store has
//   is released                      a discard has begun
//
// The marker must also know of the last sealing or pruning that the stamp does.
//
// A folder with no stamp must end exactly at the marker, or before it if 0.3.2 has claimed the
// marker's progress. All else is kLocked, until the operator has the directory adopt the folder
// (adoption.cc). An archive's own marker lies beside its stores, so of a placed archive only the
// path is compared.

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "disk/guarded_disk.h"
#include "engine/directory/stamp.h"
#include "engine/marker.h"

namespace tallyfold {

using FolderLocks = std::vector<std::unique_ptr<DirectoryLock>>;

// A running engine still holds its folders, so it knows an emptied volume from one that is away.
// A reader cuts nothing, so it may be an older copy.
enum class FolderUse : std::uint8_t { kReading, kBeginning, kGoingOn };

struct Folder {
  std::string directory;  // Of the engine that uses it.
  std::string store;      // Or `archive`.
  std::string path;
  PathFacts facts;
  bool placed = false;
  bool was_mounted = false;

  std::string mount_note() const;
  bool is_store() const;
  // What the marker, if there is one, says of this store.
  std::optional<Progress> ProgressIn(const OverallMarker* marker) const;
};

// `found` is the directory's marker, if it has one. None of these writes.

// The stores' folders that exist.
Result<std::vector<Folder>> ListStoreFolders(const EngineOptions& options, Disk& disk);
// The placed folders among the directory's archives and their stores.
Result<std::vector<Folder>> ListPlacedArchiveFolders(const EngineOptions& options, Disk& disk);

// The stamp that the folder's directory gives it, at this marker.
Result<Stamp> StampFor(Disk& disk, const Folder& folder, const OverallMarker* marker);
// Of the directory's durable marker. It does no I/O if `last` still holds.
Result<Stamp::Layout> LayoutOf(Disk& disk, const std::string& directory,
                               const OverallMarker* marker, const Stamp::Layout& last = {});
// Whether the stamp tells of sealing or pruning that came after the directory's marker.
Result<bool> WasSealedSince(Disk& disk, const std::string& directory,
                            const std::optional<Stamp>& stamp,
                            const std::optional<OverallMarker>& found);
// The rule above, for one folder.
Result<bool> MayWrite(Disk& disk, const Folder& folder, const std::optional<Stamp>& stamp,
                      const std::optional<OverallMarker>& found);
// Says which directory a stamp names, and how far that had committed.
std::string DescribeUser(const std::optional<Stamp>& stamp);

// What every reader and writer checks after CheckStoreFolders. It is kNotFound for a bare mount
// point.
Status CheckFoldersAreOwn(const EngineOptions& options, Disk& disk,
                          const std::optional<OverallMarker>& found,
                          FolderUse use = FolderUse::kBeginning);
// Whether `directory` is a copy that has its own copy of the store's folder, which its marker says
// is in `place`.
bool HoldsCopyOfPlacedFolder(const std::string& directory, Disk& disk, const std::string& store,
                             const std::string& place);
// Holds the placed folders that exist, and then makes that check.
Result<FolderLocks> HoldPlacedFolders(const EngineOptions& options, GuardedDisk& disk,
                                      const std::optional<OverallMarker>& found,
                                      FolderUse use = FolderUse::kBeginning);

}  // namespace tallyfold
