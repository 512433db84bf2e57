#pragma once

#include <functional>
#include <memory>

#include "sync/backup/backup.h"
#include "sync/backup/layout.h"
#include "sync/history_fetch.h"

namespace tallyfold::backup {

// A session for backup work. Its errors keep their codes, and it shows its progress.
class BackupSession {
 public:
  BackupSession(const BackupContext& context, Sources sources, SyncOptions options);
  ~BackupSession();

  SyncSession& operator*() { return session_; }
  SyncSession* operator->() { return &session_; }

 private:
  SyncSession session_;
  std::mutex mutex_;
  const std::unique_ptr<Condition> ended_;
  bool ending_ = false;  // Guarded by mutex_.
  std::unique_ptr<Thread> reporter_;
};

// A session whose one source is the folder's files. The folder must outlive it.
BackupSession ReadingSession(const BackupContext& context, const Folder& folder);

// Checks the certificate, the snapshot's head, and that no file is missing.
Status CheckManifest(const BackupContext& context, const Folder& folder);

// Proves the folder's history files that hold any version after `after`, up to `last`, and gives
// them to `consume` in order and whole.
Status ReadHistory(const BackupContext& context, const Folder& folder, Version after, Version last,
                   const HistoryConsumer& consume);

// The proved header of a version that the folder holds.
Result<Header> BackedUpHeader(const BackupContext& context, const Folder& folder, Version version);

// Proves every file. `previous` is the backup whose newest version its history follows, if any.
Status VerifyFolder(const BackupContext& context, const Folder& folder, const Folder* previous);

// What `backup list` shows of each.
Result<std::vector<BackupSummary>> Summarize(Disk& disk, const std::vector<Folder>& folders);

}  // namespace tallyfold::backup
