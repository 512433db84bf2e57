#include "rpc/net/address.h"

#include <netdb.h>

#include <algorithm>
#include <cstring>
#include <string>

#include "base/check.h"
#include "rpc/net/descriptor.h"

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

bool IsOfThisMachine(std::string_view address) {
  const auto can_bind = [](const SocketAddress& one) {
    const Descriptor probe(socket(one.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    return probe.is_open() && bind(probe.number(), one.get(), one.size) == 0;
  };
  const auto found = Resolve(std::string(address.substr(0, address.rfind(':'))) + ":0");
  return found.ok() && std::ranges::any_of(*found, can_bind);
}

}  // namespace tallyfold
