// Creating a backup.
//
// A run ends only when the source's newest version has a route (catalog.h) whose files it has read
// back. Until then it adds a backup, which takes up from the newest version that does have one.
//
//   stopped during          the folder holds       the next run
//   planning                nothing                plans again
//   copying                 a plan and some files  copies the rest, or keeps what is there if the
//                                                  source has pruned the rest
//   renaming the plan       a plan or a manifest   finds nothing left to copy

#include <algorithm>
#include <array>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "disk/files.h"
#include "disk/guarded_disk.h"
#include "merkle/ledger_leaves.h"
#include "sync/backup/backup.h"
#include "sync/backup/lineage.h"
#include "sync/backup/reader.h"
#include "sync/chunk_fetch.h"
#include "sync/chunk_plan.h"
#include "sync/wire.h"

namespace tallyfold {
namespace backup {
namespace {

// A run that needs more has a disk that loses writes, or a source that prunes as fast as it
// commits.
constexpr int kMostAttempts = 5;
constexpr Duration kAskAgainAfter = std::chrono::milliseconds(250);

// The version that the next backup follows.
struct Base {
  Version version{};
  std::optional<Header> header;  // Empty if it was lost with a manifest.
  bool restores = false;
};

class Writer {
 public:
  Writer(const BackupContext& context, Sources sources, const CreateOptions& options)
      : context_(context),
        disk_(*context.disk),
        options_(options),
        directory_(context.directory),
        session_(context, std::move(sources), context.sync) {}

  Result<BackupSummary> Run() {
    TF_ASSIGN(newest_, ChooseNewest());
    if (options_.since > version()) {
      return Error(Code::kNotYetCommitted, "version {} is above the newest, which is {}",
                   Number(*options_.since), Number(version()));
    }
    source_has_eras_ = context_.source_has_eras && context_.source_has_eras();
    return HoldAndSave();
  }

 private:
  Result<BackupSummary> HoldAndSave() {
    TF_TRY(CreateDirectories(disk_, directory_));
    TF_ASSIGN(const std::unique_ptr<DirectoryLock> lock, disk_.Hold(directory_));
    Result<BackupSummary> summary = Save();
    if (std::exchange(met_unproved_gap_, false)) return SaveApart(summary.status());
    // Only an unfinished backup has a use for the leases.
    if (folders_.empty() || folders_.back().finished) session_->ReleaseLease();
    TF_TRY(disk_.Check());
    return summary;
  }

  // What follows an unproved gap must be saved before it is pruned too, and must not be joined.
  Status SaveApart(const Status& refusal) {
    const std::string apart = directory_ = JoinPath(directory_, kAfterGap);
    options_.since.reset();
    gap_.reset();
    TF_TRY(HoldAndSave().status().During(refusal.message()));
    return Error(Code::kMismatch,
                 "{}. The versions up to {} were saved in {}: move that directory out, and use it "
                 "from now on",
                 refusal.message(), Number(version()), apart);
  }

  Result<Committed> ChooseNewest() {
    if (!context_.read_current) return NewestOffer(options_.minimum_version);
    TF_ASSIGN(Committed current, ReadCurrent());
    TF_TRY(NewestOffer(current.header.version).status());
    return current;
  }

  Result<Committed> NewestOffer(Version least) {
    return FindNewest(*session_,
                      {.check_certificate = context_.check_certificate, .minimum_version = least});
  }

  Result<Committed> ReadCurrent() const {
    TF_ASSIGN(Committed current, context_.read_current());
    TF_TRY(context_.check_certificate(current));
    return current;
  }

  // Reading back, or waiting for a source, can outlast the retention window. The later version is
  // leased at once. The first is not, since that could cost an interrupted backup its own lease.
  Status ChooseLater() {
    TF_ASSIGN(Committed current, ReadCurrent());
    if (current.header.version <= version()) return {};
    newest_ = std::move(current);
    return Lease(version()).status();
  }

  Result<BackupSummary> Save() {
    // After a kill, names that are only in cache must become durable before they are relied on.
    TF_TRY(disk_.SyncDirectory(directory_));
    TF_ASSIGN(folders_, ReadFolders(disk_, directory_));
    if (!folders_.empty()) TF_TRY(TakeUpLast());

    if (options_.since) {
      TF_TRY(BringUpToDate().status());
      if (!gap_) TF_TRY(FillGapsSince(*options_.since));
    }
    TF_ASSIGN(const Route route, BringUpToDate());
    if (gap_ && holder_away_) return HolderAway(gap_->first);
    if (gap_) {
      return Error(Code::kPruned,
                   "versions {} to {} are not backed up, because the source has pruned them. "
                   "Versions {} to {} were saved in {}",
                   Number(gap_->first), Number(gap_->last), Number(Next(gap_->last)),
                   Number(version()), directory_);
    }
    if (FindUnprovedOpening(context_, folders_, std::array<const Folder*, 1>{route.start}) !=
        nullptr) {
      context_.runtime->Log(Severity::kWarning,
                            "backup: the source gave no proof of version 0, so verifying and "
                            "restoring this will need --accept-unproved-opening");
    }
    BackupSummary summary = Summarize(folders_)[&route.end() - folders_.data()];
    summary.oldest = std::min(route.snapshot().header.version, options_.since.value_or(version()));
    summary.bytes = BytesOf(disk_, route.end());
    return summary;
  }

  Version version() const { return newest_.header.version; }

  // Checks that the source belongs to the directory, and finishes or gives up an interrupted
  // backup.
  Status TakeUpLast() {
    for (const Folder& folder : folders_) {
      if (folder.damage.code() == Code::kNewerFormat) return folder.damage;
      if (!folder.manifest) continue;
      TF_TRY(CheckSameLedger(folder.manifest->newest.header, newest_.header, folder.path));
    }
    TF_TRY(SetAsideIfGivenUp());
    if (folders_.empty()) return {};
    const Folder& last = folders_.back();
    if (last.manifest) TF_TRY(disk_.SyncDirectory(last.path));
    if (last.version > version()) return SourceBehind(last);
    if (const std::optional<Manifest>& first = folders_.front().manifest;
        options_.since && first && *options_.since < first->after) {
      return Error(Code::kExists, "{} already starts at version {}: use another directory",
                   directory_, Number(first->after));
    }
    if (last.finished) return {};

    Status resumed = last.manifest ? Continues(last.manifest->newest.header) : last.damage;
    if (resumed.ok()) resumed = Finish(/*is_resumed=*/true);
    if (last.manifest) {
      resumed = AsTheRestSeeIt(resumed);
      if (!IsWorthAnotherPlan(resumed)) return resumed;
    }
    TF_TRY(CheckOpenings());
    return GiveUpLast(resumed);
  }

  // What a source with another opening state has pruned is no reason to give up a backup.
  Status CheckOpenings() {
    session_->pool().Reconsider();
    const std::optional<OpeningProof> proof = FetchOpening(*session_, newest_.header);
    for (const Folder& folder : folders_) {
      if (!folder.manifest) continue;
      TF_TRY(CheckGenesisOf(context_, *folder.manifest).During(folder.path));
      if (proof) TF_TRY(CheckSameOpening(folder, proof->header, "the source"));
    }
    return {};
  }

  // A restore passes over an unfinished backup, so a ledger that was revived has another history.
  // That backup must never be finished, and its blocks may be the only trace of the lost payments.
  Status SetAsideIfGivenUp() {
    const Folder& last = folders_.back();
    if (last.finished || !last.manifest || !MayHaveParted(last)) return {};
    const Committed& planned = last.manifest->newest;
    // It is the source that may hold what was given up.
    if (context_.era_of(newest_) < context_.era_of(planned)) return CheckKept(last);
    if (!context_.gave_up(newest_, planned)) {
      if (Status kept = CheckKept(last); kept.code() != Code::kMismatch) return kept;
    }
    // A run that is going to refuse the directory leaves it as it is.
    for (const Folder& folder : folders_ | std::views::reverse | std::views::drop(1)) {
      if (!folder.manifest) continue;
      if (MayHaveParted(folder)) TF_TRY(CheckKept(folder));
      break;
    }
    TF_ASSIGN(const std::string path, SetAside(disk_, last));
    context_.runtime->Log(Severity::kWarning,
                          fmt::format("backup: an unfinished one is not known to have the history "
                                      "that the ledger kept, and was moved to {}",
                                      path));
    folders_.pop_back();
    return {};
  }

  // A source that fails may hold what the rest have pruned. It has been waited for, and what they
  // still hold must be saved before they prune that too.
  Status AsTheRestSeeIt(const Status& error) {
    if (error.ok() || !session_->pool().gave_up_on_pruned()) return error;
    if (!IsWorthAnotherPlan(error)) holder_away_ = true;
    return {Code::kPruned, error.message()};
  }

  static bool IsWorthAnotherPlan(const Status& error) {
    return error.code() == Code::kPruned || error.code() == Code::kCorrupt;
  }

  // What the source has pruned since it was copied may be the only copy, and is kept.
  Status GiveUpLast(const Status& cause) {
    Folder copied = folders_.back();
    if (cause.code() == Code::kPruned && ReadFolder(disk_, copied) && copied.manifest) {
      std::ignore = CheckFolder(context_, copied, Scrutiny::kChecksums);
      const Version after = copied.manifest->after;
      const bool leads_on = copied.history_end > after && FindRoute(folders_, after).ok();
      if (copied.snapshot_usable || leads_on) {
        TF_TRY(CutShort(disk_, copied));
        folders_.back() = std::move(copied);
        return {};
      }
    }
    TF_TRY(RemoveFolder(disk_, folders_.back()));
    folders_.pop_back();
    return {};
  }

  Result<Route> BringUpToDate() {
    Status failure;
    for (int attempts = 0;; ++attempts) {
      const std::optional<Route> best = BestRoute();
      TF_ASSIGN(const std::optional<Base> base, BaseOf(best));
      if (best && Suffices(*best)) {
        if (base->header == newest_.header) return *best;
        return OtherHistory(version());
      }
      TF_TRY(Attempt(base, attempts, failure));
    }
  }

  // A backup that takes up from below the lowest gap closes them all.
  Status FillGapsSince(Version since) {
    Status failure;
    for (int attempts = 0;; ++attempts) {
      const std::optional<Version> missing = LowestMissing(since);
      if (!missing) return {};
      TF_ASSIGN(const Version floor, LowestFloor(*missing, *missing));
      if (floor > *missing && holder_away_) return HolderAway(*missing);
      if (floor > *missing) {
        return Error(Code::kPruned,
                     "no backup in {} restores version {}, and the source holds only versions from "
                     "{} on. Its newest version was saved",
                     directory_, Number(*missing), Number(floor));
      }
      std::optional<Base> base;
      if (*missing > since) {
        TF_ASSIGN(base, BaseOf(*FindRoute(folders_, Previous(*missing))));
      }
      TF_TRY(Attempt(base, attempts, failure));
    }
  }

  // The lowest version from `since` on that has no route, once the routes have been read back.
  std::optional<Version> LowestMissing(Version since) {
    for (Version next = since; next <= version();) {
      if (!FindRoute(folders_, next).ok()) return next;
      // One route serves as far as its blocks reach, or until the next snapshot takes over.
      Version last = version();
      for (const VersionRange& range : RestorableRanges(folders_)) {
        if (range.last >= next) last = std::min(last, range.last);
      }
      for (const Folder& folder : folders_) {
        if (!folder.finished || !folder.snapshot_usable) continue;
        const Version snapshot = folder.manifest->snapshot->header.version;
        if (snapshot > next) last = std::min(last, Previous(snapshot));
      }
      const Status read = options_.quick ? Status() : ReadBack(*FindRoute(folders_, last));
      if (!read.ok())
        context_.runtime->Log(Severity::kWarning, "backup: doing without: " + read.message());
      next = read.ok() ? Next(last) : since;
    }
    return std::nullopt;
  }

  // Adds a backup. Succeeds also if that fails and another plan may do better, and notes why.
  Status Attempt(const std::optional<Base>& base, int attempts, Status& failure) {
    if (attempts == kMostAttempts) {
      return failure.ok() ? Error(Code::kIo, "{} does not keep what is written to it", directory_)
                          : failure;
    }
    const bool outrun = attempts + 1 == kMostAttempts && failure.code() == Code::kPruned;
    const Result<Version> floor = FloorFor(base, outrun);
    failure = floor.ok() ? AddBackup(base, *floor) : floor.status();
    // Each wait for a source that fails takes the whole patience, so only one leads to a new plan.
    const Status cause =
        attempts == 0 || IsWorthAnotherPlan(failure) ? AsTheRestSeeIt(failure) : failure;
    if (!IsWorthAnotherPlan(cause)) return failure;
    a_plan_failed_ = true;
    return !folders_.empty() && !folders_.back().finished ? GiveUpLast(cause) : Status();
  }

  bool Suffices(const Route& route) const {
    return route.version() == version() && (!options_.full || route.legs.empty());
  }

  // The route to the newest version that can be restored. It is read through if the run's result is
  // to rest on it.
  std::optional<Route> BestRoute() {
    while (true) {
      const std::vector<VersionRange> ranges = RestorableRanges(folders_);
      if (ranges.empty()) return std::nullopt;
      Route route = *FindRoute(folders_, ranges.back().last);
      if (options_.quick || (options_.full && !Suffices(route))) return route;
      const Status read = ReadBack(route);
      if (read.ok()) return route;
      context_.runtime->Log(Severity::kWarning, "backup: doing without: " + read.message());
    }
  }

  Status ReadBack(const Route& route) {
    if (!snapshots_read_.contains(route.start->path)) {
      TF_TRY(CheckSnapshot(context_, *route.start, Scrutiny::kChecksums));
      snapshots_read_.insert(route.start->path);
    }
    for (const Leg& leg : route.legs) {
      if (blocks_read_.contains({leg.folder->path, leg.after, leg.last})) continue;
      TF_TRY(CheckBlocks(context_, leg, Scrutiny::kChecksums));
      blocks_read_.insert({leg.folder->path, leg.after, leg.last});
    }
    return {};
  }

  Result<std::optional<Base>> BaseOf(const std::optional<Route>& route) const {
    if (!route) return LastFinished();
    TF_ASSIGN(const Header header, BackedUpHeader(context_, route->end(), route->version()));
    return Base{.version = header.version, .header = header, .restores = true};
  }

  std::optional<Base> LastFinished() const {
    for (const Folder& folder : folders_ | std::views::reverse) {
      if (!folder.finished) continue;
      if (!folder.manifest) return Base{.version = folder.version};
      return Base{.version = folder.version, .header = folder.manifest->newest.header};
    }
    return std::nullopt;
  }

  Status HolderAway(Version missing) const {
    return Error(
        Code::kUnavailable,
        "the newest versions were saved in {}, but version {} was not. Only a node or an archive "
        "that is away could still hold it: once that is back, run this again with --since {}",
        directory_, Number(missing), Number(missing));
  }

  Status SourceBehind(const Folder& folder) const {
    return Error(Code::kNotYetCommitted, "the source is at version {}, behind {}",
                 Number(version()), folder.path);
  }

  static Status UnknownHistory(const Folder& folder) {
    return Error(
        Code::kMismatch,
        "nothing was backed up, since {} may hold a history that was given up, or the "
        "source may: permits lie between them, and the versions that would show it are pruned. Use "
        "another directory",
        folder.path);
  }

  Status OtherHistory(Version at) const {
    return Error(Code::kMismatch, "{} has another history than the source, at version {}",
                 directory_, Number(at));
  }

  // Succeeds if the source has the header in its history.
  Status Continues(const Header& header) {
    TF_ASSIGN(const Version floor, LowestFloor(header.version, header.version));
    if (floor > header.version) {
      return Error(Code::kPruned, "the source has pruned version {}", Number(header.version));
    }
    TF_ASSIGN(const SnapshotHead head, Lease(header.version));
    return head.header == header ? Status() : OtherHistory(header.version);
  }

  // The source knows only of its latest going back, so its silence shows nothing.
  bool MayHaveParted(const Folder& folder) const {
    return context_.era_of && folder.version > Version{0} &&
           context_.era_of(folder.manifest->newest) != context_.era_of(newest_);
  }

  // Succeeds only if a header of the source's shows that it has the folder's history. The one after
  // the folder's last does, and is pruned later.
  Status CheckKept(const Folder& folder) {
    const Header& header = folder.manifest->newest.header;
    if (header.version > version()) return SourceBehind(folder);
    if (header.version == version()) {
      return header == newest_.header ? Status() : OtherHistory(header.version);
    }
    const Version next = Next(header.version);
    TF_ASSIGN(const Version floor, LowestFloor(next, next));
    if (floor > next) return UnknownHistory(folder);
    TF_ASSIGN(const SnapshotHead head, Lease(next));
    return head.header.parent == HeaderHash(header) ? Status() : OtherHistory(header.version);
  }

  Result<SnapshotHead> Lease(Version leased) {
    session_->pool().Reconsider();
    return LeaseSnapshot(*session_, leased, newest_.header);
  }

  // Whether the source can prove what it holds against the version that is being saved. Asking what
  // was given up takes a while, so that waits until some plan has failed.
  bool CanServe(const Offer& offer) const {
    if (offer.newest.header.version <= version()) return offer.newest.header == newest_.header;
    return !(a_plan_failed_ && context_.gave_up && context_.gave_up(newest_, offer.newest));
  }

  // The oldest version that any source can give. It asks no further once one has `wanted`. Before
  // it answers above `needed` it waits, once in a run, for sources that may hold that, and are away
  // or behind.
  Result<Version> LowestFloor(Version wanted, Version needed) {
    const auto lowest = [this](const std::vector<Offer>& offers) {
      std::optional<Version> floor;
      for (const Offer& offer : offers) {
        if (CanServe(offer)) floor = std::min(floor.value_or(offer.floor), offer.floor);
      }
      return floor;
    };
    const auto enough = [&](const std::vector<Offer>& offers) {
      const std::optional<Version> floor = lowest(offers);
      return floor && *floor <= wanted;
    };
    const auto may_hold = [&](const Offer& offer) {
      return offer.archive_unopened || offer.floor <= needed;
    };
    const Time deadline = context_.runtime->Now() + context_.sync.pool.patience;
    while (true) {
      const SourcePool::Survey survey =
          session_->pool().AskForOffers([](const Offer&) { return Status(); }, enough);
      if (survey.offers.empty()) return survey.error;
      const std::optional<Version> floor = lowest(survey.offers);
      const bool away = survey.silent > 0 || std::ranges::any_of(survey.offers, may_hold);
      if (floor && (*floor <= needed || !away)) return *floor;
      const bool waited = context_.runtime->Now() >= deadline;
      if (floor && (holder_away_ || waited)) {
        holder_away_ = true;
        return *floor;
      }
      if (waited) {
        return Error(Code::kUnavailable, "no source offers version {} any more", Number(version()));
      }
      context_.runtime->Sleep(kAskAgainAfter);
    }
  }

  // The floor to plan from. It raises the version that is being saved, if that has been pruned. A
  // run that pruning has `outrun` at each floor gives up the rest of the window to save anything.
  Result<Version> FloorFor(const std::optional<Base>& base, bool outrun) {
    // A snapshot of the version after the base leaves no gap.
    const Version needed = base ? Next(base->version) : Version{UINT64_MAX};
    TF_ASSIGN(const Version floor, LowestFloor(Version{0}, needed));
    const bool newest_only = outrun && floor > needed;
    if (!context_.read_current || (floor <= version() && !newest_only)) return floor;
    TF_TRY(ChooseLater());
    if (newest_only) return version();
    return LowestFloor(Version{0}, needed);
  }

  Result<Manifest> Plan(const std::optional<Base>& base, Version floor) {
    Manifest plan{.newest = newest_,
                  .piece_bytes = session_->piece_bytes(),
                  .with_records = !context_.execute,
                  .source_had_eras = source_has_eras_};
    std::optional<Version> snapshot;
    if (!base) {
      const bool follows_gap = directory_ != context_.directory;
      snapshot = plan.after =
          follows_gap ? std::min(floor, version()) : options_.since.value_or(version());
    } else if (floor > base->version) {
      snapshot = plan.after = std::min(floor, version());
    } else {
      if (base->header) TF_TRY(Continues(*base->header));
      plan.after = base->version;
      if (!base->restores) snapshot = plan.after;
      if (options_.full) snapshot = version();
    }

    if (snapshot) {
      TF_ASSIGN(plan.snapshot, Lease(*snapshot));
    }
    // The source has pruned the base, but its oldest header may still name it.
    if (base && base->header && snapshot == Next(base->version) &&
        plan.snapshot->header.parent != HeaderHash(*base->header)) {
      return OtherHistory(base->version);
    }
    if (snapshot && floor == Version{0}) {
      session_->pool().Reconsider();
      TF_ASSIGN(AnchoredRecords genesis, FetchRecords(*session_, Version{0}, newest_.header));
      plan.genesis = {.header = genesis.version.header, .path = std::move(genesis.path)};
    } else if (snapshot) {
      if (std::optional<OpeningProof> opening = FetchOpening(*session_, newest_.header)) {
        plan.genesis = {.header = opening->header, .path = std::move(opening->path)};
      }
    }
    TF_TRY(CheckGenesisOf(context_, plan).During("the source"));
    if (base && plan.after > base->version) TF_TRY(CheckAcrossGap(plan));
    return plan;
  }

  // No header links the plan to the backups before it.
  Status CheckAcrossGap(const Manifest& plan) {
    const Folder* last = nullptr;
    for (const Folder& folder : folders_) {
      if (!folder.manifest) continue;
      TF_TRY(CheckGenesisOf(context_, *folder.manifest).During(folder.path));
      TF_TRY(CheckMayPrecede(context_, folder, plan, "the source"));
      last = &folder;
    }
    // The backups before the last were compared with it when it was made.
    if (last == nullptr || ErasShowKept(context_, *last->manifest, newest_)) return {};
    if (MayHaveParted(*last) || plan.after <= Next(last->version)) return CheckKept(*last);
    met_unproved_gap_ = true;
    return Error(Code::kMismatch,
                 "nothing shows that the source has the history of {}, since it has pruned the "
                 "versions that follow",
                 last->path);
  }

  Status AddBackup(const std::optional<Base>& base, Version floor) {
    Folder folder{.version = version()};
    if (!folders_.empty() && folders_.back().version == version()) {
      folder.number = folders_.back().number + 1;
    }
    folder.path = JoinPath(directory_, folder.name());
    TF_ASSIGN(folder.manifest, Plan(base, floor));
    TF_TRY(CreateDirectories(disk_, folder.path));
    TF_TRY(Write(folder.PathOf(kPlanFile), EncodeManifest(*folder.manifest)));
    folders_.push_back(std::move(folder));
    return Finish(/*is_resumed=*/false);
  }

  // Copies what the last folder lacks, the oldest part first. That is what a source with a
  // retention window loses first, and blocks restore nothing without the snapshot that they follow.
  Status Finish(bool is_resumed) {
    Folder& folder = folders_.back();
    const Version after = folder.manifest->after;
    const std::optional<SnapshotHead>& snapshot = folder.manifest->snapshot;
    const bool snapshot_leads = snapshot && snapshot->header.version == after;
    if (snapshot_leads && !folder.snapshot_usable) TF_TRY(CopySnapshot(folder));
    TF_TRY(CopyHistory(folder));
    if (snapshot && !snapshot_leads) TF_TRY(CopySnapshot(folder));
    // A run that resumes may cut its files differently from the one that was interrupted.
    TF_TRY(RemoveHalfWritten(disk_, folder));

    Folder written = folder;
    if (!ReadFolder(disk_, written)) return Missing(folder.PathOf(kPlanFile));
    TF_TRY(is_resumed ? CheckFolder(context_, written, Scrutiny::kChecksums) : written.damage);
    TF_TRY(disk_.Rename(folder.PathOf(kPlanFile), folder.PathOf(kManifestFile)));
    TF_TRY(disk_.SyncDirectory(folder.path));
    NoteGapBefore(after);
    folder = std::move(written);
    folder.finished = true;
    snapshots_read_.insert(folder.path);
    blocks_read_.insert({folder.path, after, folder.version});
    return {};
  }

  void NoteGapBefore(Version saved) {
    const std::optional<Base> base = LastFinished();
    if (!base) return;
    const std::vector<VersionRange> ranges = RestorableRanges(folders_);
    const Version reached = ranges.empty() ? base->version : ranges.back().last;
    if (saved > Next(reached)) gap_ = {gap_ ? gap_->first : Next(reached), Previous(saved)};
  }

  // Each file is read back. One bad write is no reason to end a run that may have taken hours.
  Status Write(const std::string& path, std::string_view contents) {
    const Status written = WriteCheckedFile(disk_, path, contents);
    return written.code() == Code::kIo ? WriteCheckedFile(disk_, path, contents) : written;
  }

  Status CopyHistory(const Folder& folder) {
    const HistoryRange range{
        .after = folder.history.empty() ? folder.manifest->after : folder.history.back().last,
        .anchor = folder.manifest->newest.header,
        .prove_each = true,
        .with_records = folder.manifest->with_records,
        .large_in_turn = true};
    if (range.after == range.anchor.version) return {};
    TF_TRY(Lease(range.after).status());
    return FetchHistory(*session_, range, [&](const HistoryBatch& batch) {
      const HistoryFile file{.after = batch.parent.version, .last = batch.last().header.version};
      return Write(folder.PathOf(file.name()), wire::Encode(batch));
    });
  }

  // They may be as large as two blocks, so nothing else is fetched while they are held.
  Status CopyRecords(const Folder& folder, const Header& header) {
    TF_ASSIGN(const AnchoredRecords records, FetchRecords(*session_, header.version, header));
    return Write(folder.PathOf(kRecordsFile), wire::Encode(records));
  }

  Status CopySnapshot(const Folder& folder) {
    const Header& header = folder.manifest->snapshot->header;
    session_->HoldLease(header.version);
    TF_TRY(CopyRecords(folder, header));
    return FetchChunks(*session_, header, folder.chunks, [&](const Chunk& chunk) {
      return Write(folder.PathOf(NameOf(chunk.prefix)), wire::Encode(chunk));
    });
  }

  const BackupContext& context_;
  GuardedDisk disk_;
  CreateOptions options_;
  std::string directory_;  // The context's, or one inside it.
  BackupSession session_;
  Committed newest_;
  std::vector<Folder> folders_;
  // What this run has read back, by folder. Blocks count from one version to another.
  std::set<std::string> snapshots_read_;
  std::set<std::tuple<std::string, Version, Version>> blocks_read_;
  std::optional<VersionRange> gap_;
  bool source_has_eras_ = false;
  bool holder_away_ = false;
  bool a_plan_failed_ = false;
  bool met_unproved_gap_ = false;
};

}  // namespace
}  // namespace backup

Result<BackupSummary> CreateBackup(const BackupContext& context, Sources sources,
                                   const CreateOptions& options) {
  return backup::Writer(context, std::move(sources), options).Run();
}

}  // namespace tallyfold
