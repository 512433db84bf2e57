#pragma once

// Keeps a lost file of records from costing the versions below it their proofs (H2).
//
// The path of any earlier leaf crosses a file at the same few nodes of the accumulator: those on or
// to the right of the path of its first leaf, which is the header before it, and the peaks at its
// end. They are the file's seam. One small file holds the seams of all. What is read from it is
// checked against a committed root, so if it is stale, damaged or missing, that costs only those
// proofs.

#include <map>
#include <set>
#include <string_view>
#include <utility>

#include "engine/site.h"
#include "sealed/sealing.h"

namespace tallyfold {

inline constexpr std::string_view kSeamsName = "seams";

using Seam = std::map<AccumulatorNode, Hash>;
// The hashes of the header before a file, and of its last one.
using SeamEnds = std::pair<Hash, Hash>;

// Empty if none was kept.
Seam ReadSeam(const Site& site, const sealed::Description& records);

// For the sealer's thread.
class SeamKeeper {
 public:
  // It runs work that may wait for the cold volume.
  using Runner = std::function<Status(const std::function<Status()>&)>;
  SeamKeeper(const Site& site, const sealed::Workshop& workshop, Runner run)
      : site_(site), workshop_(workshop), run_(std::move(run)) {}

  // Follows the catalog, for a few seconds at most. A file that cannot be read is tried again
  // later.
  Status Keep(const sealed::Catalog& catalog);

 private:
  const Site& site_;
  const sealed::Workshop& workshop_;
  const Runner run_;
  std::set<SeamEnds> followed_;
  Time look_at_ = Time::max();
};

}  // namespace tallyfold
