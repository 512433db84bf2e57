#pragma once

// Which request put each transaction in the ledger. A block does not say, so two senders' identical
// requests look alike there, and each would take the other's block for its own.
//
// A term's stub says where the block of each version came from: the requests that it cut it from,
// or the earlier term whose vote it inherited. Two terms may cut identical blocks for one version,
// from different requests. So only the word of a term that certified the version counts. Every term
// after that one inherits the block from it, directly or not, so all such terms agree.
//
// These facts stay true, so members may exchange them in any order. A validator logs them with its
// votes. Forgetting one leaves an origin unknown, and never makes it wrong.

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/coding.h"
#include "protocol/certificate.h"
#include "protocol/fence.h"

namespace tallyfold {

// Drawn at random for a request, and kept for its retries.
enum class RequestId : std::uint64_t { kAnonymous = 0 };

// How one term came by the block of one version.
struct Origin {
  // One request's transactions, which end where the next part begins.
  struct Part {
    std::uint32_t first_index = 0;
    RequestId request{};
  };

  Term term{};
  Version version{};
  std::optional<Term> inherited_from;
  std::vector<Part> parts;  // Ascending, if the term cut it.
};

struct OriginFacts {
  std::vector<Origin> origins;
  std::map<Term, Version> certified;  // The highest version that each term has certified.

  void Merge(const OriginFacts& more);
};

void PutOriginFacts(std::string& out, const OriginFacts& facts);
OriginFacts ReadOriginFacts(Reader& reader);

// What one node knows. One thread at a time may use it.
class Origins {
 public:
  // Beyond about this much memory, it forgets the oldest versions.
  explicit Origins(std::size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  void Learn(const OriginFacts& facts);
  void NoteCertified(Term term, Version version);
  // A term before the fence may be of a history that was given up (A11), even below its version,
  // since only the latest fence is kept. But an era has only one history. So such a term counts as
  // far as this node has committed under that era's certificates, and no further.
  void SetFence(const Fence& fence) { fence_ = fence; }
  void NoteCommitted(Term term, Version version);
  // For when the node's history may have been replaced.
  void ForgetCommitted() { committed_by_era_.clear(); }
  // For a new epoch, which may use the terms above its floor's again.
  void ForgetAbove(Term term);

  bool HasOrigin(Term term, Version version) const { return known_.contains({version, term}); }
  // Whether that term's order is the ledger's, as far as this version.
  bool IsCertified(Term term, Version version) const;
  // Nothing if it is not known. Index 0 also stands for an empty block.
  std::optional<RequestId> RequestOf(Version version, std::uint32_t index) const;
  // For a member that does not know.
  OriginFacts FactsAbout(Version version) const;
  // What such facts show to this node, with no limit on memory.
  Origins Weigh(const OriginFacts& facts) const;

  // For the vote log: what was learned since the last call, or else everything.
  OriginFacts TakeUnlogged(bool everything);

 private:
  struct Known {
    Origin origin;
    bool logged = false;
  };
  using Key = std::pair<Version, Term>;

  const Origin* FirstCut(const Origin& origin) const;

  const std::size_t limit_bytes_;
  std::map<Key, Known> known_;
  std::size_t bytes_ = 0;
  Version first_unlogged_{UINT64_MAX};
  Fence fence_;
  std::map<std::uint64_t, Version> committed_by_era_;
  std::map<Term, Version> certified_;
  std::map<Term, Version> unlogged_certified_;
};

}  // namespace tallyfold
