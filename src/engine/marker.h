#pragma once

// The overall marker: the one durable record that says what the stores hold (C2, R2).
//
// It lives in two files that are written and synced in turn, so at most one copy is ever in
// doubt. Every write of a copy carries a higher sequence number than any before it, which tells
// recovery both which copy to adopt and which it may overwrite first:
//
//   copies found       adopt        in doubt, so rewritten first
//   both valid, alike  the higher   the higher, which may be only in a cache
//   one stale          the higher   the same, but the stale one is first replaced by a rename, so
//                                   that tearing the higher cannot undo what was adopted
//   one valid          that one     the other
//   one unreadable     the other    unknown, so the unreadable one is first replaced by a rename
//   neither valid      nothing      (a new directory, or a halt if any store holds data)
//
// A disk too full for the file to rename has a spare one (directory/spare_copy.h).

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "engine/history/older_range.h"
#include "log/progress.h"
#include "sealed/catalog.h"
#include "tallyfold/directory.h"

namespace tallyfold {

// The marker's format stands for every file in the directory, a node's vote log included, since it
// is all that an earlier release looks at before it writes. So a release that changes any of those
// files must raise it, or set a feature bit. A release refuses any bit that it does not know.
inline constexpr std::uint32_t kDataFormat = 5;
// The state may name settlement rules, which change what an open, a transfer or a write does.
inline constexpr std::uint64_t kRulesFeature = 4;
inline constexpr std::uint64_t kMembersFeature = 8;  // The validators may have changed.
inline constexpr std::uint64_t kCatalogFeature = 1;  // The hash of a catalog follows the body.
// The vote log may hold seats, and a note of the pin.
inline constexpr std::uint64_t kSeatsFeature = 16;
// The catalog may list marks, snapshots and log positions, and records may end with high nodes.
inline constexpr std::uint64_t kMarksFeature = 32;
// The logs' horizons follow the catalog's hash.
inline constexpr std::uint64_t kHorizonFeature = 2;
inline constexpr std::uint64_t kColdFeature = 64;  // The cold folder follows the horizons.
// The older ranges follow the cold folder, and the catalog may have parts.
inline constexpr std::uint64_t kRangesFeature = 128;
// A cold folder may name its owner, and tables have digests. Any records may start without roots.
inline constexpr std::uint64_t kOwnerFeature = 256;
inline constexpr std::uint64_t kKnownFeatures = kOwnerFeature | kRangesFeature | kColdFeature |
                                                kCatalogFeature | kHorizonFeature | kMarksFeature |
                                                kRulesFeature | kSeatsFeature | kMembersFeature;

enum class ArchiveState : std::uint8_t {
  kNone,  // Whatever is in the archive's directory belongs to whoever is building it.
  kAttached,
  kDropped,  // Its files are still to be removed.
};

// A repair writes below a store's progress, so one that stops halfway may leave a store that looks
// whole and is not. It first notes here where it is writing.
struct RepairNote {
  static constexpr std::uint64_t kVersions = 64;

  Version first{};  // Frames from this one are in doubt, up to kVersions of them.
  std::optional<Progress> before;

  bool Covers(Version version) const {
    return version >= first && Number(version) - Number(first) < kVersions;
  }
};

// Damage that a repair was given and has not mended. A restart must not forget it, since peers
// delete their own copies on this node's word that it is whole.
struct DamageNote {
  static constexpr std::uint8_t kSomeLedgerStore = kStoreCount;
  static constexpr std::uint8_t kSomeStateStore = kStoreCount + 1;

  std::uint8_t store = kSomeStateStore;
  // A ledger store's damage has one of these.
  std::optional<Version> version;
  std::optional<std::uint64_t> position;
};

struct OverallMarker {
  Phase phase = Phase::kEmpty;  // Never kDamaged.
  Identity identity;
  std::map<std::string, std::string> store_directories;
  Hash catalog;  // Of the sealed files (sealing/catalog_files.h). All zeros if there is none.
  sealed::ColdFolder cold;  // That catalog's, which no search could tell from another node's.

  // History that a discard has left (history/set_aside.h). These may overlap.
  std::vector<OlderRange> set_aside;
  // Unless it is zero, the stored catalog is from before a discard, and its live files are this
  // range's.
  std::uint64_t former_live_range = 0;
  // The commit point when live, and the target when restoring.
  Committed committed;
  // Only when restoring: the target's accumulator frontier.
  std::vector<Hash> frontier;

  // Only when live.
  Version floor{};
  std::vector<OlderRange> older;
  ArchiveState archive = ArchiveState::kNone;
  // By store. A note on the Merkle store stands for the whole state, and says no more than that.
  std::map<std::size_t, RepairNote> repairs;
  std::vector<Progress> progress;  // In the order of StoreNames().
  std::vector<DamageNote> damage;
  std::array<Horizon, kStoreCount> horizons;  // In the same order. See sealing/horizons.h.

  Version version() const { return committed.header.version; }
  CommitPoint commit_point() const {
    return phase == Phase::kLive ? CommitPoint(version()) : std::nullopt;
  }
  std::vector<VersionSpan> held() const {
    return commit_point() ? JoinRanges(older, {floor, version()}) : std::vector<VersionSpan>();
  }
  Version oldest() const { return older.empty() ? floor : older.front().first; }
  // The lowest version that retention has yet to pass, be it only set aside.
  Version oldest_kept() const;
  void KeepFrom(Version first) {
    TrimRanges(older, first);
    TrimRanges(set_aside, first);
  }
  void SetCatalog(const Hash& hash) {
    catalog = hash;
    former_live_range = 0;
  }
  // Null for the live range, and for one that is gone.
  const OlderRange* RangeOf(std::uint64_t id) const;
  // The highest of the horizons. Sealed files hold every retained version up to this one.
  Version horizon() const { return std::ranges::max(horizons, {}, &Horizon::version).version; }
  // The oldest retained version that every log holds, and that one store's does.
  Version log_floor() const { return std::max(floor, horizon()); }
  Version LogFloorOf(std::size_t store) const { return std::max(floor, horizons[store].version); }
  Horizon HorizonOf(std::string_view store_name) const;
  void RaiseHorizons(const std::array<Horizon, kStoreCount>& raised) {
    for (std::size_t store = 0; store < kStoreCount; ++store) {
      if (raised[store].version > horizons[store].version) horizons[store] = raised[store];
    }
  }
  // An archive ends with the old floor, so it goes too.
  void RaiseFloor(Version raised) {
    floor = raised;
    KeepFrom(raised);
    if (archive == ArchiveState::kAttached) archive = ArchiveState::kDropped;
  }
};

struct MarkerCopy {
  std::uint32_t format = kDataFormat;
  std::uint64_t sequence = 0;
  std::uint64_t features = 0;
  OverallMarker marker;
};

// The result is a whole number of pages.
std::string EncodeMarkerCopy(const OverallMarker& marker, std::uint64_t sequence);
// Ignores whatever follows the copy, which may be the end of a longer one.
Result<MarkerCopy> DecodeMarkerCopy(std::string_view bytes);

// Whether it names a copy, or one that is about to replace a copy.
bool IsMarkerFileName(std::string_view name);

// One thread at a time may call it.
class MarkerFiles {
 public:
  // Writes nothing. Fails if either copy is of a newer format or has an unknown feature, or if no
  // copy can be read.
  static Result<MarkerFiles> Read(Disk& disk, const std::string& directory);

  // The higher valid copy at the time of Read.
  const std::optional<OverallMarker>& found() const { return found_; }
  std::uint32_t format() const { return format_; }  // Of the copy that was found.
  std::uint64_t features() const { return features_; }
  std::uint64_t sequence() const { return sequence_; }
  bool copy_lost() const { return copy_lost_; }
  // Whether Read found this marker in both copies, and in this release's format.
  bool FoundInBoth(const OverallMarker& marker) const;

  // Durable in both copies on return. After an error the outcome is unknown, and every later
  // write fails: only reading the files again settles it (C4).
  Status Write(const OverallMarker& marker);
  // For when the first Write finds the disk full. Says whether this is the marker that was found,
  // in this release's format, and is now durable in at least one copy.
  bool SecureWithoutRoom(const OverallMarker& marker);

 private:
  MarkerFiles(Disk& disk, std::string directory) : disk_(&disk), directory_(std::move(directory)) {}

  enum class Condition : std::uint8_t { kCurrent, kStale, kUnreadable };

  Status SettleDoubt();
  Status ReplaceOtherCopy();
  Status RenameOverOtherCopy(const std::string& path);
  Status KeepSpareFor(const OverallMarker& marker);
  Status WriteCopy(std::size_t copy, const OverallMarker& marker);

  Disk* disk_;
  std::string directory_;
  std::optional<OverallMarker> found_;
  std::uint32_t format_ = 0;
  std::uint64_t features_ = 0;
  bool copy_lost_ = false;
  bool has_earlier_format_ = false;
  std::size_t found_copy_ = 0;
  bool is_found_durable_ = false;
  std::size_t first_copy_ = 0;
  Condition second_copy_ = Condition::kCurrent;
  std::uint64_t sequence_ = 0;
  CommitPoint commit_point_;  // Of the last marker that was found or written.
  std::uint64_t spare_bytes_ = 0;
  std::uint64_t spare_sequence_ = 0;  // When the spare was last seen to be of that size.
  std::array<std::unique_ptr<File>, 2> files_;
  Status error_;
};

}  // namespace tallyfold
