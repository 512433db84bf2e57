#pragma once

// Room for one more copy of the overall marker, taken before the two can come to differ. Recovery
// on a full disk writes it and renames it over a copy (C2, C6). It is allocated and never written
// until then, since a copy-on-write file system needs new space for every write but the first.

#include <cstdint>
#include <string>
#include <string_view>

#include "tallyfold/disk.h"

namespace tallyfold {

inline constexpr std::string_view kSpareCopyName = "spare-copy";

// Durably makes the file anew, unless it is unwritten and has this much space of its own.
Status KeepSpareCopy(Disk& disk, const std::string& directory, std::uint64_t size_bytes);

}  // namespace tallyfold
