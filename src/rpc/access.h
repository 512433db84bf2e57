#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <string_view>

#include "base/transport.h"
#include "rpc/endpoint.h"
#include "tallyfold/status.h"

namespace grpc {
class ServerContext;
}

namespace tallyfold {

// Who may do what, by the certificate whose key the caller proved in the TLS handshake. Anyone may
// read. It is immutable, so any thread may call it. A refusal is kDenied.
class AccessList {
 public:
  // `members` is indexed by NodeId. All certificates are canonical PEM.
  AccessList(std::span<const Endpoint> members, std::span<const std::string> submitters,
             std::span<const std::string> admins);

  Result<NodeId> RequireMember(const grpc::ServerContext& context) const;
  Status RequireSubmitter(const grpc::ServerContext& context) const;
  Status RequireAdmin(const grpc::ServerContext& context) const;

 private:
  std::map<std::string, NodeId, std::less<>> members_;
  std::set<std::string, std::less<>> submitters_;
  std::set<std::string, std::less<>> admins_;
};

}  // namespace tallyfold
