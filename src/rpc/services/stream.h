#pragma once

#include "replica/replica.h"
#include "rpc/memory/read_room.h"
#include "tallyfold/v1/ledger.pb.h"

namespace tallyfold {

// Sends the versions that the request asks for. It reads them from the stores like any other
// reader, so nothing is queued and commits never wait for it. A stream is silent only while the
// ledger is idle: it ends with kUnavailable if the node cannot show that it is up to date.
Status StreamVersions(Replica& replica, const v1::SubscribeRequest& request,
                      ReadRoom::Claim& claim);

}  // namespace tallyfold
