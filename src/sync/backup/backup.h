#pragma once

// Backups, made and restored by the code that syncs a node: creating one is a sync into files, and
// restoring one is a sync from them. So every byte is proved on its way in and on its way out.
//
// A backup directory belongs to one ledger. Its first backup holds a snapshot, and each later one
// holds the blocks since the one before. Damage costs only the versions that cannot be restored
// without the damaged file. docs/reference/formats.md has the format.

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sync/backup/cipher.h"
#include "sync/backup/store.h"
#include "sync/backup/succession.h"
#include "sync/history_replay.h"
#include "sync/reply_room.h"
#include "sync/session.h"
#include "sync/snapshot_sync.h"
#include "tallyfold/backup.h"

namespace tallyfold {

struct BackupContext {
  Disk* disk = nullptr;
  Runtime* runtime = nullptr;
  std::string directory;
  SyncOptions sync;
  // If set, a version that is too large for it is refused and not read.
  std::optional<ReplyRoom> room;
  // Without it, new backups hold each version's records, and ones that hold blocks do not restore.
  RunExecutor execute;
  CertificateCheck check_certificate;
  // Unless these are set, the validators never change. The first gives what a new backup needs for
  // its newest header. The second gets a backup's, before its certificate is checked.
  std::function<Result<Succession>(const Header& newest)> succession_to;
  std::function<Status(const Succession&)> learn_succession;
  // If set, it may refuse to give up the versions after this one.
  std::function<Status(Version)> check_going_back;
  // If set, succeeds only for the ledger's own version 0, which no certificate vouches for.
  std::function<Status(const Header&)> check_genesis;
  // Makes the marker's certificate for an earlier version, from its path in a confirmed one.
  std::function<Result<std::string>(const Committed& anchor, const Header& earlier,
                                    std::span<const Hash> path)>
      confirm_earlier;
  // If set, tells a version's own certificate from one that tells of a later version.
  std::function<bool(const Committed&)> has_own_certificate;
  // If set, whether the ledger of the first is known to have gone back on the second.
  std::function<bool(const Committed& later, const Committed& earlier)> gave_up;
  // Set if that is. The era of a version's certificate, which rises whenever the ledger may have
  // gone back.
  std::function<std::uint64_t(const Committed&)> era_of;
  // If set, whether the source's release is known to begin an era whenever it goes back.
  std::function<bool()> source_has_eras;
  // If set, this gives what a new backup ends with. A source that offers a later version may have
  // been left with a history that was given up.
  std::function<Result<Committed>()> read_current;
  // If set, called a few times a second on another thread.
  std::function<void(const SyncProgress&)> show_progress;
  // If set, called when a new backup has to do without an earlier one's files.
  std::function<void()> on_damage;
  bool accept_unproved_opening = false;
  bool accept_unproved_gap = false;
  // Has the directory, if that is not on the disk.
  std::shared_ptr<backup::Store> remote;
  // Whether new backups are packed and compressed. An embedder's are not, so that earlier releases
  // still read them.
  bool pack = false;
  // If set, they are encrypted too. Reading any that is needs its secret key.
  std::shared_ptr<const backup::Cipher> cipher;

  std::shared_ptr<backup::Store> OpenStore() const {
    return remote ? remote : backup::NewFolderStore(*disk);
  }
};

// These are the calls of tallyfold/backup.h, which has their contracts, for any sources.
Result<BackupSummary> CreateBackup(const BackupContext& context, Sources sources,
                                   const CreateOptions& options);
Result<std::vector<BackupSummary>> ListBackups(const BackupContext& context);
Result<std::vector<BackupSummary>> VerifyBackups(const BackupContext& context);
Result<Restored> RestoreBackup(const BackupContext& context, const RestoreOptions& options);

}  // namespace tallyfold
