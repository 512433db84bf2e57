#include "node/host/member_table.h"

#include <algorithm>

#include "base/coding.h"
#include "merkle/sha256.h"

namespace tallyfold {
namespace {

// Its top bit keeps it apart from the validators' numbers.
std::uint32_t TagOf(const Member& member) {
  const Hash hash = Sha256(member.key ? member.key->view() : member.endpoint.certificate);
  return Reader(hash.view()).ReadFixed32() | std::uint32_t{1} << 31;
}

}  // namespace

NodeId MemberTable::NumberOf(const Member& member) const {
  const auto is_same = [&](const Member& known) { return IsSameMember(known, member); };
  return static_cast<NodeId>(std::ranges::find_if(members_, is_same) - members_.begin());
}

std::vector<NodeId> MemberTable::Reserve(const std::vector<PublicKey>& validators) {
  std::vector<NodeId> numbers;
  for (const PublicKey& key : validators) {
    const Member member{.endpoint = {.welcome = Welcome::kGone}, .key = key};
    if (Number(numbers.emplace_back(NumberOf(member))) == members_.size())
      members_.push_back(member);
  }
  return numbers;
}

void MemberTable::Replace(const std::vector<Member>& present) {
  for (Member& member : members_) {
    member.endpoint.welcome = Welcome::kGone;
    member.endpoint.validates = false;
  }
  std::vector<PeerList::Entry> listed;
  for (const Member& member : present) {
    const std::size_t index = Number(NumberOf(member));
    members_.resize(std::max(members_.size(), index + 1));
    members_[index] = member;
    if (member.endpoint.welcome != Welcome::kListed) continue;
    listed.push_back({.id = static_cast<NodeId>(index),
                      .stub_key = member.role == Role::kStub ? member.key : std::nullopt,
                      .tag = TagOf(member),
                      .may_submit = member.PassesOnSubmissions(),
                      .replica_key = member.role == Role::kStub ? std::nullopt : member.key});
  }
  peers_->Replace(std::move(listed));
}

}  // namespace tallyfold
