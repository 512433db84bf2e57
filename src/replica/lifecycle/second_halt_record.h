#pragma once

// A second place for a halt, outside the data directory, for as long as that directory refuses the
// record or hangs on it. A node that starts and finds it is halting again.
//
// It only carries the halt to the next start. It is removed once the data directory has the record.

#include <optional>
#include <string>

#include "replica/context.h"

namespace tallyfold::replica {

// The halt that a stopped node would start with. `second` is empty if that place is not known.
Result<std::optional<HaltRecord>> ReadEitherHaltRecord(Disk& disk, const std::string& directory,
                                                       const std::string& second);
// Durable on return.
Status ClearSecondHaltRecord(Disk& disk, const std::string& second);

// Any thread may call it. It works in order on a thread of its own, since the other may hang.
class SecondHaltRecord {
 public:
  SecondHaltRecord(Context& context, std::string directory);

  // It removes the record of a faulty disk once the data directory is empty.
  Result<std::optional<HaltRecord>> Read() const;
  // These two return at once. The first does nothing if the record is there already.
  void WriteSoon(HaltRecord halt);
  void RemoveSoon();
  // Durable on return.
  Status Remove();
  // Finishes what is under way.
  void Stop() { writer_.Stop(); }

 private:
  Status Write(const HaltRecord& halt);
  Status RemoveNow();

  Context& context_;
  const std::string directory_;
  bool written_ = false;  // Only the writer may use it.
  EventLoop writer_;
};

}  // namespace tallyfold::replica
