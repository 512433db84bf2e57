#include "engine/repair/read_backs.h"

namespace tallyfold {

ReadBackProgress ReadBacks::Ask(std::uint64_t ticket) {
  using Stage = ReadBackProgress::Stage;
  const std::uint64_t random = runtime_.Random();
  const std::lock_guard lock(mutex_);
  if (given_ == 0) given_ = begun_ = ended_ = failed_ = random / 2 + 1;
  if (ticket == 0) ticket = ++given_;
  Stage stage = ticket <= ended_ ? Stage::kWhole : Stage::kUnderWay;
  if (ticket <= failed_ || ticket > given_) stage = Stage::kFailed;
  return {.ticket = ticket, .stage = stage, .checked_bytes = checked_bytes_};
}

bool ReadBacks::BeginPass() {
  const std::lock_guard lock(mutex_);
  begun_ = given_;
  return begun_ > ended_;
}

void ReadBacks::NoteChecked(std::uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  checked_bytes_ += bytes;
}

void ReadBacks::EndPass(bool whole) {
  const std::lock_guard lock(mutex_);
  ended_ = begun_;
  if (!whole) failed_ = begun_;
}

}  // namespace tallyfold
