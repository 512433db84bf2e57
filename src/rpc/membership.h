#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "protocol/signing.h"
#include "rpc/endpoint.h"

namespace tallyfold {

enum class Role : std::uint8_t { kValidator, kStub, kFollower };

struct Member {
  Role role = Role::kValidator;
  Endpoint endpoint;
  std::optional<PublicKey> key;  // Followers sign nothing.
  bool marked_to_submit = false;

  // Whoever runs such a member chooses its payers, and so can move anyone's money.
  bool PassesOnSubmissions() const { return role == Role::kValidator || marked_to_submit; }
};

// Who validates, orders, follows, submits, administers and reads. Certificates are canonical PEM.
struct Membership {
  std::vector<Member> members;  // Indexed by NodeId.
  std::vector<std::string> submitters;
  std::vector<std::string> admins;
  std::vector<std::string> readers;  // All of the above may read too.
  bool anyone_reads = false;
};

}  // namespace tallyfold
