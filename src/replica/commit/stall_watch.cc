#include "replica/commit/stall_watch.h"

#include <algorithm>
#include <utility>

namespace tallyfold::replica {
namespace {

// These count takeover times. A standby replaces a stub within the first, and the largest block
// commits within the second.
constexpr int kSilence = 3;
constexpr int kStandstill = 10;
// A stub that works asks for a standby itself, in half this time, if its block gets no certificate.
constexpr int kLongestUncertified = 120;
constexpr int kMostDoublings = 8;
// An offer may be crossing a link of 10 KB/s.
constexpr Duration kTimePerOfferedByte = std::chrono::microseconds(100);

}  // namespace

StallWatch::StallWatch(Context& context, Census& census, const Committer& committer,
                       const Relay& relay, const Voter& voter)
    : context_(context),
      census_(census),
      committer_(committer),
      relay_(relay),
      voter_(voter),
      moved_at_(context.runtime.Now()) {}

void StallWatch::Drive(Time now, bool serving, std::optional<std::size_t> unplaced_bytes) {
  const bool awaits_placement = unplaced_bytes.has_value();
  const Duration takeover = context_.timing.takeover;
  const Version committed = committer_.chain().base().version;
  if (std::exchange(committed_, committed) != committed || !serving) {
    moved_at_ = now;
    complained_of_ = {};
    terms_in_vain_ = 0;
  }
  if (const Term term = committer_.order().term; std::exchange(term_, term) != term) {
    term_began_at_ = now;
    if (std::exchange(complained_of_, {}) != Term{0}) ++terms_in_vain_;
  }
  if (committer_.order().head.version <= committed && !awaits_placement) {
    moved_at_ = std::max(moved_at_, relay_.ready_at());
  }
  const Time silent_from = relay_.heard_at() + kSilence * takeover;
  const Time stalled_from = std::min(silent_from, moved_at_ + kStandstill * takeover);

  // It asks a little ahead, so that the first report already has the cause.
  if (serving && now >= stalled_from - takeover && now >= ask_at_) {
    ask_at_ = now + takeover;
    for (const NodeId member : census_.Members()) {
      if (context_.genesis.IsValidator(member)) census_.Ask(member);
    }
  }
  if (!serving || now < stalled_from) {
    if (stall_ && serving) context_.Log(Severity::kInfo, "the ledger goes on");
    stall_.reset();
  } else if (!stall_ || now >= diagnose_at_) {
    diagnose_at_ = now + context_.timing.heartbeat;
    Stall stall = Diagnose(now, /*hears_stub=*/now < silent_from, awaits_placement);
    if (!stall_ || stall_->cause != stall.cause) {
      context_.Log(Severity::kWarning, "stalled: {}", stall.message);
    }
    stall_ = std::move(stall);
    if (stall_->cause == Stall::Cause::kNoCommits) Complain(now, unplaced_bytes);
  }
}

void StallWatch::Complain(Time now, std::optional<std::size_t> unplaced_bytes) {
  const Duration takeover = context_.timing.takeover;
  const Version next = Next(committed_);
  const bool is_named = committer_.order().head.version >= next;
  if (now < complain_at_ || (is_named ? !context_.is_validator() : !unplaced_bytes)) return;
  Duration patience = kStandstill * takeover;
  if (!is_named) {
    patience += kTimePerOfferedByte * *unplaced_bytes;
  } else if (committer_.order().followed < next || committer_.KeepsHeritage(next)) {
    patience = kLongestUncertified * takeover;
  }
  patience *= 1 << std::min(terms_in_vain_, kMostDoublings);
  if (now < std::max(moved_at_, term_began_at_) + patience) return;
  complain_at_ = now + takeover;
  complained_of_ = term_;
  for (const NodeId stub : context_.genesis.ListedStubs()) {
    context_.messenger.Send(stub, wire::Complaint{term_, committed_});
  }
}

Stall StallWatch::Diagnose(Time now, bool hears_stub, bool awaits_placement) const {
  const Genesis& genesis = context_.genesis;
  std::size_t answering = context_.is_validator() ? 1 : 0;
  std::size_t serving = answering;
  for (std::size_t i = 0; i < genesis.validators.size(); ++i) {
    const std::optional<Holding> answer =
        census_.AnswerSince(Genesis::Validator(i), now - kSilence * context_.timing.takeover);
    if (answer) ++answering;
    if (answer && answer->serving) ++serving;
  }
  const auto too_few = [&](std::size_t count, std::string_view what) {
    return Stall{Stall::Cause::kNoQuorum,
                 fmt::format("only {} of the {} validators {}, and commits need {}", count,
                             genesis.validators.size(), what, genesis.quorum())};
  };
  if (answering < genesis.quorum()) return too_few(answering, "can be reached from this node");
  if (!voter_.takes_part()) return {Stall::Cause::kNoCommits, voter_.DescribeAbsence()};
  if (voter_.pin_failing()) {
    return {Stall::Cause::kNoCommits,
            "it cannot write its pin, which must hold a commit before that is acknowledged"};
  }
  if (serving < genesis.quorum()) return too_few(serving, "are serving");
  if (!hears_stub) {
    const auto unlisted = context_.messenger.unlisted_stub();
    if (unlisted && now < unlisted->heard + kSilence * context_.timing.takeover) {
      return {Stall::Cause::kUnlistedStub, unlisted->description};
    }
    return {Stall::Cause::kNoStub, "it hears no ordering stub"};
  }
  if (committer_.order().head.version <= committed_) {
    if (awaits_placement && relay_.ready_at() > now - kSilence * context_.timing.takeover) {
      return {Stall::Cause::kNoCommits, "the ordering stub does not order this node's submissions"};
    }
    return {Stall::Cause::kNoCommits,
            "the ordering stub hears too few validators that can vote, or lacks a block that it "
            "must order again"};
  }
  if (std::optional<std::string> refusal = committer_.gate().DescribeRefusal(Next(committed_)))
    return {Stall::Cause::kNoCommits, *std::move(refusal)};
  return {Stall::Cause::kNoCommits,
          fmt::format("version {} is ordered, and has not committed", Number(Next(committed_)))};
}

}  // namespace tallyfold::replica
