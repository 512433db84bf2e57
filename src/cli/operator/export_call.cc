#include "cli/operator/export_call.h"

#include <sys/utsname.h>

#include <filesystem>
#include <mutex>

#include "base/check.h"
#include "disk/files.h"
#include "rpc/cards/courier.h"
#include "rpc/client/channel.h"
#include "rpc/errors.h"
#include "tallyfold/v1/admin.grpc.pb.h"

namespace tallyfold {
namespace {

using Method = grpc::Status (v1::Admin::Stub::*)(grpc::ClientContext*, const v1::Payload&,
                                                 v1::Payload*);

// A channel to wherever the node's newest known card says. Any thread may call it.
class FollowingChannel {
 public:
  FollowingChannel(Endpoint node, TlsIdentity identity)
      : node_(std::move(node)), identity_(std::move(identity)) {}

  std::shared_ptr<grpc::Channel> Get() {
    const std::lock_guard lock(mutex_);
    const Endpoint now = Current(node_);
    if (!channel_ || now.address != opened_.address || now.certificate != opened_.certificate) {
      opened_ = now;
      channel_ = OpenChannel(node_, identity_);
    }
    return channel_;
  }

 private:
  const Endpoint node_;
  const TlsIdentity identity_;
  std::mutex mutex_;  // Guards the rest.
  Endpoint opened_;
  std::shared_ptr<grpc::Channel> channel_;
};

RemoteCall NewCall(Method method, const Endpoint& node, const TlsIdentity& identity,
                   const ExportOptions& options = {}) {
  const auto channel = std::make_shared<FollowingChannel>(node, identity);
  return [=](std::string_view request, Duration timeout) -> Result<std::string> {
    v1::Payload question;
    question.mutable_data()->assign(request);
    question.set_lease_holder(options.lease_holder);
    if (options.room) question.set_most_reply_bytes(options.room->most_bytes());
    v1::Payload answer;
    const auto send = [&](const std::shared_ptr<grpc::Channel>& to) {
      grpc::ClientContext context;
      context.set_deadline(DeadlineAfter(timeout));
      return (v1::Admin::Stub(to).*method)(&context, question, &answer);
    };
    const std::shared_ptr<grpc::Channel> tried = channel->Get();
    grpc::Status status = send(tried);
    // An address that was left may refuse connections, or be silent.
    if (FailedToConnect(status) || status.error_code() == grpc::DEADLINE_EXCEEDED) {
      SeekCard(node);
      if (const auto newer = channel->Get(); newer != tried) status = send(newer);
    }
    TF_TRY(FromGrpc(status));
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
