#include "rpc/cards/roll.h"

#include <algorithm>
#include <set>

#include "base/text.h"

namespace tallyfold {
namespace {

Member ValidatorWith(const PublicKey& key, std::span<const Member> entries) {
  const auto entry = std::ranges::find_if(
      entries, [&](const Member& one) { return one.key == key && one.role != Role::kStub; });
  Member member = entry != entries.end() ? *entry : Member{.key = key, .signs_cards = true};
  member.role = Role::kValidator;
  return member;
}

}  // namespace

bool HasRetired(const MemberChain& chain, const PublicKey& key) {
  if (chain.newest().PlaceOf(key)) return false;
  for (Epoch epoch{}; epoch < chain.epoch(); epoch = Next(epoch)) {
    if (chain.Of(epoch).PlaceOf(key)) return true;
  }
  return false;
}

Roll CallRoll(std::span<const Member> entries, const std::optional<Member>& own,
              const MemberChain& chain,
              const std::function<std::string(const PublicKey&)>& name_of) {
  const auto is_own = [&](const Member& one) { return own && IsSameMember(*own, one); };
  std::vector<Member> listed(entries.begin(), entries.end());
  if (own && std::ranges::none_of(listed, is_own)) listed.push_back(*own);

  Roll roll{chain.epoch(), chain.floor()};
  const ValidatorSet& newest = chain.newest();
  for (const PublicKey& key : newest.validators) {
    roll.present.emplace_back(ValidatorWith(key, listed)).endpoint.validates = true;
  }
  for (const Role role : {Role::kStub, Role::kFollower}) {
    for (Member member : listed) {
      if ((member.role == Role::kStub) != (role == Role::kStub)) continue;
      if (role == Role::kFollower && member.key) {
        const bool has_retired = HasRetired(chain, *member.key);
        if (newest.PlaceOf(*member.key) || (has_retired && !is_own(member))) continue;
        if (has_retired) member.marked_to_submit = false;
        member.has_retired = has_retired;
      }
      member.role = role;
      roll.present.push_back(std::move(member));
    }
  }
  if (chain.epoch() > Epoch{0}) {
    for (const PublicKey& key : chain.At(chain.floor()).validators) {
      if (std::ranges::count(roll.present, std::optional(key), &Member::key) == 0) {
        roll.leavers.emplace_back(ValidatorWith(key, listed)).has_retired = true;
      }
    }
  }

  // A name from this operator's files outranks one that a member has chosen for itself.
  std::set<std::string> taken;
  const auto name_those = [&](std::vector<Member>& members, const auto& is_due) {
    for (Member& member : members) {
      if (is_own(member) || !is_due(member)) continue;
      std::string& name = member.endpoint.name;
      if (name.empty()) name = name_of(*member.key);
      if ((name.empty() || taken.contains(name)) && member.key) {
        name = "key." + ToHex(member.key->view().substr(0, 8));
      }
      taken.insert(name);
    }
  };
  if (own) {
    std::ranges::find_if(roll.present, is_own)->endpoint.name = own->endpoint.name;
    taken.insert(own->endpoint.name);
  }
  name_those(roll.present, [](const Member& one) { return !one.endpoint.name.empty(); });
  name_those(roll.present, [](const Member& one) { return one.endpoint.name.empty(); });
  name_those(roll.leavers, [](const Member&) { return true; });
  return roll;
}

}  // namespace tallyfold
