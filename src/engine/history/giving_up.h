#pragma once

// How a directory with no commit point, and so with no sealer, gives up history (H1).

#include <functional>

#include "engine/marker.h"
#include "engine/site.h"

namespace tallyfold {

// Takes versions out of what the marker has set aside.
using GiveUp = std::function<Status(const Site&, OverallMarker&)>;
Status GiveUpAll(const Site& site, OverallMarker& marker);
// For a directory whose stores hold only a restore's unfinished work, which goes too. It takes the
// lock.
Status GiveUpInDirectory(const EngineOptions& options, Disk& disk, Runtime& runtime,
                         const GiveUp& give_up);

// Versions of which a whole copy has just been read and proved, such as a backup's.
struct ProvedCopy {
  VersionSpan versions;
  std::function<Result<Header>(Version)> header_at;
};
// Takes them out of the ranges that are set aside, as far as that needs no file to be divided.
Status GiveUpCopied(const Site& site, const ProvedCopy& copy, OverallMarker& marker);

// The only way in which a directory with no commit point loses sealed files: the catalog names
// them, and no range of the durable marker needs them. Drafts that it does not name go too. Cold
// files wait for the mover of the next live engine.
Status RemoveGivenUp(const Site& site, const OverallMarker& marker, const sealed::Catalog& catalog);
// Only those drafts.
Status RemoveUnlistedDrafts(const Site& site, const sealed::Catalog& catalog);

}  // namespace tallyfold
