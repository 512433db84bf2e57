#include "tallyfold/directory.h"

#include <algorithm>

#include "base/check.h"
#include "base/text.h"
#include "disk/files.h"
#include "engine/directory/folders.h"
#include "engine/directory/placed_folders.h"
#include "engine/directory/restore_record.h"
#include "engine/directory/visit.h"
#include "engine/lifecycle.h"
#include "engine/recovery.h"
#include "engine/sealing/sealed_ledger.h"
#include "engine/sealing/verify_sealed.h"

namespace tallyfold {
namespace {

// A running node may be rewriting the copy, or dropping the file, that a look happens to land on.
constexpr int kLooks = 4;

Result<MarkerFiles> ReadMarkerFiles(Disk& disk, const std::string& directory) {
  TF_TRY(disk.List(directory).status());
  for (int look = 1;; ++look) {
    TF_ASSIGN(MarkerFiles files, MarkerFiles::Read(disk, directory));
    if ((files.found() && !files.copy_lost()) || look == kLooks) return files;
  }
}

// The accumulator and the metadata rebuild each other, so long as the records are whole.
void ForeseeLocalRepair(RecoveryReport& report) {
  StoreRecovery* damaged = nullptr;
  for (StoreRecovery& store : report.stores) {
    if (store.damage.empty()) continue;
    if (damaged != nullptr) return;
    damaged = &store;
  }
  if (damaged == nullptr || !damaged->version) return;
  if (damaged->name != "accumulator" && damaged->name != "metadata") return;
  damaged->repaired_versions = Number(*report.commit_point) - Number(*damaged->version);
  damaged->version = report.commit_point;
  report.phase = Phase::kLive;
}

Inspection OfUnfinishedRestore(const Visit& visit) {
  Inspection inspection{.recovery = {.phase = Phase::kRestoring}};
  if (visit.written) inspection.identity = visit.marker.identity;
  for (const std::string& name : StoreNames()) inspection.recovery.stores.push_back({.name = name});
  return inspection;
}

// An attached archive holds every version from its floor up, and some may have been imported.
void AddArchive(const OverallMarker& archive, std::vector<VersionSpan>& held) {
  VersionSpan newest{archive.floor, held.back().last};
  for (; !held.empty() && held.back().last >= archive.floor; held.pop_back())
    newest.first = std::min(newest.first, held.back().first);
  held.push_back(newest);
}

Result<Inspection> Inspect(const Visit& visit) {
  const Status finished = CheckNoUnfinishedRestore(visit.site->options, visit.site->disk);
  if (finished.code() == Code::kNotReady) return OfUnfinishedRestore(visit);
  TF_TRY(finished);
  const OverallMarker& marker = visit.marker;
  TF_ASSIGN(Survey survey, SurveyStores(*visit.site, marker, Access::kReadOnly));
  Inspection inspection{.recovery = std::move(survey.plan.report)};
  inspection.recovery.marker_copy_lost = visit.marker_copy_lost;
  ForeseeLocalRepair(inspection.recovery);
  if (visit.written) inspection.identity = marker.identity;
  for (const OlderRange& range : marker.set_aside)
    inspection.set_aside.push_back({range.first, range.last});
  if (marker.phase != Phase::kLive) return inspection;
  inspection.committed = marker.committed;
  inspection.floor_on_disk = marker.floor;
  inspection.held = marker.held();
  std::optional<OverallMarker> holder = marker;
  for (EngineOptions level = visit.site->options;
       holder && holder->archive == ArchiveState::kAttached;) {
    level = ArchiveOptions(level);
    const Result<MarkerFiles> files = MarkerFiles::Read(visit.site->disk, level.directory);
    if (files.status().code() == Code::kOverloaded) return files.status();
    holder = files.ok() ? files->found() : std::nullopt;
    if (holder) AddArchive(*holder, inspection.held);
  }
  inspection.floor = inspection.held.back().first;
  return inspection;
}

struct VerifiedStores {
  std::uint64_t transactions = 0;
  std::uint64_t damaged_sealed_files = 0;
  OverallMarker marker;
  std::optional<VersionSummary> seam;  // Of the floor, if an archive ends there.
};

Result<VerifiedStores> VerifyStores(const Site& site, const OverallMarker& marker) {
  const Header& header = marker.committed.header;
  TF_ASSIGN(const Survey survey, SurveyStores(site, marker, Access::kReadOnly));
  TF_TRY(survey.plan.damage);
  Ledger& ledger = survey.stores->ledger();
  TF_TRY(ledger.Resume(header).status());
  TF_TRY(survey.stores->LoadCatalog());
  VerifiedStores verified{.marker = marker};
  // The state goes first, since a running node soon replaces its files.
  TF_ASSIGN(const Hash root,
            survey.stores->state().VerifyUnresumed(marker.log_floor(), header.version));
  TF_ASSIGN(verified.transactions, VerifyLedger(ledger, marker.log_floor(), header));
  if (root != header.state_root) {
    return Error(Code::kCorrupt, "the state's values give root {}, and the overall marker has {}",
                 ToHex(root), ToHex(header.state_root));
  }
  TF_ASSIGN(const VerifiedFiles files, VerifySealed(*survey.stores));
  verified.transactions += files.transactions;
  verified.damaged_sealed_files = files.damaged;
  if (marker.archive == ArchiveState::kAttached) {
    const View view{std::make_shared<OverallMarker>(marker), survey.stores.get()};
    TF_ASSIGN(verified.seam, SummaryAt(view, marker.floor));
  }
  return verified;
}

Result<OverallMarker> ReadArchiveMarker(const Site& archive_site, const Header& floor_header) {
  TF_ASSIGN(const MarkerFiles files,
            MarkerFiles::Read(archive_site.disk, archive_site.options.directory));
  const std::optional<OverallMarker>& marker = files.found();
  if (!marker || marker->phase != Phase::kLive || marker->committed.header != floor_header) {
    return Error(Code::kMismatch, "the archive does not end with the header of version {}",
                 Number(floor_header.version));
  }
  return *marker;
}

Result<Verification> Verify(const Visit& visit) {
  const OverallMarker& marker = visit.marker;
  if (marker.phase != Phase::kLive) {
    TF_ASSIGN(const Survey survey, SurveyStores(*visit.site, marker, Access::kReadOnly));
    TF_TRY(VerifySetAside(*survey.stores));
    return Verification{};
  }
  Verification verification{.committed = marker.committed,
                            .held = marker.held(),
                            .marker_copy_lost = visit.marker_copy_lost};
  TF_ASSIGN(VerifiedStores verified, VerifyStores(*visit.site, marker));
  verification.transactions = verified.transactions;
  verification.damaged_sealed_files = verified.damaged_sealed_files;

  std::vector<std::unique_ptr<Site>> sites;  // Each reads through the one before it.
  for (std::unique_ptr<Site> site = visit.site->Archive(); verified.seam;) {
    const VersionSummary seam = *verified.seam;
    const Result<OverallMarker> archived = ReadArchiveMarker(*site, seam.header);
    Result<VerifiedStores> older =
        archived.ok() ? VerifyStores(*site, *archived) : archived.status();
    TF_TRY(older.status().During("in the archive"));
    TF_ASSIGN(const MarkerFiles copies, ReadMarkerFiles(site->disk, site->options.directory));
    if (copies.copy_lost()) verification.marker_copy_lost = true;
    verified = *std::move(older);
    verification.transactions += verified.transactions - seam.transaction_count;
    verification.damaged_sealed_files += verified.damaged_sealed_files;
    AddArchive(verified.marker, verification.held);
    sites.push_back(std::exchange(site, site->Archive()));
  }
  verification.floor = verification.held.back().first;
  for (const auto& [first, last] : verification.held)
    verification.versions += Number(last) - Number(first) + 1;
  return verification;
}

}  // namespace

Result<Visit> VisitDirectory(EngineOptions options, Disk& disk, Runtime& runtime) {
  TF_TRY(CheckOptions(options));
  TF_ASSIGN(const MarkerFiles files, ReadMarkerFiles(disk, options.directory));
  if (const std::optional<OverallMarker>& found = files.found()) {
    options.ledger = found->identity.ledger;
    options.validators = found->identity.validators;
    for (const auto& [store, directory] : found->store_directories) {
      if (!HoldsCopyOfPlacedFolder(options.directory, disk, store, directory)) {
        options.store_directories.emplace(store, directory);
      }
    }
  }
  TF_TRY(CheckStoreFolders(options, disk, files.found()));
  // A copy's marker leads to the original's folders, which say nothing of the copy.
  TF_TRY(CheckFoldersAreOwn(options, disk, files.found(), FolderUse::kReading));
  Visit visit{.site = std::make_unique<Site>(std::move(options), disk, runtime),
              .written = files.found().has_value(),
              .marker_copy_lost = files.copy_lost()};
  TF_ASSIGN(visit.marker, AdoptMarker(*visit.site, files));
  return visit;
}

Result<std::optional<Identity>> ReadIdentity(const std::string& directory, Disk& disk) {
  TF_ASSIGN(const MarkerFiles files, ReadMarkerFiles(disk, directory));
  return files.found() ? std::optional(files.found()->identity) : std::nullopt;
}

Result<Inspection> InspectDirectory(const EngineOptions& options, Disk& disk, Runtime& runtime) {
  for (int look = 1;; ++look) {
    TF_ASSIGN(const Visit visit, VisitDirectory(options, disk, runtime));
    Result<Inspection> inspection = Inspect(visit);
    const bool whole = inspection.ok() && inspection->recovery.phase != Phase::kDamaged;
    if (whole || look == kLooks) return inspection;
  }
}

Status LookBesideWriters(Disk& disk, const std::vector<std::string>& directories,
                         const std::function<Status()>& look) {
  const auto locked = [&](const std::string& directory) {
    return disk.Lock(directory).status().code() == Code::kLocked;
  };
  for (int looks = 1;; ++looks) {
    Status seen = look();
    const Code code = seen.code();
    const bool lost = code == Code::kCorrupt || code == Code::kPruned || code == Code::kNotFound ||
                      code == Code::kIo;
    if (!lost || std::ranges::none_of(directories, locked)) return seen;
    if (looks == kLooks) {
      return Error(Code::kLocked,
                   "a running node may have replaced files during the check, so stop it and check "
                   "again: {}",
                   seen.message());
    }
  }
}

Result<Verification> VerifyDirectory(const EngineOptions& options, Disk& disk, Runtime& runtime) {
  Verification verification;
  TF_TRY(LookBesideWriters(disk, {options.directory}, [&]() -> Status {
    TF_ASSIGN(const Visit visit, VisitDirectory(options, disk, runtime));
    TF_TRY(CheckNoUnfinishedRestore(options, disk));
    Result<Verification> verified = Verify(visit);
    if (verified.status().code() == Code::kCorrupt && !visit.marker.repairs.empty())
      return verified.status().During("a repair is unfinished, and the next start takes it up");
    TF_ASSIGN(verification, std::move(verified));
    return {};
  }));
  return verification;
}

Status DiscardDirectory(const EngineOptions& options, Disk& disk, Runtime& runtime,
                        Keeping keeping) {
  TF_TRY(CheckOptions(options));
  Lifecycle lifecycle(std::make_unique<Site>(options, disk, runtime), Access::kWritable);
  TF_TRY(lifecycle.DiscardUnopened(keeping));
  if (options.within_restore) return {};
  return RemoveRestoreRecord(lifecycle.site().disk, options.directory);
}

}  // namespace tallyfold
