#pragma once

// Reading sealed files back. A bad sector is written again from its parity, and a file with worse
// damage is noted in the site as lost.

#include <cstdint>

#include "engine/site.h"
#include "sealed/sealing.h"
#include "stores/state.h"

namespace tallyfold {

struct OverallMarker;

// Reads all of it, and says whether it is whole. If so, it no longer counts as lost.
Result<bool> CheckSealedFile(const Site& site, const sealed::Workshop& workshop,
                             const sealed::ListedFile& file);

// Goes round the files in the catalog's order, without end. A step costs the same however many
// there are. For one thread.
class SealedScrubber {
 public:
  // Starts a pass with the file that holds this byte of them all.
  void StartAt(const sealed::Catalog& catalog, std::uint64_t offset);
  // A file that cannot be read just now is passed over, and its error ends the pass.
  Result<State::ScrubStep> Step(const Site& site, const sealed::Workshop& workshop,
                                const sealed::Catalog& catalog, const OverallMarker& marker,
                                std::uint64_t budget_bytes);

 private:
  // The pass has reached this file, or whichever has since taken in its first version.
  sealed::ListedFile file_;
  std::uint64_t group_ = 0;
  Status error_;
};

}  // namespace tallyfold
