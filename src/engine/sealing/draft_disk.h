#pragma once

#include "disk/forwarding_disk.h"
#include "engine/repair/lost_files.h"

namespace tallyfold {

// The publisher deletes the ".new" files that no catalog lists, but spares those that were made
// through this for as long as it lasts. Any thread may call it.
class DraftDisk final : public ForwardingDisk {
 public:
  DraftDisk(Disk& below, LostFiles& spared) : ForwardingDisk(below), spared_(spared) {}
  ~DraftDisk() override { spared_.EndDrafts(this); }

  Result<std::unique_ptr<File>> Open(const std::string& path, OpenMode mode) override {
    if (const auto identity = sealed::IdentityOf(path.substr(path.rfind('/') + 1));
        identity && mode == OpenMode::kCreate) {
      spared_.AddDraft(this, *identity);
    }
    return ForwardingDisk::Open(path, mode);
  }

 private:
  LostFiles& spared_;
};

}  // namespace tallyfold
