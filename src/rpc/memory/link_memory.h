#pragma once

// The large messages that a node's links hold. They cannot wait for a loan, so work that would not
// fit beside them lets them pass first. It waits only for so long, since a peer may be slow. A read
// that would add another copy for a peer is then refused, so slow links take turns. Other work must
// go on, so the links give their large messages up, and peers ask for those again.

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "tallyfold/engine.h"

namespace tallyfold {

// Any thread may call it. It must outlive what it gives out.
class LinkMemory {
 public:
  // `room_bytes` is what the messages and one piece of work may take together.
  explicit LinkMemory(std::uint64_t room_bytes) : room_bytes_(room_bytes) {}

  // `shed` makes the links give up their large messages soon, and must not block or drop what
  // this class counts. It is not called once it has been replaced.
  using Shed = std::function<void(bool arrivals_too)>;
  void SetShed(Shed shed);

  // Counts a message on its way out for as long as it exists.
  void NoteDeparture(const std::shared_ptr<const std::string>& message);
  // Counts one on its way in, until the result is dropped. Null if it does not fit beside a read
  // that is under way. The next read then waits for it.
  std::shared_ptr<void> AdmitArrival(std::uint64_t bytes);
  // The same for a reply. Unlike a message, it keeps its room when a dear block begins.
  std::shared_ptr<void> AdmitReply(std::uint64_t bytes);

  // Returns once work of this size fits, or the links have shed what they held, or `patient` says
  // no.
  void AwaitRoomToCommit(std::uint64_t bytes, const std::function<bool()>& patient);
  // The same for one of the node's own reads, which counts until the result is dropped.
  std::shared_ptr<void> AwaitRoomToRead(std::uint64_t bytes, const std::function<bool()>& patient);
  // The same for a read that a peer asked for. Null if slow links still hold the room.
  std::shared_ptr<void> AwaitRoomToSend(std::uint64_t bytes, const std::function<bool()>& patient);

 private:
  using Clock = std::chrono::steady_clock;

  // Memory that is about to be counted, or has only just been.
  struct Expected {
    void Note(std::uint64_t more, Clock::duration time);
    std::uint64_t now() const { return Clock::now() < until ? bytes : 0; }

    std::uint64_t bytes = 0;
    Clock::time_point until;
  };

  // These two return with the lock held.
  std::unique_lock<std::mutex> Await(std::uint64_t bytes, bool beside_arrivals,
                                     Clock::duration time, const std::function<bool()>& patient);
  std::unique_lock<std::mutex> AwaitOrShed(std::uint64_t bytes, bool beside_arrivals,
                                           const std::function<bool()>& patient);
  // These need the lock.
  std::uint64_t KeptBytes();  // Of what leaves, and of replies that arrive.
  std::shared_ptr<void> CountRead(std::uint64_t bytes);

  // One piece of work alone may be larger than the room.
  bool Fits(std::uint64_t held, std::uint64_t bytes) const {
    return held == 0 || held + bytes <= room_bytes_;
  }

  const std::uint64_t room_bytes_;
  std::mutex mutex_;  // Guards everything below.
  std::vector<std::weak_ptr<const std::string>> departing_;
  std::uint64_t arriving_bytes_ = 0;
  std::uint64_t arriving_reply_bytes_ = 0;
  std::uint64_t reading_bytes_ = 0;
  Shed shed_;
  Expected reply_;
  Expected arrival_;
};

}  // namespace tallyfold
