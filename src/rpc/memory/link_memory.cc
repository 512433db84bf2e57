#include "rpc/memory/link_memory.h"

#include <algorithm>
#include <thread>

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

// The largest block takes this long on the slowest link that a member should have.
constexpr auto kLongestWait = 5s;
// Links let go within this time. What is left then is held by someone else, who has counted it.
constexpr auto kSheddingTime = 500ms;
constexpr auto kWaitStep = 10ms;
// A read's reply reaches its link within this time. It is a third of the read at most.
constexpr auto kHandoverTime = 250ms;
// A message that was refused asks again within this time, and one that came has its loan.
constexpr auto kArrivalGrace = 1s;

std::shared_ptr<void> UntilDropped(void* token, std::function<void()> release) {
  return {token, [release = std::move(release)](void* /*token*/) { release(); }};
}

}  // namespace

void LinkMemory::Expected::Note(std::uint64_t more, Clock::duration time) {
  bytes = std::max(now(), more);
  until = std::max(until, Clock::now() + time);
}

void LinkMemory::SetShed(Shed shed) {
  const std::lock_guard lock(mutex_);
  shed_ = std::move(shed);
}

void LinkMemory::NoteDeparture(const std::shared_ptr<const std::string>& message) {
  const std::lock_guard lock(mutex_);
  std::erase_if(departing_,
                [&](const auto& other) { return other.expired() || other.lock() == message; });
  departing_.push_back(message);
}

std::uint64_t LinkMemory::KeptBytes() {
  std::uint64_t bytes = 0;
  for (const auto& departing : departing_) {
    if (const auto message = departing.lock()) bytes += message->size();
  }
  return std::max(bytes, reply_.now()) + arriving_reply_bytes_;
}

std::shared_ptr<void> LinkMemory::AdmitArrival(std::uint64_t bytes) {
  bytes *= 2;  // As it comes, and decoded.
  const std::lock_guard lock(mutex_);
  if (reading_bytes_ > 0 && reading_bytes_ + bytes > room_bytes_) {
    arrival_.Note(bytes, kArrivalGrace);
    return nullptr;
  }
  arriving_bytes_ += bytes;
  return UntilDropped(this, [this, bytes] {
    const std::lock_guard relock(mutex_);
    arriving_bytes_ -= bytes;
    arrival_.Note(bytes, kArrivalGrace);
  });
}

std::shared_ptr<void> LinkMemory::AdmitReply(std::uint64_t bytes) {
  bytes *= 2;
  const std::lock_guard lock(mutex_);
  if (!Fits(reading_bytes_, bytes)) return nullptr;
  arriving_reply_bytes_ += bytes;
  return UntilDropped(this, [this, bytes] {
    const std::lock_guard relock(mutex_);
    arriving_reply_bytes_ -= bytes;
  });
}

std::unique_lock<std::mutex> LinkMemory::Await(std::uint64_t bytes, bool beside_arrivals,
                                               Clock::duration time,
                                               const std::function<bool()>& patient) {
  const Clock::time_point deadline = Clock::now() + time;
  for (;; std::this_thread::sleep_for(kWaitStep)) {
    const bool waiting = Clock::now() < deadline && patient();
    std::unique_lock lock(mutex_);
    const std::uint64_t held =
        KeptBytes() + (beside_arrivals ? std::max(arriving_bytes_, arrival_.now()) : 0);
    if (!waiting || Fits(held, bytes)) return lock;
  }
}

std::unique_lock<std::mutex> LinkMemory::AwaitOrShed(std::uint64_t bytes, bool beside_arrivals,
                                                     const std::function<bool()>& patient) {
  Await(bytes, beside_arrivals, kLongestWait, patient);
  const bool wanted = patient();
  std::unique_lock lock(mutex_);
  const std::uint64_t arriving_bytes = beside_arrivals ? arriving_bytes_ : 0;
  if (!wanted || !shed_ || Fits(KeptBytes() + arriving_bytes, bytes)) return lock;
  shed_(/*arrivals_too=*/!Fits(arriving_bytes, bytes));
  lock.unlock();
  return Await(bytes, beside_arrivals, kSheddingTime, patient);
}

// A node that commits a dear block takes no large message in.
void LinkMemory::AwaitRoomToCommit(std::uint64_t bytes, const std::function<bool()>& patient) {
  AwaitOrShed(bytes, /*beside_arrivals=*/false, patient);
}

std::shared_ptr<void> LinkMemory::AwaitRoomToRead(std::uint64_t bytes,
                                                  const std::function<bool()>& patient) {
  const std::unique_lock lock = AwaitOrShed(bytes, /*beside_arrivals=*/true, patient);
  return CountRead(bytes);
}

std::shared_ptr<void> LinkMemory::AwaitRoomToSend(std::uint64_t bytes,
                                                  const std::function<bool()>& patient) {
  const std::unique_lock lock = Await(bytes, /*beside_arrivals=*/true, kLongestWait, patient);
  return Fits(KeptBytes() + arriving_bytes_, bytes) ? CountRead(bytes) : nullptr;
}

std::shared_ptr<void> LinkMemory::CountRead(std::uint64_t bytes) {
  reading_bytes_ += bytes;
  return UntilDropped(this, [this, bytes] {
    const std::lock_guard relock(mutex_);
    reading_bytes_ -= bytes;
    reply_.Note(bytes / 3, kHandoverTime);
  });
}

}  // namespace tallyfold
