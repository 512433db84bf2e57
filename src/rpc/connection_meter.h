#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

namespace tallyfold {

// Tells how many bytes this process has read from its TCP connections, by asking the kernel. gRPC
// shows neither that nor its sockets, so they are found among the process's open files. One thread
// at a time may use it.
class ConnectionMeter {
 public:
  // A connection is named by its far end, as ServerContext::peer gives it. One that is closed is
  // left out of the answer.
  std::map<std::string, std::uint64_t> BytesRead(const std::set<std::string>& peers);

 private:
  void FindSockets();

  std::map<std::string, int> sockets_;  // By far end, at the last search.
};

}  // namespace tallyfold
