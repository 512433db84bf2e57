#pragma once

// The folder `archive/imported`, which is the cold directory of a node that has none configured and
// has imported an archive on that archive's own volume.

#include <string>

#include "tallyfold/engine.h"

namespace tallyfold {

std::string ImportedFolderOf(const EngineOptions& options);

// Makes it the cold directory. Nothing moves there for its age.
void UseImportedFolder(EngineOptions& options);

// Whether the data directory keeps files there, or may have if its marker is lost. Whoever opens
// or discards it must then name the folder, since no other record of it may be left.
bool NeedsImportedFolder(const EngineOptions& options, Disk& disk);

}  // namespace tallyfold
