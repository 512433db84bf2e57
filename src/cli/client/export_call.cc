#include "cli/client/export_call.h"

#include "base/check.h"
#include "rpc/channel.h"
#include "rpc/errors.h"
#include "tallyfold/v1/admin.grpc.pb.h"

namespace tallyfold {

RemoteCall NewExportCall(const Endpoint& node, const TlsIdentity& admin) {
  const auto stub = std::make_shared<v1::Admin::Stub>(OpenChannel(node, admin));
  return [stub](std::string_view request, Duration timeout) -> Result<std::string> {
    grpc::ClientContext context;
    context.set_deadline(DeadlineAfter(timeout));
    v1::Payload question;
    question.mutable_data()->assign(request);
    v1::Payload answer;
    TF_TRY(FromGrpc(stub->Export(&context, question, &answer)));
    return std::move(*answer.mutable_data());
  };
}

}  // namespace tallyfold
