#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/signing.h"
#include "rpc/endpoint.h"

namespace tallyfold {

class Scope;

enum class Role : std::uint8_t { kValidator, kStub, kFollower };

struct Member {
  Role role = Role::kValidator;
  Endpoint endpoint;
  std::optional<PublicKey> key;  // A follower signs only its cards, and need not have one.
  bool marked_to_submit = false;
  // An entry must say so, since one from before cards may have a key that is in other hands.
  bool signs_cards = false;
  // Only its own process lists such a member, and those that still need it for its change.
  bool has_retired = false;

  // Whoever runs such a member chooses its payers, and so can move anyone's money.
  bool PassesOnSubmissions() const { return role == Role::kValidator || marked_to_submit; }
};

// A node is the same member whether it validates or follows.
inline bool IsSameMember(const Member& one, const Member& other) {
  return (one.role == Role::kStub) == (other.role == Role::kStub) && one.key == other.key &&
         (one.key || one.endpoint.name == other.endpoint.name);
}

// Names become directory names and metric labels, so they are short and plain.
Status CheckMemberName(std::string_view name);

inline std::vector<Endpoint> EndpointsOf(const std::vector<Member>& members) {
  std::vector<Endpoint> endpoints;
  endpoints.reserve(members.size());
  for (const Member& member : members) endpoints.push_back(member.endpoint);
  return endpoints;
}

// Who validates, orders, follows, submits, administers and reads. Certificates are canonical PEM.
struct Membership {
  std::vector<Member> members;  // Indexed by NodeId.
  std::vector<std::string> submitters;
  std::vector<std::string> admins;
  std::vector<std::string> readers;  // All of the above may read too.
  bool anyone_reads = false;
  // These read, and submit if they are submitters, only within their scopes.
  std::map<std::string, std::shared_ptr<const Scope>> scopes;
};

}  // namespace tallyfold
