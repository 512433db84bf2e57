#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "tallyfold/runtime.h"
#include "tallyfold/status.h"

namespace tallyfold {

// A member of the network: the validators in genesis order, then the ordering stubs in genesis
// order, then the followers, and then any that the process has come to know since it started.
enum class NodeId : std::uint32_t {};
constexpr std::uint32_t Number(NodeId node) { return static_cast<std::uint32_t>(node); }

// How members reach each other. The transport has authenticated every sender, and knows nothing
// of what the bytes mean. Any thread may call it.
class Transport {
 public:
  virtual ~Transport() = default;

  // Never blocks. The message may be lost, delayed, repeated or overtaken, and is dropped when the
  // peer's bounded queue is full.
  virtual void Send(NodeId to, std::shared_ptr<const std::string> message) = 0;

  // Blocks for the peer's reply or its error. Bulk data goes this way, so that it never queues
  // ahead of votes. No answer in time is kUnavailable. The time does not run out while a large
  // reply keeps arriving.
  virtual Result<std::string> Call(NodeId to, std::string_view request, Duration timeout) = 0;

  // Whether a block or a submission from this member has arrived in part, and more keeps coming.
  virtual bool IsArriving(NodeId /*from*/) { return false; }

  // Never blocks. Ends this process's links for good, if there are such things, so that nothing
  // goes to it that another process with its key should get.
  virtual void Withdraw() {}
};

// What a transport delivers to, from any of its threads.
class Receiver {
 public:
  virtual ~Receiver() = default;

  // Never blocks.
  virtual void OnMessage(NodeId from, std::shared_ptr<const std::string> message) = 0;
  // Never blocks. While it says no, large messages are held back, or thrown away.
  virtual bool HasRoomForLargeMessage() const { return true; }
  // May block on the disk.
  virtual Result<std::string> OnCall(NodeId from, std::string_view request) = 0;
};

}  // namespace tallyfold
