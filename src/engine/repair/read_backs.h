#pragma once

#include <cstdint>
#include <mutex>

#include "tallyfold/report.h"
#include "tallyfold/runtime.h"

namespace tallyfold {

// The requests of Engine::ReadBack, which outlast rollbacks. One pass of the scrub serves all that
// were made before it began. Any thread may call it.
class ReadBacks {
 public:
  explicit ReadBacks(Runtime& runtime) : runtime_(runtime) {}

  ReadBackProgress Ask(std::uint64_t ticket);

  // For the thread that scrubs. BeginPass says whether any request is waiting.
  bool BeginPass();
  void NoteChecked(std::uint64_t bytes);
  void EndPass(bool whole);

 private:
  Runtime& runtime_;
  std::mutex mutex_;  // Guards the rest.
  // The last ticket that was given, that a pass has taken on, that it has ended, and that failed.
  // They count up from a random number, so that those of an earlier process mean nothing.
  std::uint64_t given_ = 0;
  std::uint64_t begun_ = 0;
  std::uint64_t ended_ = 0;
  std::uint64_t failed_ = 0;
  std::uint64_t checked_bytes_ = 0;
};

}  // namespace tallyfold
