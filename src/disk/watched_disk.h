#pragma once

// Notices when someone else removes or replaces a file that its user depends on.
//
// An open file goes on reading well after its name has gone, and a closed one is not missed until
// the next start. So this layer remembers which file it found at each path, forgets the paths that
// its user removes, and compares the rest with the disk a few at a time.

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "disk/files.h"
#include "disk/forwarding_disk.h"

namespace tallyfold {

// Any thread may call it, but only one at a time may call Check.
class WatchedDisk final : public ForwardingDisk {
 public:
  // It watches the files that it opens or renames, if their names pass the test.
  WatchedDisk(Disk& below, NameTest is_watched)
      : ForwardingDisk(below), is_watched_(std::move(is_watched)) {}

  Result<std::unique_ptr<File>> Open(const std::string& path, OpenMode mode) override;
  Status Remove(const std::string& path) override;
  Status Rename(const std::string& from, const std::string& to) override;

  // Watches the files that are in a directory now, though nobody may ever open them.
  Status WatchAllIn(const std::string& directory);
  // Looks at the next few files, and so at each in its turn. Fails as CheckStillAtPath does.
  Status Check(std::size_t most_files);
  void ForgetAll();

 private:
  struct Entry {
    std::uint64_t serial = 0;  // Tells it from an earlier entry for the same path.
    std::optional<FileId> id;  // Empty until a look at the path has ended.
  };

  // A look at a path lies between these two. What it saw counts only if the user did not change the
  // path meanwhile, and only if it is the first: a later look may be seeing an intruder.
  std::uint64_t BeginLook(const std::string& path);
  void EndLook(const std::string& path, std::uint64_t serial, const std::optional<FileId>& id);
  Status Watch(const std::string& path);
  // Runs the user's own change to these paths, and forgets them.
  Status Change(const std::vector<std::string>& paths, const std::function<Status()>& change);

  const NameTest is_watched_;
  std::mutex mutex_;  // Guards all below.
  std::map<std::string, Entry> entries_;
  std::multiset<std::string> changing_;
  std::uint64_t last_serial_ = 0;
  std::string last_checked_;
};

}  // namespace tallyfold
