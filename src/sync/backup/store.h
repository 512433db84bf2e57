#pragma once

// Where backups are kept: in a folder, in a bucket, or in a copy that a web server publishes. All
// the rest of the backup code is written over this, and layout.h says what the files are.

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "disk/files.h"
#include "tallyfold/disk.h"

namespace tallyfold::backup {

struct StoredFile {
  std::string path;  // Below the directory that was listed.
  std::uint64_t bytes = 0;
  friend bool operator==(const StoredFile&, const StoredFile&) = default;
};

// Gets a file's contents in order, a megabyte at a time, and each time the size of the whole file.
using PieceVisitor = std::function<void(std::string_view piece, std::uint64_t file_bytes)>;

// A path is a directory's path or URL, and names joined to it by slashes. One that is missing is
// kNotFound. Any thread may call these.
class Store {
 public:
  virtual ~Store() = default;

  // How many calls are worth making at once.
  virtual std::size_t width() const = 0;
  // Fails once the store has been lost, even for a while. What it seemed to lack may then be there.
  virtual Status Check() = 0;

  // The sorted names of the files and folders in a directory.
  virtual Result<std::vector<std::string>> List(const std::string& directory) = 0;
  // The files at any depth below it, sorted.
  virtual Result<std::vector<StoredFile>> ListAll(const std::string& directory) = 0;
  virtual Result<std::uint64_t> Size(const std::string& path) = 0;
  // Only the end tells whether the pieces were whole, and it is kCorrupt if not.
  virtual Status Read(const std::string& path, const PieceVisitor& visit) = 0;

  // Prepares a directory for the calls below. A store either keeps other writers out until the
  // result is destroyed, or lets only the first of them end each backup. The others get kLocked.
  virtual Result<std::unique_ptr<DirectoryLock>> Hold(const std::string& directory) = 0;
  // Makes the names durable that a killed run may have left only in a cache.
  virtual Status Settle(const std::string& directory) = 0;

  // Each of these is durable on return, and a crash leaves all of it or none.

  // Adds a checksum, and makes sure that the store has those very bytes.
  virtual Status Write(const std::string& path, std::string_view contents) = 0;
  // Makes a backup's folder, with its plan. kExists if that name cannot be used.
  virtual Status Begin(const std::string& folder, std::string_view plan) = 0;
  // Makes that plan the folder's manifest.
  virtual Status Finish(const std::string& folder, std::string_view plan) = 0;
  // Hides an unfinished backup from every command, and returns where its files now are.
  virtual Result<std::string> SetAside(const std::string& folder) = 0;

  // A crash may leave some of these files.
  virtual Status Remove(const std::string& folder, const NameTest& is_unwanted) = 0;
  // Deletes an unfinished backup. What a crash leaves of it is unfinished or hidden.
  virtual Status Discard(const std::string& folder) = 0;
};

// Backups on a disk, which must outlive the result.
std::unique_ptr<Store> NewFolderStore(Disk& disk);

}  // namespace tallyfold::backup
