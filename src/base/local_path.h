#pragma once

#include <string_view>

#include "tallyfold/status.h"

namespace tallyfold {

// kInvalid for a path that looks like a URL or a place on another machine, as s3://bucket and
// host:folder do. The system would take it for a folder here, whose name ends in a colon. Call it
// on a path as the user wrote it, before that is joined to any other.
Status CheckLocalPath(std::string_view path);

}  // namespace tallyfold
