#pragma once

// Holds the node's halt, and makes it outlast a restart (A4). The node falls silent when the halt
// is decided, but calls itself halted only once the record is durable.
//
//   crash                        at the next start
//   before any record is named   checks itself afresh (A5), as if it had crashed a moment earlier
//   after the second place's is  halting, and writes the record again
//   before the evidence syncs    halted, perhaps without the evidence
//   any time later               halted, with the evidence
//
// A contradiction's record waits for the fence that disowns the node's history (A11), and carries
// it in case the disk refuses that. A node that starts as halted compares nothing, so it would
// never make one.

#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <string>

#include "replica/context.h"
#include "replica/lifecycle/second_halt_record.h"

namespace tallyfold::replica {

// Runs on the replica's loop. It writes from a thread of its own, so that the record never waits
// behind a store whose device hangs.
class HaltKeeper {
 public:
  enum class Record : std::uint8_t {
    kDue,
    kWriting,
    kSaved,
    kNeedless,  // The next start finds the cause again, and nothing may be written (R2).
  };

  explicit HaltKeeper(Context& context);
  // After the loop has stopped. Makes a last attempt at a record that is not durable.
  void Stop();

  const std::optional<HaltRecord>& halt() const { return halt_; }
  bool durable() const { return record_ == Record::kSaved || record_ == Record::kNeedless; }
  // Why the disk last refused the record, if it has.
  const Status& refusal() const { return refusal_; }
  bool busy() const { return busy_; }

  // A halt that an earlier run could save only in the second place. It blocks, so it is not for the
  // loop.
  Result<std::optional<HaltRecord>> ReadSecond() const;

  // If saving it finds an earlier halt's record, that halt takes its place, unless only this one
  // has a fence.
  void Halt(HaltRecord halt, Record record);
  struct Standing {
    bool open = false;         // The stores are.
    bool saves_fence = false;  // A fence is on its way to the disk.
  };
  // Saves a halt that is due. With no halt, and open stores, it sets space aside for one.
  void Drive(Time now, Standing standing);

  // Runs `change`, which ends the halt on disk, after any write that is under way. It blocks, so it
  // is not for the loop. If it succeeds nothing more is saved until the loop has called Forget.
  Status Lift(const std::function<Status()>& change);
  void Forget();

 private:
  const std::string& directory() const { return context_.options.engine.directory; }
  void Save();
  void SaveSecond();
  Status LiftBoth(const std::function<Status()>& change);
  // For when the record may have been removed, though the halt stands.
  void SaveAgain();
  void OnSaved(const Status& status, std::optional<HaltRecord> earlier);
  void Run(std::function<Status()> work, std::function<void(const Status&)> then);

  Context& context_;
  std::optional<HaltRecord> halt_;
  Record record_ = Record::kDue;  // Means nothing without a halt.
  Status refusal_;
  bool reserved_ = false;
  bool busy_ = false;
  Time retry_at_ = Time::min();
  Time warn_at_ = Time::max();
  Time second_at_ = Time::max();  // When the second place is next tried.
  std::uint64_t forgotten_ = 0;
  std::mutex mutex_;               // Guards the next, and is held while a second record is ordered.
  std::uint64_t lifts_begun_ = 0;  // Those that fail are taken off again.
  std::optional<SecondHaltRecord> second_;
  // Only the writer may use these two.
  std::uint64_t lifted_ = 0;
  bool may_overwrite_ = false;  // The disk is known to hold no record from an earlier run.
  EventLoop writer_;
};

}  // namespace tallyfold::replica
