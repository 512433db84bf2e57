#include "state/layouts.h"

#include "stores/paged/paged_state.h"
#ifdef TALLYFOLD_BASELINES
#include "bench/rocksdb/rocks_state.h"
#endif

namespace tallyfold {

std::vector<Layout> AllLayouts() {
  // Too little to cache the states of these tests.
  constexpr std::uint64_t kScarceBytes = 64 << 10;
  return {
      {.name = "Paged", .open = OpenPagedState},
      {.name = "PagedTiny", .open = OpenPagedState, .tuning = Tuning::Tiny()},
      {.name = "PagedTinyUncached",
       .open = OpenPagedState,
       .tuning = Tuning::Tiny(),
       .memory_bytes = kScarceBytes},
#ifdef TALLYFOLD_BASELINES
      {.name = "Rocks", .open = OpenRocksState, .needs_real_files = true},
      {.name = "RocksUncached",
       .open = OpenRocksState,
       .memory_bytes = kScarceBytes,
       .needs_real_files = true},
#endif
  };
}

}  // namespace tallyfold
