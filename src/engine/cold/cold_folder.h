#pragma once

// A node's folder on the cold volume. It is made once, under a random name, so a bare mount point
// is never taken for it. The name also says which node and data directory own it, so a copy of that
// directory that runs as another node, or at another path, only reads it.
//
// Its stamp says which move was the last: their count, and a random number that tells apart two
// copies of a data directory that have made equally many. A deletion counts as a move. A catalog
// that does not know that move is an older image's, or a rival's. Its node may read the folder, and
// changes nothing in it (H7). Nor does a copy of the directory's files.
//
//   FOLDER/stamp   the moves and the last of them. An operator removes it to hand the folder over
//   FOLDER/owner   the same, then the folder's name, and its ColdOwner
//
// Both are overwritten in place, the damaged one first, so that a full volume can be pruned.

#include <set>

#include "sealed/catalog.h"
#include "tallyfold/engine.h"

namespace tallyfold {

// What tells a data directory from a copy of its files: its inode, which the roots of volumes
// share, and the inode and birth time of this empty file in it.
inline constexpr std::string_view kColdTokenName = "cold-token";
enum class ColdOwner : std::uint64_t { kUnknown = 0 };
Result<ColdOwner> ColdOwnerAt(Disk& disk, const std::string& directory);
// The same, after making that file if it is missing and there is room.
Result<ColdOwner> BecomeColdOwner(Disk& disk, const std::string& directory);

// Where these options put the folder that was at `path`, of which only the last 16 digits count.
// Empty if they name no cold directory.
std::string OwnColdPath(const EngineOptions& options, std::string_view path);

// Where a copy of a data directory keeps its copy of that folder, for commands that only read.
std::string CopiedColdPath(std::string_view directory, std::string_view path);
// Whether the folder has the name that these options give it, on whichever volume.
bool IsNamedFor(const EngineOptions& options, std::string_view path);
// The same for a command that knows only the data directory, by any of its paths.
Result<bool> IsColdFolderOf(Disk& disk, Disk& cold_disk, const std::string& directory,
                            const std::string& path);
// That copy, if there is one and the folder itself is another directory's, or if it has every file
// and the folder is out of reach. Otherwise the folder.
std::string ColdPathToRead(Disk& disk, Disk& cold_disk, const std::string& directory,
                           const sealed::Catalog& catalog);
// Whether no other engine may delete the folder's files. It reads the stamp.
Result<bool> OwnsColdFolder(Disk& disk, Disk& cold_disk, const EngineOptions& options,
                            const sealed::ColdFolder& folder);
// kMismatch if the stamp is another directory's, or a later copy's.
Status CheckColdStamp(Disk& disk, const sealed::ColdFolder& folder, ColdOwner owner);

// For a node that has lost its catalog: the marker's folder, if any, wherever it now is.
Result<sealed::ColdFolder> FindColdFolder(Disk& disk, const EngineOptions& options,
                                          sealed::ColdFolder noted);
// For one that has lost its marker too: the folders that it may have been using, as their stamps
// describe them. kUnavailable if it has had one, and their volume seems to be away.
Result<std::vector<sealed::ColdFolder>> ListOwnColdFolders(Disk& disk, Disk& cold_disk,
                                                           const EngineOptions& options);

// Makes the catalog's folder agree with it, durably: raises the stamp, gives listed files their
// final names, and deletes other drafts and the retired files that are given. No draft is being
// written meanwhile.
Status TidyColdFolder(Disk& disk, const sealed::Catalog& catalog, ColdOwner owner,
                      const std::set<sealed::Identity>& deletable);

}  // namespace tallyfold
