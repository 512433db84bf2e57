#include "rpc/access.h"

#include <tuple>

#include "base/check.h"
#include "settlement/scope.h"

namespace tallyfold {
namespace {

constexpr const char* kRetired = "this validator has retired, so ask another";

}  // namespace

Status Caller::Require(Right right) const {
  if (right == Right::kNone || (right == Right::kRead && anyone_reads_)) return {};
  if (right == Right::kRead && !listed_) {
    return Error(Code::kDenied, "reading needs a client certificate listed in access.read");
  }
  if (right == Right::kSubmit && !node_takes_submissions_) {
    return Status(Code::kDenied,
                  node_has_retired_
                      ? kRetired
                      : "the followers file does not mark this follower as may_submit");
  }
  if (right == Right::kSubmit && !submits_) {
    return Error(Code::kDenied, "submitting needs a client certificate listed in access.submit");
  }
  if (right == Right::kAdminister && !administers_) {
    return Error(Code::kDenied, "this call needs a client certificate listed in access.admin");
  }
  return CheckDates();
}

bool Caller::HasSameRights(const Caller& other) const {
  const auto rights = [](const Caller& one) {
    return std::tuple(one.member_ && !one.only_links_, one.listed_,
                      one.listed_ || one.anyone_reads_, one.submits_ && one.node_takes_submissions_,
                      one.administers_, one.node_has_retired_);
  };
  const bool has_same_scope =
      scope_ && other.scope_ ? *scope_ == *other.scope_ : scope_ == other.scope_;
  return rights(*this) == rights(other) && has_same_scope;
}

Result<NodeId> Caller::RequireMember() const {
  return only_links_ ? Caller().RequirePeer() : RequirePeer();
}

Result<NodeId> Caller::RequirePeer() const {
  if (!member_) {
    return Error(Code::kDenied,
                 "this certificate is in neither the genesis nor the followers file, or is of a "
                 "validator that has retired");
  }
  TF_TRY(CheckDates());
  return *member_;
}

Status Caller::RequirePresentNode() const {
  return node_has_retired_ ? Status(Code::kUnavailable, kRetired) : Status();
}

Status Caller::CheckDates() const {
  const Status dates = validity_.Check();
  return dates.ok() ? dates : Error(Code::kDenied, "{}", dates.message());
}

AccessList::AccessList(const Membership& membership, NodeId self) {
  stranger_.anyone_reads_ = membership.anyone_reads;
  stranger_.node_takes_submissions_ = membership.members[Number(self)].PassesOnSubmissions();
  stranger_.node_has_retired_ = membership.members[Number(self)].has_retired;
  const auto list = [this](const std::string& certificate) -> Caller& {
    TF_CHECK(!certificate.empty());
    Caller& caller = listed_.try_emplace(certificate, stranger_).first->second;
    caller.listed_ = true;
    return caller;
  };
  for (std::uint32_t index = 0; index < membership.members.size(); ++index) {
    const Endpoint& endpoint = membership.members[index].endpoint;
    if (endpoint.welcome == Welcome::kGone || listed_.contains(endpoint.certificate)) continue;
    Caller& caller = list(endpoint.certificate);
    caller.member_ = NodeId{index};
    caller.only_links_ =
        endpoint.welcome == Welcome::kGuest || membership.members[index].has_retired;
    caller.listed_ = !caller.only_links_;
  }
  for (const std::string& reader : membership.readers) list(reader);
  for (const std::string& submitter : membership.submitters) list(submitter).submits_ = true;
  for (const std::string& admin : membership.admins) list(admin).administers_ = true;
  for (const auto& [reader, scope] : membership.scopes) list(reader).scope_ = scope;
}

Caller AccessList::Identify(const ShownCertificate& certificate) const {
  const auto found = listed_.find(certificate.pem);
  Caller caller = found == listed_.end() ? stranger_ : found->second;
  caller.validity_ = certificate.validity;
  return caller;
}

}  // namespace tallyfold
