#pragma once

// A value is read from the frame that wrote it, at every version until the one that replaces it. So
// bad frames of a shard's log cost some state above them too, and this finds how much.

#include <cstdint>
#include <optional>
#include <set>

#include "stores/store.h"
#include "tallyfold/report.h"

namespace tallyfold::paged {

// It may outlive a rollback, but not a repair. For one thread.
class LostValues {
 public:
  // The last version that lacks a value of these frames of a resumed store, which is the highest
  // number if the tip does. That is known only `with_pages`, for which it reads them all, once.
  // Each call reads only the frames that have come since the last.
  Result<Version> LastVersion(Store& store, VersionSpan frames, bool with_pages);

 private:
  std::optional<Progress> searched_;
  Version last_{};
  bool has_read_pages_ = false;
  std::set<std::uint64_t> current_;  // The positions of those that are not yet replaced.
};

}  // namespace tallyfold::paged
