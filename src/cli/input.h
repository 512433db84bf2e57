#pragma once

#include <istream>
#include <memory>
#include <string>

#include "tallyfold/status.h"

namespace tallyfold {

// A file, or standard input for "-". Only the true end of the input ends the stream: a failed read
// makes it bad, and a pipe that does not block is waited for.
Result<std::unique_ptr<std::istream>> OpenInput(const std::string& path);

}  // namespace tallyfold
