// A voter's terms: its grants to stubs, and its answers to healers (A3, A8).

#include <algorithm>
#include <utility>

#include "merkle/sha256.h"
#include "protocol/era.h"
#include "protocol/warrant.h"
#include "replica/voting/voter.h"

namespace tallyfold::replica {
namespace {

// A start that cannot rejoin ends the stub's term. So after each rise of its term a validator
// rests, and keeps healers waiting: starts then share one change of term, and a crash loop leaves
// the ledger most of its time. The rest is this many times as long as the stub took from the grant
// to its bulletin. Until that bulletin it rests for as long as it hears a stub, which may be
// several trips away.
constexpr int kRestPerCampaign = 8;
Duration LeastRest(const Timing& timing) { return timing.takeover / 4; }
Duration LongestRest(const Timing& timing) { return 4 * timing.takeover; }
Duration StubSilence(const Timing& timing) { return 2 * timing.takeover; }

// Beyond the middle of an era. Claims without a pause would then take three days to end it.
constexpr Duration kTimePerLateTerm = std::chrono::milliseconds(32);
// No more time is saved up, or a term that had lasted three days would let one claim end the era.
constexpr Duration kLongestSaving = std::chrono::minutes(1);

}  // namespace

void Voter::RaiseTerm(Term term) {
  if (term > context_.view->floor_term()) term_is_unused_ = false;
  if (term <= record_.term) return;
  record_.term = term;
  raised_at_ = context_.runtime.Now();
  rest_until_ = raised_at_ + LeastRest(context_.timing);
}

void Voter::RestAfter(Duration campaign) {
  rest_until_ =
      context_.runtime.Now() + std::clamp(kRestPerCampaign * campaign, LeastRest(context_.timing),
                                          LongestRest(context_.timing));
}

// A stub that keeps claiming in vain shuts no healer out, since each claim closes a term too.
bool Voter::IsResting(Time now) const {
  const Timing& timing = context_.timing;
  const bool awaits_stub = heard_term_ != record_.term && now < raised_at_ + LongestRest(timing) &&
                           now < stub_heard_at_ + StubSilence(timing);
  return now < rest_until_ || awaits_stub;
}

void Voter::OnClaim(NodeId stub, const wire::Claim& claim) {
  if (!open_ || !context_.is_validator() || !context_.genesis.IsStub(stub)) return;
  NoteStub();
  if (!takes_part()) return ShowClosing(stub);
  // A stub would not know to leave out the grants of those that have not gone back.
  if (fences_.goes_back()) return;
  if (superseded_ || lacks_permitted_version()) return;
  const bool promised = promise_ && promise_->stub == stub && promise_->claim.term == claim.term;
  const Time now = context_.runtime.Now();
  if (!IsWithinReach(claim.term, now)) {
    // An era may have begun without this node. The stub will repeat its claim.
    const wire::Ask ask{.nonce = context_.runtime.Random(), .of_unhealed_too = true};
    context_.SendToOtherValidators(*context_.view, wire::Encode(ask, context_.epoch()));
  } else if (!claim.again && claim.term > record_.term) {
    if (promise_ && promise_->stub == stub && heard_term_ < promise_->claim.term) {
      repeat_claimant_ = stub;
    }
    RaiseTerm(claim.term);
    promise_ = {stub, claim, writes_started_ + 1, false, now};
    NoteClaimant(stub, now);
    must_write_ = true;
    ++context_.counters.terms_granted;
  } else if (promised &&
             (claim.again ? record_.term == claim.term : promise_->claim.nonce == claim.nonce)) {
    // The stub's second question, or else its first once more, because the grant went astray.
    NoteClaimant(stub, now);
    if (claim.again) confirmed_term_ = claim.term;
    if (promise_->durable) return SendGrant(claim);
    context_.messenger.Send(
        stub, wire::Grant{.nonce = claim.nonce, .term = record_.term, .is_syncing = true});
  } else {
    context_.messenger.Send(stub,
                            wire::Grant{.nonce = claim.nonce, .term = record_.term, .boot = boot_});
  }
}

// A new era may give up what the last one ordered, and after the last term none could follow.
bool Voter::IsWithinReach(Term term, Time now) const {
  const Term known = std::max(record_.term, peers_term_);
  if (term <= std::max(known, MiddleOfEra(known))) return true;
  const Term from = std::max(record_.term, MiddleOfEra(known));
  const Duration rested = std::min(now - std::max(raised_at_, started_at_), kLongestSaving);
  return std::cmp_less_equal(Number(term) - Number(from), rested / kTimePerLateTerm);
}

void Voter::NoteClaimant(NodeId stub, Time now) {
  if (stub != repeat_claimant_) {
    claimant_ = stub;
    claimed_at_ = now;
  } else if (stub == claimant_) {
    claimant_.reset();
  }
}

std::optional<NodeId> Voter::Claimant(Time now) const {
  const bool is_under_way = promise_ && promise_->claim.term == record_.term &&
                            heard_term_ != record_.term &&
                            now < claimed_at_ + StubSilence(context_.timing);
  return is_under_way ? claimant_ : std::nullopt;
}

std::optional<wire::Answer> Voter::OnAsk(const wire::Ask& ask) {
  if (superseded_ || !takes_part()) return std::nullopt;
  // A follower's answer counts towards nothing, but a healer may need its evidence.
  if (!context_.is_validator())
    return ask.wants_evidence ? std::optional(AnswerOf(ask)) : std::nullopt;
  if (!healed() && !ask.of_unhealed_too) return std::nullopt;
  // One that has not gone back must not heal before it can be told of the fence.
  if (fences_.goes_back() && ask.own && ask.own->version > fences_.fence().version)
    return std::nullopt;
  if (ask.raise_to) {
    if (ask.raise_to > record_.term && IsResting(context_.runtime.Now())) return std::nullopt;
    // This need not be synced. A restart changes the boot id, and then heals past the term.
    const bool ends_term = ask.raise_to > record_.term && heard_term_ == record_.term && stub_;
    RaiseTerm(*ask.raise_to);
    if (ends_term) {
      raised_for_healer_ = record_.term;
      SendBallot(*stub_, {});
    }
  }
  return AnswerOf(ask);
}

wire::Answer Voter::AnswerOf(const wire::Ask& ask) {
  TrackCommitPoint();
  wire::Answer answer{.nonce = ask.nonce,
                      .term = record_.term,
                      .boot = boot_,
                      .blank = blank(),
                      .founding = founding(),
                      .fence = fences_.told(),
                      .seat = seat_};
  answer.can_vote = CanVote();
  answer.term_is_unused = term_is_unused_;
  answer.reached = permit_.reached();
  if (ask.raise_to) answer.voted = ListVotes();
  if (ask.seating || ask.raise_to || ask.seats_mark.value_or(seats_.mark()) != seats_.mark()) {
    answer.seatings = seats_.List();
  }
  if (ask.seating && ask.raise_to) {
    const auto confirmed = confirmed_before_seat_.find(ask.seating->validator);
    answer.seat_came_late = confirmed != confirmed_before_seat_.end() &&
                            confirmed->second != Term{0} && confirmed->second >= ask.raise_to;
  }
  if (!record_.voted.empty()) answer.logged = record_.voted.rbegin()->first;
  if (!record_.committed) return answer;
  const Header& header = record_.committed->header;
  answer.committed = header.version;
  answer.logged = std::max(answer.logged, header.version);
  answer.pinned = Pinned(/*for_fresh_read=*/ask.seats_mark.has_value());
  answer.certified_in = TermOf(*record_.committed);
  // A reader is told only of a rival to its own commit point.
  const bool is_asked = ask.wants_evidence || (ask.own && ask.own->version == header.version);
  if (is_asked && header.version != Version{0} && header != ask.own) {
    answer.evidence = record_.committed;
  }
  return answer;
}

wire::Ticket Voter::TicketOf(Term term) const {
  std::string secret = "tallyfold-ticket-1";
  secret += context_.options.key->seed();
  PutFixed64(secret, static_cast<std::uint64_t>(boot_));
  PutFixed64(secret, Number(context_.epoch()));
  PutFixed64(secret, Number(term));
  const Hash hash = Sha256(secret);
  return wire::Ticket{Reader(hash.view()).ReadFixed64()};
}

void Voter::SendGrant(const wire::Claim& claim) {
  if (superseded_ || !takes_part()) return;
  wire::Grant grant{.nonce = claim.nonce,
                    .granted = true,
                    .term = record_.term,
                    .voted = ListVotes(),
                    .boot = boot_,
                    .blank = blank(),
                    .founding = founding(),
                    .fence = fences_.told(),
                    .seat = seat_,
                    .seatings = seats_.List(),
                    .clock_ms = context_.options.wall_clock_ms(),
                    .ticket = TicketOf(claim.term),
                    .can_vote = CanVote()};
  if (record_.committed && record_.committed->header.version != Version{0}) {
    Result<Confirmation> confirmation = DecodeConfirmation(record_.committed->certificate);
    // Without its certificate the commit point cannot be reported, and a grant must not hide it.
    if (!confirmation.ok()) return;
    if (grant.fence.Voids(confirmation->certificate) &&
        grant.fence.version == record_.committed->header.version) {
      grant.confirmed = record_.committed;
    } else {
      grant.certificate = std::move(confirmation->certificate);
    }
  }
  if (claim.again) {
    const wire::SecondRound round{claim.badge, context_.epoch(), claim.term, claim.roll};
    grant.signature =
        context_.options.key->Sign(wire::PledgeMessage(round, PledgeOf(context_.self(), grant)));
  }
  context_.messenger.Send(promise_->stub, grant);
}

// Up to release 0.4.1 validators logged such a block, though none could vote for it. It stays in
// the log, and a later release's rules may decode more.
void Voter::FindBlocksThatCannotRun() {
  if (context_.genesis.rules.number > kNewestRules) return;
  for (const auto& [version, vote] : record_.voted) {
    if (ExamineBlock(vote.block->transactions, context_.genesis.block_limit).decodes) continue;
    cannot_run_.insert(wire::IdOf(*vote.block));
    context_.Log(Severity::kWarning, "dropped version {}, which does not decode", Number(version));
  }
}

std::vector<wire::Voted> Voter::ListVotes() const {
  std::vector<wire::Voted> votes;
  votes.reserve(record_.voted.size());
  for (const auto& [version, vote] : record_.voted) {
    const Block& block = *vote.block;
    if (cannot_run_.contains(wire::IdOf(block))) continue;
    votes.push_back(
        {vote.term, wire::IdOf(block), block.parent, context_.ChangeIn(block).has_value()});
  }
  return votes;
}

}  // namespace tallyfold::replica
