#include "engine/cold/cold_mover.h"

#include "base/check.h"
#include "base/io_purpose.h"
#include "base/shortage.h"
#include "disk/files.h"
#include "engine/sealing/deletion.h"
#include "sealed/file/copy.h"
#include "sealed/policy.h"

namespace tallyfold {
namespace {

using sealed::ListedFile;

constexpr Duration kLookInterval = std::chrono::minutes(1);
constexpr Duration kRetryPause = std::chrono::seconds(5);
// A round's files share a write of the marker, and none frees its space before that.
constexpr std::uint64_t kRoundBytes = 256 << 20;
// A copy-on-write volume needs room even to overwrite the stamp, which comes before any deletion.
constexpr std::uint64_t kSpareBytes = 64 << 10;

Result<std::set<sealed::Identity>> FilesIn(Disk& disk, const std::string& folder) {
  TF_ASSIGN(const std::vector<std::string> names, disk.List(folder));
  std::set<sealed::Identity> files;
  for (const std::string& name : names) {
    if (const auto identity = sealed::IdentityOf(name)) files.insert(*identity);
  }
  return files;
}

}  // namespace

ColdMover::ColdMover(StoreSet& stores, Gate& gate, Publisher& publisher)
    : site_(stores.site()),
      stores_(stores),
      files_(stores.sealed()),
      gate_(gate),
      publisher_(publisher),
      disk_(site_.cold->DiskUntil([this](Duration) { return stopping_.load(); })) {}

ColdMover::~ColdMover() {
  stopping_ = true;
  thread_.reset();
}

Status ColdMover::Step(const sealed::MergeLimits& limits) {
  if (thread_ != nullptr) {
    if (!has_ended_.exchange(false)) return {};
    thread_.reset();
    TF_TRY(Conclude(std::exchange(round_, {})));
  }
  const Time now = site_.runtime.Now();
  const bool is_set = !site_.options.cold_directory.empty();
  if (now < retry_at_ || (!is_set && files_.catalog().Pin()->cold().moves == 0)) return {};
  Round round = Plan(limits);
  if (const std::string& path = round.catalog.cold().path;
      is_set && !path.empty() && NeedsFolder(round.catalog)) {
    site_.cold->ExpectMove(path, OwnColdPath(site_.options, path));
  }
  round.only_looks =
      !is_set || (is_tidy_ && round.to_delete.empty() && round.to_confirm.empty() &&
                  round.to_copy.empty() && !round.claims && round.to_claim_for.empty());
  if (round.only_looks && now < look_at_) return {};
  look_at_ = now + kLookInterval;
  round_ = std::move(round);
  const auto move = [this] {
    const IoPurposeScope purpose(IoPurpose::kMoving);
    round_.status = Work(round_);
    has_ended_ = true;
  };
  TF_ASSIGN(thread_, TrySpawn(site_.runtime, "mover", move));
  return {};
}

bool ColdMover::NeedsFolder(const sealed::Catalog& catalog) const {
  return catalog.cold().path != OwnColdPath(site_.options, catalog.cold().path);
}

ColdMover::Round ColdMover::Plan(sealed::MergeLimits limits) const {
  Round round{.catalog = *files_.catalog().Pin()};
  for (const ListedFile& file : files_.catalog().Deletable()) {
    if (publisher_.IsReleased(file.identity)) continue;
    if (file.is_cold()) {
      const ListedFile* const cover = round.catalog.CoverOf(file);
      if (cover != nullptr && site_.lost_files.Has(cover->identity)) continue;
      (claimed_files_.contains(file.identity) ? round.to_delete : round.to_claim_for)
          .insert(file.identity);
    } else if (const ListedFile* const cold = sealed::ColdCopyOf(round.catalog, file)) {
      round.to_confirm.push_back({file, *cold});
    }
  }
  const std::shared_ptr<const OverallMarker> marker = gate_.marker();
  round.claims = round.catalog.cold().moves > 0 && marker->version() != claimed_for_ &&
                 site_.runtime.Now() >= claim_at_;
  const std::uint64_t newest = Number(marker->version());
  // Execution follows the logs' own horizons, which trail the marker's.
  Version horizon = marker->version();
  for (Store* store : stores_.stores())
    horizon = std::min(horizon, store->commit_log()->horizon().version);
  const Version old_through{newest - std::min(newest, site_.options.hot_versions)};
  round.to_copy = sealed::NextCold(round.catalog, {marker->floor, horizon, old_through});
  const bool clears = site_.options.clears_older_files && site_.options.clears_older_files();
  for (const Part& part : PartsOf(*marker)) {
    if (part.is_live()) continue;
    if (clears) {
      const sealed::Catalog files = round.catalog.Part(part.id);
      std::ranges::remove_copy_if(files.files(), std::back_inserter(round.to_copy),
                                  &ListedFile::is_cold);
      continue;
    }
    limits.floor = part.first;
    std::ranges::copy(
        sealed::NextColdOfOlder(round.catalog.Part(part.id), old_through, part.may_grow, limits),
        std::back_inserter(round.to_copy));
  }
  return round;
}

// Finds the listed files that are missing, and whether the rest can be relied on.
Status ColdMover::Look(Round& round) {
  const sealed::ColdFolder& folder = round.catalog.cold();
  if (std::ranges::none_of(round.catalog.listed(), &ListedFile::is_cold)) return {};
  TF_ASSIGN(std::set<sealed::Identity> present, FilesIn(*disk_, folder.path));
  const std::string own_path = OwnColdPath(site_.options, folder.path);
  if (!own_path.empty() && own_path != folder.path) {
    if (auto moved = FilesIn(*disk_, own_path); moved.ok()) present.merge(*moved);
  }
  for (const ListedFile& file : round.catalog.listed()) {
    if (file.is_cold() && !present.contains(file.identity)) round.missing.push_back(file);
  }
  if (IsNamedFor(site_.options, folder.path)) return CheckColdStamp(*disk_, folder, owner_);
  // A command that was given only the data directory does not know the node's name.
  if (site_.options.cold_owner.empty()) return {};
  return Error(
      Code::kMismatch,
      "{} is another node's, which may delete its files: set a cold path, and copy it there",
      folder.path);
}

Status ColdMover::Work(Round& round) {
  const bool claims = std::exchange(round.claims, false);
  if (owner_ == ColdOwner::kUnknown) {
    TF_ASSIGN(owner_, BecomeColdOwner(site_.disk, site_.options.directory));
  }
  Status looked = Look(round);
  if (!stopping_) site_.cold->SetInReach(looked.ok());
  if (round.only_looks) return looked;
  if (NeedsFolder(round.catalog)) {
    TF_ASSIGN(round.new_folder, FindFolder(round.catalog));
    return {};
  }
  TF_TRY(looked);
  TF_TRY(TidyColdFolder(*disk_, round.catalog, owner_, round.to_delete));
  round.released.assign(round.to_delete.begin(), round.to_delete.end());
  round.claims = !round.to_claim_for.empty();
  if (claims && !round.claims) {
    TF_ASSIGN(const std::uint64_t free_bytes, disk_->FreeBytes(round.catalog.cold().path));
    round.claims = free_bytes >= kSpareBytes / 2;
  }

  // One bad file holds no other back.
  Status damage;
  const auto pass_over = [&](const Status& status, const ListedFile& file) {
    if (!IsSealedDamage(status)) return status;
    files_.Suspect(file.identity);
    damage = status;
    return Status();
  };
  for (const auto& [hot, cold] : round.to_confirm) {
    if (site_.lost_files.Has(cold.identity)) continue;
    const auto sectors = sealed::SectorReader::Open(*disk_, {cold.cold_folder, cold.identity});
    const Status read = !sectors.ok() || compared_.contains(cold.identity)
                            ? sectors.status()
                            : CheckSectors(**sectors);
    if (read.ok()) round.released.push_back(hot.identity);
    TF_TRY(pass_over(read, cold));
  }
  // Their space is freed before more is copied.
  if (!round.released.empty() || !round.to_claim_for.empty()) return damage;

  std::uint64_t bytes = 0;
  for (const ListedFile& hot : round.to_copy) {
    if (bytes >= kRoundBytes || site_.lost_files.Has(hot.identity)) continue;
    const Result<ListedFile> cold = Copy(hot, round.catalog.cold().path);
    TF_TRY(pass_over(cold.status(), hot));
    if (cold.ok()) round.copied.push_back({hot, *cold});
    bytes += hot.file_bytes;
  }
  return damage;
}

// A move between volumes makes the new folder long before it has every file.
Status ColdMover::CheckArrived(const sealed::Catalog& catalog, const std::string& new_path) {
  const auto left = FilesIn(*disk_, catalog.cold().path);
  TF_ASSIGN(const std::set<sealed::Identity> arrived, FilesIn(*disk_, new_path));
  if (!left.ok()) return {};
  std::vector<sealed::Identity> awaited;
  for (const ListedFile& file : catalog.listed()) {
    if (left->contains(file.identity)) awaited.push_back(file.identity);
  }
  // Names are cheaper to look at than ends.
  std::ranges::partition(awaited,
                         [&](const auto& identity) { return !arrived.contains(identity); });
  for (const sealed::Identity& identity : awaited) {
    if (sealed::SectorReader::Open(*disk_, {new_path, identity}).ok()) continue;
    const Status old = sealed::SectorReader::Open(*disk_, {catalog.cold().path, identity}).status();
    if (arrived.contains(identity) && old.code() == Code::kCorrupt) continue;
    return Error(Code::kUnavailable, "{} has not arrived", NameOf(identity));
  }
  return {};
}

// A folder that the catalog names is never made again, since only the operator can say that its
// files are lost.
Result<sealed::ColdFolder> ColdMover::FindFolder(const sealed::Catalog& catalog) {
  sealed::ColdFolder folder = catalog.cold();
  if (folder.path.empty()) {
    TF_TRY(disk_->List(site_.options.cold_directory).status());
    folder.path = OwnColdPath(site_.options, fmt::format("{:016x}", site_.runtime.Random()));
    TF_TRY(disk_->CreateDirectory(folder.path));
  } else {
    const std::string old_path =
        std::exchange(folder.path, OwnColdPath(site_.options, folder.path));
    TF_TRY(CheckArrived(catalog, folder.path)
               .During(fmt::format(
                   "waiting for {} to be moved to {}, or copied if another node uses it", old_path,
                   folder.path)));
  }
  TF_TRY(disk_->SyncDirectory(site_.options.cold_directory));
  return folder;
}

Result<ListedFile> ColdMover::Copy(const ListedFile& hot, const std::string& folder) {
  TF_ASSIGN(const std::uint64_t free_bytes, disk_->FreeBytes(folder));
  if (free_bytes < hot.file_bytes + kSpareBytes)
    return Error(Code::kDiskFull, "{} is full", folder);
  ListedFile cold = hot;
  cold.identity = sealed::Identity::Random(site_.runtime);
  cold.cold_folder = folder;
  const sealed::Address from = files_.WorkshopOn(site_.disk).AddressOf(hot);
  TF_ASSIGN(const auto source, sealed::SectorReader::Open(site_.disk, from));
  TF_TRY(sealed::CopyFile(*source, *disk_, {folder, cold.identity}));
  return cold;
}

Status ColdMover::Conclude(const Round& round) {
  for (const sealed::Identity& identity : round.released) publisher_.Release(identity);
  for (const ListedFile& file : round.missing) {
    if (!files_.catalog().Pin()->Lists(file) || !MayNeed(*gate_.marker(), file)) continue;
    const sealed::Address address{file.cold_folder, file.identity};
    site_.lost_files.Add(file, Error(Code::kCorrupt, "{} is missing", address.path()));
  }
  is_tidy_ = round.status.ok() && round.copied.empty() && !round.new_folder;
  if (!round.status.ok()) retry_at_ = site_.runtime.Now() + kRetryPause;
  if (site_.cold->NoteRound(round.status) && !round.status.ok()) {
    site_.runtime.Log(Severity::kWarning, round.status.During("moving old history").ToString());
  }

  compared_.clear();
  sealed::CatalogChange change{.cold = round.new_folder};
  for (const auto& [hot, cold] : round.copied) {
    // A merge or pruning may have retired it meanwhile.
    const std::shared_ptr<const sealed::Catalog> catalog = files_.catalog().Pin();
    const ListedFile* const listed = catalog->CoverOf(hot);
    if (listed == nullptr || *listed != hot) continue;
    change.retired.push_back(hot.identity);
    change.added.push_back(cold);
    change.cold = {cold.cold_folder, catalog->cold().moves + 1, cold.identity.low};
    compared_.insert(cold.identity);
  }
  if (round.claims && (round.status.ok() || !round.to_claim_for.empty()) && !change.cold) {
    change.cold = {round.catalog.cold().path, round.catalog.cold().moves + 1,
                   site_.runtime.Random()};
    is_tidy_ = false;
  }
  if (!change.cold) return {};
  claimed_for_ = gate_.marker()->version();
  claim_at_ = site_.runtime.Now() + kLookInterval;
  TF_TRY(publisher_.Publish(change));
  claimed_files_ = round.claims ? round.to_claim_for : std::set<sealed::Identity>();
  return {};
}

}  // namespace tallyfold
