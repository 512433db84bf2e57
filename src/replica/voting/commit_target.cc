#include "replica/voting/commit_target.h"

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
  const EpochView& view = *context_.view;
  const bool is_below_floor = view.epoch() > Epoch{0} && highest.committed <= view.floor();
  const bool proved =
      is_below_floor || (highest.evidence ? highest.evidence->header.version == highest.committed &&
                                                committer_.AddCommitted(*highest.evidence)
                                          : highest.committed <= own);
  std::optional<NodeId> liar = proved ? std::nullopt : std::optional(sender);
  if (proved && highest.committed <= own) liar = CheckLower(own, answers);
  if (liar) {
    context_.Log(Severity::kWarning, "{} reported a commit point that it could not prove",
                 context_.genesis.Describe(*liar));
    return liar;
  }
  for (const auto& [member, answer] : answers) term_ = std::max(term_, answer.term);
  if (highest.committed > version_) certified_in_ = highest.certified_in;
  version_ = std::max({version_, highest.committed, CommitPoint(view.floor())});
  if (version_ == view.floor()) certified_in_ = view.floor_term();
  return std::nullopt;
}

// Being ahead is no proof of being on the same history, unless more validators are there too
// than may be lost.
std::optional<NodeId> CommitTarget::CheckLower(Version own,
                                               const std::map<NodeId, wire::Answer>& answers) {
  const std::size_t beside = std::ranges::count_if(answers, [own](const auto& answer) {
    return answer.second.committed == own && !answer.second.evidence;
  });
  if (beside >= context_.genesis.over_a_third()) return std::nullopt;
  const auto lower = [own](const auto& answer) {
    const std::optional<Committed>& evidence = answer.second.evidence;
    return evidence && evidence->header.version < own ? evidence->header.version : Version{0};
  };
  const auto& highest = *std::ranges::max_element(answers, {}, lower);
  if (lower(highest) <= context_.view->floor() ||
      committer_.AddAncestor(*highest.second.evidence)) {
    return std::nullopt;
  }
  return highest.first;
}

bool CommitTarget::DropIfVoid() {
  // Healing again also ends the term of a stub that began from such a certificate.
  const bool has_disowned =
      std::exchange(disownings_, committer_.disownings()) != committer_.disownings();
  if (!has_disowned && (!version_ || !committer_.fence().Voids(*version_, certified_in_)))
    return false;
  version_.reset();
  return true;
}

bool CommitTarget::reached() const {
  return version_ && committer_.committed() && committer_.committed()->header.version >= *version_;
}

}  // namespace tallyfold::replica
