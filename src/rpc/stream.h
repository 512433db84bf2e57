#pragma once

#include <grpcpp/support/byte_buffer.h>

#include <functional>

#include "replica/replica.h"
#include "rpc/read_room.h"
#include "tallyfold/v1/ledger.pb.h"

namespace tallyfold {

struct Subscriber {
  ReadRoom::Claim& claim;
  // Returns once the encoded VersionPart has left the node, and false if the reader has gone.
  std::function<bool(const grpc::ByteBuffer&)> write;
};

// Sends the versions that the request asks for. It reads them from the stores like any other
// reader, so nothing is queued and commits never wait for it. A stream is silent only while the
// ledger is idle: it ends with kUnavailable if the node cannot show that it is up to date.
Status StreamVersions(Replica& replica, const v1::SubscribeRequest& request,
                      const Subscriber& subscriber);

}  // namespace tallyfold
