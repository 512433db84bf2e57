#pragma once

// A copy of the overall marker is stored a page further on, after a notice that names the index. A
// program without the thin disk reads the notice as the marker, and refuses the directory.

#include <memory>
#include <string_view>

#include "lab/thin/key_index.h"
#include "tallyfold/disk.h"

namespace tallyfold::thin {

// Whether a file of this name is a copy of the marker, or may become one.
bool IsMarker(std::string_view file_name);

// kMismatch if it was written without a thin disk, or with another index.
Result<std::unique_ptr<File>> OpenMarkerFile(std::unique_ptr<File> stored, const KeyIndex& index);

}  // namespace tallyfold::thin
