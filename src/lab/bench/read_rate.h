#pragma once

#include <optional>
#include <string>

#include "tallyfold/disk.h"

namespace tallyfold::bench {

// How many random reads of 4 KiB a second the disk gives from the state's pages in this data
// directory, which no engine may have open. That bounds the rate of a state beyond memory, and can
// be well below what the disk gives from a file made for the purpose. Empty if there are no pages.
Result<std::optional<double>> MeasureReadRate(Disk& disk, Runtime& runtime,
                                              const std::string& directory, Duration duration);

}  // namespace tallyfold::bench
