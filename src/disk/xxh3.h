#pragma once

// The library's plain functions use only SSE2. Where it was built with a dispatcher, this header
// replaces them with ones that use the widest vectors, and give the same values.

#include <xxhash.h>  // IWYU pragma: export

#if defined(__x86_64__) && __has_include(<xxh_x86dispatch.h>)
#include <xxh_x86dispatch.h>  // IWYU pragma: export
#endif
