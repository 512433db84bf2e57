#pragma once

#include <sys/socket.h>

#include <string_view>
#include <vector>

#include "tallyfold/status.h"

namespace tallyfold {

struct SocketAddress {
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }

  sockaddr_storage storage{};
  socklen_t size = 0;
};

// Takes "host:port", with an IPv6 address in brackets. It may block on a name server, and remembers
// nothing, so a name that has moved is found at once.
Result<std::vector<SocketAddress>> Resolve(std::string_view address);

// Whether the address's host is this machine. It may block in the same way.
bool IsOfThisMachine(std::string_view address);

}  // namespace tallyfold
