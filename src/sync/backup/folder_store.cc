// Backups on a disk. A lock keeps other writers out, and renames make each step whole.

#include "base/check.h"
#include "disk/checked_pieces.h"
#include "disk/guarded_disk.h"
#include "disk/salvaging_disk.h"
#include "sync/backup/layout.h"
#include "sync/backup/store.h"

namespace tallyfold::backup {
namespace {

constexpr std::string_view kDraftFolder = "backup.new";
constexpr std::string_view kGivenUpStart = "given-up-";

class FolderStore final : public Store {
 public:
  explicit FolderStore(Disk& disk) : disk_(disk) {}

  std::size_t width() const override { return 1; }
  Status Check() override { return disk_.Check(); }

  Result<std::vector<std::string>> List(const std::string& directory) override {
    return disk_.List(directory);
  }

  Result<std::vector<StoredFile>> ListAll(const std::string& directory) override {
    TF_ASSIGN(const std::vector<std::string> paths, ListFiles(disk_, directory));
    std::vector<StoredFile> files;
    for (const std::string& path : paths) {
      TF_ASSIGN(const std::uint64_t bytes, Size(path));
      files.push_back({std::string(*PathBelow(directory, path)), bytes});
    }
    return files;
  }

  Result<std::uint64_t> Size(const std::string& path) override {
    TF_ASSIGN(const std::unique_ptr<File> file, disk_.Open(path, OpenMode::kRead));
    return file->Size();
  }

  // An I/O error is damage if the file fails twice more while others beside it read.
  Status Read(const std::string& path, const PieceVisitor& visit) override {
    Status status = ReadOnce(path, visit);
    if (status.code() != Code::kIo || !NeighbourReads(disk_, path)) return status;
    for (int tries = 0; tries < 2; ++tries) {
      const Status again = ReadOnce(path, [](std::string_view, std::uint64_t) {});
      if (again.code() != Code::kIo || !NeighbourReads(disk_, path)) return status;
    }
    return {Code::kCorrupt, status.message()};
  }

  Result<std::unique_ptr<DirectoryLock>> Hold(const std::string& directory) override {
    TF_TRY(CreateDirectories(disk_, directory));
    return disk_.Hold(directory);
  }

  Status Settle(const std::string& directory) override { return disk_.SyncDirectory(directory); }

  // One bad write is no reason to end a run that may have taken hours.
  Status Write(const std::string& path, std::string_view contents) override {
    const Status written = WriteCheckedFile(disk_, path, contents);
    return written.code() == Code::kIo ? WriteCheckedFile(disk_, path, contents) : written;
  }

  Status Begin(const std::string& folder, std::string_view plan) override {
    if (disk_.Stat(folder).ok()) {
      // A copy of a bucket has the folders that were given up there.
      if (disk_.Stat(JoinPath(folder, kManifestFile)).ok())
        return Error(Code::kExists, "{} is taken", folder);
      return Write(JoinPath(folder, kPlanFile), plan);
    }
    const std::string draft = JoinPath(ParentOf(folder), kDraftFolder);
    TF_TRY(CreateDirectories(disk_, draft));
    TF_TRY(Write(JoinPath(draft, kPlanFile), plan));
    return Rename(draft, folder);
  }

  Status Finish(const std::string& folder, std::string_view /*plan*/) override {
    return Rename(JoinPath(folder, kPlanFile), JoinPath(folder, kManifestFile));
  }

  Result<std::string> SetAside(const std::string& folder) override {
    const Folder named = *FolderAt(folder);
    for (std::uint64_t number = 1;; ++number) {
      std::string path = JoinPath(ParentOf(folder),
                                  std::string(kGivenUpStart) + FolderName(named.version, number));
      const Status taken = disk_.Stat(path).status();
      if (taken.ok()) continue;
      if (taken.code() != Code::kNotFound) return taken;
      TF_TRY(Rename(folder, path));
      return path;
    }
  }

  Status Remove(const std::string& folder, const NameTest& is_unwanted) override {
    return RemoveOwnFiles(disk_, folder, is_unwanted);
  }

  Status Discard(const std::string& folder) override {
    TF_TRY(Remove(folder, IsHalfWritten));
    TF_TRY(Remove(folder, IsContents));
    // Other people's files keep their place.
    TF_ASSIGN(const std::vector<std::string> left, disk_.List(folder));
    if (left.size() > 1) return RemoveFile(disk_, JoinPath(folder, kPlanFile));
    const std::string draft = JoinPath(ParentOf(folder), kDraftFolder);
    TF_TRY(RemoveDraft(draft));
    TF_TRY(Rename(folder, draft));
    return RemoveDraft(draft);
  }

 private:
  Status ReadOnce(const std::string& path, const PieceVisitor& visit) {
    TF_ASSIGN(const std::unique_ptr<File> file, disk_.Open(path, OpenMode::kRead));
    TF_ASSIGN(const std::uint64_t bytes, file->Size());
    return ReadCheckedPieces(*file, [&](std::string_view piece) { visit(piece, bytes); });
  }

  Status Rename(const std::string& from, const std::string& to) {
    TF_TRY(disk_.Rename(from, to));
    return disk_.SyncDirectory(ParentOf(to));
  }

  Status RemoveDraft(const std::string& draft) {
    if (disk_.Stat(draft).status().code() == Code::kNotFound) return {};
    TF_TRY(Remove(draft,
                  [](std::string_view name) { return name == kPlanFile || IsHalfWritten(name); }));
    return RemoveIfEmpty(disk_, draft);
  }

  GuardedDisk disk_;
};

}  // namespace

std::unique_ptr<Store> NewFolderStore(Disk& disk) { return std::make_unique<FolderStore>(disk); }

}  // namespace tallyfold::backup
