#include "engine/sealing/publisher.h"

#include <set>

#include "base/check.h"
#include "disk/files.h"
#include "engine/sealing/deletion.h"

namespace tallyfold {
namespace {

constexpr Duration kCompareInterval = std::chrono::seconds(5);

std::set<sealed::Identity> IdentitiesOf(std::span<const sealed::ListedFile> files) {
  std::set<sealed::Identity> identities;
  for (const sealed::ListedFile& file : files) identities.insert(file.identity);
  return identities;
}

}  // namespace

Publisher::Publisher(StoreSet& stores, Gate& gate, Committer& committer,
                     const sealed::Workshop& workshop)
    : site_(stores.site()),
      stores_(stores),
      files_(stores.sealed()),
      gate_(gate),
      committer_(committer),
      workshop_(workshop),
      stored_(site_.disk, site_.options.directory, stores.opened_at().catalog) {}

Status Publisher::Settle() {
  // After a failed write of the marker, only a recovery knows which catalog counts.
  TF_TRY(committer_.error());
  if (!has_resumed_) TF_TRY(Resume());
  has_resumed_ = true;
  if (site_.lost_files.TakeEndedDrafts()) ExpectDrafts();
  if (!is_tidy_) return Tidy();
  if (site_.runtime.Now() < compare_at_) return {};
  TF_ASSIGN(const std::vector<Found> found, ListFolders());
  Compare(*files_.catalog().Pin(), found);
  return {};
}

std::set<sealed::Identity> Publisher::Compare(const sealed::Catalog& catalog,
                                              std::span<const Found> found) {
  compare_at_ = catalog.listed().empty() ? Time::max() : site_.runtime.Now() + kCompareInterval;
  std::set<sealed::Identity> present;
  for (const Found& file : found) present.insert(file.address.identity);
  for (const sealed::ListedFile& file : catalog.listed()) {
    if (file.is_cold() || present.contains(file.identity) ||
        !MayNeed(*gate_.marker(), catalog, file))
      continue;
    site_.lost_files.Add(file,
                         Error(Code::kCorrupt, "{} is missing", workshop_.AddressOf(file).path()));
  }
  return present;
}

Result<std::vector<Publisher::Found>> Publisher::ListFolders() const {
  std::vector<std::string> folders(workshop_.table_folders.begin(), workshop_.table_folders.end());
  folders.push_back(workshop_.records_folder);
  std::vector<Found> found;
  for (const std::string& folder : folders) {
    TF_ASSIGN(const std::vector<std::string> names, site_.disk.List(folder));
    for (const std::string& name : names) {
      const std::optional<sealed::Identity> identity = sealed::IdentityOf(name);
      if (identity) found.push_back({{folder, *identity}, JoinPath(folder, name)});
    }
  }
  return found;
}

Status Publisher::Resume() {
  TF_TRY(stores_.LoadCatalog());
  if (stores_.has_rebuilt_catalog()) {
    site_.runtime.Log(Severity::kWarning, "the catalog was lost, and is made again from the files");
  }
  if (stores_.has_rebuilt_catalog() || stores_.opened_at().former_live_range != 0)
    TF_TRY(Publish({}));
  // A copy, since a pin would keep retired files from being deleted.
  const sealed::Catalog catalog = *files_.catalog().Pin();
  if (catalog.sequence() == 0) return {};
  TF_ASSIGN(const std::vector<Found> found, ListFolders());
  site_.lost_files.KeepListed(catalog);
  std::set<sealed::Identity> present = Compare(catalog, found);
  site_.lost_files.Recall(site_.disk, site_.options.directory, catalog);
  for (const sealed::ListedFile& file : catalog.retired()) {
    const sealed::ListedFile* const cover = catalog.CoverOf(file);
    if (cover != nullptr && present.contains(file.identity) && present.erase(cover->identity) > 0) {
      TF_TRY(CheckSealedFile(site_, workshop_, *cover).status());
    }
  }
  for (const LostFiles::Lost& lost : site_.lost_files.ListWithSetAside()) {
    if (!lost.file.is_cold()) TF_TRY(TakeBackInputsOf(lost.file));
  }
  const Status mended = ScrubCatalog();
  // What follows may free the space.
  return mended.code() == Code::kDiskFull ? Status() : mended;
}

Status Publisher::TakeBackInputsOf(const sealed::ListedFile& lost) {
  const sealed::Catalog catalog = *files_.catalog().Pin();
  sealed::CatalogChange change{.retired = {lost.identity}};
  std::vector<std::pair<sealed::ListedFile, Status>> damaged;
  for (const sealed::ListedFile& input : catalog.retired()) {
    const sealed::ListedFile* const cover = catalog.CoverOf(input);
    if (cover == nullptr || cover->identity != lost.identity) continue;
    // Once the mover runs, it may be deleting a cold one.
    if (std::ranges::count(deleted_, input.identity) > 0 || (has_resumed_ && input.is_cold()))
      continue;
    read_back_.erase(input.identity);
    const Status whole = ReadBack(input);
    if (whole.code() == Code::kUnavailable) continue;
    if (!IsSealedDamage(whole)) TF_TRY(whole);
    if (!whole.ok()) damaged.emplace_back(input, whole);
    change.added.push_back(input);
    change.deleted.push_back(input.identity);
  }
  if (change.added.empty()) return {};
  // What is left of the lost file may hold just what the inputs lack.
  const Status found = workshop_.DiskOf(lost).Stat(workshop_.AddressOf(lost).path()).status();
  const bool gains =
      damaged.empty() || (found.code() == Code::kNotFound && damaged.size() < change.added.size());
  if (!gains || !catalog.With(change).ok()) return {};
  TF_TRY(Publish(change));
  for (const auto& [input, cause] : damaged) site_.lost_files.Add(input, cause);
  return {};
}

Status Publisher::Publish(sealed::CatalogChange change,
                          const std::function<bool(OverallMarker&)>& amend) {
  is_tidy_ = false;
  change.deleted.insert(change.deleted.end(), deleted_.begin(), deleted_.end());
  TF_ASSIGN(sealed::Catalog next, files_.catalog().Pin()->With(change));
  TF_ASSIGN(CatalogStore::Stored stored, stored_.Write(next, change));
  bool is_wanted = true;
  TF_TRY(committer_.Amend([&](OverallMarker& marker) {
    is_wanted = !amend || amend(marker);
    if (!is_wanted) return;
    // A reader that sees the new marker must find its files.
    if (amend) files_.catalog().Publish(next);
    marker.SetCatalog(stored.hash);
    marker.cold = next.cold();
  }));
  if (!is_wanted) return {};
  stored_.OnPublished(std::move(stored));
  for (const sealed::Identity& identity : std::exchange(deleted_, {})) {
    read_back_.erase(identity);
    released_.erase(identity);
  }
  for (const sealed::Identity& identity : change.retired) released_.erase(identity);
  read_back_.merge(IdentitiesOf(change.added));
  if (!amend) files_.catalog().Publish(std::move(next));
  site_.lost_files.KeepListed(*files_.catalog().Pin());
  return has_resumed_ ? Tidy() : Status();
}

Status Publisher::Expire(const sealed::CatalogChange& change) {
  Status published = Publish(change);
  if (published.code() != Code::kDiskFull) return published;
  TF_TRY(Settle());
  const sealed::Catalog catalog = *files_.catalog().Pin();
  for (const sealed::ListedFile& file :
       sealed::Expired(catalog.Series(sealed::Kind::kRecords), change.expired_through, {})) {
    if (file.is_cold()) continue;
    files_.Close(file.identity);
    TF_TRY(
        DeleteSealedFile(site_.disk, *gate_.marker(), catalog, workshop_.AddressOf(file).path()));
  }
  TF_TRY(site_.disk.SyncDirectory(workshop_.records_folder));
  return Publish(change);
}

void Publisher::Release(const sealed::Identity& retired) {
  released_.insert(retired);
  is_tidy_ = false;
}

Status Publisher::ReadBack(const sealed::ListedFile& file) {
  const auto sectors =
      sealed::SectorReader::Open(workshop_.DiskOf(file), workshop_.AddressOf(file));
  Status status = sectors.status();
  if (status.ok() && (!read_back_.contains(file.identity) || site_.lost_files.Has(file.identity)))
    status = CheckSectors(**sectors);
  if (status.ok()) read_back_.insert(file.identity);
  if (IsSealedDamage(status)) files_.Suspect(file.identity);
  return status;
}

Status Publisher::Tidy() {
  Disk& disk = site_.disk;
  const std::shared_ptr<const sealed::Catalog> catalog = files_.catalog().Pin();
  const std::set<sealed::Identity> retired = IdentitiesOf(catalog->retired());
  TF_ASSIGN(const std::vector<Found> found, ListFolders());
  const auto listed = catalog->FindListed(Compare(*catalog, found));

  std::set<std::string> changed;
  const auto sync_changed = [&]() -> Status {
    const std::vector<std::string> folders(changed.begin(), changed.end());
    changed.clear();
    return TryEach(workshop_.workers, folders.size(),
                   [&](std::size_t index) { return disk.SyncDirectory(folders[index]); });
  };
  for (const auto& [address, path] : found) {
    if (path == address.path() || !listed.contains(address.identity)) continue;
    TF_TRY(sealed::GiveFinalName(disk, address));
    changed.insert(address.folder);
  }
  TF_TRY(sync_changed());

  std::vector<sealed::ListedFile> unpinned = files_.catalog().Deletable();
  std::size_t kept = std::erase_if(unpinned, [&](const sealed::ListedFile& file) {
    const sealed::ListedFile* const cover = catalog->CoverOf(file);
    if (cover != nullptr && site_.lost_files.Has(cover->identity)) return true;
    return (file.is_cold() || sealed::ColdCopyOf(*catalog, file) != nullptr) &&
           !IsReleased(file.identity);
  });
  std::set<sealed::Identity> deletable = IdentitiesOf(unpinned);
  std::vector<std::string> strays;
  for (const auto& [address, path] : found) {
    if (path != address.path() && (spares_drafts_ || site_.lost_files.IsDraft(address.identity))) {
      continue;
    }
    const bool is_known = listed.contains(address.identity) || retired.contains(address.identity);
    if (!is_known && path == address.path()) {
      strays.push_back(path);
    } else if (!is_known || deletable.contains(address.identity)) {
      const Status deleted = DeleteSealedFile(disk, *catalog, path);
      // Only a check of the file system frees a bad inode, and sealing cannot wait for that.
      if (deleted.code() == Code::kIo &&
          disk.Open(path, OpenMode::kRead).status().code() == Code::kIo &&
          NeighbourReads(disk, path)) {
        kept += deletable.erase(address.identity);
        continue;
      }
      TF_TRY(deleted);
      changed.insert(address.folder);
    }
  }
  for (const sealed::ListedFile& file : unpinned) {
    files_.Close(file.identity);
    // An earlier try may have removed it, and failed before the sync.
    if (!file.is_cold()) changed.insert(workshop_.AddressOf(file).folder);
  }
  TF_TRY(sync_changed());
  deleted_.assign(deletable.begin(), deletable.end());
  if (files_.SetStrays(strays.size()) < strays.size()) {
    site_.runtime.Log(Severity::kWarning,
                      fmt::format("{} sealed files are in no catalog and are not used, such as {}",
                                  strays.size(), strays.front()));
  }
  TF_TRY(stored_.RemoveOthers());
  is_tidy_ = deletable.size() + kept == retired.size();
  return {};
}

Status Publisher::ScrubCatalog() {
  const sealed::Catalog catalog = *files_.catalog().Pin();
  if (catalog.sequence() == 0) return {};
  TF_ASSIGN(const bool is_whole, stored_.Mend(catalog));
  return is_whole ? Status() : Publish({});
}

}  // namespace tallyfold
