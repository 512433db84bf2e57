#pragma once

// Follows the stub and the certificates, feeds the pipeline, and decides what to commit.
//
// - A version commits only when a checked certificate confirms the header computed here (A4).
// - A certificate for the same block with another header, or the votes of more than a third, or a
//   certificate against a committed version, gives a verdict: the node must halt.
// - What a fence voids is ignored, and a commit point that it voids gives a verdict too (A11).
// - So it is with a handover, whose certificate is the only one of an earlier epoch to count (M4).
// - A different block, certified or of a later term, only replaces uncommitted work.
// - Nothing runs until the gate has admitted it (A14).
// - One marker is written at a time, for the highest version that is ready. So under backlog most
//   certificates are never checked.

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "replica/commit/block_gate.h"
#include "replica/commit/chain.h"
#include "replica/commit/fence_keeper.h"
#include "replica/commit/pipeline.h"
#include "replica/commit/warrant_keeper.h"
#include "replica/context.h"
#include "sync/source.h"

namespace tallyfold::replica {

// Runs on the replica's loop.
class Committer {
 public:
  // A header, with its own certificate or its path in a later version's accumulator.
  struct Proof {
    Header header;
    std::shared_ptr<const Certificate> certificate;
    std::vector<Hash> path;
    bool checked = false;
  };

  // `is_logged` says whether the vote log holds a block.
  Committer(Context& context, FenceKeeper& fences, std::function<bool(const BlockId&)> is_logged);

  // Takes the engine's commit point, which recovery or a restore may have moved.
  void Adopt(std::optional<Committed> committed);
  // Takes the record of the validators that the state holds at that commit point.
  void NoteMembers(const MemberRecord& record);
  void Enter();
  // Starts a pipeline on a live engine, whose commit point has been adopted.
  void Attach(Engine& engine);
  // The caller destroys the pipeline, off the loop, and then aborts the engine.
  std::shared_ptr<Pipeline> Detach();
  bool attached() const { return pipeline_ != nullptr; }

  void OnBulletin(const wire::Bulletin& bulletin, Term lowest_term);
  void OnAnswer(NodeId validator, const wire::Answer& answer);
  // For a header that more than a third are said to have signed.
  void CompareWithVotes(const Certificate& votes);
  void AddBlock(BlockPointer block);
  // For a certificate from anyone but a stub. Returns false if it is forged.
  bool AddCertificate(Certificate certificate);
  bool AddCommitted(const Committed& committed);
  // The same for the commit point of a quorum that is behind this node, which must prove that the
  // version is its own too before it serves.
  bool AddAncestor(const Committed& committed);
  // Blocks that have been proved against an anchor.
  void AddHistory(const HistoryBatch& batch, const Proof& anchor);

  // Blocks of a term below `lowest_term` are followed only once they are certified.
  void Drive(Term lowest_term);

  // A certified version below the commit point, whose own header Resolve is waiting for.
  std::optional<Version> doubted() const;
  bool owes_proof() const { return owes_proof_; }
  // Whether a later era is going on from below the commit point, which it may give up.
  bool is_passed_over() const;
  void Resolve(const Header& own);

  Fence fence() const { return fences_.fence(); }
  bool IsVoid(const Proof& proof) const;
  // The next epoch's record, if the commit point is the change that ends this one.
  const std::optional<MemberRecord>& ending() const { return ending_; }
  const Chain& chain() const { return chain_; }
  BlockGate& gate() { return gate_; }
  const BlockGate& gate() const { return gate_; }
  WarrantKeeper& warrants() { return warrants_; }
  // Whether the chain keeps what the term that it follows inherited, as far as a vote for this
  // version depends on that (A15).
  bool KeepsHeritage(Version version) const;
  const std::optional<Committed>& committed() const { return committed_; }
  // How often Adopt has moved the commit point. Each time, it may have moved to another history.
  std::uint64_t jumps() const { return jumps_; }
  // Whether the marker holds the committed version's own certificate.
  bool directly_certified() const { return directly_certified_; }
  // The newest certificate, which may be unchecked. Null before the first.
  const std::shared_ptr<const Certificate>& newest() const { return newest_; }
  Version certified() const { return newest_ ? newest_->header.version : Version{0}; }
  // The highest version that is proved. It lies beyond the newest certificate where its own proof
  // is the certificate of a later version that was given up (A11).
  Version proved() const { return proofs_.empty() ? certified() : proofs_.rbegin()->first; }
  // Its proof, for fetching history. Empty if that is forged, or the version is committed.
  std::optional<Proof> CheckedAnchor();

  struct Order {
    Term term{};
    BlockId head;
    Version followed{};  // The chain is this term's up to here.
    Version certified{};
  };
  const Order& order() const { return order_; }
  void ForgetOrder();
  // The block that must arrive before the chain can grow.
  const std::optional<BlockId>& missing() const { return missing_; }
  // Whether a certificate covers one of the chain's blocks. Until one does, nothing can commit, so
  // even a full chain must grow.
  bool CanDrain() const;
  // Whether a block that must go through the pipeline alone is in it, and may soon commit.
  bool HoldsDearBlock() const;
  const LatencyHistogram& latency() const { return latency_; }

  // What the lifecycle must act on. Detach clears the last three.
  std::optional<HaltRecord> TakeVerdict() { return std::exchange(verdict_, std::nullopt); }
  const Status& failure() const { return failure_; }
  bool outdated() const { return outdated_; }  // The pipeline holds blocks that were replaced.
  bool has_synced() const { return synced_ > chain_.base().version; }

  // Of the commit points that members have proved to it, the one with the latest certificate.
  struct Reported {
    Version committed{};
    Version certified{};
  };
  Reported reported() const { return reported_; }
  // Gives up the certificates beyond its blocks, but not that one if a later one is known. Each is
  // ignored until its block comes, or a member shows it as that of its own commit point.
  void DisownNewest();
  // Whether the last stub that it heard stands on a certificate that it has given up.
  bool IsOrderDisowned() const;
  // Has the node heal again, as giving a certificate up does.
  void DisownOrder() { ++disownings_; }
  std::uint64_t disownings() const { return disownings_; }

 private:
  struct Report {
    Term term{};
    Version committed{};
  };

  void MoveTo(std::optional<Committed> committed);
  void AddProof(Proof proof);
  void DropSpareProof();
  bool Check(Proof& proof);
  void CompareWithCommitted(Proof proof);
  void Compare(const Header& own, Proof& proof);
  void ForgetDoubt();
  bool IsOfEarlierEra(const Certificate& other) const;
  void ApplyFence();
  void ConvictIfGivenUp();
  void FindNewestAgain();
  // Unlike the chain, it checks the certificate, and drops one that is forged.
  bool IsCertified(Version version);
  void Convict(HaltReason reason, const Header& own, const Header& signed_header,
               const Certificate& others);

  void NoteReplacements(const Chain::Reached& reached);
  void FollowCertificate();
  void FollowStub(const BlockId& head);
  bool IsDear(const BlockCost& cost) const;
  void FeedPipeline();
  void CommitHighestReady();
  void OnSynced(AppliedBlock applied);
  void OnCommitted(const Committed& committed);

  Context& context_;
  FenceKeeper& fences_;
  KeyTables key_tables_;
  WarrantKeeper warrants_{context_, key_tables_};
  Fence applied_;
  Chain chain_;
  BlockGate gate_{context_};
  const BlockGate::Excuses excuses_;
  std::optional<Committed> committed_;
  std::optional<MemberRecord> ending_;
  std::uint64_t jumps_ = 0;
  bool directly_certified_ = true;
  std::map<Version, Proof> proofs_;  // Above the commit point.
  std::shared_ptr<const Certificate> newest_;
  std::optional<Proof> doubt_;
  bool owes_proof_ = false;
  Order order_;
  std::map<NodeId, Report> reports_;  // From each validator's last answer.
  std::optional<BlockId> missing_;
  std::vector<Header> disowned_;
  std::uint64_t disownings_ = 0;
  Reported reported_;
  LatencyHistogram latency_;

  std::shared_ptr<Pipeline> pipeline_;
  std::uint64_t pipelines_ = 0;  // Tells the current pipeline's reports from an earlier one's.
  Version pushed_{};
  std::map<Version, BlockCost> costs_;  // Of the uncommitted blocks that were pushed.
  Version synced_{};
  Version marking_{};

  std::optional<HaltRecord> verdict_;
  Status failure_;
  bool outdated_ = false;
};

}  // namespace tallyfold::replica
