#pragma once

// How requests stay within the node's memory, from their first byte to their answer.
//
// A gRPC message begins with its length. So a request is given its memory, or refused, before any
// of it is kept, and the rest of a refused one is thrown away as it comes.
//
//   - Each kind of request has its own part of the memory, so that none can starve another.
//   - One request of over half its part runs beside it, so that every legal request can succeed.
//   - A request that has stalled on its way in gives up its room once another needs it.
//
// Each kind of work has its own part of the member's memory, here and in the services:
//
//   part     for                                        counted
//   a 16th   submissions                                from the first byte to the answer
//   a 32nd   other requests of over 64 KiB              from the first byte to the answer
//   a 64th   smaller requests                           likewise, or up to 1 KiB to the last byte
//   a 32nd   parsing submissions                        while it lasts
//   a 32nd   reading a version for a receipt or proof   while it lasts
//   a 32nd   replies of reads                           until they have left
//   a 16th   versions of streams                        until they have left
//   a 64th   replies of Submit, and again of GetStatus  until they have left
//
// Work that needs more borrows from rpc/memory/headroom.h. A reply borrows twice its size, and a
// large version two or three times its records. Parsing borrows twice the request's size, and 256
// bytes for each transaction, put and delete.

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <list>
#include <memory>

#include "rpc/memory/turnstile.h"
#include "tallyfold/runtime.h"

namespace tallyfold {

enum class RequestKind : std::uint8_t {
  kSubmission,
  kQuestion,
  kSubscription,  // It may last for ever, so its request must be a small one.
  kPublic,        // Anyone may send it.
};

// Requests up to this size have a part of their own.
inline constexpr std::size_t kSmallRequestBytes = 64 << 10;
// One up to this size counts only while it arrives. A submission always counts.
inline constexpr std::size_t kTinyRequestBytes = 1 << 10;

// One thread at a time may use it and its arrivals. Any thread may drop a hold.
class Admission {
  struct Room;

 public:
  // A request that has its room, and is not yet whole.
  class Arrival {
   public:
    Arrival(Room& room, Time now, std::function<void(const Status&)> evict);
    Arrival(const Arrival&) = delete;
    ~Arrival();

    void NoteBytes(std::size_t bytes, Time now);
    // What keeps the request counted once it is whole. It may be null.
    std::shared_ptr<void> hold() const;

   private:
    friend class Admission;

    Room& room_;
    const std::list<Arrival*>::iterator place_;
    const std::function<void(const Status&)> evict_;
    const std::shared_ptr<Turnstile::Pass> pass_;
    std::size_t bytes_since_progress_ = 0;
    Time progress_;
  };

  // `memory_bytes` is the bound on the whole process.
  explicit Admission(std::uint64_t memory_bytes);

  // Fails with kInvalid or kOverloaded. `evict` must refuse the request and destroy its arrival.
  Result<std::unique_ptr<Arrival>> Admit(RequestKind kind, std::size_t bytes, Time now,
                                         std::function<void(const Status&)> evict);

 private:
  struct Room {
    Turnstile turnstile;
    Duration patience{};           // With a request that makes no progress.
    bool counts_whole = true;      // Otherwise a request counts only while it arrives.
    std::list<Arrival*> arrivals;  // Oldest first.
  };

  Room& RoomFor(RequestKind kind, std::size_t bytes);

  Room submissions_;
  Room large_submission_;
  Room questions_;
  Room large_question_;
  Room small_requests_;
  Room tiny_requests_;
  Room public_requests_;
};

}  // namespace tallyfold
