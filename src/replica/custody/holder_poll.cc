#include "replica/custody/holder_poll.h"

#include <utility>

namespace tallyfold::replica {

void HolderPoll::Begin(Time now) {
  // An answer counts if its question was sent after this time.
  asked_at_ = now - Duration(1);
  for (const NodeId member : census_.Members()) census_.Ask(member);
}

std::optional<HolderPoll::Answers> HolderPoll::Drive(Time now) {
  if (!asked_at_ || now < *asked_at_ + context_.timing.takeover) return std::nullopt;
  const Time asked_at = *std::exchange(asked_at_, std::nullopt);
  Answers answers;
  for (const NodeId member : census_.Members()) {
    const std::optional<Holding> answer = census_.AnswerSince(member, asked_at);
    if (answer && answer->IsSound()) answers.emplace(member, *answer->versions);
  }
  return answers;
}

}  // namespace tallyfold::replica
