#include "replica/voter.h"

#include <algorithm>
#include <utility>

namespace tallyfold::replica {
namespace {

CommitPoint VersionOf(const std::optional<Committed>& committed) {
  return committed ? CommitPoint(committed->header.version) : std::nullopt;
}

}  // namespace

Voter::Voter(Context& context, const Committer& committer)
    : context_(context),
      committer_(committer),
      log_(context.disk, context.options.engine.directory, context.genesis.LedgerHash()),
      writer_(context.runtime) {
  if (context.is_validator()) writer_.Start("vote-log");
}

void Voter::Stop() {
  writer_.Stop();
  remover_.reset();
}

void Voter::Open(VoteRecord recovered) {
  recovered.term = std::max(recovered.term, record_.term);
  context_.origins.Learn(std::exchange(recovered.origins, {}));
  record_ = std::move(recovered);
  open_ = true;
  must_write_ = context_.is_validator();
  TrackCommitPoint();
}

BlockPointer Voter::Find(const BlockId& id) const {
  const auto vote = record_.voted.find(id.version);
  if (vote == record_.voted.end() || vote->second.block->hash != id.hash) return nullptr;
  return vote->second.block;
}

std::vector<BlockPointer> Voter::LoggedBlocks() const {
  std::vector<BlockPointer> blocks;
  blocks.reserve(record_.voted.size());
  for (const auto& [version, vote] : record_.voted) blocks.push_back(vote.block);
  return blocks;
}

void Voter::MarkLost() { record_.lost = must_write_ = context_.is_validator(); }

void Voter::OnLogLost() { must_write_ = must_replace_ = context_.is_validator(); }

void Voter::Rejoin(Term reported) {
  if (!record_.lost) return;
  RaiseTerm(reported);
  if (record_.term != Term{0}) record_.term = Next(record_.term);
  record_.lost = false;
  must_write_ = true;
}

bool Voter::SecureCommitPoint() {
  if (!context_.is_validator()) return true;
  TrackCommitPoint();
  if (secured_ < VersionOf(record_.committed) && !writing_) must_write_ = must_replace_ = true;
  return !must_write_ && !writing_;
}

void Voter::OnClaim(NodeId stub, const wire::Claim& claim) {
  if (!open_ || !context_.is_validator() || !context_.genesis.IsStub(stub)) return;
  if (claim.term > record_.term) {
    record_.term = claim.term;
    promise_ = {stub, claim, writes_started_ + 1};
    must_write_ = true;
    ++context_.counters.terms_granted;
  } else if (promise_ && promise_->stub == stub && promise_->claim.nonce == claim.nonce) {
    // The same claim again, so the grant was lost on its way.
    if (promise_->durable) SendGrant();
  } else {
    context_.messenger.Send(stub, wire::Grant{.nonce = claim.nonce, .term = record_.term});
  }
}

void Voter::OnBulletin(const wire::Bulletin& bulletin) {
  if (!open_ || !context_.is_validator()) return;
  if (bulletin.term >= committer_.order().term) stub_ = bulletin.stub;

  const bool reminded = bulletin.route.empty();
  const bool refused = bulletin.term < record_.term;
  if (!reminded && !refused && context_.runtime.Now() < told_at_ + context_.timing.heartbeat / 2) {
    return;
  }
  // No ballot may report more than a later answer will.
  TrackCommitPoint();
  wire::Ballot ballot;
  if (reminded && !refused && voting_term_ == record_.term) ballot.votes = votes_;
  if (committer_.certified() > bulletin.certified) ballot.certificate = *committer_.newest();
  SendBallot(bulletin.stub, std::move(ballot));
}

void Voter::Drive(bool may_vote) {
  if (!open_) return;
  TrackCommitPoint();
  if (!context_.is_validator()) return;

  wire::Ballot ballot;
  if (may_vote && !record_.lost && committer_.order().term == record_.term) {
    QueueBlocks();
    ballot.votes = SignVotes();
  }
  if (must_write_ && !writing_ && context_.runtime.Now() >= write_at_) StartWrite();
  if (stub_ && (!ballot.votes.empty() || told_committed_ != VersionOf(committer_.committed()))) {
    SendBallot(*stub_, std::move(ballot));
  }
}

void Voter::TrackCommitPoint() {
  if (!committer_.committed()) return;
  record_.Commit(*committer_.committed());
  // A restored backup brings a certificate and no vote log. Blocks of an older term than that
  // certificate's are never followed, so a stub must not be left to hold one.
  if (committer_.newest()) RaiseTerm(committer_.newest()->term);
  std::erase_if(votes_, [this](const wire::Ballot::Signed& vote) {
    return vote.header.version <= record_.committed->header.version;
  });
}

void Voter::QueueBlocks() {
  if (voting_term_ != record_.term) {
    voting_term_ = record_.term;
    queued_ = logged_ = signed_ = Version{0};
    votes_.clear();
  }
  const Chain& chain = committer_.chain();
  for (Version* const mark : {&queued_, &logged_, &signed_}) {
    *mark = std::max(*mark, chain.base().version);
  }
  while (queued_ < committer_.order().followed) {
    const BlockPointer& block = chain.At(Next(queued_))->block;
    VoteRecord::Voted& vote = record_.voted[block->version];
    if (vote.term == voting_term_ && vote.block->hash != block->hash) return;
    unwritten_.voted[block->version] = vote = {voting_term_, block};
    queued_ = block->version;
    must_write_ = true;
  }
}

void Voter::StartWrite() {
  const bool replace = std::exchange(must_replace_, false);
  VoteRecord frame = std::exchange(unwritten_, {});
  frame.term = record_.term;
  frame.lost = record_.lost;
  if (replace) frame = record_;
  frame.origins = context_.origins.TakeUnlogged(replace);
  must_write_ = false;
  writing_ = true;

  const auto finish = [this, write = ++writes_started_, term = voting_term_, through = queued_,
                       holds = VersionOf(frame.committed)](const Status& status, bool is_long) {
    writing_ = false;
    failure_ = status;
    must_replace_ = must_replace_ || is_long || !status.ok();
    if (!status.ok()) {
      must_write_ = true;
      const Timing& timing = context_.timing;
      write_at_ = context_.runtime.Now() + (status.code() == Code::kDiskFull
                                                ? 2 * timing.heartbeat
                                                : timing.Backoff(++failures_in_a_row_));
      return;
    }
    failures_in_a_row_ = 0;
    secured_ = std::max(secured_, holds);
    if (term == voting_term_) logged_ = std::max(logged_, through);
    if (promise_ && !promise_->durable && promise_->write <= write) {
      promise_->durable = true;
      SendGrant();
    }
  };
  // Validators trim at different times, so that a quorum never pauses for it together.
  const std::uint64_t usual_bytes =
      context_.options.vote_log_bytes.value_or(context_.MemoryShare(16, 1 << 20, 256 << 20));
  const std::uint64_t limit_bytes = usual_bytes - context_.runtime.Random() % (usual_bytes / 2 + 1);
  writer_.Post([this, replace, limit_bytes, finish, frame = std::move(frame)] {
    const Status status =
        (replace ? log_.Replace(frame) : log_.Append(frame)).During("writing the vote log");
    const bool is_long = log_.appended_bytes() > limit_bytes;
    context_.loop.Post([finish, status, is_long] { finish(status, is_long); });
    if (replace && status.ok()) RemoveOldGenerations();
  });
}

// Removing a large file can take tens of milliseconds, which no vote should wait for.
void Voter::RemoveOldGenerations() {
  remover_.reset();
  remover_ = context_.runtime.Spawn("vote-log-trim", [this, current = log_.generation()] {
    if (const Status removed = log_.RemoveBelow(current); !removed.ok()) {
      context_.Log(Severity::kWarning, "trimming the vote log: {}", removed.message());
    }
  });
}

void Voter::SendGrant() {
  wire::Grant grant{.nonce = promise_->claim.nonce, .granted = true, .term = record_.term};
  if (record_.committed && record_.committed->header.version != Version{0}) {
    Result<Confirmation> confirmation = DecodeConfirmation(record_.committed->certificate);
    // Without its certificate the commit point cannot be reported, and a grant must not hide it.
    if (!confirmation.ok()) return;
    grant.certificate = std::move(confirmation->certificate);
  }
  for (const auto& [version, vote] : record_.voted) {
    grant.voted.push_back({vote.term, wire::IdOf(*vote.block), vote.block->parent});
  }
  context_.messenger.Send(promise_->stub, grant);
}

std::vector<wire::Ballot::Signed> Voter::SignVotes() {
  std::vector<wire::Ballot::Signed> fresh;
  while (signed_ < std::min(logged_, committer_.order().followed)) {
    const std::optional<Header>& header = committer_.chain().At(Next(signed_))->header;
    if (!header) break;
    signed_ = header->version;
    fresh.push_back({*header, context_.options.key->Sign(VoteMessage(*header, voting_term_))});
    votes_.push_back(fresh.back());
    ++context_.counters.votes_cast;
  }
  return fresh;
}

void Voter::SendBallot(NodeId stub, wire::Ballot ballot) {
  ballot.term = record_.term;
  ballot.committed = VersionOf(committer_.committed());
  if (stub == stub_) {
    told_committed_ = ballot.committed;
    told_at_ = context_.runtime.Now();
  }
  context_.messenger.Send(stub, std::move(ballot));
}

}  // namespace tallyfold::replica
