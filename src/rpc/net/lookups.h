#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "rpc/net/address.h"

namespace tallyfold {

// Resolves each address on a thread that nobody waits for, since a look-up cannot be cancelled and
// a name server may be silent. Those who want one address share a thread. Any thread may call it.
class Lookups {
 public:
  using Found = Result<std::vector<SocketAddress>>;
  using Done = std::function<void(const Found&)>;

  explicit Lookups(std::function<Found(std::string_view)> resolve = Resolve);
  Lookups(const Lookups&) = delete;
  ~Lookups();

  // `done` runs once on any thread, unless this is destroyed first. It must not block, or call
  // this.
  void Start(const std::string& address, Done done);

 private:
  struct Shared;
  const std::shared_ptr<Shared> shared_;
};

}  // namespace tallyfold
