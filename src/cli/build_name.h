#pragma once

namespace tallyfold {

// The release, a hash of the sources and, if git knew it, the commit. cmake/BuildName.cmake writes
// the definition.
const char* DescribeBuild();

}  // namespace tallyfold
