#include "engine/sealing/sealed_reads.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "engine/sealing/sealed_shard.h"
#include "merkle/sha256.h"
#include "sealed/policy.h"

namespace tallyfold {
namespace {

// The state keeps up to this many of the versions that it has applied in memory.
constexpr std::uint64_t kRecentVersions = 64;

// Turns a key's writes, newest first, into its changes.
class ChangeList {
 public:
  ChangeList(std::size_t limit, Version floor, Version since, std::vector<Snapshot::Place>* places)
      : limit_(limit), floor_(floor), since_(since), places_(places) {}

  // Whether it needs the writes of this version, which is older than all that it has had.
  bool Wants(Version version) const {
    const bool has_room = places_ == nullptr || places_->size() < SealedReads::kLotPlaces;
    return changes_.size() < limit_ && reached_ != floor_ &&
           ((version >= since_ && has_room) || deleted_at_);
  }

  // Returns whether to go on.
  bool Take(const sealed::Entry& entry) {
    const Version version = entry.position.version;
    if (reached_ != version) {
      if (!Wants(version)) return false;
      Add(std::max(version, floor_), Value(entry.value));
    }
    if (places_ == nullptr) return Wants(version);
    places_->push_back({version, entry.position.index});
    return reached_ != floor_;
  }

  void Add(Version version, Value value) {
    reached_ = version;
    if (!value) {
      deleted_at_ = version;
      return;
    }
    if (deleted_at_) changes_.push_back({*std::exchange(deleted_at_, std::nullopt), std::nullopt});
    changes_.push_back({version, std::move(value)});
  }

  std::vector<Snapshot::Change> Finish() && {
    if (changes_.size() > limit_) changes_.resize(limit_);
    return std::move(changes_);
  }

 private:
  const std::size_t limit_;
  const Version floor_;
  const Version since_;
  std::vector<Snapshot::Place>* const places_;
  std::vector<Snapshot::Change> changes_;
  std::optional<Version> reached_;
  // A deletion is a change only if the key was present, which the write before it shows.
  std::optional<Version> deleted_at_;
};

}  // namespace

std::vector<std::size_t> OrderOf(std::span<const Hash> key_hashes) {
  std::vector<std::size_t> order(key_hashes.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](std::size_t index) { return key_hashes[index]; });
  return order;
}

SealedReads::SealedReads(const View& view, Version version, const Part& part)
    : stores_(*view.stores),
      version_(version),
      part_(part),
      log_floor_(part.is_live() ? view.marker->log_floor() : Next(part.last)),
      is_recent_(version >= std::max(log_floor_, stores_.opened_at().version()) &&
                 Number(version) + kRecentVersions > Number(part.last)) {}

Status SealedReads::Trouble() const {
  if (!trouble_.ok()) return trouble_;
  return Error(Code::kCorrupt, "the sealed files lack the state of version {}", Number(version_));
}

const sealed::Catalog& SealedReads::catalog() {
  if (catalog_ == nullptr) catalog_ = stores_.sealed().catalog().Pin();
  return catalog_->Part(part_.id);
}

Status SealedReads::ReadStack(const sealed::StackFiles& stack_files,
                              const std::function<Status(const sealed::Stack&)>& read) {
  if (stack_files.tables.empty() && stack_files.snapshot == nullptr) return Trouble();
  Status status = stores_.sealed().ReadTables([&](const sealed::TableOpener& open) -> Status {
    TF_ASSIGN(sealed::Stack stack, sealed::OpenStack(stack_files, open));
    stack.ShareScansIn(&stores_.sealed().decoded_pieces());
    return read(stack);
  });
  if (!status.ok()) trouble_ = status;
  return status;
}

Result<std::vector<Hash>> SealedReads::MarksOf(std::size_t shard) {
  return SealedMarksAt(stores_.sealed(), catalog(), shard, version_);
}

Status SealedReads::Scan(const Prefix& prefix, const sealed::Stack::Visitor& visit) {
  const std::size_t shard = ShardOf(prefix.bits);
  const sealed::StackFiles files = sealed::StackAt(catalog(), shard, version_);
  ShardHistory::BaseScan base;
  sealed::BaseReader read_base;
  if (files.snapshot == nullptr) {
    if (!part_.is_live()) return Trouble();
    base = stores_.state().HistoryOf(shard)->ScanBase(prefix);
    read_base = [&] { return stores_.Watch(base.next()); };
    if (base.newest > version_) return Trouble();
    if (base.version == version_)
      return sealed::ScanShard(nullptr, read_base, prefix, version_, visit);
    if (!files.Reaches(base.version)) return Trouble();
  }
  return ReadStack(files, [&](const sealed::Stack& stack) {
    return sealed::ScanShard(&stack, read_base, prefix, version_, visit);
  });
}

std::optional<std::vector<Value>> SealedReads::FromBase(std::span<const Hash> key_hashes,
                                                        Version first, Version last) {
  if (key_hashes.empty() || !part_.is_live()) return std::nullopt;
  auto base =
      stores_.Watch(stores_.state().HistoryOf(ShardOf(key_hashes[0]))->ReadBase(key_hashes));
  if (!base.ok()) trouble_ = base.status();
  if (!base.ok() || Next(base->version) < first || base->newest > last) return std::nullopt;
  return std::move(base->values);
}

std::vector<std::optional<Value>> SealedReads::ValuesInShard(std::span<const Hash> key_hashes,
                                                             Version version) {
  std::vector<std::optional<Value>> values(key_hashes.size());
  const sealed::StackFiles files = sealed::StackAt(catalog(), ShardOf(key_hashes[0]), version);
  // No table holds the base's own version. While the logs do, its values are checked by them.
  if (files.tables.empty() && files.snapshot == nullptr && version < log_floor_) {
    if (auto base = FromBase(key_hashes, Next(version), version)) {
      for (std::size_t i = 0; i < values.size(); ++i) values[i].emplace(std::move((*base)[i]));
    }
    return values;
  }
  const auto find = [&](const sealed::Stack& stack) -> Status {
    TF_ASSIGN(auto writes, stack.FindEach(key_hashes, version));
    std::vector<Hash> unwritten;
    for (std::size_t i = 0; i < writes.size(); ++i) {
      if (!writes[i] && !stack.has_snapshot()) unwritten.push_back(key_hashes[i]);
    }
    auto base = FromBase(unwritten, stack.description().first, version);
    for (std::size_t i = 0, next = 0; i < writes.size(); ++i) {
      if (writes[i]) {
        values[i].emplace(std::move(writes[i]->value));
      } else if (stack.has_snapshot()) {
        values[i].emplace();
      } else if (base) {
        values[i].emplace(std::move((*base)[next++]));
      }
    }
    return {};
  };
  static_cast<void>(ReadStack(files, find));
  return values;
}

Result<std::vector<Value>> SealedReads::Values(std::span<const Hash> key_hashes,
                                               const ValueSource& otherwise) {
  if (is_recent_ || (version_ >= log_floor_ && catalog().files().empty()))
    return otherwise(key_hashes);
  const std::vector<std::size_t> order = OrderOf(key_hashes);

  std::vector<Value> values(key_hashes.size());
  std::vector<Hash> rest;
  std::vector<std::size_t> rest_indexes;
  for (std::span<const std::size_t> left = order; !left.empty();) {
    std::vector<Hash> part;
    for (const std::size_t index : left) {
      if (ShardOf(key_hashes[index]) != ShardOf(key_hashes[left[0]])) break;
      part.push_back(key_hashes[index]);
    }
    std::vector<std::optional<Value>> found = ValuesInShard(part, version_);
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
  if (version_ < log_floor_) return Trouble();
  TF_ASSIGN(std::vector<Value> others, otherwise(rest));
  for (std::size_t i = 0; i < rest.size(); ++i) values[rest_indexes[i]] = std::move(others[i]);
  return values;
}

std::optional<std::vector<Snapshot::Change>> SealedReads::Changes(
    const Hash& key_hash, std::size_t limit, Version since, std::vector<Snapshot::Place>* places) {
  auto tables = sealed::TablesThrough(catalog(), ShardOf(key_hash), version_);
  if (tables.empty() && version_ >= log_floor_) return std::nullopt;
  ChangeList list(limit, floor_, since, places);
  Version unread = version_;
  for (; !tables.empty() && list.Wants(unread); tables = tables.first(tables.size() - 1)) {
    const Status read =
        ReadStack({.tables = tables.last(1)}, [&](const sealed::Stack& table) -> Status {
          TF_TRY(stores_.sealed().Vouch({catalog(), tables.back(), floor_, unread}));
          return table.Writes(
              sealed::Position::EndOf(key_hash, unread), [&](const sealed::Entry& entry) {
                last_writers_.try_emplace(entry.position.version, entry.position.index);
                return list.Take(entry);
              });
        });
    if (!read.ok()) return std::nullopt;
    unread = Previous(tables.back().description.first);
  }
  has_read_floor_ = true;
  if (list.Wants(unread)) {
    if (unread > floor_) return std::nullopt;
    // The tables may lead on from a snapshot instead.
    auto base = FromBase({&key_hash, 1}, Next(unread), floor_);
    has_read_floor_ = !base || unread < floor_;
    std::optional<Value> oldest =
        base ? std::optional<Value>(std::in_place, std::move(base->front()))
             : ValuesInShard({&key_hash, 1}, floor_).front();
    if (!oldest) return std::nullopt;
    list.Add(floor_, *std::move(oldest));
  }
  stores_.sealed().CountReads(1);
  std::vector<Snapshot::Change> changes = std::move(list).Finish();
  if (changes.size() == limit) has_read_floor_ = false;
  return changes;
}

Result<Version> SealedReads::EndOfChains(const Hash& key_hash) {
  if (version_ <= log_floor_ && floor_ < log_floor_) return Trouble();
  const auto tables = catalog().Series(sealed::Kind::kTable, ShardOf(key_hash));
  const bool is_unsealed = !tables.empty() && tables.back().description.last < version_;
  return is_unsealed ? std::max(tables.back().description.last, log_floor_) : log_floor_;
}

Result<std::vector<Snapshot::EntrySize>> SealedReads::Sizes(
    std::span<const std::string_view> keys) {
  std::vector<Snapshot::EntrySize> sizes(keys.size());
  for (std::size_t i = 0; i < sizes.size(); ++i) {
    const std::array one{Sha256(keys[i])};
    const sealed::StackFiles files = sealed::StackAt(catalog(), ShardOf(one[0]), version_);
    bool is_known = files.snapshot != nullptr;
    const auto take = [&](std::size_t, sealed::TableCursor& cursor) {
      is_known = true;
      sizes[i] = cursor.size_bytes();
      return Status();
    };
    if (is_known || !files.tables.empty()) {
      TF_TRY(ReadStack(
          files, [&](const sealed::Stack& stack) { return stack.VisitEach(one, version_, take); }));
    }
    if (is_known) continue;
    // A base can only be read with its values.
    const std::lock_guard turn(stores_.sealed().large_piece_turn());
    const auto base = FromBase(
        one, files.tables.empty() ? Next(version_) : files.tables[0].description.first, version_);
    if (!base) return Trouble();
    if (base->front()) sizes[i] = keys[i].size() + base->front()->size();
  }
  return sizes;
}

}  // namespace tallyfold
