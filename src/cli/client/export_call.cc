#include "cli/client/export_call.h"

#include "base/check.h"
#include "rpc/channel.h"
#include "rpc/errors.h"
#include "tallyfold/v1/admin.grpc.pb.h"

namespace tallyfold {
namespace {

using Method = grpc::Status (v1::Admin::Stub::*)(grpc::ClientContext*, const v1::Payload&,
                                                 v1::Payload*);

RemoteCall NewCall(Method method, const Endpoint& node, const TlsIdentity& identity,
                   std::optional<ReplyRoom> room = std::nullopt) {
  const auto stub = std::make_shared<v1::Admin::Stub>(OpenChannel(node, identity));
  return [stub, method, room](std::string_view request, Duration timeout) -> Result<std::string> {
    grpc::ClientContext context;
    context.set_deadline(DeadlineAfter(timeout));
    v1::Payload question;
    question.mutable_data()->assign(request);
    if (room) question.set_most_reply_bytes(room->most_bytes());
    v1::Payload answer;
    TF_TRY(FromGrpc((*stub.*method)(&context, question, &answer)));
    if (room) TF_TRY(room->Check(answer.withheld_bytes()));
    return std::move(*answer.mutable_data());
  };
}

}  // namespace

RemoteCall NewExportCall(const Endpoint& node, const TlsIdentity& admin,
                         std::optional<ReplyRoom> room) {
  return NewCall(&v1::Admin::Stub::Export, node, admin, room);
}

RemoteCall NewReadBackCall(const Endpoint& node, const TlsIdentity& asker) {
  return NewCall(&v1::Admin::Stub::ReadBack, node, asker);
}

}  // namespace tallyfold
