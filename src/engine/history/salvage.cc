#include "engine/history/salvage.h"

#include <algorithm>
#include <set>

#include "base/check.h"
#include "disk/stoppable_disk.h"
#include "engine/history/range_starts.h"
#include "engine/history/set_aside.h"
#include "engine/history/unproved.h"
#include "engine/sealing/write_check.h"
#include "stores/paged/format/crown.h"

namespace tallyfold {
namespace {

using sealed::Boundary;
using sealed::ListedFile;

class Salvage {
 public:
  Salvage(StoreSet& stores, const sealed::Catalog& catalog, OverallMarker& empty)
      : stores_(stores), catalog_(catalog), empty_(empty) {}

  Result<std::vector<ListedFile>> Run(Keeping keeping) && {
    TF_ASSIGN(const std::optional<VersionSpan> logged, FindLogged());
    for (Version done = logged ? logged->first : Version{0}; logged && done < logged->last;) {
      TF_ASSIGN(const Version reached, SealAfter(done, logged->last));
      done = Next(reached);
    }
    if (keeping == Keeping::kWhatIsWhole) TF_TRY(KeepTheRest());
    return std::move(files_);
  }

 private:
  struct Whole {
    VersionRecords version;
    sealed::ShardRoots roots;
  };

  // The retained versions that lie within all three logs of records.
  Result<std::optional<VersionSpan>> FindLogged() {
    const OverallMarker& marker = stores_.opened_at();
    VersionSpan span{marker.floor, marker.commit_point().value_or(Version{UINT64_MAX})};
    for (std::size_t shard = 0; shard < kShardCount; ++shard) {
      const std::unique_ptr<ShardHistory> history = stores_.state().HistoryOf(shard);
      if (history == nullptr) return std::nullopt;
      // A lost marker took the floor with it, which lay at or above every base.
      const Result<BaseScan> base = history->ScanStoredBase();
      if (base.ok()) span.first = std::max(span.first, base->newest);
    }
    for (std::size_t index = 0; index < kStoreCount; ++index) {
      Store* const store = stores_.stores()[index];
      Log* const log = store->commit_log();
      if (log == nullptr) return std::nullopt;
      TF_ASSIGN(const std::optional<Progress> end, log->FindWholeFrames());
      if (index < kRecordParts.size() && end)
        logged_.emplace_back(store, Common(span, {log->horizon().version, end->version}));
    }
    for (const auto& [store, own] : logged_) span = Common(span, own);
    return logged_.size() == kRecordParts.size() ? std::optional(span) : std::nullopt;
  }

  static VersionSpan Common(VersionSpan one, VersionSpan other) {
    return {std::max(one.first, other.first), std::min(one.last, other.last)};
  }

  Status KeepTheRest() {
    TF_ASSIGN(const sealed::Catalog all, catalog_.With({.added = files_}));
    for (const ListedFile& file : files_) own_ranges_.insert(file.range);
    for (const OlderRange& range : stores_.opened_at().older) own_ranges_.insert(range.id);
    const auto is_sealed = [&](Version version) {
      return std::ranges::any_of(own_ranges_, [&](std::uint64_t id) {
        return all.Part(id).Find(sealed::Kind::kRecords, 0, version) != nullptr;
      });
    };
    for (const auto& [store, span] : logged_)
      TF_TRY(KeepUnproved(site_, store->name(), *store->commit_log(), span, is_sealed));
    return {};
  }

  // Seals the versions that follow this one, up to the first that is not whole. Gives the last that
  // is now in a range, or else `start`.
  Result<Version> SealAfter(Version start, Version last) {
    const Result<Header> header = HeaderOf(start);
    if (IsLostForGood(header.status())) return start;
    TF_TRY(header.status());
    TF_ASSIGN(OlderRange* const own, RangeWith(*header));
    if (own != nullptr) own_ranges_.insert(own->id);
    if (own != nullptr && own->first == start) TF_TRY(SealFirstIfMissing(*own));
    if (own != nullptr && own->last >= last) return last;
    Result<Boundary> end = EndOf(own != nullptr ? own->last : start);
    if (IsLostForGood(end.status()) && own != nullptr)
      end = BoundaryIn(workshop_, catalog_.Part(own->id), own->last);
    if (IsLostForGood(end.status())) return own != nullptr ? own->last : start;
    TF_TRY(end.status());
    if (own != nullptr) {
      TF_TRY(Extend(*own, *end, last));
      return own->last;
    }
    OlderRange range{UnusedRange(catalog_, empty_), start, start};
    TF_TRY(Extend(range, *end, last));
    if (range.last == start) return start;
    TF_TRY(SealFirst(range, end->shard_roots));
    return empty_.set_aside.emplace_back(range).last;
  }

  // Of the ranges that have this version of the logs' history and no other, the one that ends last.
  Result<OlderRange*> RangeWith(const Header& header) {
    OlderRange* best = nullptr;
    for (OlderRange& range : empty_.set_aside) {
      if (!range.Holds(header.version) || (best != nullptr && range.last < best->last)) continue;
      const Result<Header> logged = HeaderOf(range.last);
      if (!IsLostForGood(logged.status())) TF_TRY(logged.status());
      if (logged.ok() && HeaderHash(*logged) == range.last_header) best = &range;
    }
    return best;
  }

  Status Extend(OlderRange& range, Boundary end, Version last) {
    std::optional<sealed::RangeSealer> sealer;
    const auto finish = [&]() -> Status {
      if (!sealer) return {};
      TF_ASSIGN(const std::vector<ListedFile> files, sealer->Finish());
      sealer.reset();
      range = {range.id, range.first, end.header.version, HeaderHash(end.header),
               end.header.accumulator_size};
      for (const ListedFile& file : files) Take(range, file);
      return {};
    };
    shards_ = {};
    while (end.header.version < last) {
      const Result<Whole> next = ReadAfter(end);
      if (IsLostForGood(next.status())) break;
      TF_TRY(next.status());
      if (!sealer) {
        TF_ASSIGN(sealer, sealed::RangeSealer::Begin(workshop_, end));
      }
      TF_TRY(sealer->Add(next->version.header, next->roots, next->version.records));
      end = sealer->end();
      if (sealer->memory_bytes() >= SealerBytes(site_.options)) TF_TRY(finish());
    }
    return finish();
  }

  Status SealFirst(const OlderRange& range, const sealed::ShardRoots& roots) {
    if (range.first == Version{0}) return {};
    const Result<VersionRecords> records = ReadAlone(range.first);
    if (IsLostForGood(records.status())) return {};
    TF_TRY(records.status());
    const sealed::RootSource source = [&](Version, Version, const sealed::RootVisitor& visit) {
      visit(range.first, roots);
      return Status();
    };
    TF_ASSIGN(const ListedFile file, WriteFloor(workshop_, *records, source));
    Take(range, file);
    return {};
  }

  // The sealer writes the floor's records only when the logs are about to lose them.
  Status SealFirstIfMissing(const OlderRange& range) {
    if (catalog_.Part(range.id).Find(sealed::Kind::kRecords, 0, range.first) != nullptr) return {};
    const Result<Boundary> first = EndOf(range.first);
    if (IsLostForGood(first.status())) return {};
    TF_TRY(first.status());
    return SealFirst(range, first->shard_roots);
  }

  void Take(const OlderRange& range, ListedFile file) {
    file.range = range.id;
    file.is_set_aside = true;
    files_.push_back(std::move(file));
  }

  Result<Header> HeaderOf(Version version) {
    if (is_stopped_()) return Error(Code::kCancelled, "sealing the logs was stopped");
    const Result<AccumulatorFrame> frame = ledger_.Accumulator(version);
    if (frame.ok()) return frame->lead().header;
    if (!IsLostForGood(frame.status())) return frame.status();
    TF_ASSIGN(const VersionSummary summary, ledger_.StoredSummary(version));
    return summary.header;
  }

  Result<Boundary> EndOf(Version version) {
    TF_ASSIGN(const Header header, HeaderOf(version));
    Boundary end{header};
    if (version > Version{0}) {
      TF_ASSIGN(const AccumulatorFrame frame, ledger_.Accumulator(version));
      TF_ASSIGN(end.frontier, frame.End());
    }
    shards_ = {};
    TF_ASSIGN(end.shard_roots, RootsOf(header, nullptr));
    return end;
  }

  Status AddRecords(VersionRecords& version) {
    TF_ASSIGN(version.records, ledger_.StoredRecords(version.header.version));
    const Status checked = CheckVersionRecords(version);
    return checked.ok() ? checked : Status(Code::kCorrupt, checked.message());
  }

  Result<VersionRecords> ReadAlone(Version version) {
    TF_ASSIGN(const AccumulatorFrame frame, ledger_.Accumulator(version));
    const AccumulatorLead& lead = frame.lead();
    VersionRecords alone{lead.header, lead.parent.value_or(Header{}), lead.start.peaks()};
    TF_TRY(AddRecords(alone));
    return alone;
  }

  Result<Whole> ReadAfter(const Boundary& parent) {
    Whole whole{{.parent = parent.header, .parent_frontier = parent.frontier.peaks()}};
    VersionRecords& version = whole.version;
    TF_ASSIGN(version.header, HeaderOf(parent.version()));
    TF_TRY(AddRecords(version));
    TF_ASSIGN(whole.roots, RootsOf(version.header, &version.records.write_sets));
    return whole;
  }

  // Each call is for the version after the last one's, unless the shards' readers were cleared. If
  // all their logs are whole, any write sets must agree with them, as in range_draft.h.
  Result<sealed::ShardRoots> RootsOf(const Header& header, const ByteList* write_sets) {
    constexpr std::size_t kReadBytes = 32 << 10;
    WriteCheck check;
    if (write_sets != nullptr) check.Expect(*write_sets);
    sealed::ShardRoots roots;
    bool has_all = true;
    for (std::size_t shard = 0; shard < kShardCount; ++shard) {
      ShardHistory::ChangeReader& read = shards_[shard];
      if (!read) read = stores_.state().HistoryOf(shard)->FollowChanges(header.version, kReadBytes);
      const Result<Subtree> root =
          read([&](Version, const Write& change) { check.AddLogged(shard, change); }, nullptr);
      if (!IsLostForGood(root.status())) {
        TF_ASSIGN(roots[shard], root);
        continue;
      }
      read = nullptr;
      has_all = false;
    }
    if (!has_all) {
      const Log& merkle = *stores_.stores()[kFirstStateStore]->commit_log();
      TF_ASSIGN(const Frame frame, merkle.ReadVersion(header.version));
      TF_ASSIGN(const paged::Crown crown, paged::Crown::Decode(frame.payload));
      for (std::size_t shard = 0; shard < kShardCount; ++shard) roots[shard] = crown.shard(shard);
    }
    if (paged::Crown(roots).root() != header.state_root ||
        (has_all && write_sets != nullptr && !*check.Agrees(nullptr, header.version))) {
      return Error(Code::kMismatch, "the stores disagree on version {}", Number(header.version));
    }
    return roots;
  }

  StoreSet& stores_;
  const sealed::Catalog& catalog_;
  OverallMarker& empty_;
  const Site& site_ = stores_.site();
  Ledger& ledger_ = stores_.ledger();
  const std::function<bool()> is_stopped_ = [this] {
    return site_.options.should_stop && site_.options.should_stop();
  };
  StoppableDisk disk_{site_.disk, is_stopped_};
  const sealed::Workshop workshop_ = stores_.sealed().WorkshopOn(disk_);
  std::array<ShardHistory::ChangeReader, kShardCount> shards_;
  std::vector<ListedFile> files_;
  std::vector<std::pair<Store*, VersionSpan>> logged_;  // The retained versions of records.
  std::set<std::uint64_t> own_ranges_ = {empty_.former_live_range};  // Of the logs' history.
};

}  // namespace

Result<std::vector<ListedFile>> SalvageLogs(const Site& site, const OverallMarker& before,
                                            const sealed::Catalog& catalog, Keeping keeping,
                                            OverallMarker& empty) {
  TF_ASSIGN(const auto stores, StoreSet::Open(site, before, Access::kReadOnly));
  OverallMarker extended = empty;
  Result<std::vector<ListedFile>> files = Salvage(*stores, catalog, extended).Run(keeping);
  // Damage to the logs has been passed over, so this is a new file that did not read back.
  if (IsSealedDamage(files.status())) return Status(Code::kIo, files.status().message());
  if (files.ok()) empty.set_aside = std::move(extended.set_aside);
  return files;
}

}  // namespace tallyfold
