#pragma once

// The offers of one term, from their arrival until their replicas know where they went.

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "orderer/originals.h"
#include "orderer/stub_context.h"

namespace tallyfold::orderer {

// Runs on the stub's loop.
class Intake {
 public:
  Intake(StubContext& context, Term term) : context_(context), term_(term) {}

  // Takes only the next offer of its stream, and only while there is room. The replica sends the
  // others again when it has recalled. An offer that is over the network's limit is refused, and so
  // is one of an earlier era, which its sender may have given up, or one that may use an orphan
  // hold.
  void OnOffer(NodeId from, wire::Offer offer);
  void OnRecall(NodeId from, const wire::Recall& recall);

  bool empty() const { return queue_.empty(); }
  std::size_t transactions() const { return transactions_; }
  const wire::Offer& front() const { return queue_.front()->offer; }
  std::uint64_t front_cost_bytes() const { return empty() ? 0 : queue_.front()->cost_bytes; }
  bool HasFullBlock() const;

  struct NewBlock {
    BlockPointer block;
    Origin origin;
    std::uint64_t cost_bytes = 0;
  };
  // Takes a whole block if that is first, and otherwise as many offers as fill a block.
  // Where the ledger keeps time, a tick leads those offers. A whole block stays as it is written,
  // so if the last tick is a second old, this first gives a block of only a tick.
  NewBlock Cut(const wire::BlockId& parent);
  // A block of only a tick, if that would be the term's first to pass this time. Readers can cause
  // these, so it gives one a second at most.
  std::optional<NewBlock> CutWantedTick(const wire::BlockId& parent, std::uint64_t after_ms);
  // Answers the first offer with a block that is already ordered, or with version 0 to refuse it.
  void PlaceFront(const wire::BlockId& block);

  // Changes wait beside the other offers, so that judging one holds up nothing.
  bool has_change() const { return !changes_.empty(); }
  std::string_view change() const { return changes_.front()->offer.transactions[0]; }
  void RefuseChange(std::string reason);
  NewBlock CutChange(const wire::BlockId& parent);
  // Sends back every offer that has no place, and every later one (M2.3).
  void EndEpoch();

  // Tells replicas of their new placements, and of acknowledgements that they are waiting for.
  void Report(Version acknowledged);
  // Retries of what this version holds share its place until then, whatever else is forgotten.
  void RememberUntil(Version version, Time until);
  // Retries of what these versions hold will be ordered again.
  void ForgetThrough(Version version, Time now);

 private:
  using Placement = wire::Placements::Placement;
  struct Stream {
    std::uint64_t opened = 0;  // Orders the streams by age.
    std::uint64_t expected = 0;
    bool found_no_room = false;        // For the offer that it expects.
    std::deque<Placement> placements;  // Those that the replica may not have.
    std::size_t unreported = 0;        // At the back of those.
    Version awaited{};                 // The highest version that it was placed in.
    Version told{};                    // The last acknowledgement that it was sent.
  };

  // Null for another term's stream, or one that has been forgotten.
  Stream* StreamOf(NodeId from, const wire::Stream& named);
  bool MayInvite(const Stream& stream);
  void AddTick(ByteList& transactions);
  NewBlock CutTick(const wire::BlockId& parent);
  void Refuse(const Original::Waiter& waiter, Placement why);
  std::shared_ptr<Original> Pop();
  void Place(Original& original, const wire::BlockId& block, bool is_new);
  void Tell(const Original::Waiter& waiter, const Original& placed, bool shared);
  void Send(const StreamId& id, Stream& stream, std::size_t placements,
            std::optional<std::uint64_t> resend_from);

  StubContext& context_;
  const Term term_;
  std::map<StreamId, Stream> streams_;
  std::uint64_t streams_opened_ = 0;
  Originals originals_;
  std::deque<std::shared_ptr<Original>> queue_;
  std::deque<std::shared_ptr<Original>> changes_;
  bool epoch_ends_ = false;
  std::deque<std::shared_ptr<Original>> remembered_;          // Those that are in blocks, in order.
  std::multimap<Time, std::shared_ptr<Original>> lingering_;  // By when each is forgotten.
  std::size_t transactions_ = 0;
  std::size_t bytes_ = 0;
  Version acknowledged_{};
  bool has_news_ = false;
  bool has_made_room_ = false;  // Since it last invited a stream that had found none.
  Time tick_due_at_ = Time::min();
  Time wanted_tick_due_at_ = Time::min();
  std::uint64_t ticked_to_ms_ = 0;
  bool front_has_tick_ = false;  // However long it then waits for room, it gets no second one.
};

}  // namespace tallyfold::orderer
