#pragma once

#include <grpcpp/client_context.h>

#include <cstddef>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "lab/chaos/record.h"
#include "node/config/target.h"
#include "rpc/client/channel.h"
#include "rpc/errors.h"
#include "tallyfold/v1/ledger.grpc.pb.h"

namespace tallyfold::chaos {

using namespace std::chrono_literals;

// A member's place in the network: the validators, then the stubs, then the followers.
using MemberIndex = std::size_t;

inline constexpr Duration kCallTimeout = 3s;

// A connection to every member, and the record of all that passes. Unlike Client it never fails
// over, since the checker must see each attempt. Any thread may call it.
class Session {
 public:
  Session(Target target, const Path& calls_file, const Path& notes_file);

  const Network& network() const { return target_.network; }
  const std::string& NameOf(MemberIndex member) const;
  Role RoleOf(MemberIndex member) const { return network().members[member].role; }
  // The validators and followers.
  const std::vector<MemberIndex>& nodes() const { return nodes_; }
  const std::vector<MemberIndex>& stubs() const { return stubs_; }
  std::size_t validator_count() const { return stubs_.front(); }

  Runtime& runtime() { return *runtime_; }
  NoteFile& notes() { return notes_; }
  ExchangeFile& calls() { return calls_; }

  template <typename Stub, typename Request, typename Reply>
  using Method = grpc::Status (Stub::*)(grpc::ClientContext*, const Request&, Reply*);

  // Leaves no record.
  template <typename Stub, typename Request, typename Reply>
  Result<Reply> Send(MemberIndex member, Method<Stub, Request, Reply> method,
                     const Request& request, Duration timeout = kCallTimeout) {
    grpc::ClientContext context;
    context.set_deadline(DeadlineAfter(timeout));
    Reply reply;
    Status status = FromGrpc((Stub(ChannelTo(member)).*method)(&context, request, &reply));
    if (!status.ok()) return status;
    return reply;
  }

  template <typename Request, typename Reply>
  Result<Reply> Call(MemberIndex member, Method<v1::Ledger::Stub, Request, Reply> method,
                     const Request& request, Duration timeout = kCallTimeout,
                     std::optional<Time> due = {}) {
    const Time began = runtime_->Now();
    Result<Reply> reply = Send(member, method, request, timeout);
    Note(member, request, due.value_or(began), began, reply.status(),
         reply.ok() ? &*reply : nullptr);
    return reply;
  }

  // Records the status without its bulky measurements.
  Result<v1::NodeStatus> AskStatus(MemberIndex member);

  // Calls `take` with all the serialized parts of each version in turn, until the stream ends.
  Status Subscribe(MemberIndex member, const v1::SubscribeRequest& request, Duration timeout,
                   const std::function<void(std::uint64_t, const std::vector<std::string>&)>& take);

  // Runs `body` for each of the members, `width` at a time.
  void ForEach(const std::vector<MemberIndex>& members, std::size_t width,
               const std::function<void(MemberIndex)>& body);
  // Whether the condition came true in time.
  bool Await(Duration timeout, const std::function<bool()>& condition, Duration step = 50ms);

 private:
  std::shared_ptr<grpc::Channel> ChannelTo(MemberIndex member);
  void Note(MemberIndex member, const google::protobuf::Message& request, Time due, Time began,
            const Status& status, const google::protobuf::Message* reply);

  const Target target_;
  const std::unique_ptr<Runtime> runtime_ = NewRealRuntime();
  std::mutex mutex_;
  std::vector<std::shared_ptr<grpc::Channel>> channels_;  // By member. Guarded by mutex_.
  std::vector<MemberIndex> nodes_;
  std::vector<MemberIndex> stubs_;
  ExchangeFile calls_;
  NoteFile notes_;
};

}  // namespace tallyfold::chaos
