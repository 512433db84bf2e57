#pragma once

// Fills a NodeStatus from each part of a member. `members` is indexed by NodeId.

#include <span>

#include "disk/timed_disk.h"
#include "orderer/orderer.h"
#include "replica/replica.h"
#include "rpc/endpoint.h"
#include "rpc/links/peer_transport.h"
#include "tallyfold/v1/status.pb.h"

namespace tallyfold {

void ToMessage(const HaltRecord& halt, v1::Halt& out);

// Call it first. A replica adds what it knows of each peer.
void DescribePeers(PeerTransport& transport, std::span<const Endpoint> members,
                   v1::NodeStatus& out);
void DescribeReplica(const Replica& replica, std::span<const Endpoint> members,
                     v1::NodeStatus& out);
void DescribeLineage(const Replica& replica, v1::Lineage& out);
void DescribeOrderer(const Orderer& orderer, std::span<const Endpoint> validators,
                     v1::NodeStatus& out);
// Tells a directory from every other, on this machine or not. Empty if it is missing.
std::string DirectoryIdOf(Disk& disk, const std::string& directory);
void DescribeDisk(Disk& disk, const std::string& directory, v1::NodeStatus& out);
void DescribeVolumes(const TimedDisk& disk, v1::NodeStatus& out);
// What the kernel knows of this process.
void DescribeProcess(v1::Process& out);

}  // namespace tallyfold
