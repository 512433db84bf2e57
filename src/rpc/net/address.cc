#include "rpc/net/address.h"

#include <netdb.h>

#include <cstring>
#include <string>

#include "base/check.h"

namespace tallyfold {

Result<std::vector<SocketAddress>> Resolve(std::string_view address) {
  const std::size_t colon = address.rfind(':');
  const std::string port(address.substr(colon + 1));
  const std::string host(address.starts_with('[') ? address.substr(1, colon - 2)
                                                  : address.substr(0, colon));
  const addrinfo wanted{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(host.c_str(), port.c_str(), &wanted, &found); error != 0) {
    return Error(Code::kUnavailable, "cannot resolve {}: {}", host, gai_strerror(error));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = found; entry != nullptr; entry = entry->ai_next) {
    SocketAddress& added = addresses.emplace_back();
    added.size = entry->ai_addrlen;
    std::memcpy(&added.storage, entry->ai_addr, added.size);
  }
  freeaddrinfo(found);
  return addresses;
}

}  // namespace tallyfold
