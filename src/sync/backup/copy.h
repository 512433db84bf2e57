#pragma once

// Fills a backup's folder from its source.

#include <string>
#include <string_view>

#include "sync/backup/origin.h"

namespace tallyfold::backup {

Status WriteFile(Disk& disk, const std::string& path, std::string_view contents);

// Copies what the folder lacks of its plan.
Status CopyMissing(Disk& disk, Origin& origin, const Folder& folder);

}  // namespace tallyfold::backup
