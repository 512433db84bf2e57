#pragma once

// A file that is stored as the list of its writes and truncations, with each write in a codec's
// pieces. A change takes effect whole or not at all. Opening a file reads its list, and overwritten
// bytes keep their space until the file is removed.

#include <cstdint>
#include <memory>
#include <optional>
#include <shared_mutex>

#include "lab/thin/codec.h"
#include "lab/thin/extents.h"
#include "tallyfold/disk.h"

namespace tallyfold::thin {

// What all who have one file open share.
struct Contents {
  std::shared_mutex mutex;  // Guards all below.
  Extents extents;
  std::optional<std::uint64_t> stored_end;  // After the last whole change. Empty until it is read.
};

// The codec and the index must outlive the result.
Result<std::unique_ptr<File>> OpenCodedFile(std::unique_ptr<File> stored,
                                            std::shared_ptr<Contents> contents, const Codec& codec,
                                            const KeyIndex& index);

}  // namespace tallyfold::thin
