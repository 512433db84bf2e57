#include "rpc/access.h"

#include <grpc/grpc_security_constants.h>
#include <grpcpp/security/auth_context.h>
#include <grpcpp/server_context.h>

#include "base/check.h"

namespace tallyfold {
namespace {

// Empty for an anonymous caller. The text lives as long as the call.
std::string_view CertificateOf(const grpc::ServerContext& context) {
  const auto authentication = context.auth_context();
  if (!authentication) return {};
  const auto found = authentication->FindPropertyValues(GRPC_X509_PEM_CERT_PROPERTY_NAME);
  return found.empty() ? std::string_view() : std::string_view(found[0].data(), found[0].size());
}

}  // namespace

AccessList::AccessList(std::span<const Endpoint> members, std::span<const std::string> submitters,
                       std::span<const std::string> admins)
    : submitters_(submitters.begin(), submitters.end()), admins_(admins.begin(), admins.end()) {
  for (std::uint32_t index = 0; index < members.size(); ++index) {
    members_.emplace(members[index].certificate, NodeId{index});
  }
  TF_CHECK(!members_.contains("") && !submitters_.contains("") && !admins_.contains(""));
}

Result<NodeId> AccessList::RequireMember(const grpc::ServerContext& context) const {
  const auto member = members_.find(CertificateOf(context));
  if (member != members_.end()) return member->second;
  return Error(Code::kDenied, "this certificate is in neither the genesis nor the followers file");
}

Status AccessList::RequireSubmitter(const grpc::ServerContext& context) const {
  if (submitters_.contains(CertificateOf(context))) return {};
  return Error(Code::kDenied, "submitting needs a client certificate listed in access.submit");
}

Status AccessList::RequireAdmin(const grpc::ServerContext& context) const {
  if (admins_.contains(CertificateOf(context))) return {};
  return Error(Code::kDenied, "this call needs a client certificate listed in access.admin");
}

}  // namespace tallyfold
