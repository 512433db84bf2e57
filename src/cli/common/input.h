#pragma once

#include <functional>
#include <istream>
#include <memory>
#include <string>
#include <string_view>

#include "tallyfold/status.h"

namespace tallyfold {

// A file, or standard input for "-". Only the true end of the input ends the stream: a failed read
// makes it bad, and a pipe that does not block is waited for. `observe` sees every byte, in order.
using InputObserver = std::function<void(std::string_view bytes)>;
Result<std::unique_ptr<std::istream>> OpenInput(const std::string& path,
                                                InputObserver observe = {});

}  // namespace tallyfold
