#include "engine/sealing/verify_sealed.h"

#include <algorithm>
#include <map>
#include <mutex>

#include "base/check.h"
#include "disk/files.h"
#include "engine/cold/cold_folder.h"
#include "engine/gate.h"
#include "engine/sealing/deletion.h"
#include "sealed/table/write_sum.h"

namespace tallyfold {
namespace {

using sealed::Kind;
using sealed::ListedFile;

class SealedVerifier {
 public:
  SealedVerifier(StoreSet& stores, const sealed::Catalog& catalog, const Part& part,
                 bool next_has_last)
      : stores_(stores),
        part_(part),
        next_has_last_(next_has_last),
        catalog_(&catalog.Part(part.id)) {}

  // The records are read once, and give each table's sum on the way.
  Result<VerifiedFiles> Run() {
    if (const Version lacking = sealed::FirstGap(*catalog_, floor_).first; lacking <= log_floor_) {
      return Error(Code::kCorrupt, "the sealed files lack version {}", Number(lacking));
    }
    for (std::size_t shard = 0; shard < kShardCount && !part_.is_live(); ++shard) {
      if (sealed::StackAt(*catalog_, shard, floor_).snapshot != nullptr) continue;
      return Error(Code::kCorrupt, "the sealed files lack the state of version {}", Number(floor_));
    }
    const sealed::FileList all = catalog_->files();
    const std::span<const ListedFile> records = catalog_->Series(Kind::kRecords);
    WorkerPool& workers = stores_.ledger().workers();
    TF_TRY(workers.TryEach(
        records.size(), [&](std::size_t i) { return Check<sealed::Records>(records[i]); },
        Threads()));
    const auto check_table = [&](std::size_t i) {
      const ListedFile& file = all[static_cast<std::ptrdiff_t>(i)];
      return FormOf(file.description.kind) == Kind::kTable ? Check<sealed::Table>(file) : Status();
    };
    TF_TRY(workers.TryEach(all.size(), check_table, Threads()));
    TF_TRY(CheckMarks());
    return VerifiedFiles{transactions_, damaged_};
  }

 private:
  // Each holds a few copies of one piece.
  std::size_t Threads() const {
    std::uint64_t piece_bytes = sealed::kGroupBytes;
    for (const ListedFile& file : catalog_->files()) {
      piece_bytes = std::max(piece_bytes, file.description.largest_transaction_bytes);
    }
    return std::max<std::uint64_t>(stores_.site().options.memory_bytes / (16 * piece_bytes), 1);
  }

  // Null if it is lost and can be done without. One that parity mends is counted, and still proved.
  template <typename Opened>
  Result<std::shared_ptr<const Opened>> OpenReadable(ListedFile file) {
    // One that has another digest is wrong, which is worse than lost.
    file.digest.reset();
    const Result<std::shared_ptr<const Opened>> opened = workshop_.Open<Opened>(file);
    Status status = opened.status();
    bool is_bad = false;
    for (std::uint64_t i = 0; status.ok() && i < (*opened)->sectors().group_count(); ++i) {
      const Result<bool> was_bad = (*opened)->sectors().Scrub(i);
      status = was_bad.status();
      is_bad = is_bad || (status.ok() && *was_bad);
    }
    if (is_bad || !status.ok()) ++damaged_;
    if (status.ok()) return *opened;
    if (!IsSealedDamage(status)) return status;
    const sealed::Description& range = file.description;
    if (range.kind != Kind::kMarks && range.first <= log_floor_ &&
        (floor_ < log_floor_ || !part_.is_live())) {
      const std::string path = workshop_.AddressOf(file).path();
      return Error(Code::kCorrupt, "{} holds versions {} to {}, and is missing or damaged: {}",
                   path, Number(range.first), Number(range.last), status.message())
          .At({.file = path});
    }
    if (range.kind == Kind::kRecords) lacks_records_ = true;
    return std::shared_ptr<const Opened>();
  }

  template <typename Opened>
  Status Check(const ListedFile& file) {
    TF_ASSIGN(const auto opened, OpenReadable<Opened>(file));
    if (opened == nullptr) return {};
    const Status status = [&]() -> Status {
      if (opened->description() != file.description)
        return Error(Code::kMismatch, "it is not what the catalog lists");
      TF_ASSIGN(const auto vouched, file.digest ? workshop_.Open<Opened>(file) : opened);
      return Compare(*vouched, file);
    }();
    if (status.code() == Code::kNotFound && file.digest) return CountIfLost(status);
    return IsSealedDamage(status) ? Differs(opened->sectors().path(), status) : status;
  }

  static Status Differs(const std::string& path, const Status& status) {
    return Error(Code::kCorrupt,
                 "{} is wrong, so move it away and a running node makes it again: {}", path,
                 status.message())
        .At({.file = path});
  }

  // Files that end together share a reading of the records.
  Status CheckMarks() {
    std::map<Version, std::vector<const ListedFile*>> by_end;
    for (const ListedFile& file : catalog_->files()) {
      if (file.description.kind == Kind::kMarks) by_end[file.description.last].push_back(&file);
    }
    for (const auto& [last, files] : by_end) {
      sealed::MarksProof proof(floor_);
      Status proved;
      for (const ListedFile* file : files) {
        TF_ASSIGN(const auto opened, OpenReadable<sealed::Marks>(*file));
        if (opened != nullptr && HasRecordsOf(file->description) && proved.ok()) {
          proved = proof.Add(*opened);
        }
      }
      if (proved.ok()) proved = proof.Check(roots_);
      TF_TRY(proved.code() == Code::kCorrupt ? Differs(proved.location().file, proved)
                                             : CountIfLost(proved));
    }
    return {};
  }

  // The other files are proved by the records, once those have been.
  bool HasRecordsOf(const sealed::Description& file) const {
    const Version start = std::max(Previous(file.first), floor_);
    const bool is_start = file.kind == Kind::kSnapshot && file.last == floor_ && !part_.is_live();
    return !lacks_records_ && (file.last > floor_ || is_start) &&
           sealed::FirstGapIn(catalog_->Series(Kind::kRecords), start).first > file.last;
  }

  // A running node may have merged the records since they were checked.
  Status CountIfLost(const Status& status) {
    if (status.code() != Code::kNotFound) return status;
    ++damaged_;
    return {};
  }

  // Each older file ends with the header that the next starts from, by the catalog's rules.
  Status CheckHeader(const sealed::Description& file) {
    if (file.last < log_floor_) return {};
    if (const OlderRange* const range = stores_.opened_at().RangeOf(part_.id)) {
      if (file.last > range->last || file.last_header == range->last_header) return {};
    } else {
      TF_ASSIGN(const VersionSummary summary, stores_.ledger().Summary(file.last));
      if (HeaderHash(summary.header) == file.last_header) return {};
    }
    return Error(Code::kMismatch, "it is of another history");
  }

  Status AddUp(const sealed::Slice& slice) {
    const bool counts_last = !part_.is_live() && slice.version == part_.last && !next_has_last_;
    if (floor_ <= slice.version && (slice.version < log_floor_ || counts_last))
      transactions_ += slice.size();
    if (slice.version <= floor_ || slice.size() == 0) return {};
    std::vector<sealed::WriteSum> parts(kShardCount, zero_);
    TF_TRY(sealed::ForEachEntry(
        slice.version, slice.first_index, slice.records.write_sets,
        [&](const sealed::Entry& entry) { parts[ShardOf(entry.position.key_hash)].Add(entry); }));
    for (sealed::WriteSum& part : parts) part.HashPending();
    const std::lock_guard lock(mutex_);
    for (std::size_t shard = 0; shard < kShardCount; ++shard) {
      const ListedFile* const table = catalog_->Find(Kind::kTable, shard, slice.version);
      if (table != nullptr) sums_.try_emplace(table, zero_).first->second.Add(parts[shard]);
    }
    return {};
  }

  Status Compare(const sealed::Records& records, const ListedFile& listed) {
    TF_TRY(CheckHeader(listed.description));
    return records.Prove(listed.description.last_header,
                         std::bind_front(&SealedVerifier::AddUp, this));
  }

  Status Compare(const sealed::Table& table, const ListedFile& listed) {
    const sealed::Description& file = listed.description;
    TF_TRY(CheckHeader(file));
    if (!HasRecordsOf(file)) return sealed::WriteSum(zero_).Add(table);
    if (file.kind == Kind::kTable) {
      const auto sum = sums_.find(&listed);
      return sealed::WriteSum(sum == sums_.end() ? zero_ : sum->second).Prove(table, floor_);
    }
    Subtree root;
    const Status found =
        roots_(file.last, file.last,
               [&](Version, const sealed::ShardRoots& roots) { root = roots[file.shard]; });
    return found.ok() ? sealed::ProveSnapshot(table, root) : CountIfLost(found);
  }

  StoreSet& stores_;
  const Part part_;
  const bool next_has_last_;  // The next range counts the transactions of this one's last version.
  const Version floor_ = part_.first;
  const sealed::Catalog* const catalog_;
  const sealed::Workshop workshop_ = stores_.sealed().WorkshopOn(stores_.site().disk);
  const sealed::RootSource roots_ = sealed::RootsIn(workshop_, *catalog_);
  const Version log_floor_ = part_.is_live() ? stores_.opened_at().log_floor() : part_.last;
  const sealed::WriteSum zero_{stores_.site().runtime};
  std::mutex mutex_;  // Guards sums_ while the records are read.
  std::map<const ListedFile*, sealed::WriteSum> sums_;
  std::atomic<bool> lacks_records_ = false;
  std::atomic<std::uint64_t> transactions_ = 0;
  std::atomic<std::uint64_t> damaged_ = 0;
};

Status CheckNothingBorrowed(const Site& site, const sealed::Catalog& catalog) {
  const std::string& folder = catalog.cold().path;
  const std::string& directory = site.options.directory;
  if (std::ranges::none_of(catalog.listed(), &ListedFile::is_cold) ||
      folder == CopiedColdPath(directory, folder))
    return {};
  TF_ASSIGN(const bool is_own, IsColdFolderOf(site.disk, site.cold->disk(), directory, folder));
  if (is_own) return {};
  return Error(Code::kLocked,
               "{} reads its old history from the cold folder of another data directory, which may "
               "delete it. To make it whole, copy {} into it, under the same name. If it has "
               "replaced that directory, remove {} instead",
               directory, folder, JoinPath(folder, kColdStampName));
}

}  // namespace

Status VerifySetAside(StoreSet& stores) {
  if (stores.opened_at().set_aside.empty()) return {};
  TF_TRY(stores.LoadCatalog());
  const std::shared_ptr<const sealed::Catalog> catalog = stores.sealed().catalog().Pin();
  const sealed::Workshop workshop = stores.sealed().WorkshopOn(stores.site().disk);
  for (const ListedFile& file : catalog->listed()) {
    if (!file.is_set_aside || !MayNeed(stores.opened_at(), *catalog, file)) continue;
    const sealed::Address address = workshop.AddressOf(file);
    const auto sectors = sealed::SectorReader::Open(workshop.DiskOf(file), address);
    const Status read = sectors.ok() ? CheckSectors(**sectors) : sectors.status();
    if (!IsSealedDamage(read)) TF_TRY(read);
    if (read.ok()) continue;
    // A running node may have dropped it meanwhile.
    const Site& site = stores.site();
    TF_ASSIGN(const MarkerFiles now, MarkerFiles::Read(site.disk, site.options.directory));
    if (read.code() == Code::kNotFound && now.found() &&
        now.found()->catalog != stores.opened_at().catalog)
      continue;
    return Error(Code::kCorrupt,
                 "{} holds versions {} to {}, which are set aside, and is missing or damaged: {}",
                 address.path(), Number(file.description.first), Number(file.description.last),
                 read.message())
        .At({.file = address.path()});
  }
  return {};
}

Result<VerifiedFiles> VerifySealed(StoreSet& stores) {
  const std::shared_ptr<const sealed::Catalog> catalog = stores.sealed().catalog().Pin();
  const OverallMarker& marker = stores.opened_at();
  const std::vector<Part> parts = PartsOf(marker);
  VerifiedFiles verified;
  for (const Part& part : parts) {
    const auto has_last = [&](const Part& next) {
      if (next.id == part.id || next.first != part.last) return false;
      if (next.is_live() && marker.log_floor() == marker.floor) {
        const Result<VersionSummary> summary = stores.ledger().StoredSummary(marker.floor);
        return summary.ok() && summary->has_records;
      }
      return catalog->Part(next.id).Find(Kind::kRecords, 0, part.last) != nullptr;
    };
    TF_ASSIGN(const VerifiedFiles more,
              SealedVerifier(stores, *catalog, part, std::ranges::any_of(parts, has_last)).Run());
    verified.transactions += more.transactions;
    verified.damaged += more.damaged;
  }
  // A restore answers only for what it wrote.
  if (!stores.site().options.within_restore) {
    TF_TRY(VerifySetAside(stores));
    TF_TRY(CheckNothingBorrowed(stores.site(), *catalog));
  }
  if (stores.has_rebuilt_catalog()) ++verified.damaged;
  if (verified.damaged == 0) return verified;
  // A running node may have replaced the files meanwhile.
  const Site& site = stores.site();
  TF_ASSIGN(const MarkerFiles now, MarkerFiles::Read(site.disk, site.options.directory));
  if (now.found() && now.found()->catalog != stores.opened_at().catalog) verified.damaged = 0;
  return verified;
}

}  // namespace tallyfold
