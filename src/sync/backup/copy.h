#pragma once

// Fills a backup's folder from its source.

#include "sync/backup/origin.h"
#include "sync/backup/parts.h"

namespace tallyfold::backup {

// Copies what the folder lacks of its plan.
Status CopyMissing(const Parts& parts, Origin& origin);

}  // namespace tallyfold::backup
