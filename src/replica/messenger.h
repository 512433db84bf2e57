#pragma once

#include <atomic>
#include <cstdint>
#include <utility>

#include "base/transport.h"
#include "replica/wire.h"

namespace tallyfold {

// Sends wire messages, and counts the traffic. Any thread may call it.
class Messenger {
 public:
  explicit Messenger(Transport& transport) : transport_(transport) {}

  void Send(NodeId to, const wire::Message& message) { Send(to, wire::Encode(message)); }
  void Send(NodeId to, wire::Bytes bytes) {
    ++messages_sent;
    bytes_sent += bytes->size();
    transport_.Send(to, std::move(bytes));
  }

  Result<wire::Message> Receive(const Genesis& genesis, std::string_view bytes) {
    ++messages_received;
    bytes_received += bytes.size();
    return wire::Decode(genesis, bytes);
  }

  Transport& transport() const { return transport_; }

  std::atomic<std::uint64_t> messages_sent = 0;
  std::atomic<std::uint64_t> bytes_sent = 0;
  std::atomic<std::uint64_t> messages_received = 0;
  std::atomic<std::uint64_t> bytes_received = 0;

 private:
  Transport& transport_;
};

}  // namespace tallyfold
