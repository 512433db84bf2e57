#include "rpc/connection_meter.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <linux/tcp.h>
#include <netdb.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>
#include <filesystem>
#include <optional>
#include <string_view>
#include <utility>

namespace tallyfold {
namespace {

// Leaves out what gRPC and the C library write differently: an IPv6 address's zone, and the form
// in which an IPv6 socket shows an IPv4 client.
std::string FarEnd(std::string_view host, std::string_view port) {
  constexpr std::string_view kMapped = "::ffff:";
  if (host.starts_with(kMapped)) host.remove_prefix(kMapped.size());
  return std::string(host.substr(0, host.find('%'))).append(" ").append(port);
}

// Takes "ipv4:10.0.0.1:7400" or "ipv6:%5B::1%5D:7400".
std::string FarEndOfPeer(std::string_view peer) {
  const std::string address = absl::StrReplaceAll(std::string(peer.substr(peer.find(':') + 1)),
                                                  {{"%5B", ""}, {"%5D", ""}, {"[", ""}, {"]", ""}});
  const std::size_t colon = address.rfind(':');
  return FarEnd(address.substr(0, colon), address.substr(colon + 1));
}

std::optional<std::string> FarEndOfSocket(int socket) {
  sockaddr_storage storage{};
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  socklen_t size = sizeof(storage);
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  if (getpeername(socket, address, &size) != 0 ||
      getnameinfo(address, size, host.data(), host.size(), port.data(), port.size(),
                  NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
    return std::nullopt;
  }
  return FarEnd(host.data(), port.data());
}

std::optional<std::uint64_t> BytesReadFrom(int socket) {
  // In this order, bytes that come in between make the count too high, and never negative.
  int unread = 0;
  tcp_info facts{};
  socklen_t size = sizeof(facts);
  if (ioctl(socket, FIONREAD, &unread) != 0 ||
      getsockopt(socket, IPPROTO_TCP, TCP_INFO, &facts, &size) != 0 ||
      std::cmp_less(facts.tcpi_bytes_received, unread)) {
    return std::nullopt;
  }
  return facts.tcpi_bytes_received - static_cast<std::uint64_t>(unread);
}

}  // namespace

std::map<std::string, std::uint64_t> ConnectionMeter::BytesRead(
    const std::set<std::string>& peers) {
  std::map<std::string, std::uint64_t> counts;
  bool searched = false;
  for (const std::string& peer : peers) {
    const std::string far_end = FarEndOfPeer(peer);
    const auto count = [&]() -> std::optional<std::uint64_t> {
      const auto found = sockets_.find(far_end);
      if (found == sockets_.end()) return std::nullopt;
      const std::optional<std::uint64_t> bytes = BytesReadFrom(found->second);
      // gRPC may close a socket at any time, and its number then goes to another file.
      return FarEndOfSocket(found->second) == far_end ? bytes : std::nullopt;
    };
    std::optional<std::uint64_t> bytes = count();
    if (!bytes && !std::exchange(searched, true)) {
      FindSockets();
      bytes = count();
    }
    if (bytes) counts.emplace(peer, *bytes);
  }
  return counts;
}

void ConnectionMeter::FindSockets() {
  using std::filesystem::directory_iterator;
  sockets_.clear();
  std::error_code error;
  for (directory_iterator file("/proc/self/fd", error); file != directory_iterator();
       file.increment(error)) {
    int number = 0;
    if (!absl::SimpleAtoi(file->path().filename().string(), &number)) continue;
    if (auto far_end = FarEndOfSocket(number)) sockets_.emplace(*std::move(far_end), number);
  }
}

}  // namespace tallyfold
