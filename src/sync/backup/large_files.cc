#include "sync/backup/large_files.h"

#include <algorithm>

#include "base/check.h"
#include "base/coding.h"
#include "sync/backup/contents.h"
#include "sync/backup/parts.h"
#include "sync/wire.h"

namespace tallyfold::backup {
namespace {

// A transaction's hashes and its places in the lists take as much memory as this much of a file.
constexpr std::uint64_t kFileBytesPerTransaction = 80;

struct Part {
  const Folder* folder = nullptr;
  std::string name;

  std::string path() const { return folder->PathOf(name); }
};

Result<std::uint64_t> Weigh(const BackupContext& context, Store& store, const Part& part) {
  if (part.name != kRecordsFile) return store.Size(part.path());
  std::optional<std::uint64_t> weight;
  if (part.folder->manifest && !part.folder->manifest->recipient.empty()) {
    TF_ASSIGN(const std::string note, Parts(context, *part.folder).ReadNote(part.name));
    TF_ASSIGN(const std::uint64_t bytes, store.Size(part.path()));
    return std::clamp(Reader(note).ReadVarint(), bytes,
                      (kOrdinaryFileBytes + bytes) * (1 + kFileBytesPerTransaction));
  }
  TF_TRY(VisitContents(store, part.path(), [&](std::string_view piece, std::uint64_t bytes) {
    if (!weight) weight = WeightOfRecords(piece, bytes);
  }));
  return weight.value_or(0);
}

// A file that is damaged takes no room, and is left for its reader to report.
Result<std::uint64_t> RoomFor(const BackupContext& context, const std::vector<Part>& parts) {
  std::uint64_t heaviest = 0;
  if (!context.room) return heaviest;
  const std::shared_ptr<Store> store = context.OpenStore();
  for (const Part& part : parts) {
    const Result<std::uint64_t> weight = Weigh(context, *store, part);
    if (!weight.ok() || *weight <= std::max(heaviest, kOrdinaryFileBytes)) continue;
    if (context.room->Check(*weight).ok() ||
        store->Read(part.path(), [](std::string_view, std::uint64_t) {}).ok()) {
      heaviest = *weight;
    }
  }
  TF_TRY(context.room->Check(heaviest));
  return ReplyRoom::kCopies * heaviest;
}

void AddHistory(const Folder& folder, Version after, Version last, std::vector<Part>& parts) {
  for (const HistoryFile& file : folder.HistoryBetween(after, last))
    parts.push_back({&folder, file.name()});
}

}  // namespace

std::uint64_t WeightOfRecords(std::string_view start, std::uint64_t bytes) {
  return bytes + kFileBytesPerTransaction * std::min(wire::TransactionsInRecords(start), bytes);
}

Result<std::uint64_t> RoomToProve(const BackupContext& context, const Folder& folder,
                                  const HistoryFile& file) {
  return RoomFor(context, {Part{&folder, file.name()}});
}

Result<std::uint64_t> RoomToProve(const BackupContext& context, const Folder& folder) {
  std::vector parts{Part{&folder, std::string(kRecordsFile)}};
  AddHistory(folder, Version{0}, folder.history_end, parts);
  return RoomFor(context, parts);
}

Result<std::uint64_t> RoomToProve(const BackupContext& context, const Route& route) {
  std::vector parts{Part{route.start, std::string(kRecordsFile)}};
  for (const Leg& leg : route.legs) AddHistory(*leg.folder, leg.after, leg.last, parts);
  return RoomFor(context, parts);
}

bool NeedsEagerPurging(const BackupContext& context, std::uint64_t room_bytes) {
  return context.room && room_bytes > context.room->most_bytes() / 4;
}

}  // namespace tallyfold::backup
