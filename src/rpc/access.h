#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>

#include "base/transport.h"
#include "rpc/membership.h"
#include "tallyfold/status.h"

namespace grpc {
class ServerContext;
}

namespace tallyfold {

// Who may do what on one member, by the certificate whose key the caller proved in the TLS
// handshake. It is immutable, so any thread may call it. A refusal is kDenied.
class AccessList {
 public:
  AccessList(const Membership& membership, NodeId self);

  Result<NodeId> RequireMember(const grpc::ServerContext& context) const;
  Status RequireReader(const grpc::ServerContext& context) const;
  Status RequireSubmitter(const grpc::ServerContext& context) const;
  Status RequireAdmin(const grpc::ServerContext& context) const;

 private:
  std::map<std::string, NodeId, std::less<>> members_;
  std::set<std::string, std::less<>> readers_;
  std::set<std::string, std::less<>> submitters_;
  std::set<std::string, std::less<>> admins_;
  const bool anyone_reads_;
  const bool takes_submissions_;
};

}  // namespace tallyfold
