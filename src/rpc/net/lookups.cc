#include "rpc/net/lookups.h"

#include <map>
#include <mutex>
#include <system_error>
#include <thread>
#include <utility>

#include "base/check.h"

namespace tallyfold {

struct Lookups::Shared {
  void Finish(const std::string& address, const Found& found) {
    const std::lock_guard lock(mutex);
    for (const Done& done : waiting[address]) done(found);
    waiting.erase(address);
  }

  const std::function<Found(std::string_view)> resolve;
  std::mutex mutex;
  std::map<std::string, std::vector<Done>> waiting;  // Guarded by mutex.
};

Lookups::Lookups(std::function<Found(std::string_view)> resolve)
    : shared_(std::make_shared<Shared>(std::move(resolve))) {}

Lookups::~Lookups() {
  const std::lock_guard lock(shared_->mutex);
  shared_->waiting.clear();
}

void Lookups::Start(const std::string& address, Done done) {
  {
    const std::lock_guard lock(shared_->mutex);
    std::vector<Done>& waiting = shared_->waiting[address];
    waiting.push_back(std::move(done));
    if (waiting.size() > 1) return;
  }
  try {
    std::thread([shared = shared_, address] {
      shared->Finish(address, shared->resolve(address));
    }).detach();
  } catch (const std::system_error& error) {
    shared_->Finish(address,
                    Error(Code::kUnavailable, "cannot resolve {}: {}", address, error.what()));
  }
}

}  // namespace tallyfold
