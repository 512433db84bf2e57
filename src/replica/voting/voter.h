#pragma once

// A validator's promises. Each is durable in the vote log before anyone hears of it.
//
// - It votes for a version once the block is in the log under this term, and all 22 stores have
//   synced it. The two syncs overlap. Versions are logged in order from the commit point, so every
//   parent is committed or was voted for in the same term. No vote is further above the commit
//   point than lead.h allows (A2).
// - It logs from a stub only what the gate has admitted (A14).
// - It grants only a strictly higher term, and from then on logs no block of an older one (A3).
// - In a term it logs and signs one chain, which keeps what that term inherited, whatever the stub
//   says. It lets no stub begin an era (A15).
// - What it reports as committed never falls, whatever happens to the stores. It reports to a stub
//   only in its own term, and only once it has heard that term's bulletin (A6).
// - Until it has healed it neither votes, nor reports, nor answers a fresh read. It still grants
//   terms, and answers stubs and other healers (A8).
// - It logs every seat that it hears of. Once another process has taken its own, it answers nobody
//   (A12).
// - Once it has committed a change it takes no further part in the epoch (M3), and in the next only
//   once the handover is durable (M5). voter_epochs.cc has those rules.
// - It votes only once it has a pin, and in an era only once that holds the era or cannot be
//   written. It reports no commit that its pin lacks (A13).
//
// On a follower it keeps the term in memory, and reads the fence, and does nothing else.

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "protocol/seats.h"
#include "replica/commit/committer.h"
#include "replica/context.h"
#include "replica/voting/handover_keeper.h"
#include "replica/voting/permit_watch.h"
#include "replica/voting/pin_keeper.h"
#include "replica/voting/vote_log.h"

namespace tallyfold::replica {

// Runs on the replica's loop, and has a thread of its own for the log.
class Voter {
 public:
  Voter(Context& context, const Committer& committer, FenceKeeper& fences);

  // Blocks, and may run on any thread. Open then takes what it gives.
  Result<VoteRecord> Recover(const Engine& stores);
  void Open(VoteRecord recovered);
  bool open() const { return open_; }
  void Stop();

  Term term() const { return record_.term; }
  // The highest commit point that this node has ever had.
  const std::optional<Committed>& committed() const { return record_.committed; }
  BlockPointer Find(const BlockId& id) const;
  std::vector<BlockPointer> LoggedBlocks() const;

  FenceKeeper& fences() const { return fences_; }
  const Seats& seats() const { return seats_; }
  // Whether another process with this validator's key has taken over from this one.
  bool superseded() const { return superseded_; }
  // Whether a later seat than its own is known, so that it must heal again.
  bool outranked() const { return knows_seats() && seats_.IsSuperseded(context_.self(), seat_); }
  wire::BootId boot() const { return boot_; }
  bool healed() const { return health_ == Health::kHealed; }
  bool blank() const { return record_.blank && context_.is_validator(); }
  const std::optional<wire::Seat>& seat() const { return seat_; }
  bool CanVote() const { return may_vote_ && healed() && failure_.ok() && takes_part(); }
  // One that it has not used.
  std::optional<Permit> permit() const { return permit_.permit(); }
  const Status& permit_failure() const { return permit_.failure(); }
  const Pin& pin() const { return pin_.pin(); }
  bool pin_failing() const { return pin_.failing(); }
  // As in an answer.
  CommitPoint Pinned(bool for_fresh_read) const {
    return record_.committed ? pin_.Vouched(*record_.committed, for_fresh_read) : std::nullopt;
  }
  // A follower has had no need to, so it tries, and knows when it is next asked.
  bool CanWritePin();
  // What was given up earlier, while a permit goes back. Its own fence may lie beyond that.
  Fence earlier_fence() const {
    return permit() && permit()->goes_back ? permit()->fence : Fence{};
  }
  Version reached() const { return permit_.reached(); }
  bool founding() const { return blank() && permit() && permit()->founds(); }
  bool lacks_permitted_version() const { return permit() && permit()->version > held(); }
  // The genesis file stands for version 0, so every validator holds that.
  Version held() const { return committer_.chain().base().version; }

  // The node has moved to a later epoch, which DriveEntering will bring its disk into.
  void Leave();
  void DriveEntering(Time now);
  bool has_entered() const { return open_ && knows_seats() && holds_handover_; }
  // Whether its seats are numbered as the epoch's validators are.
  bool knows_seats() const { return record_.epoch == context_.epoch(); }
  // Whether it may start up in the epoch, and count in its quorums.
  bool takes_part() const { return absence() == Absence::kNone; }
  std::string DescribeAbsence() const;
  // The version at which it has durably closed the epoch.
  CommitPoint closed() const;
  bool MayClose(const Certificate& change) const;
  // Its closing, if it has one, is its only answer to any question.
  void ShowClosing(NodeId asker);

  void RaiseTerm(Term term);
  // It must come before anything else acts on a permit.
  void LearnFenceOfPermit();
  // Clears the blank mark, and begins an era. `highest` is the highest term that it has heard of.
  void UsePermit(Term highest);
  void BeginHealing();
  // For a second round that moves the quorum to `term`. It keeps the seat that it has, if any.
  wire::Seating TakeSeat(Term term, const std::map<NodeId, wire::Answer>& first);
  // From a validator or a stub.
  void LearnSeats(std::span<const wire::Seating> seatings);
  // Logs each block that is of a higher term than its own vote. It has healed once that is durable.
  void FinishHealing(const std::map<Version, VoteRecord::Voted>& adopted);
  // Returns true once the log holds the commit point, after which the marker may be discarded.
  bool SecureCommitPoint();
  // For stores that an operator discards because they were contradicted. It forgets their commit
  // point, in its pin too, and is blank. Returns false if a durable fence or a handover sees to
  // that.
  bool GiveUpHistory();
  bool gives_up() const { return gives_up_; }

  // A stub has shown that it runs, so it will soon take a term if it has none.
  void NoteStub() { stub_heard_at_ = context_.runtime.Now(); }
  void NoteTermOfPeer(Term term) { peers_term_ = std::max(peers_term_, term); }
  void OnClaim(NodeId stub, const wire::Claim& claim);
  // The stub that is still taking the term that this node granted it, if any. One that claims
  // twice in a row in vain may be dying each time. Until some term has begun it is not named, and a
  // rival whose claim it ends still is.
  std::optional<NodeId> Claimant(Time now) const;
  Time claimed_at() const { return claimed_at_; }
  // Nothing if the question is not one that this node may answer yet. The asker will repeat it.
  std::optional<wire::Answer> OnAsk(const wire::Ask& ask);
  wire::Answer AnswerOf(const wire::Ask& ask);
  // Tells the stub where this node stands, and repeats its votes if it is being reminded.
  void OnBulletin(const wire::Bulletin& bulletin);
  // `known` is the highest version that the ledger has been proved to have reached.
  void Drive(bool may_vote, Version known);

  // The last write's error, until a write succeeds.
  const Status& failure() const { return failure_; }
  std::size_t failures_in_a_row() const { return failures_in_a_row_; }
  void ForgetFailures() { failures_in_a_row_ = 0; }

 private:
  struct Promise {
    NodeId stub{};
    wire::Claim claim;
    std::uint64_t write = 0;  // The first write that holds it.
    bool durable = false;
    Time made_at;
  };
  enum class Health : std::uint8_t { kUnhealed, kSyncing, kHealed };

  enum class Absence : std::uint8_t {
    kNone,
    kEntering,
    kLacksKey,
    kLacksHandovers,
    kVoid,
    kEnding
  };

  Absence absence() const;
  // Whether its pin holds another handover than the one that it has been shown.
  bool PinsRival() const;
  bool SecureHandover(Time now);
  void EnterRecord();
  bool KeepsPermit() const;
  void DriveClosing(Time now);
  std::optional<Handover> ChangeToClose() const;

  // It writes the log afresh, as a blank disk, and heals again under a new boot id.
  void BecomeBlank();
  void OnLogLost();
  bool has_healed_with_seat() const { return healed() || keeps_seat_; }
  void KeepSeats(std::span<const wire::Seating> seatings);
  void DrivePin();
  void NoteClaimant(NodeId stub, Time now);
  void RestAfter(Duration campaign);
  // Whether healers must wait to raise its term.
  bool IsResting(Time now) const;
  bool IsVoid(const std::optional<Committed>& committed) const;
  void ForgetGivenUp();
  void ForgetCommitPoint();
  void TrackCommitPoint();
  void QueueBlocks();
  void StartWrite();
  void RemoveOldGenerations();  // Runs on the writer.
  bool IsWithinReach(Term term, Time now) const;
  wire::Ticket TicketOf(Term term) const;
  void SendGrant(const wire::Claim& claim);
  void FindBlocksThatCannotRun();
  // Whether it has logged this block in the term that it votes in.
  bool HasLogged(const BlockId& id) const;
  std::vector<wire::Voted> ListVotes() const;
  CommitPoint Report() const;

  std::vector<wire::Ballot::Signed> SignVotes();
  void SendBallot(NodeId stub, wire::Ballot ballot);

  Context& context_;
  const Committer& committer_;
  FenceKeeper& fences_;
  VoteLog log_;  // Only the writer uses it, once it is open.
  bool open_ = false;
  bool may_vote_ = false;  // As the lifecycle last said.

  VoteRecord record_;     // All that has been decided, whether or not it is durable yet.
  VoteRecord unwritten_;  // What the next write adds.
  bool must_write_ = false;
  bool must_replace_ = true;
  bool writing_ = false;
  std::uint64_t writes_started_ = 0;
  CommitPoint secured_;  // The commit point that the log holds durably.
  Term secured_term_{};
  Status failure_;
  std::size_t failures_in_a_row_ = 0;
  Time write_at_ = Time::min();

  std::set<BlockId> cannot_run_;  // Of those that it found in its log.
  Term peers_term_{};             // The highest that another validator has answered with.
  std::optional<Promise> promise_;
  std::optional<NodeId> claimant_;
  Time claimed_at_;                        // When that stub last asked about its claim.
  std::optional<NodeId> repeat_claimant_;  // Only the latest, so two stubs never contend unnamed.

  wire::BootId boot_;
  Seats seats_;
  std::optional<wire::Seat> seat_;
  std::uint64_t progress_before_seat_ = 0;        // The most that any of its first round had made.
  Term confirmed_term_{};                         // The last that it granted a second time.
  std::map<NodeId, Term> confirmed_before_seat_;  // The same, when it heard of each latest seat.
  bool superseded_ = false;
  Health health_ = Health::kUnhealed;
  std::uint64_t healing_write_ = 0;  // The first write that holds what it adopted.
  bool blank_on_disk_ = true;        // As far as this process has made sure.
  PermitWatch permit_;
  Fence heeded_;  // That of its permit, if that goes back.
  PinKeeper pin_;
  HandoverKeeper handovers_{context_};
  bool holds_handover_ =
      context_.epoch() == Epoch{0};  // Durably, of the epoch that the node is in.
  bool term_is_unused_ = false;      // As in an answer.
  bool keeps_seat_ = false;          // While it heals only because it has entered an epoch.
  std::optional<Header> closed_by_permit_;
  bool gives_up_ = false;  // From GiveUpHistory until the stores are empty.
  int closings_sent_ = 0;
  Time send_closing_at_ = Time::min();
  std::map<NodeId, Time> show_closing_at_;
  Time rest_until_ = Time::min();  // No healer raises the term before this.
  Time raised_at_ = Time::min();
  const Time started_at_ = context_.runtime.Now();
  Term raised_for_healer_{};  // The last time that this closed a term whose stub it had heard.
  Time stub_heard_at_ = Time::min();

  // How far this term's blocks have got: signed <= logged <= queued.
  Term voting_term_{};
  Version queued_{};
  Version logged_{};
  Version signed_{};
  std::vector<wire::Ballot::Signed> votes_;  // Of this term, above the commit point.

  std::optional<NodeId> stub_;  // Of the newest term that has sent a bulletin.
  Term heard_term_{};           // The last of its own terms whose bulletin it heard.
  CommitPoint told_committed_;
  Time told_at_ = Time::min();

  std::unique_ptr<Thread> remover_;  // Only the writer uses it.
  EventLoop writer_;
};

}  // namespace tallyfold::replica
