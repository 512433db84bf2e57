#include "lab/chaos/session.h"

#include <algorithm>

#include "base/worker_pool.h"

namespace tallyfold::chaos {

Session::Session(Target target, const Path& calls_file, const Path& notes_file)
    : target_(std::move(target)), calls_(calls_file), notes_(notes_file) {
  for (const Member& member : network().members) {
    (member.role == Role::kStub ? stubs_ : nodes_).push_back(channels_.size());
    channels_.push_back(OpenChannel(member.endpoint, target_.client.identity));
  }
}

const std::string& Session::NameOf(MemberIndex member) const {
  return network().members[member].endpoint.name;
}

Result<v1::NodeStatus> Session::AskStatus(MemberIndex member) {
  const Time began = runtime_->Now();
  const v1::GetStatusRequest request;
  Result<v1::NodeStatus> status = Send(member, &v1::Ledger::Stub::GetStatus, request);
  if (status.ok()) {
    status->clear_peers();
    status->clear_commit_latency();
    if (status->has_storage()) status->mutable_storage()->clear_stores();
    const auto keep = [](auto& numbers, std::initializer_list<const char*> names) {
      const auto all = std::exchange(numbers, {});
      for (const char* const name : names) {
        if (all.contains(name)) numbers[name] = all.at(name);
      }
    };
    keep(*status->mutable_counters(), {"votes_cast", "sealed_reads"});
    keep(*status->mutable_gauges(), {"healed", "blank"});
  }
  Note(member, request, began, began, status.status(), status.ok() ? &*status : nullptr);
  return status;
}

Status Session::Subscribe(
    MemberIndex member, const v1::SubscribeRequest& request, Duration timeout,
    const std::function<void(std::uint64_t, const std::vector<std::string>&)>& take) {
  grpc::ClientContext context;
  context.set_deadline(DeadlineAfter(timeout));
  const auto reader = v1::Ledger::Stub(ChannelTo(member)).Subscribe(&context, request);
  std::vector<std::string> parts;
  for (v1::VersionPart part; reader->Read(&part);) {
    parts.push_back(part.SerializeAsString());
    if (part.last()) take(part.version(), std::exchange(parts, {}));
  }
  return FromGrpc(reader->Finish());
}

void Session::ForEach(const std::vector<MemberIndex>& members, std::size_t width,
                      const std::function<void(MemberIndex)>& body) {
  WorkerPool workers(*runtime_, "each", std::max<std::size_t>(std::min(members.size(), width), 1));
  workers.ForEach(members.size(), [&](std::size_t index) { body(members[index]); });
}

bool Session::Await(Duration timeout, const std::function<bool()>& condition, Duration step) {
  const Time deadline = runtime_->Now() + timeout;
  while (!condition()) {
    if (runtime_->Now() > deadline) return false;
    runtime_->Sleep(step);
  }
  return true;
}

// gRPC reconnects only while some call waits, and calls on a failed channel do not. So with every
// member down, the channels would never recover by themselves.
std::shared_ptr<grpc::Channel> Session::ChannelTo(MemberIndex member) {
  std::shared_ptr<grpc::Channel> failed;  // It is closed once the lock is free.
  const std::lock_guard lock(mutex_);
  std::shared_ptr<grpc::Channel>& channel = channels_[member];
  if (channel->GetState(false) == GRPC_CHANNEL_TRANSIENT_FAILURE) {
    const Endpoint& endpoint = network().members[member].endpoint;
    failed = std::exchange(channel, OpenChannel(endpoint, target_.client.identity));
  }
  return channel;
}

void Session::Note(MemberIndex member, const google::protobuf::Message& request, Time due,
                   Time began, const Status& status, const google::protobuf::Message* reply) {
  std::string_view method = request.GetDescriptor()->name();
  method.remove_suffix(std::string_view("Request").size());
  calls_.Add({.method = method,
              .node = NameOf(member),
              .due = due,
              .began = began,
              .ended = runtime_->Now(),
              .status = status,
              .request = request.SerializeAsString(),
              .reply = reply == nullptr ? "" : reply->SerializeAsString()});
}

}  // namespace tallyfold::chaos
