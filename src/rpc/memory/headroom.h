#pragma once

// How work that is too large for its part of the memory stays within the node's bound.
//
// Beside a resting node there is room for one dear block, if the cache gives way. All large work
// shares that room: a dear block, a large reply, the parsing of a large submission, and any read of
// a large version. Each borrows what it will use before it starts, and otherwise waits.
//
//   - A block goes first, and then the node's own reads, for a peer or for a submission's answer.
//     These wait for work that is under way, but only a moment for a client.
//   - A sixth of the room is for a large message on its way in, which cannot wait. It is lent only
//     to spare a reply on its way out.
//   - A block or one of the node's own reads first lets the links' large messages pass.
//   - If the process would otherwise come near its bound, the cache gives back what it has
//   borrowed,
//     and is emptied if that is not enough.
//   - Meanwhile, above half of the bound, the allocator keeps freed pages only for a moment.

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "rpc/memory/budget.h"
#include "rpc/memory/link_memory.h"
#include "stores/cache_lender.h"
#include "tallyfold/engine.h"

namespace tallyfold {

// Any thread may call it.
class Headroom {
 public:
  // What one piece of work has borrowed. One thread at a time may use it.
  class Loan final : public Pin {
   public:
    explicit Loan(Headroom& headroom) : headroom_(headroom), share_(headroom.budget_) {}
    ~Loan() override { ShrinkTo(0); }

    // As those of Budget::Share. The first two may wait for the disk, to empty the cache.
    Status GrowTo(std::uint64_t bytes);
    Status Await(std::uint64_t bytes, const std::function<bool()>& patient,
                 Budget::Rank rank = Budget::Rank::kOrdinary);
    void ShrinkTo(std::uint64_t bytes) { share_.ShrinkTo(bytes); }
    Budget::Share& share() { return share_; }

   private:
    Headroom& headroom_;
    Budget::Share share_;
  };

  // `memory_bytes` is the bound on the whole process.
  Headroom(std::uint64_t memory_bytes, Runtime& runtime);
  ~Headroom() { Stop(); }

  // `empty_cache` must work until Stop returns.
  void SetCache(std::function<void()> empty_cache);
  void Stop();

  // For EngineOptions::lend. Small needs never wait.
  Result<std::unique_ptr<Pin>> Lend(const MemoryNeed& need);
  // Says that a message of this size has begun to arrive. It never waits.
  void Expect(std::uint64_t bytes);
  LinkMemory& links() { return links_; }
  CacheLender& cache_lender() { return cache_lender_; }
  // The highest rank that waits for a loan, if any does.
  std::optional<Budget::Rank> waiting() { return budget_.waiting(); }

 private:
  class BlockLoan;
  struct ReadLoan;

  // Wakes the keeper, which looks at the process's memory for as long as there is large work.
  void Alert(std::uint64_t expected_bytes);
  void Keep();
  bool HasRoomFor(std::uint64_t bytes) const;
  void MakeRoomFor(std::uint64_t bytes);

  const std::uint64_t memory_bytes_;
  const std::uint64_t small_bytes_;
  Budget budget_;
  LinkMemory links_;
  CacheLender cache_lender_;

  std::mutex cache_mutex_;  // Guards the next, and is held while it runs.
  std::function<void()> empty_cache_;

  std::mutex mutex_;  // Guards everything below but the thread.
  std::condition_variable wake_;
  bool stopping_ = false;
  bool alert_ = false;
  Budget::Clock::time_point alert_until_;
  std::uint64_t expected_bytes_ = 0;
  std::size_t blocks_ = 0;  // That have a loan.
  std::unique_ptr<Thread> keeper_;
};

}  // namespace tallyfold
