#include "engine/repair/repair.h"

#include <algorithm>
#include <iterator>
#include <set>

#include "base/check.h"
#include "disk/files.h"
#include "engine/repair/frame_source.h"
#include "engine/repair/stack_repair.h"
#include "engine/sealing/catalog_files.h"
#include "engine/sealing/lost_catalog.h"

namespace tallyfold {
namespace {

constexpr std::uint64_t kBatchBytes = 4 << 20;
constexpr Duration kReportInterval = std::chrono::seconds(5);

// Is told of each version that a repair reads or writes, from one thread at a time. It shows a long
// repair in the log, and ends one that the engine's owner no longer waits for.
class Pace {
 public:
  Pace(const Site& site, Version last)
      : site_(site), last_(last), report_at_(site.runtime.Now() + kReportInterval) {}

  Status Reach(std::string_view what, Version version) {
    if (site_.options.should_stop && site_.options.should_stop()) {
      return Error(Code::kCancelled, "the repair was stopped, and goes on at the next start");
    }
    if (site_.runtime.Now() < report_at_) return {};
    report_at_ = site_.runtime.Now() + kReportInterval;
    site_.runtime.Log(Severity::kInfo, fmt::format("repairing {}: at version {} of {}", what,
                                                   Number(version), Number(last_)));
    return {};
  }

 private:
  const Site& site_;
  const Version last_;
  Time report_at_;
};

// Repairs one ledger store. Inside it, kMismatch means that the frames cannot be put back where
// they were, which leaves only rebuilding it from the floor.
class LedgerStoreRepair {
 public:
  LedgerStoreRepair(Disk& disk, StoreSet& stores, LedgerPart part, const RepairJob& job,
                    FrameSource& source, Pace& pace, StoreRecovery& outcome)
      : disk_(disk),
        part_(part),
        job_(job),
        ledger_(stores.ledger()),
        store_(ledger_.store(part)),
        log_(store_.log()),
        floor_(stores.opened_at().LogFloorOf(IndexOf(part))),
        start_(log_.horizon().version == floor_ ? log_.horizon().before() : std::nullopt),
        marked_(stores.opened_at().progress[IndexOf(part)]),
        source_(source),
        pace_(pace),
        outcome_(outcome) {
    const auto& repairs = stores.opened_at().repairs;
    if (repairs.contains(IndexOf(part))) note_ = repairs.at(IndexOf(part));
  }

  // Adds to `outcome` the damage for which there is no source, and mends the rest.
  Result<Progress> Run(Repaired& outcome) {
    TF_ASSIGN(const Store::Found found, store_.Examine(marked_));
    if (found.standing == Store::Standing::kBehind && !found.whole) {
      TF_TRY(CheckCanRebuild());
      return Append(std::nullopt, floor_);
    }

    Status in_place = RedoNoted(found);
    if (in_place.ok()) in_place = ReachMarker();
    if (!NeedsRebuild(in_place)) TF_TRY(in_place);
    std::vector<LedgerDamage> stubborn;  // In a store that reaches the marker all the same.
    if (in_place.ok()) {
      for (const LedgerDamage& damage : job_.known.ledger) {
        if (damage.part.value_or(part_) != part_) continue;
        const Status mended = MendOrLeave(damage, outcome);
        if (!NeedsRebuild(mended)) {
          TF_TRY(mended);
          continue;
        }
        in_place = mended;
        stubborn.push_back(damage);
      }
      const Status labels = log_.MendLabels();
      if (!NeedsRebuild(labels)) TF_TRY(labels);
      if (in_place.ok()) in_place = labels;
    }
    if (in_place.ok()) return marked_;
    // Rebuilding drops frames that are whole, so a mere restart never does it.
    Status can_rebuild = job_.request.repair
                             ? CheckCanRebuild()
                             : Error(Code::kCorrupt, "the {} store cannot be mended in place: {}",
                                     store_.name(), in_place.message());
    if (can_rebuild.ok()) return Append(std::nullopt, floor_);
    if (stubborn.empty() || !LacksSource(can_rebuild)) return can_rebuild;
    std::ranges::copy(stubborn, std::back_inserter(outcome.left.ledger));
    outcome.obstacle = std::move(can_rebuild);
    return marked_;
  }

 private:
  static bool NeedsRebuild(const Status& status) {
    return status.code() == Code::kMismatch || status.code() == Code::kPruned;
  }

  Status MendOrLeave(const LedgerDamage& damage, Repaired& outcome) {
    const std::size_t pruned_before = source_.pruned_answers();
    Status status = Mend(damage);
    const bool pruned = status.code() == Code::kPruned;
    if (!LacksSource(status) || (pruned && source_.pruned_answers() == pruned_before))
      return status;
    outcome.left.ledger.push_back(damage);
    if (!pruned) outcome.obstacle = std::move(status);
    return {};
  }

  // Comes before each write. All that was written under the last note has been synced.
  Status Note(const std::optional<Progress>& before, Version version) {
    if (note_ && note_->Covers(version)) return {};
    note_ = {.first = version, .before = before};
    return job_.write_note(IndexOf(part_), *note_);
  }

  // What an earlier repair wrote last may read well and yet not be durable.
  Status RedoNoted(const Store::Found& found) {
    if (!note_ || note_->first < floor_) return {};
    const Version end =
        found.standing == Store::Standing::kBehind ? found.whole->version : marked_.version;
    if (note_->first > end) return {};
    const Version noted_end{Number(note_->first) + RepairNote::kVersions - 1};
    return Rewrite(note_->before, note_->first, std::min(noted_end, end));
  }

  Status ReachMarker() {
    std::optional<std::uint64_t> mended_at;
    while (true) {
      TF_ASSIGN(const Store::Found found, store_.Examine(marked_));
      if (found.standing == Store::Standing::kBehind) return AppendAfter(found.whole);
      if (found.standing != Store::Standing::kDamaged) return {};
      const std::uint64_t position = found.whole ? found.whole->end_position : 0;
      if (mended_at >= position) return Error(Code::kMismatch, "its damage remains");
      mended_at = position;
      TF_ASSIGN(const Version first, VersionAfter(found.whole));
      const Status rewritten = Rewrite(found.whole, first, first);
      if (rewritten.code() == Code::kMismatch && found.whole && job_.request.repair) {
        TF_TRY(CheckSourceHasAllFrom(first));
        return AppendAfter(found.whole);
      }
      TF_TRY(rewritten);
    }
  }

  Status AppendAfter(const std::optional<Progress>& whole) {
    TF_ASSIGN(const Version first, VersionAfter(whole));
    TF_ASSIGN(const Progress end, Append(whole, first));
    if (end.checksum != marked_.checksum) {
      return Error(Code::kMismatch, "it ends with another checksum");
    }
    marked_ = end;
    return {};
  }

  Result<std::string> FrameOf(Version version) {
    TF_TRY(pace_.Reach(store_.name(), version));
    return source_.Frame(part_, version);
  }

  Status Mend(const LedgerDamage& damage) {
    if (damage.position) return MendRange(*damage.position, *damage.position + kBatchBytes);
    const Version version = *damage.version;
    if (version < floor_ || version > marked_.version) return {};
    const Result<FrameInfo> frame = log_.Find(version);
    // The search may have tripped on any part of the log.
    if (!frame.ok()) return MendRange(0, marked_.end_position);
    if (damage.part && !log_.ReadFrame(frame->position).ok()) {
      return Rewrite(frame->previous(), version, version);
    }

    // The checksums hold. If the header vouches for the frame too, only a read had failed, and the
    // frame is its own source.
    if (ledger_.Records(version).ok()) return Rewrite(frame->previous(), version, version);
    TF_ASSIGN(const std::string payload,
              damage.part ? source_.Frame(part_, version) : source_.FrameFromPeers(part_, version));
    TF_TRY(Note(frame->previous(), version));
    return log_.Rewrite(frame->previous(), version, payload).status();
  }

  Status MendRange(std::uint64_t position, std::uint64_t end) {
    std::optional<std::uint64_t> mended_at;
    while (position < std::min(end, marked_.end_position)) {
      TF_ASSIGN(const Log::Scrubbed scrubbed, log_.Scrub(position, kBatchBytes));
      position = scrubbed.damaged_position.value_or(scrubbed.next_position);
      if (!scrubbed.damaged_position) continue;
      if (scrubbed.broken_seam) {
        TF_ASSIGN(const std::uint64_t emptied, EmptyStraySegment());
        position = std::min(position, emptied);
        end = std::max(end, emptied + 1);
        mended_at.reset();
        continue;
      }
      if (mended_at >= position) return Error(Code::kMismatch, "its damage remains");
      mended_at = position;
      TF_ASSIGN(const Log::Damage around, log_.Surround(position));
      if (around.after && around.after->version() <= floor_) {
        // Retention has dropped these versions, and only their file is left.
        position = std::max(position + 1, around.after->position);
        continue;
      }
      TF_ASSIGN(const Version first, VersionAfter(around.before));
      TF_TRY(Rewrite(around.before, first, first));
    }
    return {};
  }

  // Turns a segment of another log into one that is lost, and returns where it starts.
  Result<std::uint64_t> EmptyStraySegment() {
    if (!job_.request.repair) return Error(Code::kMismatch, "its segments do not join");
    TF_ASSIGN(const std::optional<std::uint64_t> start, log_.FindStraySegment());
    if (!start || !emptied_.insert(*start).second) {
      return Error(Code::kMismatch, "its damage remains");
    }
    TF_ASSIGN(const Log::Damage around, log_.Surround(*start));
    TF_ASSIGN(const Version first, VersionAfter(around.before));
    TF_TRY(CheckSourceReaches(first));
    TF_TRY(Note(around.before, first));
    TF_TRY(log_.EmptySegment(*start));
    return *start;
  }

  // The first version to put back after a whole frame, or at the start of the log.
  Result<Version> VersionAfter(const std::optional<Progress>& before) const {
    if (!before && (floor_ == Version{0} || start_ || log_.begin_position() == 0)) return floor_;
    if (before && Next(before->version) >= floor_ && before->version < marked_.version) {
      return Next(before->version);
    }
    return Error(Code::kMismatch, "its damage lies outside the retained versions");
  }

  // A frame that still reads whole is its own source.
  Result<std::string> PayloadAfter(const std::optional<Progress>& before, Version version) {
    Result<Frame> stored = log_.ReadFrame(before ? before->end_position : 0);
    if (stored.ok() && stored->info.version() == version) return std::move(stored->payload);
    return FrameOf(version);
  }

  // Puts frames back in place, from `version` to `last` and then until the next one is whole.
  Status Rewrite(std::optional<Progress> before, Version version, Version last) {
    if (!before) before = start_;
    while (true) {
      TF_ASSIGN(const std::string payload, PayloadAfter(before, version));
      TF_TRY(Note(before, version));
      TF_ASSIGN(before, log_.Rewrite(before, version, payload));
      ++outcome_.repaired_versions;
      if (before == log_.tip()) return {};
      // A pruned log that has lost its first segment no longer shows where the floor's frame lay.
      if (version == marked_.version) return Error(Code::kMismatch, "its frames end elsewhere");
      if (version >= last && log_.ReadFrame(before->end_position).ok()) return {};
      version = Next(version);
    }
  }

  Result<Progress> Append(std::optional<Progress> before, Version first) {
    if (!before) note_.reset();
    std::uint64_t unflushed_bytes = 0;
    for (Version version = first;; version = Next(version)) {
      TF_ASSIGN(std::string payload, FrameOf(version));
      TF_TRY(Note(before, version));
      if (version == first) TF_TRY(log_.Cut(before));
      if (!before) log_.StartWith(first);
      unflushed_bytes += payload.size() + kPageBytes;
      before = log_.Stage(version, std::move(payload)).progress;
      ++outcome_.repaired_versions;
      if (unflushed_bytes < kBatchBytes && version < marked_.version &&
          note_->Covers(Next(version))) {
        continue;
      }
      TF_TRY(log_.Flush(version));
      log_.Release(version);
      unflushed_bytes = 0;
      if (version == marked_.version) return *before;
    }
  }

  // An empty version's frame is made without peers, so it shows nothing of what they hold.
  Version FirstThatNeedsPeers(Version from) {
    Version version = std::min(std::max(from, Next(floor_)), marked_.version);
    for (; version < marked_.version; version = Next(version)) {
      const Result<VersionSummary> summary = ledger_.StoredSummary(version);
      if (!summary.ok() || summary->transaction_count > 0) break;
    }
    return version;
  }

  // Records are not dropped until the source has shown that it reaches back far enough.
  Status CheckSourceReaches(Version first) {
    if (IndexOf(part_) >= kRecordParts.size()) return {};
    return source_.Frame(part_, FirstThatNeedsPeers(first)).status();
  }

  // Comes before frames that may be whole are cut.
  Status CheckSourceHasAllFrom(Version first) {
    for (Version version = first; version <= marked_.version; version = Next(version)) {
      TF_TRY(FrameOf(version).status());
    }
    return {};
  }

  Status CheckCanRebuild() {
    TF_ASSIGN(const std::vector<std::string> files, ListFiles(disk_, log_.options().directory));
    return files.empty() ? CheckSourceReaches(floor_) : CheckSourceHasAllFrom(floor_);
  }

  Disk& disk_;
  const LedgerPart part_;
  const RepairJob& job_;
  Ledger& ledger_;
  LedgerStore& store_;
  Log& log_;
  const Version floor_;                  // The oldest version that the log must hold.
  const std::optional<Progress> start_;  // What precedes its frame, if that is the horizon.
  Progress marked_;  // Its position moves if frames are appended with another disk's padding.
  FrameSource& source_;
  Pace& pace_;
  StoreRecovery& outcome_;
  std::optional<RepairNote> note_;
  std::set<std::uint64_t> emptied_;
};

// No shard can be mended without the catalog, once its log has a horizon.
Status RepairCatalog(StoreSet& stores, const RepairJob& job) {
  if (stores.opened_at().horizon() == Version{0}) return {};
  Status loaded = stores.LoadCatalog();
  // The files that are gone become strays if they come back, so a mere restart does not go on.
  if (loaded.code() != Code::kCorrupt || !job.request.repair) return loaded;
  Result<sealed::Catalog> catalog = RebuildCatalogOverGaps(stores, job.request.peers);
  TF_TRY(catalog.status().During(loaded.message()));
  const Site& site = stores.site();
  TF_ASSIGN(const Hash hash, WriteCatalog(site.disk, site.options.directory, *catalog));
  TF_TRY(job.write_catalog(hash));
  stores.sealed().catalog().Publish(*std::move(catalog));
  return {};
}

Result<StateRepaired> RepairState(StoreSet& stores, const RepairJob& job, Pace& pace) {
  const OverallMarker& marker = stores.opened_at();
  Ledger& ledger = stores.ledger();
  RepairSource* const peers = job.request.peers;
  const View view = ViewForRepair(stores);
  SealedLedger sealed(view);
  StackRepair stacks(stores.site(), stores.sealed(), marker.floor, peers, job.write_catalog);
  StateRepair repair{.floor = marker.floor,
                     .horizon = marker.horizon(),
                     .version = marker.version(),
                     .marked = std::span(marker.progress).subspan(kFirstStateStore),
                     .write_sets = [&](Version version) -> Result<ByteList> {
                       TF_TRY(pace.Reach("the state", version));
                       if (auto whole = sealed.Records(version)) {
                         return std::move(whole->records.write_sets);
                       }
                       return ledger.WriteSets(version);
                     },
                     .root = [&](Version version) -> Result<Hash> {
                       if (const auto found = sealed.Summarise(version)) {
                         return found->end.header.state_root;
                       }
                       return ledger.StateRoot(version);
                     },
                     .fetch = std::bind_front(FetchEntries, view, peers),
                     .mend_stack = std::bind_front(&StackRepair::Mend, &stacks)};
  for (const Status& met : job.known.state) repair.met_at.push_back(met.location());
  // With no peers there is nobody to wait for.
  const auto settled = [&](const Status& status) {
    if (peers != nullptr || status.code() != Code::kUnavailable) return status;
    return Status(Code::kCorrupt, status.message()).At(status.location());
  };
  Result<StateRepaired> repaired = stores.state().Repair(repair);
  TF_TRY(settled(repaired.status()));
  for (Status& left : repaired->left) left = settled(left);
  return repaired;
}

}  // namespace

Result<Repaired> RepairStores(const Site& site, StoreSet& stores, const RepairJob& job,
                              RecoveryReport& report) {
  const auto& [plan, known, request, write_note, write_catalog] = job;
  const auto planned = [&](std::size_t index) {
    return job.plan.stores[index].action == StorePlan::Action::kRepair;
  };
  const OverallMarker& marker = stores.opened_at();
  Repaired result{.progress = marker.progress};
  Pace pace(site, marker.version());

  FrameSource source(stores, request.peers);
  for (const LedgerPart part : kLedgerParts) {
    const std::size_t index = IndexOf(part);
    const bool suspect = std::ranges::any_of(known.ledger, [&](const LedgerDamage& damage) {
      return damage.part.value_or(part) == part;
    });
    if (!planned(index) && !suspect) continue;
    LedgerStoreRepair repair(site.disk, stores, part, job, source, pace, report.stores[index]);
    TF_ASSIGN(result.progress[index], repair.Run(result));
  }

  TF_TRY(RepairCatalog(stores, job));
  std::string what = known.state.empty() ? "" : known.state.front().message();
  if (!what.empty() && report.stores[kFirstStateStore].damage.empty()) {
    report.stores[kFirstStateStore].damage = "the state was checked and mended, after: " + what;
  }
  for (std::size_t index = kFirstStateStore; index < kStoreCount; ++index) {
    const StoreRecovery& found = plan.report.stores[index];
    if (planned(index)) what = fmt::format("the {} store {}", found.name, found.damage);
  }
  if (what.empty()) return result;
  TF_TRY(write_note(kFirstStateStore, {}));
  Result<StateRepaired> repaired = RepairState(stores, job, pace);
  TF_TRY(repaired.status().During(what));
  TF_CHECK(repaired->ends.size() == kStoreCount - kFirstStateStore);
  std::ranges::copy(repaired->ends, result.progress.begin() + kFirstStateStore);
  result.left.state = std::move(repaired->left);
  if (result.obstacle.ok() && !result.left.state.empty())
    result.obstacle = result.left.state.front();
  for (std::size_t index = kFirstStateStore; index < kStoreCount; ++index) {
    if (!planned(index)) continue;
    const CommitPoint whole = plan.report.stores[index].version;
    const Version first = std::max(whole ? Next(*whole) : Version{0}, marker.floor);
    report.stores[index].repaired_versions = Number(Next(marker.version())) - Number(first);
  }
  return result;
}

}  // namespace tallyfold
