#pragma once

// Where a command's backups are: a folder, a bucket or a published copy.

#include <memory>
#include <string>

#include "cli/common/command.h"
#include "sync/backup/store.h"
#include "sync/reply_room.h"

namespace tallyfold {

struct BackupPlace {
  std::string directory;  // A path or a URL.
  std::string credentials;

  // Adds the option, or the positional argument, of that name, and --credentials.
  void AddOptions(Command& command, const std::string& name, const std::string& help);

  bool is_published() const;
  // The directory as its store spells it.
  std::string name() const;
  // Null for a folder.
  Result<std::unique_ptr<backup::Store>> OpenRemote(Runtime& runtime, Duration patience,
                                                    ReplyRoom room) const;
};

}  // namespace tallyfold
