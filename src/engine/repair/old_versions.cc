#include "engine/repair/old_versions.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "engine/sealing/sealed_ledger.h"
#include "engine/sealing/sealed_state.h"

namespace tallyfold {
namespace {

// A version is held as it was stored or sent, decoded, and encoded again.
constexpr std::uint64_t kCopies = 4;
constexpr std::uint64_t kLeastLentBytes = 4 << 20;
// A reply ends after this many reads of the state, so that it comes in time.
constexpr std::size_t kMostLeafReads = 32;

// It needs no records of the version, which may be lost while the file after it is whole.
Result<sealed::OnlyEntry> OnlyEntryOf(const Gate& gate, const View& view, Version version,
                                      std::size_t shard) {
  const Prefix prefix = Prefix::Nth(shard, kShardBits);
  StoreSet& stores = *view.stores;
  TF_ASSIGN(const std::optional<Chunk> chunk,
            view.IsLogged(version) ? stores.Watch(stores.state().Export(version, prefix, 0))
                                   : SealedState(gate, view).Export(version, prefix, 0));
  if (!chunk || chunk->entries.size() != 1) {
    return Error(Code::kCorrupt, "shard {} does not give its root at version {}", shard,
                 Number(version));
  }
  return sealed::OnlyEntry{chunk->entries.key_hashes[0], Sha256(chunk->entries.values[0])};
}

}  // namespace

OldVersions::OldVersions(const Site& site, const sealed::Workshop& workshop,
                         std::span<const sealed::ListedFile> files, RepairSource* peers,
                         std::function<bool()> given_up)
    : site_(site),
      workshop_(workshop),
      files_(files),
      peers_(peers),
      given_up_(std::move(given_up)) {}

template <typename Query>
std::invoke_result_t<Query, sealed::RecordsCursor&> OldVersions::FromFile(Version version,
                                                                          const Query& query) {
  const auto file = std::ranges::partition_point(
      files_, [&](const sealed::ListedFile& one) { return one.description.last < version; });
  if (file == files_.end() || !file->description.Holds(version)) {
    return Error(Code::kCorrupt, "no sealed file has the records of version {}", Number(version));
  }
  if (std::exchange(file_, &*file) != &*file) {
    cursor_.reset();
    opened_ = workshop_.Open<sealed::Records>(*file);
    if (opened_.status().code() == Code::kIo && site_.lost_files.Has(file->identity))
      opened_ = Status(Code::kCorrupt, opened_.status().message());
    if (opened_.ok()) cursor_.emplace(**opened_);
  }
  auto answer = cursor_ ? query(*cursor_) : opened_.status();
  if (!IsSealedDamage(answer.status())) return answer;
  site_.lost_files.Suspect(file->identity);
  return Error(Code::kCorrupt, "only peers have the records of version {}: {}", Number(version),
               answer.status().message());
}

Status OldVersions::Borrow(std::uint64_t records_bytes) {
  loan_.reset();
  const std::uint64_t bytes = kCopies * records_bytes;
  if (!given_up_ || !site_.options.lend ||
      bytes <= std::max(SealingBytes(site_.options) / 2, kLeastLentBytes))
    return {};
  TF_ASSIGN(loan_, site_.options.lend({.bytes = bytes, .given_up = given_up_}));
  return {};
}

Result<VersionRecords> OldVersions::Records(Version version) {
  if (fetched_.empty() || fetched_.front().header.version != version) {
    fetched_.clear();
    Result<VersionRecords> own =
        FromFile(version, [&](sealed::RecordsCursor& cursor) -> Result<VersionRecords> {
          TF_ASSIGN(const std::uint64_t bytes, cursor.MostBytes(version));
          TF_TRY(Borrow(bytes));
          return cursor.Read(version);
        });
    if (own.status().code() != Code::kCorrupt || peers_ == nullptr) return own;
    if (file_ == nullptr || !file_->description.Holds(version))
      return peers_->FetchRecords(version);
    const sealed::Description& lost = file_->description;
    TF_ASSIGN(std::vector<VersionRecords> run,
              peers_->FetchRun(version, lost.last, lost.last_header));
    if (run.empty() || run.front().header.version != version) {
      return Error(Code::kUnavailable, "peers sent bad records for version {}", Number(version));
    }
    TF_TRY(Borrow(RecordsBytes(run.front().records)));
    std::ranges::move(run, std::back_inserter(fetched_));
  }
  VersionRecords records = std::move(fetched_.front());
  fetched_.pop_front();
  return records;
}

Result<sealed::ShardRoots> OldVersions::Roots(const Header& header) {
  const Version version = header.version;
  if (fetched_roots_.empty() || fetched_roots_.front().first != version) {
    fetched_roots_.clear();
    const bool is_start = !files_.empty() && files_.front().description.first == Next(version);
    Result<sealed::Boundary> own =
        FromFile(is_start ? Next(version) : version,
                 [&](sealed::RecordsCursor& cursor) -> Result<sealed::Boundary> {
                   if (is_start) return cursor.Start();
                   TF_ASSIGN(auto summary, cursor.Summarise(version));
                   return std::move(summary.end);
                 });
    if (own.ok() && own->MatchesHeader()) return own->shard_roots;
    if (own.ok())
      own = Error(Code::kCorrupt, "no sealed file has the roots of version {}", Number(version));
    if (own.status().code() != Code::kCorrupt || peers_ == nullptr) return own.status();

    std::vector<Header> headers = {header};
    for (const VersionRecords& later : fetched_) {
      if (later.header.version == Next(headers.back().version)) headers.push_back(later.header);
    }
    TF_ASSIGN(const ByteList encoded, peers_->FetchShardRoots(headers));
    TF_ASSIGN(const auto roots, sealed::CheckShardRoots(encoded, headers));
    for (std::size_t i = 0; i < roots.size(); ++i) {
      fetched_roots_.emplace_back(headers[i].version, roots[i]);
    }
  }
  const sealed::ShardRoots roots = fetched_roots_.front().second;
  fetched_roots_.pop_front();
  return roots;
}

Status OldVersions::TakeRootsFromState(Gate& gate, const Header& header) {
  TF_ASSIGN(const Gate::Pass pass, gate.EnterAt(header.version));
  TF_ASSIGN(const sealed::ShardRoots roots, SealedState(gate, *pass).RootsOf(header));
  fetched_roots_.emplace_front(header.version, roots);
  return {};
}

Result<sealed::Boundary> OldVersions::StateAt(Version version) {
  TF_ASSIGN(const VersionRecords records, Records(version));
  loan_.reset();
  sealed::Boundary end{records.header};
  TF_ASSIGN(end.shard_roots, Roots(end.header));
  return end;
}

Result<ByteList> ReadShardRoots(const Gate& gate, const View& view, Version first,
                                std::size_t count) {
  if (count > Number(view.marker->version()) - Number(first) + 1) {
    return Error(Code::kNotYetCommitted, "{} versions from {} on are not all committed", count,
                 Number(first));
  }
  SealedLedger files(view);
  ByteList encoded;
  sealed::OnlyEntries leaves;
  std::size_t leaf_reads = 0;
  for (Version version = first; encoded.size() < count && leaf_reads < kMostLeafReads;
       version = Next(version)) {
    const Result<sealed::Boundary> end = files.EndOf(version);
    if (!view.IsLogged(version)) TF_TRY(end.status());
    sealed::ShardRoots roots = end.ok() ? end->shard_roots : sealed::ShardRoots();
    StoreSet& stores = *view.stores;
    for (std::size_t shard = 0; shard < kShardCount && !end.ok(); ++shard) {
      const std::unique_ptr<ShardHistory> history = stores.state().HistoryOf(shard);
      if (history == nullptr)
        return Error(Code::kInvalid, "this state layout keeps no shard roots");
      TF_ASSIGN(const auto logged,
                stores.Watch(history->ReadChanges(version, 1, [](Version, const Write&) {})));
      roots[shard] = logged.front();
    }
    for (std::size_t shard = 0; shard < kShardCount; ++shard) {
      if (roots[shard].shape != Subtree::Shape::kLeaf || roots[shard] == leaves[shard].root())
        continue;
      TF_ASSIGN(leaves[shard], OnlyEntryOf(gate, view, version, shard));
      ++leaf_reads;
    }
    encoded.Add(sealed::EncodeShardRoots(roots, leaves));
  }
  return encoded;
}

}  // namespace tallyfold
