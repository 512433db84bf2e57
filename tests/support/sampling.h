#pragma once

// A plain build strikes every point of every sweep. A sanitizer makes each point several times
// slower, so a build with one takes a sample of the longest sweeps.

namespace tallyfold {

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
inline constexpr bool kSamplesLongSweeps = true;
#else
inline constexpr bool kSamplesLongSweeps = false;
#endif

}  // namespace tallyfold
