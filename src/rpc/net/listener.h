#pragma once

#include <cstddef>
#include <functional>
#include <list>
#include <string_view>
#include <vector>

#include "rpc/net/address.h"
#include "rpc/net/io_loop.h"
#include "tallyfold/status.h"

namespace tallyfold {

// The least of `wanted` and one `part`th of the files that this process may open. Every bound on
// connections goes through it, so that together they leave the stores their files.
std::size_t WithinFileLimit(std::size_t wanted, std::size_t part);

// Accepts TCP connections, and passes each on once it has sent something. Until then one costs only
// its file, and the oldest make way for new ones. Destroy it after its loop has stopped.
class Listener {
 public:
  // `welcome` runs on the loop.
  Listener(IoLoop& loop, std::function<void(Descriptor)> welcome);

  // Takes "host:port". If it succeeds, any earlier address is given up. Call it from another thread
  // than the loop's.
  Status Listen(std::string_view address);

 private:
  void SetPorts(std::vector<Descriptor> ports);
  void Accept(int port);
  Descriptor Take(std::list<Descriptor>::iterator silent);

  IoLoop& loop_;
  const std::function<void(Descriptor)> welcome_;
  const std::size_t most_silent_;
  std::vector<SocketAddress> addresses_;  // Only Listen uses it.
  std::vector<Descriptor> ports_;         // One for each of the host's addresses.
  std::list<Descriptor> silent_;          // Oldest first.
};

}  // namespace tallyfold
