#include "protocol/genesis.h"

#include <algorithm>
#include <set>

#include "base/check.h"
#include "merkle/sha256.h"

namespace tallyfold {
namespace {

std::vector<NodeId> NumbersFrom(NodeId first, std::size_t count) {
  std::vector<NodeId> numbers(count);
  for (std::uint32_t i = 0; i < count; ++i) numbers[i] = NodeId{Number(first) + i};
  return numbers;
}

}  // namespace

Hash Genesis::LedgerHash() const { return Sha256(ledger_id); }

Hash Genesis::ValidatorsHash() const {
  if (later) return later->validators_hash;
  return HashOfFounders(validators);
}

Hash Genesis::Identity() const {
  if (later) return later->identity;

  Sha256Stream stream;
  stream.Add(LedgerHash().view());
  stream.Add(ValidatorsHash().view());
  return stream.Finish();
}

std::optional<NodeId> Genesis::FindStub(const PublicKey& key) const {
  for (const NodeId stub : ListedStubs()) {
    if (KeyOf(stub) == key) return stub;
  }
  return std::nullopt;
}

std::vector<NodeId> Genesis::ListedStubs() const {
  if (!peers) return NumbersFrom(Stub(0), stubs.size());
  return peers->Select([](const PeerList::Entry& entry) { return entry.stub_key.has_value(); });
}

std::vector<NodeId> Genesis::ListedFollowers() const {
  if (!peers) return NumbersFrom(Follower(0), followers);
  return peers->Select(
      [this](const PeerList::Entry& entry) { return !entry.stub_key && !IsValidator(entry.id); });
}

bool Genesis::IsListed(NodeId node) const {
  return !peers || IsValidator(node) || peers->Find(node);
}

bool Genesis::MaySubmit(NodeId node) const {
  return !peers || IsValidator(node) || peers->Find(node).value_or(PeerList::Entry()).may_submit;
}

std::optional<std::uint32_t> Genesis::TagOf(NodeId replica) const {
  if (IsValidator(replica)) return Number(replica);
  if (!peers) return Number(replica) - stubs.size();
  const std::optional<PeerList::Entry> entry = peers->Find(replica);
  return entry ? std::optional(entry->tag) : std::nullopt;
}

std::optional<NodeId> Genesis::FindTagged(std::uint32_t tag) const {
  if (tag < validators.size()) return Validator(tag);
  if (!peers) return Follower(tag - validators.size());
  const std::vector<NodeId> found = peers->Select(
      [tag](const PeerList::Entry& entry) { return !entry.stub_key && entry.tag == tag; });
  return found.empty() ? std::nullopt : std::optional(found.front());
}

const PublicKey& Genesis::KeyOf(NodeId node) const {
  TF_CHECK(!IsFollower(node));
  if (node >= Follower(0)) return *peers->StubKeyOf(node);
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
  for (std::uint32_t number = 0; NodeId{number} < genesis.Follower(0); ++number) {
    if (!seen.insert(genesis.KeyOf(NodeId{number})).second) {
      return Error(Code::kInvalid, "the genesis gives {} the key of an earlier member",
                   genesis.Describe(NodeId{number}));
    }
  }
  return {};
}

}  // namespace tallyfold
