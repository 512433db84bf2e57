#pragma once

// One term of a stub: it orders again what it inherited, then cuts new blocks, turns votes into
// certificates, and reports what a quorum has committed.
//
// - It orders one block for each version, each on the one before.
// - It orders nothing after a valid change (M2). sequencer_changes.cc has those rules.
// - It stays within a window of the acknowledged version, which pushes overload back to clients.
//   Where links are the limit, the pacer narrows that window, and the blocks with it.
// - It ends when a validator refuses its term, or when it no longer hears a quorum. Halfway to
//   that, while too few of those that it hears can vote, or while it gives way to a faster one, it
//   appeals to the standbys.
// - No block takes too long to cross. Heartbeats queue behind it, so when ballots stop the stub
//   asks the validators by a message that passes blocks, and only their silence ends the term.

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>

#include "orderer/campaign.h"
#include "orderer/intake.h"
#include "orderer/muster.h"
#include "orderer/retriever.h"
#include "orderer/roster.h"
#include "orderer/stub_context.h"
#include "orderer/tally.h"
#include "orderer/yielder.h"
#include "protocol/repair_budget.h"
#include "protocol/window.h"

namespace tallyfold::orderer {

// The blocks that a stub had sent in shards, and not seen acknowledged, when its term ended.
struct Unfinished {
  Term term{};
  Time progressed_at;
  std::vector<BlockPointer> blocks;  // Oldest first.
};

// Runs on the stub's loop.
class Sequencer {
 public:
  Sequencer(StubContext& context, Yielder& yielder, Retriever& retriever, Inheritance inheritance,
            const Unfinished& unfinished);

  void OnBallot(NodeId from, const wire::Ballot& ballot);
  void OnAnswer(NodeId from, const wire::Answer& answer);
  void OnOffer(NodeId from, wire::Offer offer);
  void OnRecall(NodeId from, const wire::Recall& recall);
  void OnWant(NodeId from, const wire::Want& want);
  void OnTrace(NodeId from, const wire::Trace& trace);
  void OnMustered(NodeId from, const wire::Mustered& answer);
  void OnObjection(NodeId from, const wire::Objection& objection);
  void OnWantTick(const wire::WantTick& want);
  void OnWantWarrant(NodeId from) { context_.messenger.Send(from, first_bulletin_); }

  // Returns when it next needs to run.
  Time Drive(Time now);

  Term term() const { return term_; }
  // Whether a block that it ordered now could commit.
  bool ready() const { return ready_; }
  // Why the term has ended, if it has.
  const std::optional<std::string>& ended() const { return ended_; }
  // Whether a healer ended it, so that no other stub is to be expected.
  bool closed_for_healer() const { return closed_for_healer_; }
  // The inherited block that it ended so as to do without, if any.
  const std::optional<wire::BlockId>& avoided() const { return avoided_; }
  Unfinished ListUnfinished() const;

 private:
  struct Slot {
    BlockPointer block;
    std::uint64_t cost_bytes = 0;
    Time ordered_at;
    Tally tally;
    Origin origin;
    std::optional<Time> certified_at;
    std::map<NodeId, Time> supply_again_at;
    std::size_t bytes_under_way = 0;  // These two are for the pacer.
    std::vector<Duration> crossings;
    std::vector<Time> voted_at;  // Of each vote, as they came.
    bool is_coded = false;

    // The first that it was cut from, unless it is inherited.
    std::optional<RequestId> request() const {
      return origin.inherited_from ? std::nullopt : std::optional(origin.parts.front().request);
    }
  };

  Slot* SlotAt(Version version);
  Version certified() const {
    return certificate_ ? certificate_->header.version : inherited_version_;
  }
  // How long a quorum has not voted on the next block, once that is too long for a slow one.
  Duration StuckFor(Time now);
  bool WindowHasRoom(Time now);

  bool EndIfClosed(NodeId validator, Term its_term);
  void EndIfReturned(NodeId from, const Certificate& offered);
  void NoteClients(NodeId from);
  BlockPointer TakeForSupply(const wire::BlockId& id, NodeId asker, Time now);
  void Resume(const Unfinished& unfinished);
  // Returns the origins of the blocks that it has ordered, for the next bulletin.
  OriginFacts OrderWithoutSending(const Unfinished& unfinished);
  Intake::NewBlock AsInherited(BlockPointer block) const;
  void OrderInherited(Time now);
  void CutBlocks(Time now);
  void OrderEmptyBlock(Time now);
  bool EndsEpoch(const Block& block) const;
  void DriveChange(Time now);
  bool AnswerRepeatedBlock();
  void Order(const Intake::NewBlock& next, Time now);
  Slot& AddSlot(const Intake::NewBlock& next, Time now);
  Time NextCut() const;
  Duration BlockInterval() const;

  void CertifyHighest(Time now);
  void Publish(Certificate certificate, Time now);
  void Acknowledge(Time now);
  void LearnPace(Slot& slot, Time now);
  // The newest version whose clients have probably all had their answers.
  Version Answered(Time now);
  void Review(Time now);
  void WatchSpares(Time now);
  void AskIfSilent(Time now);

  // The validators that it sends each bulletin to.
  std::span<const NodeId> Fed() const;
  wire::Bytes Sign(wire::Bulletin bulletin);
  void Broadcast(wire::Bulletin bulletin, Time now);
  void BroadcastInShards(wire::Bulletin bulletin);
  std::vector<Certificate> Dissent();

  StubContext& context_;
  Yielder& yielder_;
  Retriever& retriever_;
  const Term term_;
  const Time began_;
  const std::size_t most_window_bytes_ = WindowBytesUnder(context_.genesis.block_limit);
  const Version inherited_version_;
  Version inherited_head_;
  Fence fence_;
  Roster roster_;
  RepairBudget repairs_{context_.timing, kSupplyBytes};
  Intake intake_;
  std::optional<Muster> muster_;  // For the first change that waits.
  bool ready_ = false;
  bool quorum_is_bare_ = false;
  std::optional<std::string> ended_;
  bool closed_for_healer_ = false;
  std::optional<wire::BlockId> avoided_;

  std::deque<Inheritance::Voted> inherited_;  // Not yet ordered again.
  Time offered_at_ = Time::min();
  Time progressed_at_;  // When it began, or last acknowledged a version.

  wire::BlockId head_;
  // The head that relayed bulletins name. They overtake shards, so it leaves out the blocks that
  // went in shards until those are certified.
  wire::BlockId relayed_head_ = head_;
  bool head_is_coded_ = false;
  std::deque<Slot> slots_;  // The newest blocks, up to the head.
  std::size_t slot_bytes_ = 0;
  std::size_t window_bytes_ = 0;         // Of those above the acknowledged version.
  std::uint64_t window_cost_bytes_ = 0;  // Of the same.
  std::optional<Certificate> certificate_;
  Version acknowledged_{};
  bool has_ballots_ = false;

  // Smoothed, from a block's cutting.
  Duration time_to_certify_{};
  Duration time_to_acknowledge_{};
  Duration wait_for_stragglers_{};  // From the usual share of the votes until a quorum's.

  wire::Bytes first_bulletin_;
  std::uint64_t serial_ = 0;
  Time cut_at_ = Time::min();
  Time heartbeat_at_ = Time::min();
  Time standbys_at_ = Time::min();
  Time ask_at_ = Time::min();
  Time review_at_;
};

}  // namespace tallyfold::orderer
