#include "rpc/client/channel.h"

#include <grpcpp/create_channel.h>
#include <grpcpp/create_channel_posix.h>
#include <grpcpp/security/credentials.h>

#include "grpc/health/v1/health.grpc.pb.h"
#include "rpc/cards/card_book.h"
#include "rpc/errors.h"

namespace tallyfold {
namespace {

// gRPC also makes the second number the limit on unacknowledged TCP data. So a busy connection
// notices a dead route that quickly, while idle ones exchange next to nothing.
constexpr int kKeepaliveIntervalMs = 30'000;
constexpr int kKeepaliveTimeoutMs = 2'000;

}  // namespace

std::shared_ptr<grpc::Channel> OpenChannel(const Endpoint& endpoint, const TlsIdentity& identity) {
  const Endpoint current = Current(endpoint);
  grpc::ChannelArguments arguments;
  arguments.SetSslTargetNameOverride(std::string(kTlsServerName));
  arguments.SetMaxReceiveMessageSize(-1);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_CHANNELZ, 0);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 250);
  // Despite its name, this bounds one attempt to connect. A dead route fails sooner, by the limit
  // on unacknowledged data. A slow handshake must be left to finish, since attempts that are given
  // up and made again keep a busy node busier.
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, 30'000);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, kKeepaliveIntervalMs);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, kKeepaliveTimeoutMs);
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  if (const int socket = endpoint.connect ? endpoint.connect() : -1; socket >= 0)
    return grpc::CreateCustomInsecureChannelFromFd(std::string(kTlsServerName), socket, arguments);
  const auto credentials = grpc::SslCredentials({.pem_root_certs = current.certificate,
                                                 .pem_private_key = identity.private_key,
                                                 .pem_cert_chain = identity.certificate});
  // Naming the scheme keeps an address from choosing another, such as a Unix socket.
  return grpc::CreateCustomChannel("dns:///" + current.address, credentials, arguments);
}

bool Ping(const std::shared_ptr<grpc::ChannelInterface>& channel, grpc::ClientContext& context) {
  grpc::health::v1::HealthCheckResponse response;
  const grpc::StatusCode code =
      grpc::health::v1::Health::Stub(channel).Check(&context, {}, &response).error_code();
  return code != grpc::UNAVAILABLE && code != grpc::DEADLINE_EXCEEDED && code != grpc::CANCELLED;
}

bool FailedToConnect(const grpc::Status& reported) {
  return FromGrpc(reported).message().starts_with("failed to connect");
}

gpr_timespec DeadlineAfter(Duration timeout) {
  return gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC),
                      gpr_time_from_nanos(timeout.count(), GPR_TIMESPAN));
}

}  // namespace tallyfold
