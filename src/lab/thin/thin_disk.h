#pragma once

// A disk for tests at full size, which lies beneath the one that injects faults. Every file reads
// back exactly as it was written. But in the state's bases and pages, the entries that genesis
// generated are stored as places in an index (key_index.h), and made again when they are read.
// journal/decisions/thin-disk.md has the design, and what a run on it does not show.

#include <memory>
#include <string>

#include "tallyfold/disk.h"

namespace tallyfold::thin {

// The counters are of what was asked of this disk. Its free space is 200 times that below, which is
// about what generated records would fill.
Result<std::unique_ptr<Disk>> NewThinDisk(std::unique_ptr<Disk> below,
                                          const std::string& index_path);

// kMismatch if an engine has written to the directory, and not through a thin disk like this one.
Status CheckDirectory(Disk& thin_disk, const std::string& directory);

}  // namespace tallyfold::thin
