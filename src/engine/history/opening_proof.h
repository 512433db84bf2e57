#pragma once

// Keeps the proof of version 0 for when that version has gone, or its sealed file cannot be read.
//
// No certificate vouches for the opening state. Only version 0's header does, which is the
// accumulator's first leaf. That leaf's path needs one node of each level, the second from the
// left, and pruning drops the frames that hold them. So an engine keeps the header and those nodes
// in a small file. What is read from it is checked against a committed root, so a file that is
// stale, damaged or missing costs only the proof.

#include <string>
#include <string_view>

#include "engine/gate.h"
#include "engine/site.h"

namespace tallyfold {

inline constexpr std::string_view kOpeningProofName = "opening-proof";

// `anchor` is a version that the view holds. kPruned if neither the stores nor the file can tell.
Result<OpeningProof> ProveOpening(const Site& site, const View& view, const Header& anchor);

// Whether the data directory has the file, and it fails its checksum.
bool OpeningProofIsDamaged(Disk& disk, const std::string& directory);

// Durable on return. It serves every floor whose accumulator has no more levels than the anchor's.
Status KeepOpeningProof(const Site& site, const OpeningProof& proof);

}  // namespace tallyfold
