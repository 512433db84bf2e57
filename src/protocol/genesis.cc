#include "protocol/genesis.h"

#include <algorithm>
#include <set>

#include "base/check.h"
#include "merkle/sha256.h"

namespace tallyfold {

Hash Genesis::LedgerHash() const { return Sha256(ledger_id); }

Hash Genesis::ValidatorsHash() const {
  Sha256Stream stream;
  for (const PublicKey& key : validators) stream.Add(key.view());
  return stream.Finish();
}

Hash Genesis::Identity() const {
  Sha256Stream stream;
  stream.Add(LedgerHash().view());
  stream.Add(ValidatorsHash().view());
  return stream.Finish();
}

std::optional<NodeId> Genesis::FindStub(const PublicKey& key) const {
  const auto found = std::ranges::find(stubs, key);
  if (found == stubs.end()) return std::nullopt;
  return Stub(static_cast<std::size_t>(found - stubs.begin()));
}

const PublicKey& Genesis::KeyOf(NodeId node) const {
  TF_CHECK(!IsFollower(node));
  return IsValidator(node) ? validators[Number(node)] : stubs[Number(node) - validators.size()];
}

std::string Genesis::Describe(NodeId node) const {
  if (IsValidator(node)) return fmt::format("validator {}", Number(node));
  if (IsStub(node)) return fmt::format("stub {}", Number(node) - Number(Stub(0)));
  return fmt::format("follower {}", Number(node) - Number(Follower(0)));
}

Status CheckGenesis(const Genesis& genesis) {
  if (genesis.ledger_id.empty()) return Error(Code::kInvalid, "the genesis has no ledger id");
  if (genesis.validators.empty() || genesis.validators.size() > kMaxValidators) {
    return Error(Code::kInvalid, "the genesis has {} validators, and needs 1 to {}",
                 genesis.validators.size(), kMaxValidators);
  }
  if (genesis.stubs.empty()) return Error(Code::kInvalid, "the genesis has no ordering stub");
  std::set<PublicKey> seen;
  for (std::uint32_t number = 0; !genesis.IsFollower(NodeId{number}); ++number) {
    if (!seen.insert(genesis.KeyOf(NodeId{number})).second) {
      return Error(Code::kInvalid, "the genesis gives {} the key of an earlier member",
                   genesis.Describe(NodeId{number}));
    }
  }
  return {};
}

}  // namespace tallyfold
