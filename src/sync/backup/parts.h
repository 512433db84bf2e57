#pragma once

// The files of a backup's snapshot and history, compressed and encrypted as its manifest says.
//
// A job that has only the public key cannot prove what earlier runs saved. So an encrypted file has
// a label in the clear, which names its place in its backup and adds a note of what such a job
// needs.

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "sync/backup/backup.h"
#include "sync/backup/layout.h"

namespace tallyfold::backup {

// The folder has a manifest, and must outlive this. Any thread may call it.
class Parts {
 public:
  Parts(const BackupContext& context, const Folder& folder)
      : Parts(context, folder, context.OpenStore()) {}
  Parts(const BackupContext& context, const Folder& folder, std::shared_ptr<Store> store)
      : store_(std::move(store)), cipher_(context.cipher), folder_(folder) {}

  Store& store() const { return *store_; }
  const Folder& folder() const { return folder_; }
  bool are_encrypted() const { return !folder_.manifest->recipient.empty(); }
  bool are_readable() const { return !are_encrypted() || (cipher_ && cipher_->has_secret_key()); }

  Status Write(std::string_view name, std::string contents, std::string_view note = {}) const;
  // Both are kCorrupt for a file that is missing, damaged, or known to be of another place. The
  // first is for parts that are readable, and the second for those that are encrypted.
  Result<std::string> Read(std::string_view name) const;
  Result<std::string> ReadNote(std::string_view name) const;

 private:
  Hash PlaceOf(std::string_view name) const;
  Result<std::string_view> NoteIn(std::string_view label, std::string_view name) const;

  const std::shared_ptr<Store> store_;
  const std::shared_ptr<const Cipher> cipher_;
  const Folder& folder_;
};

// kInvalid unless new backups would be encrypted just as these are.
Status CheckSameRecipient(const BackupContext& context, std::span<const Folder> folders);
// kDenied unless the context has the secret key of any that is encrypted.
Status CheckCanDecrypt(const BackupContext& context, std::span<const Folder> folders);

}  // namespace tallyfold::backup
