#pragma once

// A validator's promises. Each is durable in the vote log before anyone hears of it.
//
// - It votes for a version once the block is in the log under this term, and all 22 stores have
//   synced it. The two syncs overlap. Versions are logged in order from the commit point, so every
//   parent is committed or was voted for in the same term (A2).
// - It grants only a strictly higher term, and from then on logs no block of an older one (A3).
// - What it reports as committed never falls, whatever happens to the stores.
//
// On a follower it keeps the term in memory, and does nothing else.

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "replica/committer.h"
#include "replica/context.h"
#include "replica/vote_log.h"

namespace tallyfold::replica {

// Runs on the replica's loop, and has a thread of its own for the log.
class Voter {
 public:
  Voter(Context& context, const Committer& committer);

  // Blocks, and may run on any thread. Open then takes what it gives.
  Result<VoteRecord> Recover(CommitPoint marked) { return log_.Recover(marked); }
  void Open(VoteRecord recovered);
  bool open() const { return open_; }
  void Stop();

  Term term() const { return record_.term; }
  // The highest commit point that this node has ever had.
  const std::optional<Committed>& committed() const { return record_.committed; }
  BlockPointer Find(const BlockId& id) const;
  std::vector<BlockPointer> LoggedBlocks() const;

  void RaiseTerm(Term term) { record_.term = std::max(record_.term, term); }
  void MarkLost();
  // The log's files are no longer the ones at their paths. It writes them afresh.
  void OnLogLost();
  // Called with the highest term that a quorum has reported. A lost validator refuses that term,
  // which makes the stub take a new one.
  void Rejoin(Term reported);
  // Returns true once the log holds the commit point, after which the marker may be discarded.
  bool SecureCommitPoint();

  void OnClaim(NodeId stub, const wire::Claim& claim);
  // Tells the stub where this node stands, and repeats its votes if it is being reminded.
  void OnBulletin(const wire::Bulletin& bulletin);
  void Drive(bool may_vote);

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
  };

  void TrackCommitPoint();
  void QueueBlocks();
  void StartWrite();
  void RemoveOldGenerations();  // Runs on the writer.
  void SendGrant();
  std::vector<wire::Ballot::Signed> SignVotes();
  void SendBallot(NodeId stub, wire::Ballot ballot);

  Context& context_;
  const Committer& committer_;
  VoteLog log_;  // Only the writer uses it, once it is open.
  bool open_ = false;

  VoteRecord record_;     // All that has been decided, whether or not it is durable yet.
  VoteRecord unwritten_;  // What the next write adds.
  bool must_write_ = false;
  bool must_replace_ = true;
  bool writing_ = false;
  std::uint64_t writes_started_ = 0;
  CommitPoint secured_;  // The commit point that the log holds durably.
  Status failure_;
  std::size_t failures_in_a_row_ = 0;
  Time write_at_ = Time::min();

  std::optional<Promise> promise_;

  // How far this term's blocks have got: signed <= logged <= queued.
  Term voting_term_{};
  Version queued_{};
  Version logged_{};
  Version signed_{};
  std::vector<wire::Ballot::Signed> votes_;  // Of this term, above the commit point.

  std::optional<NodeId> stub_;  // Of the newest term that has sent a bulletin.
  CommitPoint told_committed_;
  Time told_at_ = Time::min();

  std::unique_ptr<Thread> remover_;  // Only the writer uses it.
  EventLoop writer_;
};

}  // namespace tallyfold::replica
