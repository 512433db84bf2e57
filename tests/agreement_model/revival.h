#pragma once

// A finite model of what follows permits (A9, A11), which the model of agreement leaves out. It
// shares no code with the node, and tries every case within its bounds.
//
// There are two histories. They share the first versions, and the later era gave up the rest of the
// earlier one. One node still holds each, and all other disks are lost or old.

#include <cstdint>
#include <optional>

namespace tallyfold::agreement_model {

// Each is a part of the rules that the model can leave out, to show that it is needed.
enum class RevivalClause : std::uint8_t {
  kFenceOfAnswers,       // A permit's command takes fences from nodes on other machines too.
  kFenceBelowVersion,    // A later era's certificate voids an earlier era's of the same version.
  kNothingBelowPermit,   // Among blank disks, no report below the permit is followed.
  kAwaitCertified,       // A left-out node waits until the stub has certified as much as it holds.
  kOriginsOfOwnCommits,  // An earlier era says whose a version is only as far as it is the node's.
  kOwnFenceKept,         // A fence that voids a node's commit point gives way to no later one.
  kOwnFenceMade,         // A node that a later era contradicts makes itself such a fence.
  kFenceBeforeHalt,      // It saves that fence before its halt.
  kHoldersFenceCounts,   // No commit point counts that its holder's fence voids.
  kNoPermitBelowFence,   // No permit is given below the latest fence in a node's files.
  kSnapshotsAreFenced,   // No snapshot is taken that the fence voids.
  kNoSnapshotBelowPermit,
  kExpectedFence,      // Until an era has a fence, no earlier era's snapshot beyond it is taken.
  kSearchesForgotten,  // A node whose history is replaced forgets how far it has searched.
  kNoteDropped,        // A restore's note goes once the node holds all that a quorum does.
  kNoFollowerOfEarlierEra,  // A healer follows no follower whose era its quorum has left.
  kFenceOfFollower,         // It takes a follower's certificate of a later era for a fence.
  kPinComparesEras,         // A disk is compared with its pin by era first, and then by version.
  kFenceVoidsPin,           // No healer waits for a pinned version that its fence voids.
};

enum class RevivalHarm : std::uint8_t {
  kNone,
  kGivenUpIsCopied,
  kGivenUpIsServed,
  kGivenUpNamesASender,
  kGivenUpIsPermitted,
  kRetryRunsTwice,
  kKeptGetsNoPermit,
  kNeverHeals,
};

RevivalHarm SearchRevivals(std::optional<RevivalClause> without = {});

}  // namespace tallyfold::agreement_model
