#include "replica/voting/voter.h"

#include <algorithm>
#include <utility>

#include "protocol/era.h"
#include "protocol/lead.h"

namespace tallyfold::replica {
namespace {

CommitPoint VersionOf(const std::optional<Committed>& committed) {
  return committed ? CommitPoint(committed->header.version) : std::nullopt;
}

}  // namespace

Voter::Voter(Context& context, const Committer& committer, FenceKeeper& fences)
    : context_(context),
      committer_(committer),
      fences_(fences),
      log_(context.disk, context.options.engine.directory, context.genesis.LedgerHash()),
      boot_(wire::BootId{context.runtime.Random()}),
      permit_(context),
      pin_(context),
      writer_(context.runtime) {
  if (context.has_key()) writer_.Start("vote-log");
}

Result<VoteRecord> Voter::Recover(const Engine& stores) {
  TF_TRY(fences_.Load());
  VoteRecord recovered;
  TF_TRY(handovers_.Load());
  if (context_.has_key()) {
    TF_ASSIGN(recovered, log_.Recover(VersionOf(stores.committed())));
    const PublicKey key = context_.options.key->public_key();
    if (std::exchange(recovered.owner, key) != key && recovered.epoch > Epoch{0})
      recovered.blank = true;
    TF_TRY(pin_.Load(stores, recovered));
  }
  TF_TRY(permit_.Load());
  return recovered;
}

void Voter::Stop() {
  permit_.Stop();
  pin_.Stop();
  handovers_.Stop();
  writer_.Stop();
  remover_.reset();
}

void Voter::Open(VoteRecord recovered) {
  recovered.term = std::max(recovered.term, record_.term);
  if (recovered.epoch != record_.epoch) seats_ = {};
  context_.origins.Learn(std::exchange(recovered.origins, {}));
  seats_.Learn(std::exchange(recovered.seats, {}).List());
  record_ = std::move(recovered);
  FindBlocksThatCannotRun();
  permit_.Open();
  pin_.Open();
  handovers_.Open();
  if (blank() && !permit()) {
    // An operator who has emptied the whole disk needs no warning.
    context_.Log(
        committer_.committed() ? Severity::kWarning : Severity::kInfo,
        "its vote log is missing, damaged or old, so its disk is blank until it has healed");
  }
  open_ = true;
  must_write_ = context_.is_validator();
  RestAfter({});
  TrackCommitPoint();
  fences_.Open(&record_.committed);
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

bool Voter::SecureCommitPoint() {
  if (!context_.is_validator()) return true;
  TrackCommitPoint();
  if (secured_ < VersionOf(record_.committed) && !writing_) must_write_ = must_replace_ = true;
  const bool lowers_pin = pin_.saved().damage_stamp != pin().damage_stamp && !pin_failing();
  return !must_write_ && !writing_ && !lowers_pin;
}

void Voter::OnBulletin(const wire::Bulletin& bulletin) {
  if (!open_ || !context_.is_validator()) return;
  NoteStub();
  if (bulletin.term >= committer_.order().term) stub_ = bulletin.stub;
  if (bulletin.term == record_.term) repeat_claimant_.reset();
  if (bulletin.term == record_.term && std::exchange(heard_term_, bulletin.term) != bulletin.term &&
      promise_ && promise_->claim.term == bulletin.term) {
    RestAfter(context_.runtime.Now() - promise_->made_at);
  }

  const bool reminded = bulletin.is_reminder();
  const bool refused = bulletin.term < record_.term;
  if (!reminded && !refused && context_.runtime.Now() < told_at_ + context_.timing.heartbeat / 2) {
    return;
  }
  // No ballot may report more than a later answer will.
  TrackCommitPoint();
  wire::Ballot ballot;
  if (reminded && !refused && healed() && voting_term_ == record_.term) ballot.votes = votes_;
  if (committer_.certified() > bulletin.certified) ballot.certificate = *committer_.newest();
  SendBallot(bulletin.stub, std::move(ballot));
}

void Voter::Drive(bool may_vote, Version known) {
  may_vote_ = may_vote;
  if (!open_) return;
  ForgetGivenUp();
  TrackCommitPoint();
  const bool is_level =
      may_vote && (!context_.is_validator() || (!blank_on_disk_ && record_.voted.empty()));
  if (is_level || held() >= permit_.reached()) permit_.DropReached(context_.runtime.Now());
  if (!context_.is_validator() || !context_.has_key()) {
    // One that a change has removed will not write its log again.
    failure_ = {};
    return ForgetFailures();
  }
  // Without a sound pin it would be blank again after a crash.
  permit_.Drive(context_.runtime.Now(),
                {blank_on_disk_ || blank() || !pin_.is_sound(), held(), known,
                 fences_.durable() && !fences_.goes_back() ? heeded_ : Fence{}, record_.epoch,
                 has_entered() ? context_.view->floor() : Version{0}, KeepsPermit()});
  DriveClosing(context_.runtime.Now());
  DrivePin();

  wire::Ballot ballot;
  if (may_vote && healed() && takes_part() && committer_.order().term == record_.term) {
    QueueBlocks();
    if (!pin_.HoldsUpVotes(record_.term)) ballot.votes = SignVotes();
  }
  if (must_write_ && !writing_ && context_.runtime.Now() >= write_at_) StartWrite();
  if (stub_ && (!ballot.votes.empty() || told_committed_ != Report())) {
    SendBallot(*stub_, std::move(ballot));
  }
}

// The record that begins an era says how far the pin had got, so the pin waits for that record.
void Voter::DrivePin() {
  if (healed() && EraOf(secured_term_) != EraOf(record_.term)) {
    must_write_ = must_write_ || !writing_;
  } else if (healed() && committer_.committed()) {
    pin_.Set(secured_term_, *record_.committed);
  }
  pin_.Drive(context_.runtime.Now());
  if (pin_.is_sound() && record_.pinned_term == Term{0}) must_write_ = true;
}

void Voter::TrackCommitPoint() {
  gives_up_ = gives_up_ && committer_.committed();
  if (!committer_.committed() || gives_up_) return;
  record_.Commit(*committer_.committed());
  // A restored backup brings a certificate and no vote log. Blocks of an older term than that
  // certificate's are never followed, so a stub must not be left to hold one.
  if (committer_.newest()) RaiseTerm(committer_.newest()->term);
  std::erase_if(votes_, [this](const wire::Ballot::Signed& vote) {
    return vote.header.version <= record_.committed->header.version;
  });
}

bool Voter::HasLogged(const BlockId& id) const {
  return Find(id) != nullptr && record_.voted.at(id.version).term == voting_term_;
}

// A stub that lies can make the chain change within a term.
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
    if (queued_ > chain.base().version && context_.ChangeIn(*chain.At(queued_)->block)) return;
    if (!chain.At(Next(queued_))->is_admitted) return;
    const BlockPointer& block = chain.At(Next(queued_))->block;
    if (queued_ > chain.base().version && !HasLogged(wire::ParentOf(*block))) return;
    if (!committer_.KeepsHeritage(block->version)) return;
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
  frame.blank = record_.blank;
  frame.epoch = record_.epoch;
  frame.owner = record_.owner;
  if (replace) {
    frame = record_;
    frame.seats = seats_;
  }
  // A pin of this era may not have reached the disk, and needs no note once it has.
  if (EraOf(pin().term) < EraOf(record_.term)) {
    record_.pinned_term = pin().term;
    record_.pinned_version = pin().version;
  }
  if (pin_.is_sound()) record_.pinned_term = std::max(record_.pinned_term, Term{1});
  frame.pinned_term = record_.pinned_term;
  frame.pinned_version = record_.pinned_version;
  frame.origins = context_.origins.TakeUnlogged(replace);
  must_write_ = false;
  writing_ = true;

  const auto finish = [this, write = ++writes_started_, term = voting_term_, through = queued_,
                       holds = VersionOf(frame.committed), holds_term = frame.term,
                       blank = frame.blank](const Status& status, bool is_long) {
    writing_ = false;
    failure_ = status;
    must_replace_ = must_replace_ || is_long || !status.ok();
    if (!status.ok()) {
      must_write_ = true;
      const Timing& timing = context_.timing;
      write_at_ = context_.runtime.Now() +
                  (status.code() == Code::kDiskFull || status.code() == Code::kOverloaded
                       ? 2 * timing.heartbeat
                       : timing.Backoff(++failures_in_a_row_));
      return;
    }
    failures_in_a_row_ = 0;
    secured_ = std::max(secured_, holds);
    secured_term_ = holds_term;
    blank_on_disk_ = blank;
    if (health_ == Health::kSyncing && healing_write_ <= write) {
      health_ = Health::kHealed;
      keeps_seat_ = false;
    }
    if (term == voting_term_) logged_ = std::max(logged_, through);
    context_.EndStage(BlockStage::kLogged, logged_);
    if (promise_ && !promise_->durable && promise_->write <= write) {
      promise_->durable = true;
      SendGrant(promise_->claim);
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
    const bool is_gone = !status.ok() && log_.TakeLoss();
    context_.loop.Post([this, finish, status, is_long, is_gone] {
      if (is_gone) OnLogLost();
      finish(status, is_long);
    });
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

CommitPoint Voter::Report() const {
  if (!healed() || heard_term_ != record_.term) return std::nullopt;
  // What is acknowledged in a new era must not be open to the return of an old one.
  if (!fences_.durable()) return std::nullopt;
  const std::optional<Committed>& committed = committer_.committed();
  if (!committed) return std::nullopt;
  // Two eras may have certified it, and the pin takes the vote log's certificate.
  const bool is_logged = record_.committed && record_.committed->header == committed->header;
  const Term certified_in = TermOf(is_logged ? *record_.committed : *committed);
  return pin_.Covered(committed->header.version, certified_in);
}

std::vector<wire::Ballot::Signed> Voter::SignVotes() {
  std::vector<wire::Ballot::Signed> fresh;
  while (signed_ < std::min({logged_, committer_.order().followed, LastVotable(held())})) {
    const std::optional<Header>& header = committer_.chain().At(Next(signed_))->header;
    if (!header || !HasLogged(wire::IdOf(*header))) break;
    signed_ = header->version;
    fresh.push_back({*header, context_.options.key->Sign(VoteMessage(*header, voting_term_))});
    if (const std::optional<Time>& arrived = committer_.chain().At(signed_)->arrived) {
      fresh.back().held_us = (context_.runtime.Now() - *arrived) / std::chrono::microseconds(1);
    }
    votes_.push_back(fresh.back());
    ++context_.counters.votes_cast;
    context_.EndStage(BlockStage::kVoted, signed_);
  }
  return fresh;
}

void Voter::SendBallot(NodeId stub, wire::Ballot ballot) {
  if (superseded_ || !takes_part()) return;
  ballot.seat = seat_;
  ballot.term = record_.term;
  ballot.committed = Report();
  ballot.can_vote = CanVote();
  ballot.closed_for_healer = raised_for_healer_ == record_.term && heard_term_ < record_.term;
  if (committer_.order().term == record_.term) ballot.followed = committer_.order().followed;
  ballot.clock_ms = context_.options.wall_clock_ms();
  if (stub == stub_) {
    told_committed_ = ballot.committed;
    if (ballot.committed) context_.EndStage(BlockStage::kReported, *ballot.committed);
    told_at_ = context_.runtime.Now();
  }
  context_.messenger.Send(stub, std::move(ballot));
}

}  // namespace tallyfold::replica
