#pragma once

#include <cstdint>
#include <string>

namespace tallyfold {

// One page in the overall marker's envelope, in a format that every release refuses. The thin disk
// of src/lab/thin puts it before each copy of the marker, so that a program without that disk does
// not take the directory's other files for damaged ones.
std::string ThinNotice(std::uint64_t index_id);

}  // namespace tallyfold
