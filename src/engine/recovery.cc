#include "engine/recovery.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/text.h"
#include "disk/files.h"
#include "engine/directory/folders.h"
#include "engine/directory/reserve.h"
#include "engine/history/certificates.h"
#include "engine/history/landmarks.h"
#include "engine/history/lost_marker.h"
#include "engine/history/opening_proof.h"
#include "engine/history/range_starts.h"
#include "engine/history/salvage.h"
#include "engine/history/set_aside.h"
#include "engine/repair/repair.h"
#include "engine/sealing/catalog_files.h"

namespace tallyfold {
namespace {

using Action = StorePlan::Action;
using Standing = Store::Standing;

OverallMarker EmptyMarker(const Site& site) {
  return {.identity = site.identity(), .store_directories = site.options.store_directories};
}

// A stamp or a certificate that finds no room must not stop the steps that free some.
Status UnlessFull(const Status& written) {
  return written.code() == Code::kDiskFull ? Status() : written;
}

// Runs one recovery. Each method is a step of Run.
class Recovery {
 public:
  Recovery(const Site& site, const RecoveryRequest& request, MarkerFiles files,
           std::unique_ptr<State::Memory> kept)
      : site_(site),
        request_(request),
        kept_(std::move(kept)),
        result_{.marker_files = std::move(files)} {}

  Result<Recovered> Run() && {
    const Time began = site_.runtime.Now();
    TF_TRY(CheckStoreFolders(site_.options, site_.disk, result_.marker_files.found()));
    const bool was_live = request_.last_durable && request_.last_durable->phase == Phase::kLive;
    const FolderUse use = was_live ? FolderUse::kGoingOn : FolderUse::kBeginning;
    const Result<OverallMarker> chosen = ChooseMarker();
    const Code code = chosen.status().code();
    if (code == Code::kIo || code == Code::kOverloaded) return chosen.status();
    const auto judged = chosen.ok() ? std::optional(*chosen) : std::nullopt;
    TF_ASSIGN(result_.folder_locks, HoldPlacedFolders(site_.options, site_.disk, judged, use));
    if (request_.discard) {
      // Data with no marker is what a discard is for. Anything else in the way stops it too.
      if (code != Code::kCorrupt) TF_TRY(chosen.status());
      marker() = judged.value_or(EmptyMarker(site_));
      if (!judged) TF_TRY(FindUnmarkedHistory(site_, marker()));
      TF_TRY(DiscardEverything(!request_.was_sealed && (!judged || judged->commit_point())));
    } else {
      TF_ASSIGN(marker(), chosen);
    }
    TF_TRY(CheckIdentity(site_.options.directory, marker(), site_.identity()));
    const Status recovered = marker().phase == Phase::kLive ? RecoverLive() : RecoverUncommitted();
    // The volumes were there, so someone has just removed this, and the next try will make it
    // again.
    if (recovered.code() == Code::kNotFound && !recovered.location().file.empty()) {
      return Status(Code::kIo, recovered.message()).At(recovered.location());
    }
    TF_TRY(recovered);

    RecoveryReport& report = result_.report;
    report.marker_copy_lost = result_.marker_files.copy_lost();
    report.elapsed_ms = (site_.runtime.Now() - began) / std::chrono::milliseconds(1);
    return std::move(result_);
  }

 private:
  OverallMarker& marker() { return result_.marker; }

  // A running engine knows its commit point, even if the marker's files have been lost or put back
  // to older ones (R3). Only a directory that has been emptied is taken for a new one.
  Result<OverallMarker> ChooseMarker() const {
    Result<OverallMarker> adopted = AdoptMarker(site_, result_.marker_files);
    const OverallMarker* const known = request_.last_durable.get();
    if (known == nullptr || known->phase != Phase::kLive) return adopted;
    const bool went_back =
        adopted.ok() && adopted->identity == known->identity && adopted->phase == Phase::kLive &&
        (adopted->version() < known->version() || adopted->horizon() < known->horizon());
    if (went_back || adopted.status().code() == Code::kCorrupt) return *known;
    return adopted;
  }

  // With no commit point, all that the stores hold is left over, but for a restore's chunks.
  Status RecoverUncommitted() {
    if (marker().identity != site_.identity() && !marker().set_aside.empty()) {
      return Error(Code::kMismatch, "{} holds history of another ledger", site_.options.directory);
    }
    TF_TRY(Plan());
    TF_TRY(SettleSetAside());
    // An empty engine may be given another ledger, once nothing is left of the first.
    if (marker().identity != site_.identity()) return StartOver();
    TF_TRY(CutStores());
    if (marker().phase == Phase::kEmpty) return {};
    Result<std::vector<Prefix>> chunks = result_.stores->state().BeginLoad(marker().version());
    if (chunks.status().code() == Code::kCorrupt) return StartOver();
    TF_ASSIGN(result_.loaded_chunks, std::move(chunks));
    return {};
  }

  // Writes the marker without the history that the caller or the window gives up, and then deletes
  // that. A sync may have no other way to get room.
  Status SettleSetAside() {
    const OverallMarker before = marker();
    if (request_.give_up) TF_TRY(request_.give_up(site_, marker()));
    if (const auto window = site_.options.retained_versions;
        window && before.phase == Phase::kRestoring) {
      const std::uint64_t end = Number(before.version()) + 1;
      marker().KeepFrom(Version{end - std::min(end, *window)});
    }
    const bool has_changed = marker().set_aside != before.set_aside;
    const Result<sealed::Catalog> catalog = FindCatalog(site_, before);
    if (has_changed) TF_TRY(catalog.status());
    TF_TRY(WriteMarker());
    if (catalog.ok()) TF_TRY(RemoveSealed(*catalog));
    return has_changed || marker().catalog != before.catalog ? Plan() : Status();
  }

  // The catalog goes last, and stays for as long as it names a cold file.
  Status RemoveSealed(const sealed::Catalog& catalog) {
    TF_TRY(RemoveGivenUp(site_, marker(), catalog));
    const bool has_cold_files =
        std::ranges::any_of(catalog.listed(), &sealed::ListedFile::is_cold) ||
        std::ranges::any_of(catalog.retired(), &sealed::ListedFile::is_cold);
    if (!marker().set_aside.empty() || has_cold_files) return {};
    if (marker().catalog != Hash{}) {
      marker().SetCatalog({});
      marker().cold = {};
      TF_TRY(WriteMarker());
    }
    return RemoveOtherCatalogs(site_.disk, site_.options.directory, {});
  }

  Status RecoverLive() {
    TF_TRY(Plan());
    if (plan_.needs_peers && !request_.repair && !site_.options.await_repair) return plan_.damage;
    // A copy-on-write file system takes space even to overwrite the marker. Reads need not wait for
    // that (C6), and the error that stays in the marker's files holds back every commit.
    // Under a marker of an earlier format nothing may be written, even in the background.
    const Status written = WriteMarker();
    const bool can_read = written.code() == Code::kDiskFull && request_.reserve_spent &&
                          plan_.damage.ok() && result_.marker_files.SecureWithoutRoom(marker());
    if (!can_read) TF_TRY(written);
    if (request_.floor > marker().floor) TF_TRY(RaiseFloor());

    // Damage that reads have met waits for a call to Repair, but a restart takes up a repair.
    const bool resumes_repair = site_.damage.known().empty() && !marker().repairs.empty();
    NoteUnfinishedRepairs();
    site_.damage.Recall(marker().damage);
    bool damaged =
        !plan_.damage.ok() || resumes_repair || (request_.repair && !site_.damage.known().empty());
    if (auto kept = std::move(kept_); kept != nullptr && !damaged) {
      result_.stores->state().Inherit(std::move(kept));
    }

    // A repair of the ledger stores may be what first lets damage to the state show.
    constexpr int kMaxRepairs = 2;
    for (int repairs = 0;; ++repairs) {
      if (damaged) {
        const Status repaired = Repair();
        const bool can_wait = repairs == 0 && plan_.damage.ok() && !request_.repair &&
                              repaired.code() == Code::kCorrupt;
        if (!repaired.ok() && !can_wait) return Stop(repaired);
        TF_TRY(Plan());
      }
      Status resumed = plan_.damage.ok() ? CutAndResume() : plan_.damage;
      if (resumed.code() != Code::kCorrupt) return resumed;
      if (repairs == kMaxRepairs) return Stop(std::move(resumed));
      damaged = true;
      TF_TRY(Plan());
    }
  }

  // Pruning's first step, for stores that may not be able to run it.
  Status RaiseFloor() {
    TF_TRY(request_.peers->FetchRecords(request_.floor).status());
    const View view{std::make_shared<OverallMarker>(marker()), result_.stores.get()};
    const Result<OpeningProof> proof = ProveOpening(site_, view, marker().committed.header);
    const Status kept = proof.ok() ? KeepOpeningProof(site_, *proof) : proof.status();
    if (kept.code() != Code::kPruned && kept.code() != Code::kCorrupt) TF_TRY(kept);
    // No commit needs them, so only a stop holds the repair up.
    Status marked = KeepLandmarksForRepair(site_, view, request_.floor);
    if (marked.code() == Code::kCancelled) return marked;
    marker().RaiseFloor(request_.floor);
    TF_TRY(WriteMarker());
    return Plan();
  }

  void NoteUnfinishedRepairs() {
    const std::string cause = "an earlier repair did not finish";
    for (const auto& [store, note] : marker().repairs) {
      if (store >= kFirstStateStore) {
        site_.damage.AddState(Status(Code::kCorrupt, cause));
      } else {
        const std::uint64_t position = note.before.value_or(Progress{}).end_position;
        site_.damage.AddLedger({.part = kLedgerParts[store], .position = position, .cause = cause});
      }
    }
  }

  // Opens the stores afresh, so that nothing in memory outlives a failed step.
  Status Plan() {
    result_.stores.reset();
    TF_ASSIGN(Survey survey, SurveyStores(site_, marker(), Access::kWritable));
    result_.stores = std::move(survey.stores);
    plan_ = std::move(survey.plan);
    RecoveryReport& report = result_.report;
    for (std::size_t index = 0; index < report.stores.size(); ++index) {
      const StoreRecovery& earlier = report.stores[index];
      StoreRecovery& store = plan_.report.stores[index];
      store.cut_bytes = std::max(store.cut_bytes, earlier.cut_bytes);
      store.repaired_versions = earlier.repaired_versions;
      if (store.damage.empty()) store.damage = earlier.damage;
    }
    report = plan_.report;
    return {};
  }

  // Once a marker names a store's directory, a missing folder there means a missing volume.
  Status MakeFolders() {
    if (result_.stamper) return {};
    TF_ASSIGN(result_.stamper, Stamper::Begin(site_, result_.folder_locks));
    return {};
  }

  Status WriteMarker() {
    TF_TRY(MakeFolders());
    marker().store_directories = site_.options.store_directories;
    TF_TRY(result_.marker_files.Write(marker()));
    return UnlessFull(result_.stamper->Raise(marker()));
  }

  Status CutStores() {
    TF_TRY(MakeFolders());
    TF_TRY(result_.stores->Claim());
    TF_TRY(site_.writers->TryEach(kStoreCount, [&](std::size_t index) -> Status {
      if (plan_.stores[index].action != Action::kCut) return {};
      Store& store = *result_.stores->stores()[index];
      return store.Cut(plan_.stores[index].keep).During("cutting " + store.name());
    }));
    // The cut may have made room. If not, reads need not wait (C6), though commits do.
    Status raised = result_.stamper->Raise(marker());
    if (raised.code() != Code::kDiskFull || marker().phase != Phase::kLive) return raised;
    return result_.stamper->WithdrawLowerStamps(marker());
  }

  Status CutAndResume() {
    TF_TRY(CutStores());
    TF_ASSIGN(result_.frontier, result_.stores->Resume());
    for (StoreRecovery& store : result_.report.stores) {
      store.replayed_versions = result_.stores->state().replayed_versions(store.name);
    }
    return {};
  }

  // A repair may meet damage that nothing had met before, and can go further once that is mended.
  Status Repair() {
    constexpr int kMaxRounds = 64;
    for (int round = 1;; ++round) {
      const KnownDamage known = site_.damage.known();
      const Result<Repaired> repaired = RepairKnown(known);
      if (repaired.ok()) {
        for (const Status& error : repaired->left.state) site_.damage.AddState(error);
      }
      const Code obstacle = (repaired.ok() ? repaired->obstacle : repaired.status()).code();
      const bool grew = !known.Includes(site_.damage.known());
      if (obstacle == Code::kCorrupt && grew && round < kMaxRounds) {
        NoteUnfinishedRepairs();
        TF_TRY(Plan());
        continue;
      }
      TF_TRY(repaired.status());
      result_.repaired = repaired->left.empty() || !repaired->left.Includes(known);
      site_.damage.Replace(repaired->left);
      // What is left fails a repair that was asked for, unless it has mended something else: that
      // may be what stopped the commits. Peers that are silent are always worth another try.
      const bool in_vain = !result_.repaired || obstacle == Code::kUnavailable;
      return request_.repair && in_vain ? repaired->obstacle : Status();
    }
  }

  Result<Repaired> RepairKnown(const KnownDamage& known) {
    TF_TRY(MakeFolders());
    TF_TRY(result_.stamper->Raise(marker()));
    TF_TRY(result_.stores->Claim());
    if (!known.empty()) {
      marker().damage = known.Notes();
      TF_TRY(WriteMarker());
    }
    const auto write_note = [this](std::size_t store, const RepairNote& note) {
      marker().repairs[store] = note;
      return WriteMarker();
    };
    const auto write_catalog = [this](const Hash& catalog) {
      marker().SetCatalog(catalog);
      return WriteMarker();
    };
    const RepairJob job{plan_, known, request_, write_note, write_catalog};
    TF_ASSIGN(Repaired repaired, RepairStores(site_, *result_.stores, job, result_.report));
    marker().progress = repaired.progress;
    marker().repairs.clear();
    marker().damage = repaired.left.Notes();
    TF_TRY(WriteMarker());
    return repaired;
  }

  // The commit point stands, but the stores cannot be brought to it now.
  Status Stop(Status cause) {
    if (cause.code() != Code::kCorrupt) return cause;
    result_.stores.reset();
    result_.report.phase = Phase::kDamaged;
    result_.damage = std::move(cause);
    return {};
  }

  Status StartOver() {
    TF_TRY(DiscardEverything(/*has_unsealed=*/false));
    return RecoverUncommitted();
  }

  // Drafts that a try leaves would take the room of the next.
  Result<std::vector<sealed::ListedFile>> SalvageIfItFits(const OverallMarker* unsealed,
                                                          sealed::Catalog& catalog) {
    const std::vector<OlderRange> ranges = marker().set_aside;
    Result<std::vector<sealed::ListedFile>> drafts = Salvage(unsealed, catalog);
    if (drafts.ok()) return drafts;
    marker().set_aside = ranges;
    TF_TRY(RemoveUnlistedDrafts(site_, catalog));
    if (drafts.status().code() != Code::kDiskFull || request_.keeping != Keeping::kWhatCanBeSealed)
      return drafts.status().During("setting history aside");
    if (unsealed != nullptr) return SalvageIfItFits(nullptr, catalog);
    return std::vector<sealed::ListedFile>();
  }

  // The logs and the bases are about to go, and no sealer may have been able to run. The marker is
  // given a new catalog that lists the drafts which take their place.
  Result<std::vector<sealed::ListedFile>> Salvage(const OverallMarker* unsealed,
                                                  sealed::Catalog& catalog) {
    sealed::CatalogChange change;
    if (unsealed != nullptr) {
      // A store may have gone with its folder.
      TF_TRY(MakeFolders());
      for (const std::string& store : StoreNames())
        TF_TRY(CreateDirectories(site_.disk, site_.DirectoryOf(store)));
      TF_ASSIGN(change.added, SalvageLogs(site_, *unsealed, catalog, request_.keeping, marker()));
    }
    TF_ASSIGN(sealed::Catalog next, catalog.With(change));
    for (OlderRange& range : marker().set_aside) {
      TF_ASSIGN(const auto tables, SalvageTables(site_, next, range));
      change.added.insert(change.added.end(), tables.begin(), tables.end());
      TF_ASSIGN(next, next.With({.added = tables}));
      const auto starts = SalvageStarts(site_, next, range);
      const bool has_other_source =
          std::ranges::count(marker().set_aside, range.first, &OlderRange::last) > 0;
      if (starts.status().code() == Code::kDiskFull &&
          (has_other_source || request_.keeping == Keeping::kWhatCanBeSealed))
        continue;
      TF_TRY(starts.status());
      for (const sealed::ListedFile& start : *starts) {
        change.added.push_back(start);
        // A lost marker took the floor with it, but the tables end where pruning had got to.
        if (sealed::FirstGap(next.Part(range.id), range.first).first == Next(range.first))
          range.first = start.description.last;
      }
    }
    if (change.added.empty()) return change.added;
    TF_ASSIGN(next, catalog.With(change));
    TF_ASSIGN(const Hash hash, WriteCatalog(site_.disk, site_.options.directory, next));
    marker().SetCatalog(hash);
    catalog = std::move(next);
    return change.added;
  }

  // The files go under an Empty marker of the ledger that they belong to, so that a recovery after
  // a crash here still knows them for its own.
  Status DiscardEverything(bool has_unsealed) {
    result_.stores.reset();
    const OverallMarker before = std::exchange(marker(), EmptyMarker(site_));
    const bool is_own = before.identity == site_.identity();
    TF_ASSIGN(const sealed::Catalog found, FindCatalog(site_, before));
    TF_TRY(CarryHistory(before, found, request_.keeping, marker()));
    TF_ASSIGN(sealed::Catalog catalog, Corrected(found, marker()));
    marker().identity = before.identity;
    if (!is_own) marker().set_aside.clear();
    std::vector<sealed::ListedFile> drafts;
    if (is_own && request_.keeping != Keeping::kOlderHistory) {
      TF_ASSIGN(drafts, SalvageIfItFits(has_unsealed ? &before : nullptr, catalog));
    }
    const std::map<Hash, LaterCertificate> later = ProveEnds(site_, before, catalog, marker());
    const auto keep_certificates = [&]() -> Status {
      for (const auto& [end, proof] : later) TF_TRY(KeepLaterCertificate(site_, end, proof));
      const Hash last = HeaderHash(before.committed.header);
      if (std::ranges::count(marker().set_aside, last, &OlderRange::last_header) > 0)
        TF_TRY(KeepCertificate(site_, last, before.committed.certificate));
      return KeepCertificates(site_, marker(), catalog);
    };
    const Status kept = keep_certificates();
    TF_TRY(UnlessFull(kept));
    TF_TRY(MakeFolders());
    TF_TRY(result_.stamper->Release(request_.keeping != Keeping::kEveryVersion));
    TF_TRY(WriteMarker());
    for (SealedFiles files(site_); const sealed::ListedFile& draft : drafts) {
      const sealed::Address address = files.WorkshopOn(site_.disk).AddressOf(draft);
      TF_TRY(sealed::GiveFinalName(site_.disk, address));
      TF_TRY(site_.disk.SyncDirectory(address.folder));
    }
    TF_TRY(RemoveGivenUp(site_, marker(), catalog));
    TF_TRY(RemoveUnsealedFiles(site_.options, site_.watched_disk));
    if (!kept.ok()) TF_TRY(UnlessFull(keep_certificates()));
    if (!is_own) marker() = EmptyMarker(site_);
    site_.damage.Clear();
    return {};
  }

  const Site& site_;
  const RecoveryRequest request_;
  std::unique_ptr<State::Memory> kept_;
  Recovered result_;
  RecoveryPlan plan_;
};

}  // namespace

Result<RecoveryPlan> PlanRecovery(const OverallMarker& marker,
                                  std::span<const Store::Found> found) {
  TF_CHECK(found.size() == kStoreCount);
  RecoveryPlan plan{.report = {.phase = marker.phase, .commit_point = marker.commit_point()}};
  for (std::size_t index = 0; index < kStoreCount; ++index) {
    const auto& [standing, whole, excess_bytes] = found[index];
    const std::string& name = StoreNames()[index];
    if (standing == Standing::kForeign) {
      return Error(Code::kMismatch, "the {} store holds files of another ledger or another store",
                   name);
    }
    StorePlan& store = plan.stores.emplace_back();
    StoreRecovery& outcome = plan.report.stores.emplace_back(
        StoreRecovery{.name = name, .version = marker.commit_point(), .cut_bytes = excess_bytes});

    if (marker.phase == Phase::kRestoring && index >= kFirstStateStore) {
      store.action = Action::kLeave;
      outcome.cut_bytes = 0;
    }
    if (marker.phase != Phase::kLive) continue;
    store.keep = marker.progress[index];
    if (standing == Standing::kAtMarker || standing == Standing::kAhead) continue;

    store.action = Action::kRepair;
    outcome.version = whole ? CommitPoint(whole->version) : std::nullopt;
    outcome.damage = standing == Standing::kBehind ? "was behind" : "was damaged";
    outcome.damage += whole ? fmt::format(", whole up to version {}", Number(whole->version))
                            : ", with no whole version";
    plan.report.phase = Phase::kDamaged;
    if (!plan.needs_peers) {
      plan.damage = Error(Code::kCorrupt, "at commit point {} the {} store {}",
                          Number(marker.version()), name, outcome.damage);
      plan.needs_peers = index < kRecordParts.size() && marker.version() > Version{0};
    }
  }
  return plan;
}

Result<Survey> SurveyStores(const Site& site, const OverallMarker& marker, Access access) {
  Survey survey;
  TF_ASSIGN(survey.stores, StoreSet::Open(site, marker, access));
  TF_ASSIGN(const std::vector<Store::Found> found, survey.stores->Examine());
  TF_ASSIGN(survey.plan, PlanRecovery(marker, found));
  return survey;
}

Result<OverallMarker> AdoptMarker(const Site& site, const MarkerFiles& files) {
  if (files.found()) return *files.found();
  TF_ASSIGN(const std::vector<std::string> held, ListStoresWithData(site.options, site.disk));
  if (!held.empty()) {
    return Error(Code::kCorrupt, "{} has no valid overall marker, but the {} store holds data",
                 site.options.directory, held.front());
  }
  TF_TRY(CheckNothingInTheWay(site.options, site.disk));
  return EmptyMarker(site);
}

Result<Recovered> Recover(const Site& site, const RecoveryRequest& request,
                          std::unique_ptr<State::Memory> kept) {
  // What is kept has files open, which must stay the ones at their paths (C7).
  if (kept != nullptr && !site.watched_disk.Check(SIZE_MAX).ok()) kept.reset();
  if (kept == nullptr) site.watched_disk.ForgetAll();
  TF_ASSIGN(MarkerFiles files, MarkerFiles::Read(site.watched_disk, site.options.directory));
  return Recovery(site, request, std::move(files), std::move(kept)).Run();
}

Status RecoverAndClose(const Site& site, const RecoveryRequest& request) {
  Status recovered = Recover(site, request).status();
  if (recovered.code() == Code::kDiskFull) {
    TF_TRY(Reserve(site).Release());
    recovered = Recover(site, request).status();
  }
  TF_TRY(site.disk.Check());
  return recovered;
}

Result<Survey> OpenCommitted(const Site& site, const OverallMarker& marker) {
  site.watched_disk.ForgetAll();
  TF_ASSIGN(Survey survey, SurveyStores(site, marker, Access::kReadOnly));
  site.damage.Recall(marker.damage);
  TF_TRY(survey.plan.damage);
  TF_TRY(survey.stores->Resume().status());
  return survey;
}

}  // namespace tallyfold
