// Creating a backup.
//
// A run ends only when the source's newest version has a route (catalog.h) whose files it has read
// back. Until then it adds a backup, which takes up from the newest version that does have one. A
// source with holes gives one backup for each span, whose blocks end where the span does. A plan
// that meets damage is made again, since the source's map may then show it. If the same plan meets
// it twice, probes find the versions to pass over. The run then fails, and names every gap.
//
//   stopped during          the folder holds       the next run
//   planning                it has no name yet     plans again
//   copying                 a plan and some files  copies the rest, or keeps what is there if the
//                                                  source has pruned the rest
//   renaming the plan       a plan or a manifest   finds nothing left to copy

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "disk/files.h"
#include "merkle/ledger_leaves.h"
#include "sync/backup/backup.h"
#include "sync/backup/contents.h"
#include "sync/backup/copy.h"
#include "sync/backup/large_files.h"
#include "sync/backup/lineage.h"
#include "sync/backup/origin.h"
#include "sync/backup/reader.h"

namespace tallyfold {
namespace backup {
namespace {

// A run that needs more has a disk that loses writes, or a source that prunes as fast as it
// commits.
constexpr int kMostAttempts = 5;

class Writer {
 public:
  Writer(const BackupContext& context, Sources sources, const CreateOptions& options)
      : context_(context),
        store_(context.OpenStore()),
        options_(options),
        directory_(context.directory),
        origin_(context, std::move(sources), directory_) {}

  Result<BackupSummary> Run() {
    TF_TRY(origin_.ChooseNewest(options_.minimum_version));
    if (options_.since > version()) {
      return Error(Code::kNotYetCommitted, "version {} is above the newest, which is {}",
                   Number(*options_.since), Number(version()));
    }
    source_has_eras_ = context_.source_has_eras && context_.source_has_eras();
    return HoldAndSave();
  }

 private:
  Result<BackupSummary> HoldAndSave() {
    TF_ASSIGN(const std::unique_ptr<DirectoryLock> lock, store_->Hold(directory_));
    Result<BackupSummary> summary = Save();
    if (summary.ok() && may_have_rival_) summary = JoinOtherFirstBackups(*std::move(summary));
    if (std::exchange(met_unproved_gap_, false)) return SaveApart(summary.status());
    // Only an unfinished backup has a use for the leases.
    if (folders_.empty() || folders_.back().finished) origin_.session().ReleaseLease();
    TF_TRY(store_->Check());
    return summary;
  }

  // Jobs that each found no backup have each begun with a snapshot of their own version. The last
  // to finish sees the others, and saves the versions between.
  Result<BackupSummary> JoinOtherFirstBackups(BackupSummary own) {
    TF_ASSIGN(std::vector<Folder> all, ReadFolders(*store_, *context_.runtime, directory_));
    const std::vector<VersionRange> ranges = RestorableRanges(all);
    if (ranges.size() < 2) return own;
    const Version since = std::min(ranges.front().last, options_.since.value_or(version()));
    options_.since = since;
    options_.full = false;
    const Status chosen = origin_.ChooseNewest(options_.minimum_version);
    Result<BackupSummary> joined = chosen.ok() ? Save() : chosen;
    TF_TRY(joined.status().During(fmt::format(
        "another job made a first backup too, and joining them needs --since {}", Number(since))));
    return joined;
  }

  // What follows an unproved gap must be saved before it is pruned too, and must not be joined.
  Status SaveApart(const Status& refusal) {
    const std::string apart = directory_ = JoinPath(directory_, kAfterGap);
    options_.since.reset();
    owed_from_.reset();
    TF_TRY(HoldAndSave().status().During(refusal.message()));
    return Error(Code::kMismatch,
                 "{}. The versions up to {} were saved in {}: move that directory out, and use it "
                 "from now on",
                 refusal.message(), Number(version()), apart);
  }

  Result<BackupSummary> Save() {
    // After a kill, names that are only in cache must become durable before they are relied on.
    TF_TRY(store_->Settle(directory_));
    TF_ASSIGN(folders_, ReadFolders(*store_, *context_.runtime, directory_));
    TF_TRY(CheckSameRecipient(context_, folders_));
    may_have_rival_ = context_.remote && !LastFinished();
    if (!folders_.empty()) TF_TRY(TakeUpLast());

    if (options_.since) {
      TF_TRY(BringUpToDate().status());
      TF_TRY(FillGapsSince(*options_.since));
      Owe(*options_.since);
    }
    TF_ASSIGN(const Route route, BringUpToDate());
    if (FindUnprovedOpening(context_, folders_, std::array<const Folder*, 1>{route.start}) !=
        nullptr) {
      context_.runtime->Log(Severity::kWarning,
                            "backup: the source gave no proof of version 0, so verifying and "
                            "restoring this will need --accept-unproved-opening");
    }
    if (owed_from_) TF_TRY(origin_.causes().Report(GapsFrom(*owed_from_), directory_));
    BackupSummary summary = Summarize(folders_)[&route.end() - folders_.data()];
    summary.oldest = std::min(route.snapshot().header.version, options_.since.value_or(version()));
    summary.bytes = BytesOf(*store_, route.end());
    return summary;
  }

  Version version() const { return origin_.newest().header.version; }

  // A manifest that says only whose ledger the source has, and how far.
  Result<Manifest> BareManifest() const {
    Manifest manifest{.newest = origin_.newest()};
    if (!context_.succession_to) return manifest;
    TF_ASSIGN(Succession succession, context_.succession_to(manifest.newest.header));
    if (succession == Succession{manifest.newest.header.validators}) return manifest;
    manifest.founders = succession.founders;
    for (std::string& handover : succession.handovers)
      manifest.handovers.push_back(std::make_shared<const std::string>(std::move(handover)));
    return manifest;
  }

  // Checks that the source belongs to the directory, and finishes or gives up an interrupted
  // backup.
  Status TakeUpLast() {
    TF_ASSIGN(const Manifest source, BareManifest());
    for (const Folder& folder : folders_) {
      if (folder.damage.code() == Code::kNewerFormat) return folder.damage;
      if (!folder.manifest) continue;
      TF_TRY(CheckSameLedger(folder.manifest->identity(), source.identity(), folder.path));
    }
    TF_TRY(CheckNoneOfUnknownHistory());
    TF_TRY(SetAsideIfGivenUp());
    if (folders_.empty()) return {};
    const Folder& last = folders_.back();
    if (last.manifest) TF_TRY(store_->Settle(last.path));
    if (last.version > version()) return origin_.SourceBehind(last);
    if (last.finished) return {};

    OweWhatFollows();
    Status resumed = last.manifest ? origin_.Continues(last.manifest->newest.header) : last.damage;
    if (resumed.ok()) resumed = Finish(/*is_resumed=*/true);
    if (!resumed.ok() && origin_.TakeBackDamaged()) resumed = {Code::kCorrupt, resumed.message()};
    if (last.manifest) resumed = origin_.AsTheRestSeeIt(resumed);
    if (!IsWorthAnotherPlan(resumed)) return resumed;
    TF_TRY(CheckOpenings());
    return GiveUpLast();
  }

  // Only its manifest tells which history a backup has, and that may yet be put back. One with a
  // later backup was judged when that was made.
  Status CheckNoneOfUnknownHistory() const {
    if (!context_.era_of) return {};
    const Folder* unknown = nullptr;
    std::uint64_t era = 0;
    for (const Folder& folder : folders_) {
      if (folder.manifest) {
        unknown = nullptr;
        era = context_.era_of(folder.manifest->newest);
      } else if (folder.finished && folder.version > Version{0}) {
        unknown = &folder;
      }
    }
    if (unknown == nullptr || era == context_.era_of(origin_.newest())) return {};
    TF_TRY(UnlessDamage(unknown->damage));
    return Error(Code::kMismatch,
                 "nothing was backed up, since {} may hold a history that was given up: {}. Put "
                 "that back, or use another directory",
                 unknown->path, unknown->damage.message());
  }

  // What a source with another opening state has pruned is no reason to give up a backup.
  Status CheckOpenings() {
    origin_.session().pool().Reconsider();
    const std::optional<OpeningProof> proof =
        FetchOpening(origin_.session(), origin_.newest().header);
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
    if (last.finished || !last.manifest || !origin_.MayHaveParted(last)) return {};
    const Committed& planned = last.manifest->newest;
    // It is the source that may hold what was given up.
    if (context_.era_of(origin_.newest()) < context_.era_of(planned))
      return origin_.CheckKept(last);
    if (!context_.gave_up(origin_.newest(), planned)) {
      if (Status kept = origin_.CheckKept(last); kept.code() != Code::kMismatch) return kept;
    }
    // A run that is going to refuse the directory leaves it as it is.
    for (const Folder& folder : folders_ | std::views::reverse | std::views::drop(1)) {
      if (!folder.manifest) continue;
      if (origin_.MayHaveParted(folder)) TF_TRY(origin_.CheckKept(folder));
      break;
    }
    return SetLastAside("is not known to have the history that the ledger kept");
  }

  Status SetLastAside(std::string_view why) {
    TF_CHECK(!folders_.back().finished);
    TF_ASSIGN(const std::string path, store_->SetAside(folders_.back().path));
    context_.runtime->Log(
        Severity::kWarning,
        fmt::format("backup: an unfinished one {}, and {} {}", why,
                    path == folders_.back().path ? "is given up in" : "was moved to", path));
    folders_.pop_back();
    return {};
  }

  // The source may since have pruned what was copied, so no block is deleted.
  Status GiveUpLast() {
    Folder copied = folders_.back();
    if (ReadFolder(*store_, copied) && copied.manifest) {
      TF_TRY(FindUsable(copied));
      const Version after = copied.manifest->after;
      if (copied.snapshot_usable &&
          copied.manifest->snapshot->header.version > copied.history_end) {
        // With a snapshot above them, the missing blocks would never be fetched again.
        TF_ASSIGN(const VersionSpan span, origin_.BestSpan(copied.version, std::nullopt));
        copied.snapshot_usable = span.first > copied.version;
      }
      const bool leads_on = copied.history_end > after && FindRoute(folders_, after).ok();
      if (copied.snapshot_usable || leads_on) {
        TF_TRY(CutShort(*store_, copied));
        folders_.back() = std::move(copied);
        return {};
      }
    }
    TF_TRY(UnlessDamage(copied.damage));
    if (!copied.history.empty()) return SetLastAside("has blocks that cannot be used");
    TF_CHECK(!folders_.back().finished);
    TF_TRY(store_->Discard(folders_.back().path));
    folders_.pop_back();
    return {};
  }

  // A file that cannot be read now may be whole.
  static Status UnlessDamage(const Status& status) {
    return status.code() == Code::kCorrupt ? Status() : status;
  }

  Status FindUsable(Folder& folder) const {
    TF_TRY(RoomToProve(context_, folder).status());
    if (folder.snapshot_usable) TF_TRY(UnlessDamage(CheckSnapshot(context_, folder)));
    return UnlessDamage(
        CheckBlocks(context_, {&folder, folder.manifest->after, folder.history_end}));
  }

  Result<Route> BringUpToDate() {
    Status failure;
    bool has_skipped = false;
    for (int attempts = 0;; ++attempts) {
      TF_ASSIGN(const std::optional<Route> best, BestRoute());
      TF_ASSIGN(const std::optional<Base> base, BaseOf(best));
      if (best && Suffices(*best)) {
        if (base->header != origin_.newest().header) return origin_.OtherHistory(version());
        TF_ASSIGN(const bool has_handovers, HasEveryHandover());
        if (has_handovers) return *best;
      }
      OweWhatFollows();
      const Status attempted = Attempt(base, options_.since, attempts, failure);
      if (attempted.ok()) continue;
      if (std::exchange(lacks_the_rest_, false) && best && best->version() < version())
        return *best;
      // A holder may not know yet that it cannot read what it offers, as when a volume hangs.
      if (!base || attempted.code() != Code::kUnavailable || attempts + 1 == kMostAttempts ||
          std::exchange(has_skipped, true) ||
          !IsWorthAnotherPlan(origin_.AsTheRestSeeIt(attempted))) {
        return attempted;
      }
      origin_.SkipHolder();
      if (!folders_.back().finished) TF_TRY(GiveUpLast());
    }
  }

  // A backup that takes up from below a gap closes all those in its span.
  Status FillGapsSince(Version since) {
    Status failure;
    for (int attempts = 0;;) {
      TF_ASSIGN(const std::optional<Version> missing, LowestMissing(since));
      if (!missing) return {};
      std::optional<Base> base;
      if (*missing > since) {
        TF_ASSIGN(base, BaseOf(*FindRoute(folders_, Previous(*missing))));
      }
      TF_ASSIGN(const VersionSpan span,
                base ? origin_.BestSpan(base->version, missing)
                     : origin_.BestSpan(*missing, missing, Origin::Start::kNeeded));
      if (span.first > *missing) {
        since = std::min(span.first, Next(GapsFrom(*missing).front().last));
        continue;
      }
      TF_TRY(Attempt(base, missing, attempts, failure));
      ++attempts;
    }
  }

  // The lowest version from `since` on that has no route, once the routes have been read back.
  Result<std::optional<Version>> LowestMissing(Version since) {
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
      TF_ASSIGN(const bool is_whole, ReadBack(*FindRoute(folders_, last)));
      next = is_whole ? Next(last) : since;
    }
    return std::nullopt;
  }

  // Adds a backup. Succeeds also if that fails and another plan may do better, and notes why.
  Status Attempt(const std::optional<Base>& base, std::optional<Version> since, int& attempts,
                 Status& failure) {
    const CommitPoint cut = std::exchange(planned_cut_, std::nullopt);
    const bool has_reached_cut = cut && failure.ok() && FindRoute(folders_, *cut).ok();
    if (std::exchange(has_met_new_damage_, false) || has_reached_cut) attempts = 0;
    if (attempts == kMostAttempts) {
      return failure.ok() ? Error(Code::kIo, "{} does not keep what is written to it", directory_)
                          : failure;
    }
    const bool outrun = attempts + 1 == kMostAttempts && IsWorthAnotherPlan(failure);
    const Result<VersionSpan> span =
        origin_.SpanFor(base, follows_gap() ? Version{0} : since, outrun);
    failure = span.status();
    if (span.ok()) {
      TF_ASSIGN(const Contents contents, ContentsOf(base, since, *span));
      failure = AddBackup(base, *span, contents);
      if (!failure.ok() && origin_.TakeBackDamaged() && GetsPastDamage(contents, span->last)) {
        has_met_new_damage_ = true;
        failure = {Code::kCorrupt, failure.message()};
      }
    }
    // Each wait for a source that fails takes the whole patience, so only one leads to a new plan.
    const Status cause =
        attempts == 0 || IsWorthAnotherPlan(failure) ? origin_.AsTheRestSeeIt(failure) : failure;
    if (!IsWorthAnotherPlan(cause)) return failure;
    origin_.NotePlanFailed();
    return !folders_.empty() && !folders_.back().finished ? GiveUpLast() : Status();
  }

  // Whether the next plan may do better than this one, at which a source has met damage.
  bool GetsPastDamage(const Contents& contents, Version last) {
    if (!damaged_plans_.insert({contents.after, contents.snapshot, last}).second)
      return origin_.PassOverDamage(contents, last);
    // A running source begins within a second to check what a read has met.
    if (context_.sync.pool.patience > Duration::zero())
      context_.runtime->Sleep(std::chrono::seconds(1));
    return true;
  }

  Result<Contents> ContentsOf(const std::optional<Base>& base, std::optional<Version> since,
                              VersionSpan span) {
    if (span.first > span.last) {
      lacks_the_rest_ = true;
      return Error(Code::kCorrupt,
                   "version {} is damaged at the source. Give --since to save earlier ones",
                   Number(version()));
    }
    if (follows_gap()) since = std::min(span.first, version());
    if (!base && since && since < span.first) {
      if (origin_.causes().Of(*since) == Code::kPruned) {
        return Error(Code::kPruned, "the source lacks version {}. The next that it holds is {}",
                     Number(*since), Number(span.first));
      }
      since = span.first;
    }
    return PlanContents(base, span.first, version(),
                        {.full = options_.full && span.last >= version(), .since = since});
  }

  bool Suffices(const Route& route) const {
    return route.version() == version() && (!options_.full || route.legs.empty());
  }

  // A change's version may have been backed up before its handover was made.
  Result<bool> HasEveryHandover() const {
    TF_ASSIGN(const Manifest source, BareManifest());
    return std::ranges::any_of(folders_, [&](const Folder& folder) {
      return folder.finished && folder.manifest &&
             folder.manifest->handovers.size() >= source.handovers.size();
    });
  }

  // The route to the newest version that can be restored. It is read through if the run's result is
  // to rest on it.
  Result<std::optional<Route>> BestRoute() {
    while (true) {
      const std::vector<VersionRange> ranges = RestorableRanges(folders_);
      if (ranges.empty()) return std::nullopt;
      Route route = *FindRoute(folders_, ranges.back().last);
      if (options_.full && !Suffices(route)) return route;
      TF_ASSIGN(const bool is_whole, ReadBack(route));
      if (is_whole) return route;
    }
  }

  // Gives whether the route is whole. One that is not is noted as damaged, and is not found again.
  Result<bool> ReadBack(const Route& route) {
    if (options_.quick || IsRead(route)) return true;
    TF_TRY(RoomToProve(context_, route).status());
    const Status proved = Prove(route);
    if (proved.ok()) return true;
    context_.runtime->Log(Severity::kWarning, "backup: doing without: " + proved.message());
    if (context_.on_damage) context_.on_damage();
    return false;
  }

  bool IsRead(const Route& route) const {
    return snapshots_read_.contains(route.start->path) &&
           std::ranges::all_of(route.legs, [this](const Leg& leg) {
             return blocks_read_.contains({leg.folder->path, leg.after, leg.last});
           });
  }

  // A checksum would not do, since it holds of a file from any backup.
  Status Prove(const Route& route) {
    if (!snapshots_read_.contains(route.start->path)) {
      TF_TRY(CheckSnapshot(context_, *route.start));
      snapshots_read_.insert(route.start->path);
    }
    for (const Leg& leg : route.legs) {
      if (blocks_read_.contains({leg.folder->path, leg.after, leg.last})) continue;
      TF_TRY(CheckLeg(context_, route, leg));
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

  // The run fails unless every version from this one on can be restored.
  void Owe(Version first) { owed_from_ = std::min(first, owed_from_.value_or(first)); }

  void OweWhatFollows() {
    const std::optional<Base> base = LastFinished();
    if (!base) return;
    const std::vector<VersionRange> ranges = RestorableRanges(folders_);
    Owe(Next(ranges.empty() ? base->version : ranges.back().last));
  }

  std::vector<VersionSpan> GapsFrom(Version first) const {
    if (first > version()) return {};
    std::vector<VersionSpan> gaps{{first, version()}};
    for (const VersionRange& saved : RestorableRanges(folders_))
      gaps = Without(gaps, {saved.first, saved.last});
    return gaps;
  }

  bool follows_gap() const { return directory_ != context_.directory; }

  Result<Manifest> Plan(const std::optional<Base>& base, VersionSpan span,
                        const Contents& contents) {
    const Version floor = span.first;
    TF_ASSIGN(Manifest plan, BareManifest());
    plan.piece_bytes = origin_.session().piece_bytes();
    plan.with_records = !context_.execute;
    plan.packed = context_.pack || context_.cipher;
    if (context_.cipher) plan.recipient = context_.cipher->public_key();
    plan.source_had_eras = source_has_eras_;
    if (span.last < version()) plan.cut_at = planned_cut_ = span.last;
    const auto& [after, snapshot] = contents;
    plan.after = after;
    // A backup above the base restores nothing now, but will again if its files are put back.
    for (const Folder& folder : folders_) {
      if (base && folder.manifest && folder.version > base->version &&
          origin_.MayHaveParted(folder))
        TF_TRY(origin_.CheckKept(folder));
    }
    if (base && base->header && floor <= base->version) TF_TRY(origin_.Continues(*base->header));

    if (snapshot) {
      TF_ASSIGN(plan.snapshot, origin_.Lease(*snapshot));
    }
    // The source has pruned the base, but its oldest header may still name it.
    if (base && base->header && snapshot == Next(base->version) &&
        plan.snapshot->header.parent != HeaderHash(*base->header)) {
      return origin_.OtherHistory(base->version);
    }
    if (snapshot && floor == Version{0} && damaged_plans_.empty()) {
      origin_.session().pool().Reconsider();
      TF_ASSIGN(AnchoredRecords genesis,
                FetchRecords(origin_.session(), Version{0}, origin_.newest().header));
      plan.genesis = {.header = genesis.version.header, .path = std::move(genesis.path)};
    } else if (snapshot) {
      if (std::optional<OpeningProof> opening =
              FetchOpening(origin_.session(), origin_.newest().header)) {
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
    if (last == nullptr || ErasShowKept(context_, *last->manifest, origin_.newest())) return {};
    if (origin_.MayHaveParted(*last) || plan.after <= Next(last->version))
      return origin_.CheckKept(*last);
    met_unproved_gap_ = true;
    return Error(Code::kMismatch,
                 "nothing shows that the source has the history of {}, since it has pruned the "
                 "versions that follow",
                 last->path);
  }

  Status AddBackup(const std::optional<Base>& base, VersionSpan span, const Contents& contents) {
    Folder folder{.version = version()};
    if (!folders_.empty() && folders_.back().version == version()) {
      folder.number = folders_.back().number + 1;
    }
    TF_ASSIGN(folder.manifest, Plan(base, span, contents));
    TF_TRY(MakeFolder(*store_, directory_, folder));
    folders_.push_back(std::move(folder));
    return Finish(/*is_resumed=*/false);
  }

  Status Finish(bool is_resumed) {
    Folder& folder = folders_.back();
    const Version after = folder.manifest->after;
    TF_TRY(CopyMissing(Parts(context_, folder, store_), origin_));

    Folder written = folder;
    if (!ReadFolder(*store_, written)) return Missing(folder.PathOf(kPlanFile));
    if (is_resumed) TF_TRY(RoomToProve(context_, written).status());
    TF_TRY(is_resumed ? CheckFolder(context_, written) : written.damage);
    TF_TRY(store_->Finish(folder.path, EncodeManifest(*folder.manifest)));
    folder = std::move(written);
    folder.finished = true;
    snapshots_read_.insert(folder.path);
    blocks_read_.insert({folder.path, after, folder.history_end});
    return {};
  }

  const BackupContext& context_;
  const std::shared_ptr<Store> store_;
  CreateOptions options_;
  std::string directory_;  // The context's, or one inside it.
  Origin origin_;
  std::vector<Folder> folders_;
  // What this run has read back, by folder. Blocks count from one version to another.
  std::set<std::string> snapshots_read_;
  std::set<std::tuple<std::string, Version, Version>> blocks_read_;
  CommitPoint owed_from_;
  // Where each began, its snapshot, and where it was to end.
  std::set<std::tuple<Version, CommitPoint, Version>> damaged_plans_;
  // A backup that reaches the end of its span was no failed attempt, nor one that showed damage.
  CommitPoint planned_cut_;
  bool has_met_new_damage_ = false;
  bool lacks_the_rest_ = false;
  bool source_has_eras_ = false;
  bool met_unproved_gap_ = false;
  bool may_have_rival_ = false;  // Another job may be making a first backup too.
};

}  // namespace
}  // namespace backup

Result<BackupSummary> CreateBackup(const BackupContext& context, Sources sources,
                                   const CreateOptions& options) {
  return backup::Writer(context, std::move(sources), options).Run();
}

}  // namespace tallyfold
