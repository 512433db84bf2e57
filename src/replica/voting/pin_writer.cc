#include "replica/voting/pin_writer.h"

#include <utility>

#include "base/io_purpose.h"

namespace tallyfold::replica {

void PinWriter::Post(std::function<Status(Disk&)> write, std::function<void(const Status&)> done) {
  if (!std::exchange(started_, true)) thread_.Start("pin");
  {
    const std::lock_guard lock(mutex_);
    ++unfinished_;
  }
  thread_.Post([this, write = std::move(write), done = std::move(done)] {
    const IoPurposeScope purpose(IoPurpose::kMarker);
    const Status status = write(disk_);
    const std::lock_guard lock(mutex_);
    if (!finished_) done(status);
    --unfinished_;
    ended_->NotifyAll();
  });
}

Status PinWriter::Await(std::function<Status(Disk&)> write) {
  const auto outcome = std::make_shared<Status>(Code::kUnavailable, "the volume does not answer");
  if (!idle()) return *outcome;
  Post(std::move(write), [outcome](const Status& status) { *outcome = status; });
  std::unique_lock lock(mutex_);
  ended_->WaitUntil(lock, runtime_.Now() + kLongestPinWrite, [this] { return unfinished_ == 0; });
  return *outcome;
}

void PinWriter::Finish() {
  std::unique_lock lock(mutex_);
  ended_->WaitUntil(lock, runtime_.Now() + kLongestPinWrite, [this] { return unfinished_ == 0; });
  finished_ = true;
}

bool PinWriter::idle() {
  const std::lock_guard lock(mutex_);
  return unfinished_ == 0;
}

}  // namespace tallyfold::replica
