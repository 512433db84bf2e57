#pragma once

// The only way to the cold volume, which may be slow, hang or vanish. Each call runs on a helper
// thread and owns its buffers, so its caller can leave without it. Until such a call has ended, all
// others fail at once, so it cannot be overtaken and few callers ever wait for a hung volume.
//
// A missing file or a failed read is passed on only if the file's folder is there and answers. Any
// other trouble is kUnavailable, which nothing takes for damage. A file that is being read holds no
// descriptor between calls, so its volume can be unmounted and mounted again.

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <string_view>
#include <vector>

#include "tallyfold/disk.h"

namespace tallyfold {

inline constexpr std::string_view kColdStampName = "stamp";
inline constexpr std::string_view kColdOwnerName = "owner";

// Any thread may call it.
class ColdVolume {
 public:
  ColdVolume(Disk& below, Runtime& runtime);
  // Waits for the calls that are under way.
  ~ColdVolume();
  // One on `guarded`, which leads to the host's disk. If that is the machine's own, it needs
  // nothing of the host's, and its last owner leaves a call that hangs behind after a few seconds.
  static std::shared_ptr<ColdVolume> For(const Disk& hosts, Disk& guarded, Runtime& runtime);

  // Its calls give up after a few seconds.
  Disk& disk() { return *disk_; }
  // Its calls wait until `gives_up`, which is asked often, is true of the time since they began.
  using Patience = std::function<bool(Duration)>;
  std::unique_ptr<Disk> DiskUntil(Patience gives_up);
  // Waits a few seconds for the calls that are under way, and says whether all have ended.
  bool Drain();

  // Why the volume is of no use now: it does not answer, or the mover's last round failed.
  Status trouble();
  // Says whether this outcome differs from the last.
  bool NoteRound(const Status& outcome);
  // False if, at the mover's last look, the folder was away or its stamp was another directory's.
  bool is_in_reach();
  void SetInReach(bool is_in_reach) { is_in_reach_ = is_in_reach; }
  // From now on, a file that is missing in the first folder is read from the second.
  void ExpectMove(const std::string& from, const std::string& to);

 private:
  class DetachedDisk;
  class DetachedFile;
  struct Call {
    std::function<void()> run;
    bool has_ended = false;
    bool is_abandoned = false;
  };

  // Whether it ran to its end. With no patience, the caller does not wait.
  bool Run(std::function<void()> run, const Patience& gives_up);
  void Work();
  void RunNext(std::unique_lock<std::mutex>& lock);
  bool Hangs();
  Result<std::unique_ptr<File>> OpenToRead(const std::string& path);

  Disk& below_;
  Runtime& runtime_;
  const std::unique_ptr<Disk> disk_;
  std::atomic<bool> is_in_reach_ = true;

  std::mutex mutex_;  // Guards the rest.
  const std::unique_ptr<Condition> changed_;
  std::deque<std::shared_ptr<Call>> queue_;
  std::size_t unfinished_calls_ = 0;
  std::size_t abandoned_calls_ = 0;
  Time silent_since_{};  // While any call is unfinished.
  Status last_round_;
  std::string moving_from_;
  std::string moving_to_;
  std::size_t thread_count_ = 0;
  bool stopping_ = false;
  std::vector<std::unique_ptr<Thread>> threads_;
};

}  // namespace tallyfold
