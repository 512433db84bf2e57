#pragma once

// Frees the space of one device's large files a little at a time. A file system tells its drive of
// all that was freed at its next sync, and a gigabyte at once holds commits up for half a second.
//
// It takes its time only while commits go on and the volume has ample room. Otherwise the space is
// freed at once. A crash frees it too, since the files that it holds have no name.

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <list>
#include <mutex>
#include <thread>

#include "disk/descriptor.h"
#include "tallyfold/runtime.h"

namespace tallyfold {

// Any thread may call it.
class SpaceFreer {
 public:
  struct Options {
    std::function<bool()> has_commits;
    // The free space that it needs, beyond four times what it holds.
    std::uint64_t ample_bytes = std::uint64_t{4} << 30;
    // Another program may have found the name just before it went, and not yet opened the file.
    Duration grace = std::chrono::seconds(1);
  };
  static constexpr std::uint64_t kStepBytes = 2 << 20;

  explicit SpaceFreer(Options options) : options_(std::move(options)) {}
  // Frees the rest at once.
  ~SpaceFreer();

  // Takes a file that was opened for writing, and has then been removed. It is cut down once nobody
  // else has it open, and never if it has another name. The caller does not wait for that.
  void Adopt(Descriptor file);
  // Frees most of a range that will never be read again, and returns when it has. The caller then
  // frees all of the range, and hears of any error.
  void PunchInSteps(int descriptor, std::uint64_t offset, std::uint64_t length);

 private:
  struct Doomed {
    Descriptor file;
    std::uint64_t stored_bytes = 0;
    Time removed_at;
  };

  bool MayLinger(int descriptor);
  void Run();
  // Says whether the file needs another step.
  bool Step(const Doomed& doomed);

  const Options options_;
  std::mutex mutex_;          // Guards the rest. It is never held during I/O.
  std::list<Doomed> doomed_;  // Oldest first. Only the thread takes any out.
  std::uint64_t held_bytes_ = 0;
  bool stopping_ = false;
  std::condition_variable has_work_;
  std::jthread thread_;  // Started for the first file.
};

}  // namespace tallyfold
