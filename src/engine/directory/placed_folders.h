#pragma once

// Whose a store's folder is, when it is not simply a part of the data directory (H7).
//
// A folder is *placed* if it is configured to be elsewhere, or is a link or a mount point. The data
// directory's lock does not cover it, two directories may name it, and its volume may be away. So
// a writer locks it too, and leaves two signs and a claim (claims.h). An archive that is placed
// gets the first:
//
//   FOLDER/owner         the path and the inode of the data directory that uses it
//   DIR/STORE.mounted    empty, and there if a volume was mounted on the folder itself
//
//   the folder's owner is                       a writer
//   this directory                              goes on
//   another, whose marker leads to the folder   fails as kLocked
//   another, whose marker leads elsewhere       takes it over
//   unknown, or has no marker                   takes it over if it holds no data, or if its own
//                                               marker leads there, and otherwise fails as kLocked
//
// A directory that holds no ledger is the owner only if it has the claim's token, or, where there
// is no claim, if it has the owner's inode and is not new. Unless the owner has given the folder
// up, a writer that is not the claim's fails as kLocked too, if it could cut a committed version.
// One that has lost its markers is the claim's if a ledger store inside it reaches the claim's
// version, or, where none can be read, if it has the owner's inode.

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "disk/guarded_disk.h"
#include "engine/directory/claims.h"
#include "engine/marker.h"

namespace tallyfold {

using FolderLocks = std::vector<std::unique_ptr<DirectoryLock>>;

// A running engine still holds its folders, so it knows an emptied volume from one that is away.
// A reader cuts nothing, so it may be an older copy.
enum class FolderUse : std::uint8_t { kReading, kBeginning, kGoingOn };

// `found` is the directory's marker, if it has one. None of these writes.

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

// Makes and holds the configured folders that are missing, and brings the signs up to date. `next`
// is the marker that is about to be written, after the one that `files` found.
Result<Claims> SignPlacedFolders(const Site& site, const OverallMarker& next,
                                 const MarkerFiles& files, FolderLocks& locks);

}  // namespace tallyfold
