#include "cli/operator/export_call.h"

#include <sys/utsname.h>

#include <filesystem>

#include "base/check.h"
#include "disk/files.h"
#include "rpc/client/channel.h"
#include "rpc/errors.h"
#include "tallyfold/v1/admin.grpc.pb.h"

namespace tallyfold {
namespace {

using Method = grpc::Status (v1::Admin::Stub::*)(grpc::ClientContext*, const v1::Payload&,
                                                 v1::Payload*);

RemoteCall NewCall(Method method, const Endpoint& node, const TlsIdentity& identity,
                   const ExportOptions& options = {}) {
  const auto stub = std::make_shared<v1::Admin::Stub>(OpenChannel(node, identity));
  return
      [stub, method, options](std::string_view request, Duration timeout) -> Result<std::string> {
        grpc::ClientContext context;
        context.set_deadline(DeadlineAfter(timeout));
        v1::Payload question;
        question.mutable_data()->assign(request);
        question.set_lease_holder(options.lease_holder);
        if (options.room) question.set_most_reply_bytes(options.room->most_bytes());
        v1::Payload answer;
        TF_TRY(FromGrpc((*stub.*method)(&context, question, &answer)));
        if (options.room) TF_TRY(options.room->Check(answer.withheld_bytes()));
        return std::move(*answer.mutable_data());
      };
}

}  // namespace

std::uint32_t LeaseHolderFor(const std::string& directory) {
  utsname machine{};
  uname(&machine);
  std::error_code ignored;
  const std::filesystem::path full = std::filesystem::current_path(ignored) / directory / "";
  const std::uint64_t of_machine = Checksum(machine.nodename);
  return static_cast<std::uint32_t>(Checksum(full.lexically_normal().string(), of_machine));
}

RemoteCall NewExportCall(const Endpoint& node, const TlsIdentity& admin,
                         const ExportOptions& options) {
  return NewCall(&v1::Admin::Stub::Export, node, admin, options);
}

RemoteCall NewReadBackCall(const Endpoint& node, const TlsIdentity& asker) {
  return NewCall(&v1::Admin::Stub::ReadBack, node, asker);
}

}  // namespace tallyfold
