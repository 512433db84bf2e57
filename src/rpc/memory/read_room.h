#pragma once

// How reads and streams stay within the node's memory.
//
// A call claims memory for a version, and for the pages that its keys are in, before it reads them.
// The stores cannot always tell how large a value is without reading it. So there a call
// looks first, and only a few may be looking at once. It then claims memory for what it found, and
// keeps the claim until gRPC has sent the reply. If there is no room, it drops what it found, waits
// for that much, and reads again. Looking never waits for a client or for memory.
//
// Calls that may wait for a slow cold volume get only half of the looks, so the rest always have
// room.
//
// A claim that is larger than the whole room runs alone in it, and borrows from the headroom.
// Memory that is needed only during a build may have a part of its own, which no client can hold.
//
// A client that does not take what is sent to it is cancelled, once others need its room. A
// reply that has borrowed goes to the disk instead, if what they need is the loan.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "rpc/calls/server_call.h"
#include "rpc/memory/budget.h"
#include "rpc/memory/headroom.h"
#include "tallyfold/runtime.h"

namespace tallyfold {

// Puts bytes on a disk. The result gives them back in order, `piece_bytes` at each call.
using SpilledPieces = std::function<Result<std::string>()>;
using Spill = std::function<Result<SpilledPieces>(std::string_view bytes, std::size_t piece_bytes)>;

// The room for one kind of call. Any thread may use it.
class ReadRoom {
 public:
  struct Options {
    std::string_view work;  // A plural, such as "reads".
    std::uint64_t calls = 0;
    std::uint64_t looks = 0;
    std::uint64_t bytes = 0;
    std::uint64_t working_bytes = 0;  // For Work. If there are none, it uses `bytes`.
    std::uint64_t exempt_bytes = 0;   // A call that needs no more never waits for memory.
  };

  // What one call holds. One thread at a time may use it.
  class Claim {
   public:
    Claim(ReadRoom& room, ServerCall& call)
        : room_(room),
          call_(call),
          seat_(room.calls_),
          memory_(room.bytes_),
          working_(room.working_),
          loan_(room.headroom_) {}

    ServerCall& call() const { return call_; }

    // Comes first, and never waits.
    Status Enter();
    // From now on its waits end with kOverloaded once they come to this long in all, if a time is
    // given.
    void SetPatience(std::optional<Duration> patience) { patience_ = patience; }

    void ExpectColdVolume() { may_be_cold_ = true; }

    // Calls `build` until it has had all the memory that it asked for. A call that fails must keep
    // nothing. What earlier builds claimed is given back.
    Status Build(const std::function<Status()>& build);
    // For `build`: claims this much more, or fails with kOverloaded.
    Status Add(std::size_t bytes);
    // For `build`: as Add, for what it needs only until its next Add or Work.
    Status Work(std::size_t bytes);
    // For `build`: Work, and then `read`.
    Status AddWhile(std::size_t bytes, const std::function<Status()>& read);
    // For `build`: runs `read`, which reads the pages of this many keys. It may look meanwhile.
    Status Browse(std::size_t keys, const std::function<Status()>& read);
    // For `build`: runs `read`, which reads `count` things of unknown size, up to widest_look().
    Status Look(std::size_t count, const std::function<Status()>& read);
    std::size_t widest_look() const;
    bool OthersWaitToLook() const { return room_.looks_.waiting() || room_.cold_looks_.waiting(); }

    // Gives back all but `bytes`.
    void Keep(std::size_t bytes);
    // The call now waits for its client to take `bytes`, until the claim's end.
    void Sending(std::size_t bytes);
    // Ends a build with Keep and Sending, and gives what is left to send. Of a reply that has
    // borrowed, it first waits for the client to take all but the last piece.
    Result<OutgoingMessage> Deliver(std::string reply, const Spill& spill);
    // Returns once a stream's client has taken `part`. If others need the loan meanwhile, it calls
    // `forget`, if set, which must free all that was built.
    Status Write(std::string part, const std::function<void()>& forget);

   private:
    // What a build has needed of each budget, at the most.
    struct Need {
      std::uint64_t memory = 0;
      std::uint64_t working = 0;
      std::uint64_t loan = 0;
    };

    Status Grow(const Need& need);
    void EvictWhenDue(Budget::Share& share);
    bool ShouldGiveWay() const;
    Result<OutgoingMessage> WriteAllButLastPiece(std::string reply, const Spill& spill);
    template <typename Share>
    Status Await(Share& share, std::uint64_t amount);
    std::uint64_t Borrowed(std::size_t bytes) const;

    ReadRoom& room_;
    ServerCall& call_;
    Budget::Share seat_;
    Budget::Share memory_;
    Budget::Share working_;
    Headroom::Loan loan_;
    std::optional<Duration> patience_;
    std::size_t wanted_bytes_ = 0;
    Need need_;
    bool may_be_cold_ = false;
    bool lacking_ = false;  // Whether the build found no room.
    Budget::Clock::time_point built_at_;
    Budget::Clock::time_point due_;
  };

  ReadRoom(const Options& options, Headroom& headroom);

 private:
  Headroom& headroom_;
  Budget calls_;
  Budget pages_;
  Budget looks_;
  Budget cold_looks_;
  Budget bytes_;
  Budget working_;
};

}  // namespace tallyfold
