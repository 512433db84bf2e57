#pragma once

// The sealer's steps that change which ranges of history there are.
//
//   step         what one write of the overall marker then publishes
//   Add          a batch that was filled in (history/older.h)
//   StandAlone   snapshots at the floor, so that the live range's files can outlast its stores
//   AddStart     such a snapshot from peers, where a discard could not write it
//   Join         what was set aside, up to a version that is held with the same header, or up to
//                its last if the bridge that it has kept leads to one
//   Bridge       the same, up to its last version, which a proof shows to be an ancestor
//   Drop         the retirement of files that no range in the marker needs
//
// What a join leaves of a range stays set aside, since going back reuses version numbers. It goes
// by itself only once the engine holds every one of its versions again.

#include <map>
#include <set>
#include <span>
#include <utility>

#include "engine/history/older.h"
#include "engine/sealing/pace.h"
#include "engine/sealing/publisher.h"

namespace tallyfold {

// For whoever holds the sealer's turn.
class RangeKeeper {
 public:
  // Runs long work on another thread, and goes on sealing meanwhile.
  using Runner = std::function<Status(const std::function<Status()>&)>;

  RangeKeeper(StoreSet& stores, Gate& gate, Committer& committer, const sealed::Workshop& workshop,
              Publisher& publisher, BackgroundPace& pace, Runner run);

  Status Add(OlderBatch batch);
  Status StandAlone();
  // For a discard, once damage has stopped the sealing of the live range.
  Status SetAsideBeyondDamage();
  Status AddStart(const sealed::ListedFile& snapshot);
  Status Join();
  Status Bridge(const Header& last, const Header& anchor, std::span<const Hash> path);
  Status Drop();

 private:
  sealed::Catalog Current() const { return *stores_.sealed().catalog().Pin(); }
  Status FollowWithCertificates(const OverallMarker& marker);
  Status CheckDrafts(std::span<const sealed::ListedFile> files) const;
  // The ranges of `after` take the place of those of `before`, less what retention has trimmed off
  // those meanwhile. Any other change to them voids this one.
  Status Publish(const sealed::CatalogChange& change, const OverallMarker& before,
                 const OverallMarker& after);
  // These say whether they have changed the marker.
  Result<bool> JoinOne(const OlderRange& aside);
  Result<bool> CrossOwnBridge(const OlderRange& aside);
  Result<bool> AdoptThrough(const OlderRange& aside, Version last, const Header& anchor,
                            std::span<const Hash> path);
  Result<bool> DropIfHeld(const OlderRange& aside);
  // A floor may be served without its records.
  Result<bool> ServesRecordsOf(Version version);
  // Gives such a floor the range's records of it. False if it cannot.
  Result<bool> ShareFirstRecords(const OlderRange& aside);
  // Whether the files that are served hold all these versions whole.
  Result<bool> ReadBackCopyOf(VersionSpan versions, const OverallMarker& marker);
  // The oldest version of the live range whose header and roots can be read.
  Result<sealed::Boundary> FirstReadable();
  Result<sealed::ListedFile> ExportStart(std::size_t shard, const sealed::Boundary& start);
  Status ExportShard(std::size_t shard, Version version,
                     const std::function<Status(const sealed::BaseReader&)>& use);
  // Of the first of these versions at which the shard is whole, unless a snapshot is no later.
  Result<std::optional<sealed::ListedFile>> ExportLaterStart(std::size_t shard, VersionSpan within);
  // Seals from this version up to the next damage, as a range of its own. Gives where it stopped.
  Result<Version> SetAsideFrom(Version first);
  // Decides which copy serves the versions that `range` shares with the marker's older ranges.
  Status SettleOverlap(OlderRange& range, OverallMarker& marker);
  // Serves the range from the start of the gap that `last` lies in or ends. If it has lost its
  // first state, it is served from the next that it has, and what lies below stays set aside.
  Result<bool> Adopt(const OlderRange& aside, const Header& last, const Header& anchor,
                     std::span<const Hash> path);
  bool MayAdopt(const OlderRange& aside, Version last);
  // Makes two ranges that are set aside of one, unless the upper can be given no start.
  Result<bool> Split(const OlderRange& aside, Version at);
  // Gives `lower` the files of its versions, from the part of the range that it begins.
  Result<sealed::CatalogChange> HandOver(const sealed::Catalog& part, const OlderRange& aside,
                                         const OlderRange& lower, bool is_set_aside);
  Status StartTheRest(const sealed::Catalog& part, Version first,
                      std::vector<sealed::ListedFile>& starts);
  // The part of a file that lies within the range. That of a damaged table is listed as missing,
  // and is mended like any other.
  Result<sealed::ListedFile> Cut(const sealed::Catalog& part, const sealed::ListedFile& file,
                                 const OlderRange& range);

  const Site& site_;
  StoreSet& stores_;
  Gate& gate_;
  Committer& committer_;
  const sealed::Workshop& workshop_;
  Publisher& publisher_;
  BackgroundPace& pace_;
  const Runner run_;
  std::vector<Hash>
      certified_;  // The ranges' last headers, when their certificates were last kept.
  std::set<std::pair<std::uint64_t, Version>>
      differing_;                           // A range, and where it has another header.
  std::map<std::uint64_t, Time> split_at_;  // When a split of each range may be tried again.
};

}  // namespace tallyfold
