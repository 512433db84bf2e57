#include "engine/sealing/sealed_files.h"

#include <algorithm>

#include "base/check.h"
#include "engine/cold/cold_folder.h"
#include "sealed/logged_writes.h"
#include "sealed/policy.h"
#include "sealed/table/table_keys.h"

namespace tallyfold {
namespace {

// Nine tables of each shard, and as many files of records as there are shards.
constexpr std::size_t kMostOpenFiles = 10 * kShardCount;
constexpr std::uint64_t kBytesPerRead = 512 << 10;
// A tree takes about 4 MiB, out of the buffers that the state keeps for the same read from its
// logs.
constexpr std::uint64_t kMemoryPerTree = 256 << 20;
// Of records. A rollback waits for the read that proves a table by them.
constexpr std::uint64_t kMostBytesToProveInRead = 64 << 20;

std::vector<VersionSpan> ColdSpans(const sealed::Catalog& catalog) {
  std::vector<VersionSpan> files;
  for (const sealed::ListedFile& file : catalog.listed()) {
    if (file.is_cold() && !file.is_set_aside)
      files.push_back({file.description.first, file.description.last});
  }
  return Joined(std::move(files));
}

}  // namespace

bool IsSealedDamage(const Status& status) {
  const Code code = status.code();
  return code == Code::kCorrupt || code == Code::kNotFound || code == Code::kMismatch;
}

bool IsOutOfReach(const Site& site, const sealed::ListedFile& file) {
  return file.is_cold() &&
         (!site.cold->is_in_reach() || !IsNamedFor(site.options, file.cold_folder));
}

bool IsInSealedFile(const Status& status) {
  const std::string path = status.location().file;
  return sealed::IdentityOf(path.substr(path.rfind('/') + 1)).has_value();
}

SealedFiles::SealedFiles(const Site& site)
    : site_(site),
      workshop_(WorkshopOn(site.disk)),
      read_turns_(site.runtime,
                  std::max<std::size_t>(SealedReadBytes(site.options) / 2 / kBytesPerRead, 4)),
      tree_turns_(site.runtime,
                  std::clamp<std::size_t>(site.options.memory_bytes / kMemoryPerTree, 2, 16)),
      value_turns_(site.runtime,
                   std::clamp<std::size_t>(site.options.memory_bytes / kMemoryPerTree, 1, 8)) {
  workshop_.lists = &lists_;
}

sealed::Workshop SealedFiles::WorkshopOn(Disk& disk, Disk* cold_disk) {
  sealed::Workshop workshop{disk, site_.runtime, compressor_,
                            site_.DirectoryOf(StoreNames().front())};
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    workshop.table_folders[shard] =
        site_.DirectoryOf(StoreNames()[kStoreCount - kShardCount + shard]);
  }
  // One piece is being read, while the last is held both plain and encoded.
  workshop.marks_piece_bytes = std::clamp<std::uint64_t>(
      SealingBytes(site_.options) / 4, sealed::kMarksPieceBytes / 8, sealed::kMarksPieceBytes);
  workshop.sums = proved_sums_;
  workshop.cold_disk = cold_disk != nullptr ? cold_disk : &site_.cold->disk();
  return workshop;
}

template <typename Opened>
Result<std::shared_ptr<const Opened>> SealedFiles::Open(const sealed::ListedFile& file) {
  using Pointer = std::shared_ptr<const Opened>;
  {
    const std::lock_guard lock(mutex_);
    if (const auto found = open_.find(file.identity);
        found != open_.end() && found->second.cold_folder == file.cold_folder &&
        found->second.digest == file.digest) {
      found->second.last_use = ++uses_;
      return std::get<Pointer>(found->second.file);
    }
  }
  Result<Pointer> opened = workshop_.Open<Opened>(file);
  // Only a check can tell a bad inode from an outage.
  if (opened.status().code() == Code::kIo) Suspect(file.identity);
  TF_ASSIGN(Pointer shared, std::move(opened));
  if (file.is_cold() || file.digest) Close(file.identity);
  decltype(open_)::node_type evicted;  // Closed outside the lock.
  const std::lock_guard lock(mutex_);
  open_.try_emplace(file.identity, Cached{shared, ++uses_, file.cold_folder, file.digest});
  if (open_.size() > kMostOpenFiles) {
    const auto last_use = [](const auto& entry) { return entry.second.last_use; };
    evicted = open_.extract(std::ranges::min_element(open_, {}, last_use));
  }
  return shared;
}

template Result<std::shared_ptr<const sealed::Marks>> SealedFiles::Open(const sealed::ListedFile&);
template Result<std::shared_ptr<const sealed::Table>> SealedFiles::Open(const sealed::ListedFile&);
template Result<std::shared_ptr<const sealed::Records>> SealedFiles::Open(
    const sealed::ListedFile&);

void SealedFiles::Close(const sealed::Identity& identity) {
  decltype(open_)::node_type closed;  // Outside the lock.
  const std::lock_guard lock(mutex_);
  closed = open_.extract(identity);
}

std::shared_ptr<const SealedFiles::CheckedPath> SealedFiles::LastPathIn(
    const sealed::Identity& identity) {
  const std::lock_guard lock(mutex_);
  const auto found = open_.find(identity);
  return found == open_.end() ? nullptr : found->second.path;
}

void SealedFiles::KeepPath(const sealed::Identity& identity, CheckedPath path) {
  auto kept = std::make_shared<const CheckedPath>(std::move(path));
  const std::lock_guard lock(mutex_);
  if (const auto found = open_.find(identity); found != open_.end()) found->second.path.swap(kept);
}

Status SealedFiles::ReadTables(const std::function<Status(const sealed::TableOpener&)>& read) {
  std::vector<std::pair<sealed::Identity, std::shared_ptr<const sealed::Table>>> opened;
  Status status = read([&](const sealed::ListedFile& file) {
    auto table = Open<sealed::Table>(file);
    if (table.ok()) opened.emplace_back(file.identity, *table);
    if (IsSealedDamage(table.status())) {
      Suspect(file.identity);
      table = table.status().At({.file = workshop_.AddressOf(file).path()});
    }
    return table;
  });
  for (const auto& [identity, table] : opened) {
    const sealed::SectorReader& sectors = table->sectors();
    if (sectors.mended_count() > 0 ||
        (IsSealedDamage(status) && status.location().file == sectors.path())) {
      Suspect(identity);
    }
  }
  if (!IsSealedDamage(status)) return status;
  return Status(Code::kCorrupt, status.message()).At(status.location());
}

Status SealedFiles::Vouch(const TableProofs::Claim& claim) {
  if (!NeedsProof(claim.table, claim.floor) || claim.last <= claim.floor ||
      table_proofs_.IsProved(claim))
    return {};
  if (has_sealer_ && claim.last <= table_proofs_.EndOfRecords(claim) &&
      sealed::BytesOf(table_proofs_.RecordsFor(claim)) > kMostBytesToProveInRead) {
    return Error(Code::kUnavailable,
                 "the changes of versions {} to {} have yet to be checked against their records",
                 Number(claim.table.description.first), Number(claim.last));
  }
  const std::lock_guard turn(table_proof_turn_);
  return table_proofs_.Prove(workshop_, claim);
}

Status SealedFiles::FindLogged(Version version, std::span<const LoggedWrite> writes,
                               const ValueOffer& offer) {
  const std::shared_ptr<const sealed::Catalog> catalog = catalog_.Pin();
  const sealed::StackFiles files = sealed::StackAt(*catalog, ShardOf(writes[0].key_hash), version);
  CountReads(writes.size());
  return ReadTables([&](const sealed::TableOpener& open) {
    return sealed::FindLogged(files, open, version, writes, offer);
  });
}

void SealedFiles::OnOnlyRangesRead(std::vector<OlderRange> ranges) {
  const std::lock_guard lock(mutex_);
  read_ranges_ = std::move(ranges);
}

bool SealedFiles::AreOnlyRangesRead(const std::vector<OlderRange>& ranges) {
  const std::lock_guard lock(mutex_);
  return read_ranges_ == ranges;
}

// The oldest file has most of the keys, so the others are asked for few.
void SealedFiles::FindKeys(std::span<const Hash> key_hashes, const KeyTaker& take) {
  if (key_hashes.empty()) return;
  const std::shared_ptr<const sealed::Catalog> catalog = catalog_.Pin();
  const std::size_t shard = ShardOf(key_hashes[0]);
  const std::span series = catalog->Series(sealed::Kind::kTable, shard);
  if (series.empty()) return;
  const sealed::StackFiles stack = sealed::StackAt(*catalog, shard, series.back().description.last);

  std::vector<bool> taken(key_hashes.size());
  const auto look_in = [&](const sealed::ListedFile& file) {
    std::vector<Hash> left;
    std::vector<std::size_t> indexes;
    for (std::size_t i = 0; i < key_hashes.size(); ++i) {
      if (taken[i]) continue;
      left.push_back(key_hashes[i]);
      indexes.push_back(i);
    }
    if (left.empty() || file.is_cold()) return;
    // A lost file must fail only the reads that have nowhere else to look (H2).
    std::ignore = ReadTables([&](const sealed::TableOpener& open) -> Status {
      TF_ASSIGN(const auto table, open(file));
      return sealed::FindKeys(*table, left, [&](std::size_t index, std::string_view key) {
        taken[indexes[index]] = true;
        take(indexes[index], key);
      });
    });
  };
  if (stack.snapshot != nullptr) look_in(*stack.snapshot);
  for (const sealed::ListedFile& table : stack.tables) look_in(table);
  CountReads(std::ranges::count(taken, true));
}

void SealedFiles::Suspect(const sealed::Identity& identity) { site_.lost_files.Suspect(identity); }

void SealedFiles::OnFailedRead(const sealed::ListedFile& records) {
  Suspect(records.identity);
  if (has_sealer_ || site_.lost_files.Has(records.identity)) return;
  const std::shared_ptr<const sealed::Catalog> catalog = catalog_.Pin();
  for (const sealed::ListedFile& file :
       catalog->Part(records.range).Series(sealed::Kind::kRecords)) {
    const auto sectors =
        sealed::SectorReader::Open(workshop_.DiskOf(file), workshop_.AddressOf(file));
    const Status read =
        sectors.ok() && file == records ? CheckSectors(**sectors) : sectors.status();
    if (IsSealedDamage(read)) site_.lost_files.Add(file, read);
  }
}

SealedStatistics SealedFiles::Statistics(Version floor) const {
  const std::shared_ptr<const sealed::Catalog> catalog = catalog_.Pin();
  SealedStatistics statistics{.files = catalog->listed().size(),
                              .stray_files = strays_,
                              .reads = reads_,
                              .cold_error = site_.cold->trouble(),
                              .repairs = site_.lost_files.repairs()};
  const Version point = Previous(sealed::FirstGap(*catalog, floor).first);
  if (point > floor) statistics.point = point;
  const auto cold = std::ranges::find_if(catalog->listed(), &sealed::ListedFile::is_cold);
  if (cold != catalog->listed().end() && IsOutOfReach(site_, *cold))
    statistics.out_of_reach = ColdSpans(*catalog);
  for (const sealed::ListedFile& file : catalog->listed()) {
    statistics.disk_bytes += file.file_bytes;
    if (file.range != sealed::kLiveRange) statistics.older_bytes += file.file_bytes;
    if (file.is_cold()) statistics.cold_bytes += file.file_bytes;
  }
  return statistics;
}

}  // namespace tallyfold
