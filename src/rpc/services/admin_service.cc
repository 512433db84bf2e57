#include <variant>

#include "base/check.h"
#include "rpc/services/services.h"
#include "sync/server.h"
#include "sync/wire.h"
#include "tallyfold/v1/admin.pb.h"

namespace tallyfold {
namespace {

Status Export(Replica& replica, const v1::Payload& request, v1::Payload& reply) {
  if (!IsSyncRequest(request.data())) {
    return Error(Code::kInvalid, "this is not a request for a snapshot or for history");
  }
  TF_ASSIGN(std::string data,
            replica.OnCall(CommandHolder(request.lease_holder()), request.data()));
  if (request.most_reply_bytes() > 0 && data.size() > request.most_reply_bytes()) {
    reply.set_withheld_bytes(data.size());
  } else {
    reply.set_data(std::move(data));
  }
  return {};
}

class AdminService final : public Service {
 public:
  explicit AdminService(const ServiceContext& context) : context_(context) {
    AddOnReplica<v1::ClearHaltRequest, v1::ClearHaltReply>(
        "/tallyfold.v1.Admin/ClearHalt",
        [](Replica& replica, auto& /*request*/, auto& /*reply*/) { return replica.ClearHalt(); });
    AddOnReplica<v1::ResyncRequest, v1::ResyncReply>(
        "/tallyfold.v1.Admin/Resync", [](Replica& replica, auto& request, auto& /*reply*/) {
          return replica.Resync({request.last_copy()});
        });
    AddOnReplica<v1::DropHistoryRequest, v1::DropHistoryReply>(
        "/tallyfold.v1.Admin/DropHistory",
        [](Replica& replica, auto& request, auto& reply) -> Status {
          TF_ASSIGN(*reply.mutable_description(),
                    replica.DropHistory({.attached = request.attached(),
                                         .last_copy = request.last_copy(),
                                         .dry_run = request.dry_run(),
                                         .confirmed = request.confirmed()}));
          return {};
        });
    AddOnReplica<v1::Payload, v1::Payload>("/tallyfold.v1.Admin/Export", Export);
    AddCall<v1::Payload, v1::Payload>({"/tallyfold.v1.Admin/ReadBack", Right::kRead},
                                      [this](auto& call, auto& request, auto& reply) {
                                        return ReadBack(call.caller(), request, reply);
                                      });
    AddCall<v1::ReloadRequest, v1::ReloadReply>(
        ForAdmins("/tallyfold.v1.Admin/Reload"),
        [this](auto& /*call*/, auto& /*request*/, auto& reply) -> Status {
          TF_ASSIGN(const std::uint64_t serial, context_.reload());
          reply.set_card_serial(serial);
          return {};
        });
    AddCall<v1::InjectFaultRequest, v1::InjectFaultReply>(
        ForAdmins("/tallyfold.v1.Admin/InjectFault"),
        [this](auto& /*call*/, auto& request, auto& reply) { return InjectFault(request, reply); });
  }

 private:
  static Method ForAdmins(const char* path) { return {path, Right::kAdminister}; }

  template <typename Request, typename Reply, typename Action>
  void AddOnReplica(const char* path, Action action) {
    AddCall<Request, Reply>(ForAdmins(path),
                            [this, action](auto& /*call*/, auto& request, auto& reply) -> Status {
                              if (context_.replica == nullptr) {
                                return Error(Code::kInvalid, "an ordering stub stores nothing");
                              }
                              return action(*context_.replica, request, reply);
                            });
  }

  Status ReadBack(const Caller& caller, const v1::Payload& request, v1::Payload& reply) const {
    if (!caller.RequireMember().ok()) TF_TRY(caller.Require(Right::kAdminister));
    const Result<wire::Request> decoded = wire::DecodeRequest(request.data());
    if (context_.replica == nullptr || !decoded.ok() ||
        !std::holds_alternative<wire::ReadBackRequest>(*decoded)) {
      return Error(Code::kInvalid, "this is not a request that a node read its stores back");
    }
    return Export(*context_.replica, request, reply);
  }

  Status InjectFault(const v1::InjectFaultRequest& request, v1::InjectFaultReply& reply) const {
    if (!context_.inject_fault) {
      return Error(Code::kDenied, "this node was not started with --allow-faults");
    }
    TF_ASSIGN(*reply.mutable_result(), context_.inject_fault(request.command()));
    return {};
  }

  const ServiceContext context_;
};

}  // namespace

std::unique_ptr<Service> NewAdminService(const ServiceContext& context) {
  return std::make_unique<AdminService>(context);
}

}  // namespace tallyfold
