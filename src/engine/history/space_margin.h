#pragma once

// The disk space that building or mending an archive leaves to commits (H4).

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <utility>

#include "engine/store_set.h"
#include "tallyfold/engine.h"

namespace tallyfold {

// A tenth of the space that the ledger can use, or room for the state of these main stores to
// double if that is more. `usable_bytes` counts the archive's own bytes as well as the free ones,
// so the margin does not shrink as it grows.
std::uint64_t MarginBytes(std::uint64_t usable_bytes, std::span<const StoreStatistics> stores);

// kDiskFull, naming the free space that would do.
Status LacksRoom(std::uint64_t needed_bytes);
Status CheckMargin(Disk& disk, const std::string& volume, std::uint64_t margin_bytes);

// Checks before each fetch, since a repair may have whole stores to fetch again.
class RepairWithinRoom final : public RepairSource {
 public:
  RepairWithinRoom(RepairSource& peers, std::function<Status()> check_room)
      : peers_(peers), check_room_(std::move(check_room)) {}

  Result<VersionRecords> FetchRecords(Version version) override;
  Result<EntryList> FetchEntries(const Header& header, const Prefix& prefix) override;
  Result<std::vector<VersionRecords>> FetchRun(Version first, Version last,
                                               const Hash& last_header) override;
  bool stopped() const override { return peers_.stopped(); }
  Result<ByteList> FetchShardRoots(std::span<const Header> headers) override {
    return peers_.FetchShardRoots(headers);
  }

 private:
  RepairSource& peers_;
  const std::function<Status()> check_room_;
};

// RepairArchive for one that is attached to `main`. It stops with kDiskFull rather than fetch into
// the margin, unless the archive has a volume to itself.
Status RepairAttachedArchive(const Site& archive_site, StoreSet& main, RepairSource* peers);

}  // namespace tallyfold
