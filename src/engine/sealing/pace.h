#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "engine/gate.h"

namespace tallyfold {

// Makes background work yield to commits (H4), and stops it. While versions are being committed,
// the work gets a sixteenth of the time of the engine's threads, up to three quarters of one's.
// Its waits for the disk count as work, so it backs off from a busy device too.
//
// Any thread may call Stop and stopping. The rest are for the one that works.
class BackgroundPace {
 public:
  BackgroundPace(const Site& site, const Gate& gate);

  // Comes between short pieces of work, and may rest. kCancelled once it has been stopped.
  Status Yield();
  // Returns false once it has been stopped.
  bool Rest(Duration duration);
  // Waits for the host to lend memory. Others may wait for it in turn, so Yield takes no rest until
  // the result is destroyed.
  Result<std::shared_ptr<Pin>> Borrow(std::uint64_t bytes);

  void Stop();
  bool stopping() const { return stopping_; }

 private:
  const Site& site_;
  const Gate& gate_;
  Time rested_at_;
  Version seen_{};  // The commit point before the last rest.
  std::weak_ptr<Pin> loan_;

  std::mutex mutex_;
  const std::unique_ptr<Condition> stopped_;
  std::atomic<bool> stopping_ = false;  // Changes under mutex_.
};

}  // namespace tallyfold
