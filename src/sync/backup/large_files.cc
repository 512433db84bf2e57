#include "sync/backup/large_files.h"

#include <algorithm>

#include "base/check.h"
#include "sync/backup/contents.h"
#include "sync/wire.h"

namespace tallyfold::backup {
namespace {

// A transaction's hashes and its places in the lists take as much memory as this much of a file.
constexpr std::uint64_t kFileBytesPerTransaction = 80;

// The file's size, and something for each transaction of a snapshot's version.
Result<std::uint64_t> Weigh(Store& store, const std::string& path) {
  TF_ASSIGN(std::uint64_t bytes, store.Size(path));
  if (!path.ends_with(kRecordsFile)) return bytes;
  std::optional<std::uint64_t> transactions;
  TF_TRY(VisitContents(store, path, [&](std::string_view piece, std::uint64_t file_bytes) {
    if (!transactions) transactions = wire::TransactionsInRecords(piece);
    bytes = file_bytes;
  }));
  return bytes + kFileBytesPerTransaction * std::min(transactions.value_or(0), bytes);
}

// A file that is damaged takes no room, and is left for its reader to report.
Result<std::uint64_t> RoomFor(const BackupContext& context, const std::vector<std::string>& paths) {
  std::uint64_t heaviest = 0;
  if (!context.room) return heaviest;
  const std::shared_ptr<Store> store = context.OpenStore();
  for (const std::string& path : paths) {
    const Result<std::uint64_t> weight = Weigh(*store, path);
    if (!weight.ok() || *weight <= std::max(heaviest, kOrdinaryFileBytes)) continue;
    if (context.room->Check(*weight).ok() ||
        store->Read(path, [](std::string_view, std::uint64_t) {}).ok()) {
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
