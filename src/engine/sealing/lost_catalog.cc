#include "engine/sealing/lost_catalog.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "base/check.h"
#include "engine/cold/cold_folder.h"
#include "engine/history/range_starts.h"
#include "engine/repair/frame_source.h"
#include "engine/repair/remake.h"
#include "engine/sealing/lost_range.h"
#include "sealed/policy.h"

namespace tallyfold {
namespace {

using sealed::Kind;
using sealed::ListedFile;

// A file is fetched whole or not at all, so a long gap becomes several.
constexpr std::uint64_t kMostVersionsInMissingFile = 1 << 14;

Status Search(const sealed::Workshop& workshop, const Hash& ledger, const std::string& folder,
              bool is_cold, std::vector<ListedFile>& found) {
  Disk& disk = is_cold ? *workshop.cold_disk : workshop.disk;
  const Result<std::vector<std::string>> names = disk.List(folder);
  if (names.status().code() == Code::kNotFound) return {};
  TF_TRY(names.status());
  for (const std::string& name : *names) {
    const std::optional<sealed::Identity> identity = sealed::IdentityOf(name);
    if (!identity || name != NameOf(*identity)) continue;
    const auto sectors = sealed::SectorReader::Open(disk, {folder, *identity});
    if (IsSealedDamage(sectors.status())) continue;
    TF_TRY(sectors.status());
    ListedFile file{*identity, (*sectors)->description(), (*sectors)->file_bytes()};
    if (is_cold) file.cold_folder = folder;
    if (file.description.ledger != ledger || workshop.AddressOf(file).folder != folder) continue;
    found.push_back(file);
  }
  return {};
}

bool IsUnproved(const Status& status) {
  return IsSealedDamage(status) || status.code() == Code::kInvalid ||
         status.code() == Code::kPruned;
}

class CatalogRebuilder {
 public:
  CatalogRebuilder(StoreSet& stores, RepairSource* peers) : stores_(stores), peers_(peers) {
    headers_[marker_.version()] = HeaderHash(marker_.committed.header);
  }

  Status TakeFiles() {
    TF_ASSIGN(found_, FindHotFiles(stores_.site(), marker_.identity.ledger));
    TF_ASSIGN(cold_, FindColdFolder(*workshop_.cold_disk, options_, marker_.cold));
    if (cold_.moves > 0) {
      TF_TRY(Search(workshop_, marker_.identity.ledger, cold_.path, /*is_cold=*/true, found_));
    }
    TakeRanges();
    std::map<std::pair<Kind, std::size_t>, std::vector<ListedFile>> live;
    for (const ListedFile& file : found_) {
      live[{file.description.kind, file.description.shard}].push_back(file);
    }
    // The records come first, and vouch for the rest.
    for (auto& [series, files] : live) {
      TF_ASSIGN(std::vector<ListedFile> own, KeepOwn(std::move(files)));
      std::ranges::copy(Choose(std::move(own)), std::back_inserter(taken_));
    }
    for (std::size_t shard = 0; shard < kShardCount; ++shard) {
      // Without them the shard counts as damaged, and the other files are still of use.
      if (const Status taken = TakeTablesBelowFloor(shard); !IsUnproved(taken)) TF_TRY(taken);
    }
    return {};
  }

  Status ListGaps() {
    TF_ASSIGN(const sealed::Catalog found, Finish());
    TF_TRY(ListGapsIn(found, Kind::kRecords, 0));
    for (std::size_t shard = 0; shard < kShardCount; ++shard) {
      TF_TRY(ListGapsIn(found, Kind::kTable, shard));
    }
    return {};
  }

  Result<sealed::Catalog> Finish() const {
    sealed::CatalogChange all{.added = taken_, .cold = cold_};
    all.added.insert(all.added.end(), older_.begin(), older_.end());
    return sealed::Catalog().With(all);
  }

 private:
  struct Headers {
    Header parent;
    Header own;
  };

  // Ranges that are set aside may overlap any other, so a file may suit several.
  void TakeRanges() {
    std::vector<OlderRange> ranges = marker_.set_aside;
    std::ranges::stable_sort(ranges, {}, &OlderRange::first);
    ranges.insert(ranges.begin(), marker_.older.begin(), marker_.older.end());
    // A snapshot within one range may be the start of a later one, which needs it more.
    std::vector<ListedFile> spare;
    for (const OlderRange& range : ranges) {
      for (const ListedFile& file : TakeOlder(range)) {
        const bool is_spare =
            file.description.kind == Kind::kSnapshot && file.description.last > range.first;
        (is_spare ? spare : older_).push_back(file);
        if (is_spare) found_.push_back(file);
      }
    }
    for (const ListedFile& file : spare) {
      const auto is_same = [&](const ListedFile& left) { return left.identity == file.identity; };
      if (std::erase_if(found_, is_same) > 0) older_.push_back(file);
    }
    for (ListedFile& file : older_) file.is_set_aside = marker_.RangeOf(file.range) == nullptr;
    // Such a range must not be served before it has fetched its start.
    std::erase_if(older_, [](const ListedFile& file) {
      return file.is_set_aside && file.description.kind == Kind::kSnapshot && file.file_bytes == 0;
    });
  }

  // The records of the next range's first version lack their parent's roots, so only it can use
  // them.
  std::vector<ListedFile> TakeOlder(const OlderRange& range) {
    const auto is_usable = [&](const ListedFile& file) {
      if (file.description.kind != Kind::kRecords || file.description.first != range.last ||
          range.first == range.last)
        return true;
      const auto records = workshop_.Open<sealed::Records>(file);
      if (!records.ok()) return true;
      const Result<sealed::Boundary> start = sealed::RecordsCursor(**records).Start();
      return !start.ok() || start->MatchesHeader();
    };
    const auto rest = std::ranges::stable_partition(found_, is_usable);
    const std::vector<ListedFile> of_next(rest.begin(), rest.end());
    found_.erase(rest.begin(), rest.end());
    const std::vector<ListedFile> all = found_;
    auto taken = TakeFilesOf(range, marker_.identity.ledger, {}, found_, workshop_.runtime);
    // Whatever it cannot find is fetched.
    if (const auto starts = FindStarts(range, taken, all); starts.ok() && !starts->empty()) {
      found_ = all;
      taken = TakeFilesOf(range, marker_.identity.ledger, *starts, found_, workshop_.runtime);
    }
    found_.insert(found_.end(), of_next.begin(), of_next.end());
    return taken;
  }

  // No header vouches for a snapshot from within a file, or from before the records that are left.
  // It starts the range if the tables lead from it to the root of the range's first version.
  Result<std::vector<ListedFile>> FindStarts(const OlderRange& range,
                                             const std::vector<ListedFile>& taken,
                                             const std::vector<ListedFile>& all) const {
    std::vector<ListedFile> starts;
    for (const ListedFile& missing : taken) {
      if (missing.description.kind != Kind::kSnapshot || missing.file_bytes > 0) continue;
      for (const ListedFile& file : found_) {
        const sealed::Description& held = file.description;
        if (held.kind != Kind::kSnapshot || held.shard != missing.description.shard ||
            held.last > range.first)
          continue;
        const Status proved = ProveStart(range, file, all);
        if (IsSealedDamage(proved) || proved.code() == Code::kInvalid) continue;
        TF_TRY(proved);
        starts.push_back(file);
        break;
      }
    }
    return starts;
  }

  Status ProveStart(const OlderRange& range, const ListedFile& start,
                    std::vector<ListedFile> files) const {
    const std::uint8_t shard = start.description.shard;
    TF_ASSIGN(const sealed::Catalog catalog,
              sealed::Catalog().With({.added = TakeFilesOf(range, marker_.identity.ledger,
                                                           {&start, 1}, files, workshop_.runtime),
                                      .cold = cold_}));
    const sealed::Catalog& part = catalog.Part(range.id);
    TF_ASSIGN(const sealed::Boundary first, BoundaryIn(workshop_, part, range.first));
    if (start.description.last_header == HeaderHash(first.header)) return {};
    Status other = Error(Code::kMismatch, "the snapshot is another range's");
    const sealed::StackFiles above = sealed::StackAt(part, shard, range.first);
    if (above.snapshot == nullptr) return other;
    return ProveShard(workshop_, shard, above, nullptr, range.first, first.shard_roots[shard]);
  }

  // The floor may have passed every header that could vouch for the tables between a shard's old
  // base and its log. They are taken if they lead to the root with which that log starts.
  Status TakeTablesBelowFloor(std::size_t shard) {
    const Version horizon = marker_.horizons[kStoreCount - kShardCount + shard].version;
    if (horizon == Version{0} || horizon > marker_.floor) return {};
    const std::unique_ptr<ShardHistory> history = stores_.state().HistoryOf(shard);
    TF_ASSIGN(const sealed::Catalog before, Finish());
    for (const ListedFile& newest : found_) {
      const sealed::Description& table = newest.description;
      if (table.kind != Kind::kTable || table.shard != shard || !table.Holds(horizon)) continue;
      TF_ASSIGN(const BaseScan base, history->ScanStoredBase());
      if (!LacksPrunedWrites(before, shard, base.version, marker_.floor, horizon)) return {};
      TF_ASSIGN(const std::vector<Subtree> roots,
                history->ReadChanges(horizon, 1, [](Version, const Write&) {}));
      const std::vector<ListedFile> files = FilesLeadingTo(newest, base.version);
      const Status proved = [&]() -> Status {
        TF_ASSIGN(const sealed::Catalog after, before.With({.added = files}));
        const sealed::StackFiles stack = sealed::StackAt(after, shard, horizon);
        if (stack.snapshot == nullptr && !stack.Reaches(base.version))
          return Error(Code::kMismatch, "the tables do not reach the base");
        return ProveShard(workshop_, shard, stack, base.next, horizon, roots[0]);
      }();
      if (IsUnproved(proved)) continue;
      TF_TRY(proved);
      taken_.insert(taken_.end(), files.begin(), files.end());
      break;
    }
    return {};
  }

  // A table, and those of its shard that its headers lead back through, to a snapshot or the base.
  std::vector<ListedFile> FilesLeadingTo(const ListedFile& table, Version base) const {
    std::vector<ListedFile> files = {table};
    while (files.back().description.kind == Kind::kTable &&
           files.back().description.first > Next(base)) {
      const ListedFile* best = nullptr;
      const auto rank = [](const sealed::Description& file) {
        return std::pair(file.kind == Kind::kTable, file.first);
      };
      for (const ListedFile& file : found_) {
        const sealed::Description& held = file.description;
        if (FormOf(held.kind) == Kind::kTable && held.shard == table.description.shard &&
            held.last_header == files.back().description.parent_header &&
            (best == nullptr || rank(held) < rank(best->description)))
          best = &file;
      }
      if (best == nullptr) break;
      files.push_back(*best);
    }
    return files;
  }

  Status ListGapsIn(const sealed::Catalog& found, Kind kind, std::uint8_t shard) {
    for (Version done = marker_.floor;;) {
      const sealed::Gap gap = sealed::FirstGapIn(found.Series(kind, shard), done);
      if (gap.first > marker_.horizon()) return {};
      done = std::min({gap.last.value_or(marker_.horizon()), marker_.horizon(),
                       Version{Number(gap.first) + kMostVersionsInMissingFile - 1}});
      TF_ASSIGN(const Headers first, HeadersOf(gap.first));
      TF_ASSIGN(const Headers last, HeadersOf(done));
      sealed::Description range = sealed::DescribeMarks(shard, first.parent, last.own);
      range.kind = kind;
      range.first_leaf = first.parent.accumulator_size;
      range.end_leaf = last.own.accumulator_size;
      // Records and tables of one range have the same largest sizes.
      for (const ListedFile& file : found.listed()) {
        const sealed::Description& other = file.description;
        if (other.last < range.first || other.first > range.last) continue;
        for (const auto size : {&sealed::Description::largest_transaction_bytes,
                                &sealed::Description::largest_version_bytes}) {
          range.*size = std::max(range.*size, other.*size);
        }
      }
      taken_.push_back({sealed::Identity::Random(workshop_.runtime), range});
    }
  }

  // From the records that have been taken, or else from peers.
  Result<Headers> HeadersOf(Version version) {
    const auto from_files = [&]() -> Result<Headers> {
      for (const ListedFile& file : taken_) {
        if (file.description.kind != Kind::kRecords || !file.description.Holds(version)) continue;
        TF_ASSIGN(const auto records, workshop_.Open<sealed::Records>(file));
        TF_ASSIGN(const auto summary, sealed::RecordsCursor(*records).Summarise(version));
        return Headers{summary.parent, summary.end.header};
      }
      return NoPeers(version);
    };
    if (const auto known = fetched_.find(version); known != fetched_.end()) return known->second;
    Result<Headers> own = from_files();
    if (!IsSealedDamage(own.status()) || peers_ == nullptr || version > marker_.horizon())
      return own;
    TF_ASSIGN(const VersionRecords theirs, peers_->FetchRecords(version));
    return fetched_[version] = {theirs.parent, theirs.header};
  }

  Result<Hash> HeaderHashAt(Version version) {
    if (const auto known = headers_.find(version); known != headers_.end()) return known->second;
    const Result<Headers> headers = HeadersOf(version);
    if (headers.ok()) return headers_[version] = HeaderHash(headers->own);
    if (version < marker_.log_floor() || version > marker_.version()) return headers.status();
    // Either log may be waiting for these very files to mend it.
    const Result<VersionSummary> summary = stores_.ledger().StoredSummary(version);
    if (summary.ok()) return HeaderHash(summary->header);
    TF_ASSIGN(const AccumulatorFrame frame, stores_.ledger().Accumulator(version));
    return HeaderHash(frame.lead().header);
  }

  // The files of a series that are of this history, those that end last first.
  Result<std::vector<ListedFile>> KeepOwn(std::vector<ListedFile> files) {
    std::ranges::stable_sort(files, std::greater(),
                             [](const ListedFile& file) { return file.description.last; });
    std::vector<ListedFile> own;
    for (const ListedFile& file : files) {
      const Result<Hash> header = HeaderHashAt(file.description.last);
      if (!IsSealedDamage(header.status()) && header.status().code() != Code::kPruned) {
        TF_TRY(header.status());
      }
      if (!header.ok() || *header != file.description.last_header) continue;
      headers_.emplace(Previous(file.description.first), file.description.parent_header);
      own.push_back(file);
    }
    return own;
  }

  // Where files overlap, it takes those that lead furthest back from the horizon with no gap.
  std::vector<ListedFile> Choose(std::vector<ListedFile> files) const {
    std::map<Version, Version> starts;  // Of the longest run that ends with each version.
    const auto start_of = [&](const sealed::Description& file) {
      const auto before = starts.find(Previous(file.first));
      return before == starts.end() ? file.first : before->second;
    };
    for (auto file = files.rbegin(); file != files.rend(); ++file) {
      const Version start = start_of(file->description);
      Version& best = starts.emplace(file->description.last, start).first->second;
      best = std::min(best, start);
    }
    const auto rank = [&, horizon = marker_.horizon()](const ListedFile& listed) {
      const sealed::Description& file = listed.description;
      const Version end = file.kind == Kind::kSnapshot ? file.last : std::min(file.last, horizon);
      return std::tuple(end, ~Number(start_of(file)), file.last, ~Number(file.first));
    };
    std::ranges::stable_sort(files, std::greater(), rank);
    std::vector<ListedFile> chosen;
    for (const ListedFile& file : files) {
      if (chosen.empty() || file.description.last < chosen.back().description.first) {
        chosen.push_back(file);
      }
    }
    return chosen;
  }

  StoreSet& stores_;
  RepairSource* const peers_;
  const EngineOptions& options_ = stores_.site().options;
  const OverallMarker& marker_ = stores_.opened_at();
  const sealed::Workshop workshop_ = stores_.sealed().WorkshopOn(stores_.site().disk);
  std::vector<ListedFile> found_;
  std::vector<ListedFile> older_;
  std::map<Version, Hash> headers_;
  std::map<Version, Headers> fetched_;
  sealed::ColdFolder cold_;
  std::vector<ListedFile> taken_;
};

}  // namespace

Result<std::vector<ListedFile>> FindHotFiles(const Site& site, const Hash& ledger) {
  SealedFiles files(site);
  const sealed::Workshop workshop = files.WorkshopOn(site.disk);
  std::vector<ListedFile> found;
  TF_TRY(Search(workshop, ledger, workshop.records_folder, /*is_cold=*/false, found));
  for (const std::string& folder : workshop.table_folders) {
    TF_TRY(Search(workshop, ledger, folder, /*is_cold=*/false, found));
  }
  return found;
}

Result<std::vector<ListedFile>> FindColdFiles(const Site& site, const Hash& ledger,
                                              const std::string& folder) {
  SealedFiles files(site);
  std::vector<ListedFile> found;
  TF_TRY(Search(files.WorkshopOn(site.disk), ledger, folder, /*is_cold=*/true, found));
  return found;
}

Result<sealed::Catalog> RebuildCatalog(StoreSet& stores) {
  CatalogRebuilder rebuilder(stores, nullptr);
  TF_TRY(rebuilder.TakeFiles());
  return rebuilder.Finish();
}

Result<sealed::Catalog> RebuildCatalogOverGaps(StoreSet& stores, RepairSource* peers) {
  CatalogRebuilder rebuilder(stores, peers);
  TF_TRY(rebuilder.TakeFiles());
  TF_TRY(rebuilder.ListGaps());
  return rebuilder.Finish();
}

}  // namespace tallyfold
