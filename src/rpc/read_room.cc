#include "rpc/read_room.h"

#include <algorithm>

#include "base/text.h"
#include "rpc/calls/lobby.h"

namespace tallyfold {

ReadRoom::ReadRoom(const Options& options)
    : calls_(
          {fmt::format("{} {} are already under way", options.calls, options.work), options.calls}),
      looks_({fmt::format("too many {} are waiting for the stores", options.work), options.looks}),
      bytes_({fmt::format("the {} of memory for {} is in use", FormatSize(options.bytes),
                          options.work),
              options.bytes, options.exempt_bytes}) {}

Status ReadRoom::Claim::Enter() {
  return seat_.Await(1, [] { return false; });
}

Status ReadRoom::Claim::Await(Budget::Share& share, std::uint64_t amount) {
  const Budget::Clock::time_point start = Budget::Clock::now();
  Status served = share.Await(amount, [&] {
    return (!patience_ || Budget::Clock::now() - start < *patience_) && !call_.IsCancelled();
  });
  if (patience_) *patience_ -= Budget::Clock::now() - start;
  return served;
}

Status ReadRoom::Claim::Build(const std::function<Status()>& build) {
  Keep(0);
  // A build that grows in steps has shown only a part of its need. Doubling keeps its tries few.
  for (std::size_t factor = 1;; factor = 2) {
    wanted_bytes_ = 0;
    short_of_memory_ = false;
    Status built = build();
    if (!short_of_memory_) return built;
    TF_TRY(Await(memory_, factor * wanted_bytes_));
  }
}

Status ReadRoom::Claim::Add(std::size_t bytes) {
  wanted_bytes_ += bytes;
  Status grown = memory_.GrowTo(wanted_bytes_);
  short_of_memory_ = !grown.ok();
  return grown;
}

Status ReadRoom::Claim::Look(std::size_t count, const std::function<Status()>& read) {
  Budget::Share looks(room_.looks_);
  TF_TRY(Await(looks, count));
  return read();
}

std::size_t ReadRoom::Claim::widest_look() const {
  return std::max<std::size_t>(room_.looks_.limit() / 2, 1);
}

void ReadRoom::Claim::Sending(std::size_t bytes) {
  const Budget::Clock::time_point due = Budget::Clock::now() + TimeToTake(bytes);
  for (Budget::Share* share : {&seat_, &memory_}) {
    share->EvictAfter(due, [this] { call_.TryCancel(); });
  }
}

void ReadRoom::Claim::Sent() {
  seat_.Reprieve();
  memory_.Reprieve();
}

}  // namespace tallyfold
