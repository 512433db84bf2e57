#pragma once

// Lends the state's cache the memory that the rest of a process is not using. It is for a program
// that owns its process, and has a bound on all of it.
//
//   - A cache borrows a step at a time, and as far as LoanPolicy allows: when it is full, or when
//     it asks, to make room for what it had before a start.
//   - The process is judged as if every cache had filled its room.
//   - While anything is lent, a thread looks at the process's size 50 times a second, and takes
//     back what the rest has come to need.
//   - Work that is known to be large recalls all of the loan before it starts.

#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <mutex>

#include "base/allocator.h"
#include "stores/loan_policy.h"
#include "tallyfold/engine.h"

namespace tallyfold {

// Any thread may call it. It must outlive its borrowers.
class CacheLender {
 public:
  struct Borrower {
    std::uint64_t loan_bytes = 0;  // A cache that outlasts a rollback comes with its loan.
    std::function<std::uint64_t()> room_bytes;  // What it has yet to fill.
    // Returns once the kernel has what is given back. It does no I/O.
    std::function<void(std::uint64_t)> set_loan;
  };

  // `memory_bytes` is the bound on the whole process.
  CacheLender(std::uint64_t memory_bytes, Runtime& runtime,
              std::function<std::uint64_t()> resident_bytes = ResidentBytes);
  ~CacheLender();

  // The same layout, which borrows from this if it can.
  StateOpener Serving(StateOpener open);
  // The borrower is called for as long as the pin is held.
  std::unique_ptr<Pin> Enrol(Borrower borrower);

  // Lends each borrower one more step, full or not, but no more in all than the policy's margin.
  // Returns false if it cannot.
  bool Advance();
  // Returns once nothing is lent. Nor will anything be for a minute.
  void Recall();

 private:
  class Enrolment;

  void Keep();
  // These need the lock.
  std::uint64_t LentBytes() const;
  void TakeBackBeyond(std::uint64_t most_bytes);
  // Looks at the process, and takes back or lends. Those with more room than this get no more.
  // Returns whether any did.
  bool Review(std::uint64_t most_room_bytes);

  Runtime& runtime_;
  const std::function<std::uint64_t()> resident_bytes_;

  std::mutex mutex_;  // Guards all but the thread, and is held while a borrower is called.
  const std::unique_ptr<Condition> wake_;
  LoanPolicy policy_;
  std::list<Borrower> borrowers_;
  bool stopping_ = false;
  std::unique_ptr<Thread> keeper_;
};

}  // namespace tallyfold
