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

AccessList::AccessList(const Membership& membership, NodeId self)
    : readers_(membership.readers.begin(), membership.readers.end()),
      submitters_(membership.submitters.begin(), membership.submitters.end()),
      admins_(membership.admins.begin(), membership.admins.end()),
      anyone_reads_(membership.anyone_reads),
      takes_submissions_(membership.members[Number(self)].PassesOnSubmissions()) {
  for (std::uint32_t index = 0; index < membership.members.size(); ++index) {
    members_.emplace(membership.members[index].endpoint.certificate, NodeId{index});
    readers_.insert(membership.members[index].endpoint.certificate);
  }
  readers_.insert(submitters_.begin(), submitters_.end());
  readers_.insert(admins_.begin(), admins_.end());
  TF_CHECK(!readers_.contains(""));
}

Status AccessList::RequireReader(const grpc::ServerContext& context) const {
  if (anyone_reads_ || readers_.contains(CertificateOf(context))) return {};
  return Error(Code::kDenied, "reading needs a client certificate listed in access.read");
}

Result<NodeId> AccessList::RequireMember(const grpc::ServerContext& context) const {
  const auto member = members_.find(CertificateOf(context));
  if (member != members_.end()) return member->second;
  return Error(Code::kDenied, "this certificate is in neither the genesis nor the followers file");
}

Status AccessList::RequireSubmitter(const grpc::ServerContext& context) const {
  if (!takes_submissions_) {
    return Error(Code::kDenied, "the followers file does not mark this follower as may_submit");
  }
  if (submitters_.contains(CertificateOf(context))) return {};
  return Error(Code::kDenied, "submitting needs a client certificate listed in access.submit");
}

Status AccessList::RequireAdmin(const grpc::ServerContext& context) const {
  if (admins_.contains(CertificateOf(context))) return {};
  return Error(Code::kDenied, "this call needs a client certificate listed in access.admin");
}

}  // namespace tallyfold
