#pragma once

// Makes the background work on one device give way to commits, by the rules of io_policy.h. It has
// no thread. Each caller does its own I/O, and its IoPurpose says how it is treated.

#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>

#include "disk/io_policy.h"

namespace tallyfold {

// Any thread may call it.
class IoScheduler {
 public:
  enum class Access : std::uint8_t { kRead, kWrite };

  // Lasts for one request, or for one batch of reads. Making one waits if the caller is paced.
  class Turn {
   public:
    Turn(IoScheduler& scheduler, Access access, std::size_t wanted_bytes);
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn();

    // How many of the wanted bytes it is for. If not all, it is a multiple of kPageBytes.
    std::size_t bytes() const { return bytes_; }

   private:
    IoScheduler& scheduler_;
    std::size_t bytes_;
    bool is_commit_read_ = false;
    std::optional<IoPolicy::Ticket> ticket_;
  };

  // What a turn would cut a long request of this thread to. Empty if it is not paced.
  std::optional<std::size_t> PieceBytes() const;
  bool HasCommits() const;

 private:
  // These need mutex_.
  void AwaitStart(IoPolicy::Ticket ticket, std::unique_lock<std::mutex>& lock);
  void WakeStarted(Time now);

  mutable std::mutex mutex_;  // Guards the rest. It is never held during I/O.
  IoPolicy policy_;
  std::map<IoPolicy::Ticket, std::condition_variable*> waiting_;
};

}  // namespace tallyfold
