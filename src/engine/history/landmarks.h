#pragma once

// What a node keeps of the versions that it prunes, so that a peer which was away meanwhile can
// still prove its own history an ancestor.
//
// A landmark is a pruned version whose header's leaf is kept, with the accumulator's subtrees that
// lie between it and its neighbours. That is enough for its inclusion proof in any later version.
// Landmarks thin out with age, so that all of them take about half a MiB at most. Two neighbours
// are never further apart than a sixteenth of the older one's distance from the floor.
//
// They are checked against a committed root, so a file that is stale, damaged or missing costs only
// those proofs.

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "engine/gate.h"

namespace tallyfold {

inline constexpr std::string_view kLandmarksName = "landmarks";

struct Landmark {
  Version version{};
  std::uint64_t leaf_index = 0;
};

struct Landmarks {
  Header anchor;
  std::vector<Landmark> marks;            // Oldest first, and all below the anchor.
  std::map<AccumulatorNode, Hash> nodes;  // They make up the anchor's tree, and do not overlap.

  // kCorrupt unless the nodes give the anchor's root.
  static Result<Landmarks> Decode(std::string_view bytes);
  std::string Encode() const;

  // kPruned if it lies within one of the nodes, or ends beyond them.
  Result<Hash> Node(AccumulatorNode node) const;
  Result<std::vector<Hash>> PathOf(std::uint64_t leaf_index) const;
};

// The versions that are landmarks below this floor, oldest first.
std::vector<Version> ChooseLandmarks(const Header& floor);

// Empty if the file is missing or damaged.
Result<Landmarks> ReadLandmarks(Disk& disk, const std::string& directory);
Status WriteLandmarks(Disk& disk, const std::string& directory, const Landmarks& landmarks);
// Writes a peer's landmarks, with any older ones of the file's that lead to the same anchor.
Status AdoptLandmarks(Disk& disk, const std::string& directory, const Landmarks& theirs);

// The same landmarks under another version, with those in between that the view can read in a
// moment. If it lacks that version they stay as they are, unless their own anchor has been given
// up: its floor then takes that place.
Result<Landmarks> MoveAnchor(const View& view, const Landmarks& kept, Version anchor);
// Those for a new floor, from the ones that are kept and from the versions that are about to go. It
// leaves out any that damage hides, and all that are kept if they do not lead to this history.
// Their anchor is the newest version, so that they outlast old files that are lost or away.
Result<Landmarks> LandmarksBelow(const View& view, const Landmarks& kept, Version floor,
                                 const std::function<bool()>& is_stopped);
// Writes those for stores that await a repair, unless their damage would cost the oldest.
Status KeepLandmarksForRepair(const Site& site, const View& view, Version floor);

// Of a range that is set aside, the newest header that is a landmark.
Result<std::optional<Header>> NewestLandmarkIn(const View& view, const OlderRange& range,
                                               const Landmarks& landmarks);

}  // namespace tallyfold
