#include "engine/history/space_margin.h"

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "base/text.h"
#include "engine/history/archive.h"
#include "engine/history/at_stake.h"

namespace tallyfold {
namespace {

bool SharesAVolume(const Site& archive_site, const Site& site) {
  const Result<PathFacts> archive = site.disk.Stat(archive_site.options.directory);
  const auto is_shared = [&](const std::string& folder) {
    const Result<PathFacts> facts = site.disk.Stat(folder);
    return archive.ok() && facts.ok() && facts->id.device == archive->id.device;
  };
  return is_shared(site.options.directory) ||
         std::ranges::any_of(StoreNames(), [&](const std::string& name) {
           return is_shared(site.DirectoryOf(name));
         });
}

}  // namespace

std::uint64_t MarginBytes(std::uint64_t usable_bytes, std::span<const StoreStatistics> stores) {
  constexpr std::uint64_t kShare = 10;
  std::uint64_t state_bytes = 0;
  for (std::size_t store = kFirstStateStore; store < stores.size(); ++store) {
    state_bytes += stores[store].disk_bytes;
  }
  return std::max(usable_bytes / kShare, state_bytes);
}

Status LacksRoom(std::uint64_t needed_bytes) {
  return Error(Code::kDiskFull,
               "it would take the disk space that commits need, and is tried again once {} is free",
               FormatSize(needed_bytes));
}

Status CheckMargin(Disk& disk, const std::string& volume, std::uint64_t margin_bytes) {
  TF_ASSIGN(const std::uint64_t free_bytes, disk.FreeBytes(volume));
  return free_bytes >= margin_bytes ? Status() : LacksRoom(margin_bytes);
}

Result<VersionRecords> RepairWithinRoom::FetchRecords(Version version) {
  TF_TRY(check_room_());
  return peers_.FetchRecords(version);
}

Result<std::vector<VersionRecords>> RepairWithinRoom::FetchRun(Version first, Version last,
                                                               const Hash& last_header) {
  TF_TRY(check_room_());
  return peers_.FetchRun(first, last, last_header);
}

Result<EntryList> RepairWithinRoom::FetchEntries(const Header& header, const Prefix& prefix) {
  TF_TRY(check_room_());
  return peers_.FetchEntries(header, prefix);
}

Status RepairAttachedArchive(const Site& archive_site, StoreSet& main, RepairSource* peers) {
  const Site& site = main.site();
  if (peers == nullptr || !SharesAVolume(archive_site, site)) {
    return RepairArchive(archive_site, peers);
  }
  const std::string& volume = archive_site.options.directory;
  TF_ASSIGN(std::uint64_t usable_bytes, site.disk.FreeBytes(volume));
  // A file that will not open is for the repair to deal with.
  const Result<std::uint64_t> archive_bytes =
      ArchiveBytes(site.disk, ArchiveOptions(site.options).directory);
  if (archive_bytes.ok()) usable_bytes += *archive_bytes;
  const std::vector<StoreStatistics> stores = main.Statistics();
  for (const StoreStatistics& store : stores) usable_bytes += store.disk_bytes;
  const std::uint64_t margin_bytes = MarginBytes(usable_bytes, stores);
  RepairWithinRoom within(*peers, [&] { return CheckMargin(site.disk, volume, margin_bytes); });
  return RepairArchive(archive_site, &within);
}

}  // namespace tallyfold
