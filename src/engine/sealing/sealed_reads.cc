#include "engine/sealing/sealed_reads.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "sealed/policy.h"

namespace tallyfold {
namespace {

// The state keeps up to this many of the versions that it has applied in memory.
constexpr std::uint64_t kRecentVersions = 64;
// A caller finds memory for the values that it asks for, and not for their neighbours in a piece.
constexpr std::size_t kLargestPieceBytes = 4 * sealed::kTablePieceBytes;

}  // namespace

SealedReads::SealedReads(const View& view, Version version)
    : stores_(view.StoresAt(version)),
      version_(version),
      floor_(view.FloorOf(stores_)),
      is_recent_(version >= stores_.opened_at().version() &&
                 Number(version) + kRecentVersions > Number(view.NewestOf(stores_))) {}

const sealed::Catalog& SealedReads::catalog() {
  if (catalog_ == nullptr) catalog_ = stores_.sealed().catalog().Pin();
  return *catalog_;
}

bool SealedReads::ReadStack(std::size_t shard, Version version,
                            const std::function<Status(const sealed::Stack&)>& read) {
  const sealed::ListedFile* const newest = catalog().Find(sealed::Kind::kTable, shard, version);
  if (newest == nullptr) return false;
  const auto run =
      sealed::LastRun({catalog().Series(sealed::Kind::kTable, shard).data(), newest + 1});
  SealedFiles& files = stores_.sealed();
  std::vector<std::shared_ptr<const sealed::Table>> tables;
  for (const sealed::ListedFile& file : run) {
    auto table = files.Open<sealed::Table>(file);
    if (IsSealedDamage(table.status())) files.Suspect(file.identity);
    if (!table.ok()) return false;
    tables.push_back(*std::move(table));
  }
  const Result<sealed::Stack> stack = sealed::Stack::Of(tables, kLargestPieceBytes);
  const Status status = stack.ok() ? read(*stack) : stack.status();
  for (std::size_t i = 0; i < run.size(); ++i) {
    const sealed::SectorReader& sectors = tables[i]->sectors();
    if (sectors.mended_count() > 0 ||
        (IsSealedDamage(status) && status.location().file == sectors.path())) {
      files.Suspect(run[i].identity);
    }
  }
  return status.ok();
}

std::optional<std::vector<Value>> SealedReads::FromBase(std::span<const Hash> key_hashes,
                                                        Version first, Version last) {
  if (key_hashes.empty()) return std::nullopt;
  auto base =
      stores_.Watch(stores_.state().HistoryOf(ShardOf(key_hashes[0]))->ReadBase(key_hashes));
  if (!base.ok() || Next(base->version) < first || base->version > last) return std::nullopt;
  return std::move(base->values);
}

std::vector<std::optional<Value>> SealedReads::ValuesInShard(std::span<const Hash> key_hashes) {
  std::vector<std::optional<Value>> values(key_hashes.size());
  ReadStack(ShardOf(key_hashes[0]), version_, [&](const sealed::Stack& stack) -> Status {
    TF_ASSIGN(auto writes, stack.FindEach(key_hashes, version_));
    std::vector<Hash> unwritten;
    for (std::size_t i = 0; i < writes.size(); ++i) {
      if (!writes[i]) unwritten.push_back(key_hashes[i]);
    }
    auto base = FromBase(unwritten, stack.description().first, version_);
    for (std::size_t i = 0, next = 0; i < writes.size(); ++i) {
      if (writes[i]) {
        values[i].emplace(std::move(writes[i]->value));
      } else if (base) {
        values[i].emplace(std::move((*base)[next++]));
      }
    }
    return {};
  });
  return values;
}

Result<std::vector<Value>> SealedReads::Values(std::span<const Hash> key_hashes,
                                               const ValueSource& otherwise) {
  if (is_recent_ || catalog().listed().empty()) return otherwise(key_hashes);
  std::vector<std::size_t> order(key_hashes.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](std::size_t index) { return key_hashes[index]; });

  std::vector<Value> values(key_hashes.size());
  std::vector<Hash> rest;
  std::vector<std::size_t> rest_indexes;
  for (std::span<const std::size_t> left = order; !left.empty();) {
    std::vector<Hash> part;
    for (const std::size_t index : left) {
      if (ShardOf(key_hashes[index]) != ShardOf(key_hashes[left[0]])) break;
      part.push_back(key_hashes[index]);
    }
    std::vector<std::optional<Value>> found = ValuesInShard(part);
    for (std::size_t i = 0; i < part.size(); ++i) {
      if (found[i]) {
        values[left[i]] = *std::move(found[i]);
      } else {
        rest.push_back(part[i]);
        rest_indexes.push_back(left[i]);
      }
    }
    left = left.subspan(part.size());
  }
  stores_.sealed().CountReads(key_hashes.size() - rest.size());
  if (rest.empty()) return values;
  TF_ASSIGN(std::vector<Value> others, otherwise(rest));
  for (std::size_t i = 0; i < rest.size(); ++i) values[rest_indexes[i]] = std::move(others[i]);
  return values;
}

std::optional<Version> SealedReads::Writes(const sealed::Position& from,
                                           const sealed::Stack::Visitor& visit) {
  Version first{};
  const bool read =
      ReadStack(ShardOf(from.key_hash), from.version, [&](const sealed::Stack& stack) {
        first = stack.description().first;
        return stack.Writes(from, visit);
      });
  return read ? std::optional(first) : std::nullopt;
}

std::optional<std::vector<Snapshot::Change>> SealedReads::Changes(const Hash& key_hash,
                                                                  std::size_t limit) {
  std::vector<Snapshot::Change> changes;
  // A deletion is a change only if the key was present, which the write before it shows.
  std::optional<Version> deleted_at;
  const auto add = [&](Version version, Value value) {
    if (!value) {
      deleted_at = version;
      return;
    }
    if (deleted_at) changes.push_back({*std::exchange(deleted_at, std::nullopt), std::nullopt});
    changes.push_back({version, std::move(value)});
  };
  std::optional<Version> reached;
  const auto wants_more = [&] { return changes.size() < limit && reached != floor_; };
  const std::optional<Version> first =
      Writes(sealed::Position::EndOf(key_hash, version_), [&](const sealed::Entry& entry) {
        const Version version = std::max(entry.position.version, floor_);
        if (std::exchange(reached, version) != version) add(version, Value(entry.value));
        return wants_more();
      });
  if (!first) return std::nullopt;
  if (wants_more()) {
    auto base = FromBase({&key_hash, 1}, *first, floor_);
    if (!base) return std::nullopt;
    add(floor_, std::move(base->front()));
  }
  if (changes.size() > limit) changes.resize(limit);
  stores_.sealed().CountReads(1);
  return changes;
}

std::optional<StoredTransaction> SealedReads::Transaction(Version version, std::uint32_t index) {
  const sealed::ListedFile* const file = catalog().Find(sealed::Kind::kRecords, 0, version);
  // A piece is decoded with its neighbours, for which the caller has found no memory.
  if (file == nullptr || file->description.largest_transaction_bytes > sealed::kRecordsPieceBytes) {
    return std::nullopt;
  }
  SealedFiles& files = stores_.sealed();
  Result<StoredTransaction> found = [&]() -> Result<StoredTransaction> {
    if (!cursor_ || !records_->description().Holds(version)) {
      cursor_.reset();
      TF_ASSIGN(records_, files.Open<sealed::Records>(*file));
      cursor_.emplace(*records_);
    }
    return cursor_->Transaction(version, index);
  }();
  if (found.ok() ? records_->sectors().mended_count() > 0 : IsSealedDamage(found.status())) {
    files.Suspect(file->identity);
  }
  if (!found.ok()) return std::nullopt;
  files.CountReads(1);
  return *std::move(found);
}

}  // namespace tallyfold
