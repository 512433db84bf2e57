#include "rpc/server.h"

#include <grpc/grpc.h>
#include <grpcpp/ext/proto_server_reflection_plugin.h>
#include <grpcpp/resource_quota.h>
#include <grpcpp/security/server_credentials.h>

#include "base/check.h"
#include "replica/wire.h"
#include "rpc/channel.h"

namespace tallyfold {
namespace {

constexpr int kFramingBytes = 1 << 20;
// A connection keeps its buffer while it is idle, and all that one read brings is in memory before
// a call in it can be refused. Left alone, the buffer grows to several MiB.
constexpr int kReadBufferBytes = 64 << 10;
// More would read more of a crowd before it is refused. guarded_service.h says why.
constexpr int kCallLoops = 2;
// For streams and for calls between members.
constexpr int kMaxThreads = 1'200;

grpc::ServerBuilder NewBuilder() {
  // This is never undone, since gRPC's own shutdown can wait 10 s for a thread in its poller.
  grpc_init();
  // A builder picks up the plugins that are registered when it is made.
  grpc::reflection::InitProtoReflectionServerBuilderPlugin();
  return {};
}

}  // namespace

Server::Server(const ServerOptions& options, Runtime& runtime)
    : listen_address_(options.listen_address),
      identity_(options.peers.identity),
      access_(options.membership, options.self),
      builder_(NewBuilder()),
      transport_(options.peers, access_, builder_, runtime),
      threads_(runtime) {
  for (int count = 0; count < kCallLoops; ++count) {
    loops_.emplace_back("calls", builder_.AddCompletionQueue(), runtime);
  }
}

Status Server::Start(Receiver& receiver, std::vector<std::unique_ptr<GuardedService>> services) {
  // The handshake still proves that a caller holds its certificate's key. What is skipped is the
  // search for an authority, and the access list takes its place.
  grpc::SslServerCredentialsOptions tls(GRPC_SSL_REQUEST_CLIENT_CERTIFICATE_BUT_DONT_VERIFY);
  tls.pem_key_cert_pairs.push_back({identity_.private_key, identity_.certificate});
  builder_.AddListeningPort(listen_address_, grpc::SslServerCredentials(tls));

  builder_.SetMaxReceiveMessageSize(static_cast<int>(wire::kMaxMessageBytes) + kFramingBytes);
  builder_.AddChannelArgument(GRPC_ARG_TCP_MAX_READ_CHUNK_SIZE, kReadBufferBytes);
  builder_.AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0);
  builder_.AddChannelArgument(GRPC_ARG_ENABLE_CHANNELZ, 0);
  builder_.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIME_MS, kKeepaliveIntervalMs);
  builder_.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, kKeepaliveTimeoutMs);
  builder_.AddChannelArgument(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  builder_.AddChannelArgument(GRPC_ARG_HTTP2_MIN_RECV_PING_INTERVAL_WITHOUT_DATA_MS, 1'000);
  // A small compressed message could unpack into an enormous one.
  builder_.SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_DEFLATE, false);
  builder_.SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_GZIP, false);
  // Threads beyond this many end when their call does, and are started again for the next.
  builder_.SetSyncServerOption(grpc::ServerBuilder::MAX_POLLERS, 4);
  builder_.SetResourceQuota(grpc::ResourceQuota().SetMaxThreads(kMaxThreads));

  services_ = std::move(services);
  for (const auto& service : services_) builder_.RegisterService(service.get());
  server_ = builder_.BuildAndStart();
  if (!server_) {
    return Error(Code::kUnavailable, "cannot listen on {}: it is in use, or not this machine's",
                 listen_address_);
  }
  for (CoroutineLoop& loop : loops_) {
    for (const auto& service : services_) service->Serve(loop, threads_);
  }
  transport_.Start(receiver);
  return {};
}

void Server::Stop() {
  transport_.Disconnect();
  if (server_) server_->Shutdown(DeadlineAfter(Duration::zero()));
  for (CoroutineLoop& loop : loops_) loop.Stop();
  transport_.Stop();
}

}  // namespace tallyfold
