#include "sync/backup/large_files.h"

#include <algorithm>

#include "base/check.h"
#include "disk/checked_pieces.h"
#include "sync/wire.h"

namespace tallyfold::backup {
namespace {

// A file that holds no large version has one piece, and the last block or entry that passed it.
constexpr std::uint64_t kOrdinaryFileBytes = 5 << 20;
// A transaction's hashes and its places in the lists take as much memory as this much of a file.
constexpr std::uint64_t kFileBytesPerTransaction = 80;
// Records of this size are too few to count.
constexpr std::uint64_t kFewRecordsBytes = 256 << 10;

Result<std::unique_ptr<File>> Open(Disk& disk, const std::string& path) {
  Result<std::unique_ptr<File>> file = disk.Open(path, OpenMode::kRead);
  if (file.status().code() == Code::kNotFound) return Missing(path);
  return file;
}

void Ignore(std::string_view /*piece*/) {}

// The file's size, and something for each transaction of a snapshot's version.
Result<std::uint64_t> Weigh(Disk& disk, const std::string& path) {
  TF_ASSIGN(const std::unique_ptr<File> file, Open(disk, path));
  TF_ASSIGN(const std::uint64_t bytes, file->Size());
  if (bytes <= kFewRecordsBytes || !path.ends_with(kRecordsFile)) return bytes;
  std::optional<std::uint64_t> transactions;
  TF_TRY(ReadCheckedPieces(*file, [&](std::string_view piece) {
    if (!transactions) transactions = wire::TransactionsInRecords(piece);
  }));
  return bytes + kFileBytesPerTransaction * std::min(*transactions, bytes);
}

// A file that is damaged takes no room, and is left for its reader to report.
Result<std::uint64_t> RoomFor(const BackupContext& context, const std::vector<std::string>& paths) {
  std::uint64_t heaviest = 0;
  if (!context.room) return heaviest;
  for (const std::string& path : paths) {
    const Result<std::uint64_t> weight = Weigh(*context.disk, path);
    if (!weight.ok() || *weight <= std::max(heaviest, kOrdinaryFileBytes)) continue;
    if (context.room->Check(*weight).ok() || CheckChecksum(*context.disk, path).ok()) {
      heaviest = *weight;
    }
  }
  TF_TRY(context.room->Check(heaviest));
  return ReplyRoom::kCopies * heaviest;
}

void AddHistory(const Folder& folder, Version after, Version last,
                std::vector<std::string>& paths) {
  for (const HistoryFile& file : folder.history) {
    if (file.last > after && file.after < last) paths.push_back(folder.PathOf(file.name()));
  }
}

}  // namespace

Status CheckChecksum(Disk& disk, const std::string& path) {
  TF_ASSIGN(const std::unique_ptr<File> file, Open(disk, path));
  return ReadCheckedPieces(*file, Ignore);
}

Result<std::string> ReadContents(Disk& disk, const std::string& path) {
  TF_ASSIGN(const std::unique_ptr<File> file, Open(disk, path));
  TF_ASSIGN(const std::uint64_t bytes, file->Size());
  if (bytes > kOrdinaryFileBytes) TF_TRY(ReadCheckedPieces(*file, Ignore));
  std::string contents;
  contents.reserve(bytes);
  TF_TRY(ReadCheckedPieces(*file, [&](std::string_view piece) { contents += piece; }));
  return contents;
}

Result<std::uint64_t> RoomToProve(const BackupContext& context, const Folder& folder,
                                  const HistoryFile& file) {
  return RoomFor(context, {folder.PathOf(file.name())});
}

Result<std::uint64_t> RoomToProve(const BackupContext& context, const Folder& folder) {
  std::vector paths{folder.PathOf(kRecordsFile)};
  AddHistory(folder, Version{0}, folder.history_end, paths);
  return RoomFor(context, paths);
}

Result<std::uint64_t> RoomToProve(const BackupContext& context, const Route& route) {
  std::vector paths{route.start->PathOf(kRecordsFile)};
  for (const Leg& leg : route.legs) AddHistory(*leg.folder, leg.after, leg.last, paths);
  return RoomFor(context, paths);
}

bool NeedsEagerPurging(const BackupContext& context, std::uint64_t room_bytes) {
  return context.room && room_bytes > context.room->most_bytes() / 4;
}

}  // namespace tallyfold::backup
