#pragma once

// A node's folder on the cold volume. It is made once, under a random name, so a bare mount point
// is never taken for it. The name also says which node and data directory own it, so a copy of that
// directory that runs as another node, or at another path, only reads it.
//
// Its stamp says which move was the last: their count, and a random number that tells apart two
// copies of a data directory that have made equally many. A catalog that does not know that move
// is an older image's, or a rival's. Its node may read the folder, and changes nothing in it (H7).

#include <set>

#include "sealed/catalog.h"
#include "tallyfold/engine.h"

namespace tallyfold {

// Where these options put the folder that was at `path`, of which only the last 16 digits count.
// Empty if they name no cold directory.
std::string OwnColdPath(const EngineOptions& options, std::string_view path);

// For a node that has lost its catalog: the marker's folder, if any, wherever it now is.
Result<sealed::ColdFolder> FindColdFolder(Disk& disk, const EngineOptions& options,
                                          sealed::ColdFolder noted);

// Makes the catalog's folder agree with it, durably: raises the stamp, gives listed files their
// final names, and deletes other drafts and the retired files that are given. No draft is being
// written meanwhile.
Status TidyColdFolder(Disk& disk, const sealed::Catalog& catalog,
                      const std::set<sealed::Identity>& deletable);

}  // namespace tallyfold
