#pragma once

#include <grpcpp/channel.h>
#include <grpcpp/client_context.h>

#include <memory>

#include "rpc/endpoint.h"
#include "rpc/identity.h"
#include "tallyfold/runtime.h"

namespace tallyfold {

// A connection of its own, made on first use, that accepts only the endpoint's certificate. An
// empty identity connects anonymously.
std::shared_ptr<grpc::Channel> OpenChannel(const Endpoint& endpoint, const TlsIdentity& identity);

// Whether the other end answers gRPC's health check, even if only with an error of its own.
bool Ping(const std::shared_ptr<grpc::ChannelInterface>& channel, grpc::ClientContext& context);

bool FailedToConnect(const grpc::Status& reported);

gpr_timespec DeadlineAfter(Duration timeout);

}  // namespace tallyfold
