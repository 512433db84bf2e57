#pragma once

// Learns whose ledger the other replicas have, and how much of its history each holds.
//
// Once a takeover time, a replica swaps all that it has heard with one validator, so everyone soon
// hears of everyone over connections that exist anyway. Such rumours are only for reports and for
// choosing whom to ask. Decisions rest on a member's own answer, to a question of a known time.

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "protocol/holdings.h"
#include "replica/context.h"
#include "replica/custody/header_asker.h"

namespace tallyfold::replica {

// Runs on the replica's loop.
class Census {
 public:
  struct Own {
    std::optional<Hash> opening;  // As in wire::Inventory.
    Holding holding;
  };
  Census(Context& context, std::function<Own()> describe);

  void OnInventory(NodeId from, const wire::Inventory& inventory);
  void Drive(Time now);
  void Enter(const EpochView& earlier);
  void Ask(NodeId member) { Send(member, {.nonce = Nonce()}); }

  // Whether a validator has told it what the others hold, or has had the time to.
  bool IsInformed(Time now) const;
  // The other validators, and then the followers that it has heard of lately.
  std::vector<NodeId> Members() const;
  // What this node holds, and then what they were last said to.
  std::vector<Holding> Holdings() const;

  struct Origin {
    bool same_ledger = false;
    std::optional<Hash> opening;  // The last that it has shown.
  };
  // Of each member that has spoken to this process.
  const std::map<NodeId, Origin>& origins() const { return origins_; }
  // The member's newest answer, if it is to a question that was sent after `time`.
  std::optional<Holding> AnswerSince(NodeId member, Time time) const;
  // For which history a member holds, which takes a read of its disk.
  HeaderAsker& header_asker() { return header_asker_; }

 private:
  struct Dated {
    Time time;
    Holding holding;
  };
  static void Update(std::map<NodeId, Dated>& known, NodeId member, const Dated& news);

  // It encodes the time, so an answer says when its question was sent.
  std::uint64_t Nonce() const;
  void ListKeepers();
  void Send(NodeId to, wire::Inventory inventory);

  Context& context_;
  const std::function<Own()> describe_;
  const Hash identity_;
  const Time began_;
  const std::uint64_t first_nonce_;
  Time swap_at_;
  bool informed_ = false;

  std::map<NodeId, Origin> origins_;
  std::map<NodeId, Dated> answers_;
  std::map<NodeId, Dated> rumours_;
  HeaderAsker header_asker_{context_};
};

}  // namespace tallyfold::replica
