#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/transport.h"
#include "protocol/peer_list.h"
#include "protocol/signing.h"
#include "settlement/block_limit.h"
#include "settlement/change.h"
#include "tallyfold/engine.h"

namespace tallyfold {

// Everything that a node trusts. It is version 0's certificate (A1).
struct Genesis {
  std::string ledger_id;
  std::vector<PublicKey> validators;
  // The first orders while it can. Members' lists may differ, so only a key names a stub to others.
  std::vector<PublicKey> stubs;
  // Read only by a node that builds version 0. See MakeGenesisState.
  GenesisState state;
  // Checked before ordering. It is no part of version 0.
  BlockLimit block_limit;
  // How many are listed beside the genesis. Nor is this.
  std::size_t followers = 0;
  // If set, the stubs and followers may change, and those above are only the ones at the start.
  std::shared_ptr<const Peers> peers;
  // Those in `state`, which the first change may not lower.
  Rules rules;
  // Set only in an EpochView's copy, whose validators and rules are those of a later epoch.
  struct Later {
    Epoch epoch{};
    Hash validators_hash;
    Hash identity;
  };
  std::optional<Later> later;

  Epoch epoch() const { return later ? later->epoch : Epoch{0}; }

  // SHA-256 of the ledger id.
  Hash LedgerHash() const;
  // A header's `validators`. In epoch 0 it is SHA-256 of their public keys, end to end.
  Hash ValidatorsHash() const;
  // Of those two in epoch 0, on which all members must agree.
  Hash Identity() const;
  // It needs epoch 0.
  ValidatorSet Founders() const { return FoundingSet(LedgerHash(), validators, rules); }

  std::size_t quorum() const { return QuorumOf(validators.size()); }
  // More than a third of the validators, which is enough to meet every quorum.
  std::size_t over_a_third() const { return validators.size() / 3 + 1; }

  // Member numbers: the validators in order, then the stubs, then the followers. Members that
  // are listed later follow, and one that is no longer listed keeps its number and its role.
  static NodeId Validator(std::size_t index) { return static_cast<NodeId>(index); }
  NodeId Stub(std::size_t index) const { return static_cast<NodeId>(validators.size() + index); }
  NodeId Follower(std::size_t index) const { return Stub(stubs.size() + index); }
  bool IsValidator(NodeId node) const { return Number(node) < validators.size(); }
  bool IsStub(NodeId node) const { return !IsValidator(node) && !IsFollower(node); }
  bool IsFollower(NodeId node) const {
    return node >= Follower(0) && (!peers || peers->StubKeyOf(node) == nullptr);
  }
  // Of a validator or a stub.
  const PublicKey& KeyOf(NodeId node) const;

  // These go by who is listed now.
  std::optional<NodeId> FindStub(const PublicKey& key) const;
  std::vector<NodeId> ListedStubs() const;
  std::vector<NodeId> ListedFollowers() const;
  bool IsListed(NodeId node) const;
  bool MaySubmit(NodeId node) const;
  // What a validator or a follower is called among members whose lists differ.
  std::optional<std::uint32_t> TagOf(NodeId replica) const;
  std::optional<NodeId> FindTagged(std::uint32_t tag) const;

  // Such as "validator 3", for messages.
  std::string Describe(NodeId node) const;
};

// Needs a ledger id, one to kMaxValidators validators, a stub, and no key twice.
Status CheckGenesis(const Genesis& genesis);

}  // namespace tallyfold
