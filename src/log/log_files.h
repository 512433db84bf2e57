#pragma once

// A log's files, as seen from outside it.

#include <string>
#include <string_view>

#include "tallyfold/disk.h"

namespace tallyfold {

// Whether a log gives this name to one of its files.
bool IsSegmentName(std::string_view name);
// Durably removes the files of a log that is not open, and then its directory if that is empty.
Status RemoveLog(Disk& disk, const std::string& directory);

}  // namespace tallyfold
