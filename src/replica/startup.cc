#include "replica/startup.h"

#include <algorithm>

namespace tallyfold::replica {
namespace {

wire::Ask AskOf(Context& context, const Committer& committer) {
  wire::Ask ask{.nonce = context.runtime.Random(), .wants_evidence = true};
  if (committer.committed()) ask.own = committer.committed()->header;
  return ask;
}

}  // namespace

wire::Answer AnswerOf(const wire::Ask& ask, const Voter& voter) {
  wire::Answer answer{.nonce = ask.nonce, .term = voter.term()};
  if (!voter.committed()) return answer;
  const Header& header = voter.committed()->header;
  answer.committed = header.version;
  if (ask.wants_evidence && header.version != Version{0} &&
      (!ask.own || (header.version >= ask.own->version && header != *ask.own))) {
    answer.evidence = voter.committed();
  }
  return answer;
}

Startup::Startup(Context& context, Committer& committer, Voter& voter)
    : context_(context),
      committer_(committer),
      voter_(voter),
      ask_(AskOf(context, committer)),
      canvass_(context.genesis, context.options.self, ask_, 2 * context.timing.retry,
               context.timing.takeover / 2) {
  canvass_.Add(context.options.self, AnswerOf(ask_, voter));
}

void Startup::Drive(Time now) {
  if (target_) return;
  if (heard() < context_.genesis.quorum()) return canvass_.Drive(context_.messenger, now);
  if (const std::optional<NodeId> liar = CheckEvidence()) {
    context_.Log(Severity::kWarning, "{} reported a commit point that it could not prove",
                 context_.genesis.Describe(*liar));
    return canvass_.Reject(*liar);
  }

  Term term{};
  target_ = Version{0};
  for (const auto& [validator, answer] : canvass_.replies()) {
    term = std::max(term, answer.term);
    target_ = std::max(target_, answer.committed);
  }
  voter_.Rejoin(term);
}

// Only the highest report is checked, since every lower one is either its ancestor or false.
std::optional<NodeId> Startup::CheckEvidence() {
  const auto& [validator, highest] =
      *std::ranges::max_element(canvass_.replies(), {}, [](const auto& reply) {
        return std::pair{reply.second.committed, reply.second.evidence.has_value()};
      });
  const Version own = ask_.own ? ask_.own->version : Version{0};
  if (!highest.evidence && highest.committed <= own) return std::nullopt;
  if (highest.evidence && highest.evidence->header.version == highest.committed &&
      committer_.AddCommitted(*highest.evidence)) {
    return std::nullopt;
  }
  return validator;
}

}  // namespace tallyfold::replica
