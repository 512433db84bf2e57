#pragma once

// What a term must inherit, and how every member checks that for itself (A3, A15).
//
// A stub's word counts for nothing here. Its warrant holds a quorum's signed second grants, and the
// stub and each replica work the same heritage out of those.
//
//   a stub that would                    is stopped, because
//   leave a logged block out             each pledge lists its signer's vote log
//   use another term's or stub's grants  the signature covers both
//   ask again before a quorum granted    the signature covers the roll of the first round, and only
//                                        a durable first grant reveals its validator's ticket
//   order two blocks for one version     LatestVotes keeps the one that may have been certified
//
// Any thread may call these.

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "protocol/epoch_view.h"
#include "protocol/two_rounds.h"
#include "protocol/wire.h"

namespace tallyfold {

using Pledges = std::map<NodeId, wire::Pledge>;

// What a term takes over from the earlier ones.
struct Heritage {
  wire::BlockId base;              // The highest commit point reported.
  std::vector<LatestVote> blocks;  // Above it, in order. Any of them may be certified.
  Fence fence;                     // The newest that the granters know of.
  bool drops_change = false;       // One that an earlier era ordered came next (M2.2).

  // No earlier term can have certified anything above this.
  Version head() const { return blocks.empty() ? base.version : blocks.back().vote.block.version; }
  // The block that a chain must hold before its `version` may be voted for.
  wire::BlockId RequiredFor(Version version) const;
  // Whether a certificate of an earlier term lies beyond it, as one can only after permits (A11).
  bool IsPassedBy(const Certificate& returned) const;
  void GoOnFrom(const Certificate& returned);
};

wire::Pledge PledgeOf(NodeId validator, const wire::Grant& grant);

// Above the highest commit point, takes the latest vote at each version, as far as those chain. The
// pledges are a quorum's. No commit point is below the epoch's `floor`. It gives nothing if it
// takes more pledges to tell which of two blocks may have been certified.
std::optional<Heritage> Inherit(const Genesis& genesis, Term term, const Pledges& pledges,
                                const wire::BlockId& floor = {});
wire::BlockId FloorOf(const EpochView& view);

// kCorrupt unless it shows that this stub has won the term.
Result<Heritage> CheckWarrant(const EpochView& view, NodeId stub, Term term,
                              const wire::Warrant& warrant, WorkerPool* workers = nullptr,
                              const KeyTables* tables = nullptr);

// For benchmarks and tests, which have the validators' keys. It fills in all that is not a
// validator's own word.
using SignAs = std::function<Signature(NodeId validator, std::string_view message)>;
wire::Warrant MakeWarrant(const Genesis& genesis, NodeId stub, Term term, Pledges pledges,
                          const SignAs& sign);
// Those of a quorum that has logged nothing.
Pledges EmptyPledges(const Genesis& genesis);

}  // namespace tallyfold
