#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "lab/chaos/session.h"
#include "lab/chaos/workload.h"
#include "lab/load/schedule.h"

namespace tallyfold::chaos {

// Clients that submit numbered transactions at a fixed rate, and send each batch again until some
// node acknowledges it. Any thread may call it.
class Writers {
 public:
  Writers(Session& session, const Workload& workload, double per_second, Dice dice);
  ~Writers() { Finish(0s); }

  // Sends nothing new, and gives up on what is not acknowledged in time.
  void Finish(Duration patience);

  struct Progress {
    std::uint64_t transactions = 0;
    std::uint64_t version = 0;  // The highest that was acknowledged.
  };
  Progress progress() const;

 private:
  void Write(std::uint64_t client, Dice dice);
  bool Deliver(const v1::SubmitRequest& request, Time due, MemberIndex& node, Dice& dice);

  Session& session_;
  const Workload& workload_;
  load::Schedule schedule_;
  std::atomic<bool> abandoned_ = false;
  std::atomic<std::uint64_t> running_;
  mutable std::mutex mutex_;
  Progress progress_;  // Guarded by mutex_.
  std::vector<std::unique_ptr<Thread>> threads_;
};

}  // namespace tallyfold::chaos
