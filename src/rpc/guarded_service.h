#pragma once

// A service whose requests come through the Reception.
//
// gRPC's generated code would read and parse a whole request before anything could refuse it. So
// each method is added by hand, as one that takes a stream of requests: on the wire, a single
// request is a stream of one.
//
// Every thread that waits inside gRPC also reads from the sockets, for any call. If each call had
// such a thread, a crowd would be read faster than it could be refused. So a few loops do all the
// waiting, and a handler runs on a thread that never enters gRPC's poller. Only streams, which are
// few, block in gRPC.

#include <grpcpp/impl/codegen/proto_utils.h>
#include <grpcpp/impl/service_type.h>
#include <grpcpp/support/async_stream.h>
#include <grpcpp/support/method_handler.h>
#include <grpcpp/support/sync_stream.h>

#include <functional>
#include <vector>

#include "base/check.h"
#include "rpc/call_threads.h"
#include "rpc/coroutine_loop.h"
#include "rpc/errors.h"
#include "rpc/reception.h"
#include "rpc/turnstile.h"

namespace tallyfold {

class GuardedService : public grpc::Service {
 public:
  // Takes calls on the loop, until the server shuts down. The server must have started.
  void Serve(CoroutineLoop& loop, CallThreads& threads) {
    for (const auto& start : starters_) start(loop, threads);
  }

 protected:
  struct Method {
    const char* path = nullptr;
    RequestKind kind = RequestKind::kQuestion;
    // Refuses a caller before its request is read. If it is empty, anyone may call.
    std::function<Status(const grpc::ServerContext&)> admit;
  };

  template <typename Request, typename Reply>
  using Handler = std::function<Status(grpc::ServerContext&, Request&, Reply&)>;

  explicit GuardedService(Reception& reception) : reception_(reception) {}

  // The handler may block. The reply lasts until it has been sent.
  template <typename Request, typename Reply>
  void AddCall(const Method& method, const Handler<Request, Reply>& handle) {
    const int index = Add(method.path, Entry::CLIENT_STREAMING, nullptr);
    starters_.push_back([this, route = Route<Request, Reply>{index, method, handle}](
                            CoroutineLoop& loop, CallThreads& threads) {
      loop.Start(TakeCall(route, loop, threads));
    });
  }

  template <typename Request, typename Reply>
  void AddStream(const Method& method,
                 const Handler<Request, grpc::internal::WriterInterface<Reply>>& handle) {
    using Stream = grpc::ServerReaderWriter<Reply, grpc::ByteBuffer>;
    const auto serve = [this, method, handle](grpc::ServerContext& call, Stream& stream) -> Status {
      if (method.admit) TF_TRY(method.admit(call));
      const Reception::Ticket ticket = reception_.Begin(RequestKind::kQuestion, call);
      grpc::ByteBuffer bytes;
      stream.Read(&bytes);
      TF_TRY(reception_.End(ticket, bytes).status());
      // A stream may last for ever, so its request must be one that is not counted.
      if (bytes.Length() > kSmallRequestBytes) {
        return Error(Code::kInvalid, "the request is larger than {} bytes", kSmallRequestBytes);
      }
      Request request;
      TF_TRY(reception_.Parse(RequestKind::kQuestion, bytes, request));
      return handle(call, request, stream);
    };
    const auto run = [serve](Service*, auto* call, Stream* stream) {
      return ToGrpc(serve(*call, *stream));
    };
    Add(method.path, Entry::BIDI_STREAMING,
        new grpc::internal::BidiStreamingHandler<Service, grpc::ByteBuffer, Reply>(run, this));
  }

 private:
  using Entry = grpc::internal::RpcServiceMethod;

  template <typename Request, typename Reply>
  struct Route {
    int index = 0;
    Method method;
    Handler<Request, Reply> handle;
  };

  int Add(const char* path, Entry::RpcType type, grpc::internal::MethodHandler* handler) {
    AddMethod(new Entry(path, type, handler));
    return methods_++;
  }

  template <typename Request, typename Reply>
  CoroutineLoop::Task TakeCall(const Route<Request, Reply>& route, CoroutineLoop& loop,
                               CallThreads& threads) {
    grpc::ServerContext call;
    grpc::ServerAsyncReader<Reply, grpc::ByteBuffer> stream(&call);
    // Without this, a handler could not see that its call was cancelled.
    LateEvent ended;
    call.AsyncNotifyWhenDone(ended.tag());
    const bool arrived = co_await Operation([&](void* tag) {
      RequestAsyncClientStreaming(route.index, &call, &stream, loop.queue(), loop.queue(), tag);
    });
    if (!arrived) co_return;
    loop.Start(TakeCall(route, loop, threads));

    Status status = route.method.admit ? route.method.admit(call) : Status();
    if (status.ok()) {
      const Reception::Ticket ticket = reception_.Begin(route.method.kind, call);
      grpc::ByteBuffer bytes;
      co_await Operation([&](void* tag) { stream.Read(&bytes, tag); });
      Result<Turnstile::Pass> memory = reception_.End(ticket, bytes);
      Turnstile::Pass seat(calls_);
      status = memory.ok() ? seat.Take(1) : memory.status();
      if (status.ok()) {
        Reply reply;
        co_await Operation([&](void* tag) {
          const Status started = threads.Run([&, tag] {
            const Status answer = Answer(route, call, *std::move(memory), bytes, reply);
            stream.Finish(reply, ToGrpc(answer), tag);
          });
          if (!started.ok()) stream.FinishWithError(ToGrpc(started), tag);
        });
      }
    } else {
      reception_.TurnAway(call);
    }
    if (!status.ok()) {
      co_await Operation([&](void* tag) { stream.FinishWithError(ToGrpc(status), tag); });
    }
    co_await ended;
  }

  template <typename Request, typename Reply>
  Status Answer(const Route<Request, Reply>& route, grpc::ServerContext& call,
                Turnstile::Pass /*memory*/, grpc::ByteBuffer& bytes, Reply& reply) {
    Request request;
    TF_TRY(reception_.Parse(route.method.kind, bytes, request));
    return route.handle(call, request, reply);
  }

  Reception& reception_;
  int methods_ = 0;
  std::vector<std::function<void(CoroutineLoop&, CallThreads&)>> starters_;
  // More than any service lets in. It bounds the threads, and callers that never take their
  // replies.
  Turnstile calls_{"calls", 1'200};
};

}  // namespace tallyfold
