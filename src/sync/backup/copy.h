#pragma once

// Fills a backup's folder from its source.

#include "sync/backup/origin.h"

namespace tallyfold::backup {

// Copies what the folder lacks of its plan.
Status CopyMissing(Store& store, Origin& origin, const Folder& folder);

}  // namespace tallyfold::backup
