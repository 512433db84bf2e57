#pragma once

// Gives disk space back in steps, each with a turn of the scheduler. A file system that discards
// what it frees may do so within the call, and the device then answers nothing else: 256 MiB took
// 40 ms. Punching a hole also keeps the file's own appends waiting.
//
// journal/decisions/io-scheduler.md has the measurements.

#include <cstdint>

#include "disk/io_scheduler.h"

namespace tallyfold {

// As fallocate: zero, or -1 with errno set.
int PunchInSteps(IoScheduler& scheduler, int descriptor, std::uint64_t offset,
                 std::uint64_t length);

// For a file that has just lost its name, and is about to be closed. It leaves alone one that has
// another name, or that anybody else has open.
void EmptyInSteps(IoScheduler& scheduler, int descriptor);

}  // namespace tallyfold
