#include "replica/commit_target.h"

#include <algorithm>
#include <utility>

namespace tallyfold::replica {

wire::Ask CommitTarget::NewAsk() {
  wire::Ask ask{.nonce = context_.runtime.Random(), .wants_evidence = true};
  if (committer_.committed()) ask.own = committer_.committed()->header;
  return ask;
}

// Only the highest report is checked, since every lower one is either its ancestor or false.
std::optional<NodeId> CommitTarget::Raise(const wire::Ask& ask,
                                          const std::map<NodeId, wire::Answer>& answers) {
  const auto& [sender, highest] = *std::ranges::max_element(answers, {}, [](const auto& answer) {
    return std::pair{answer.second.committed, answer.second.evidence.has_value()};
  });
  const Version own = ask.own ? ask.own->version : Version{0};
  const bool proved = highest.evidence ? highest.evidence->header.version == highest.committed &&
                                             committer_.AddCommitted(*highest.evidence)
                                       : highest.committed <= own;
  if (!proved) {
    context_.Log(Severity::kWarning, "{} reported a commit point that it could not prove",
                 context_.genesis.Describe(sender));
    return sender;
  }
  version_ = std::max({version_, highest.committed, CommitPoint(Version{0})});
  return std::nullopt;
}

bool CommitTarget::reached() const {
  return version_ && committer_.committed() && committer_.committed()->header.version >= *version_;
}

}  // namespace tallyfold::replica
