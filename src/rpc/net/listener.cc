#include "rpc/net/listener.h"

#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/resource.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/check.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

// While the process is out of files or memory, connections wait in the kernel.
constexpr Duration kShortagePause = 50ms;

// Leaves the cause of a failure in errno.
Descriptor Bind(const SocketAddress& address) {
  Descriptor port(socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!port.is_open()) return port;
  const int yes = 1;
  const int no = 0;
  setsockopt(port.number(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof(yes));
  setsockopt(port.number(), IPPROTO_IPV6, IPV6_V6ONLY, &no, sizeof(no));
  const bool listening = bind(port.number(), address.get(), address.size) == 0 &&
                         listen(port.number(), SOMAXCONN) == 0;
  return listening ? std::move(port) : Descriptor();
}

std::vector<Descriptor> BindAll(const std::vector<SocketAddress>& addresses) {
  std::vector<Descriptor> ports;
  for (const SocketAddress& one : addresses) {
    Descriptor port = Bind(one);
    if (port.is_open()) {
      ports.push_back(std::move(port));
    } else if (errno == EADDRINUSE && ports.empty()) {
      break;
    }
  }
  return ports;
}

}  // namespace

std::size_t WithinFileLimit(std::size_t wanted, std::size_t part) {
  rlimit limit{};
  TF_CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  return std::clamp<std::size_t>(limit.rlim_cur / part, 1, wanted);
}

Listener::Listener(IoLoop& loop, std::function<void(Descriptor)> welcome)
    : loop_(loop), welcome_(std::move(welcome)), most_silent_(WithinFileLimit(1'024, 16)) {}

Status Listener::Listen(std::string_view address) {
  TF_ASSIGN(std::vector<SocketAddress> addresses, Resolve(address));
  // Its own sockets may hold some of the new addresses.
  if (!addresses_.empty()) SetPorts({});
  std::vector<Descriptor> ports = BindAll(addresses);
  if (!ports.empty()) {
    addresses_ = std::move(addresses);
    SetPorts(std::move(ports));
    return {};
  }
  ports = BindAll(addresses_);
  const bool lost_old = ports.empty() && !addresses_.empty();
  SetPorts(std::move(ports));
  return Error(Code::kUnavailable, "cannot listen on {}: it is in use, or not this machine's{}",
               address, lost_old ? ". Nor can it listen on its old address any more" : "");
}

void Listener::SetPorts(std::vector<Descriptor> ports) {
  loop_.Run([&] {
    for (const Descriptor& port : ports_) loop_.Unwatch(port.number());
    ports_ = std::move(ports);
    for (const Descriptor& port : ports_) {
      loop_.Watch(port.number(), EPOLLIN, [this, number = port.number()] { Accept(number); });
    }
  });
}

void Listener::Accept(int port) {
  Descriptor accepted(accept4(port, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!accepted.is_open()) {
    if (errno == EAGAIN || errno == ECONNABORTED) return;
    loop_.Change(port, 0);
    loop_.After(kShortagePause, [this, port] {
      if (std::ranges::count(ports_, port, &Descriptor::number) > 0) loop_.Change(port, EPOLLIN);
    });
    return;
  }
  if (silent_.size() >= most_silent_) Take(silent_.begin());
  const auto silent = silent_.insert(silent_.end(), std::move(accepted));
  loop_.Watch(silent->number(), EPOLLIN, [this, silent] { welcome_(Take(silent)); });
}

Descriptor Listener::Take(std::list<Descriptor>::iterator silent) {
  loop_.Unwatch(silent->number());
  Descriptor taken = std::move(*silent);
  silent_.erase(silent);
  return taken;
}

}  // namespace tallyfold
