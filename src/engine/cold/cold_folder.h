#pragma once

// A node's folder on the cold volume. It is made once, under a random name, so a bare mount point
// or another node's folder is never taken for it.
//
// Its stamp says which move was the last: their count, and a random number that tells apart two
// copies of a data directory that have made equally many. A catalog that does not know that move
// is an older image's, or a rival's. Its node may read the folder, and changes nothing in it (H7).

#include <set>

#include "sealed/catalog.h"
#include "tallyfold/disk.h"

namespace tallyfold {

inline constexpr std::string_view kColdFolderStem = "history-";

// A folder with no stamp has had no moves.
Result<sealed::ColdFolder> ReadColdStamp(Disk& disk, const std::string& path);

// For a node that has lost its catalog: the one folder with any moves in a cold directory, if that
// is set and has one. Several are kMismatch.
Result<sealed::ColdFolder> FindColdFolder(Disk& disk, const std::string& directory);

// Makes the catalog's folder agree with it, durably: raises the stamp, gives listed files their
// final names, and deletes other drafts and the retired files that are given. No draft is being
// written meanwhile.
Status TidyColdFolder(Disk& disk, const sealed::Catalog& catalog,
                      const std::set<sealed::Identity>& deletable);

}  // namespace tallyfold
