#include "stores/paged/history/shard_view.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "merkle/sha256.h"
#include "stores/paged/cache/page_reader.h"
#include "stores/paged/history/history_reads.h"

namespace tallyfold::paged {
namespace {

// These bound the memory of one round of reads.
constexpr std::size_t kRoundBytes = 2 << 20;
constexpr std::size_t kLeastReadBytes = 1024;
constexpr std::size_t kLeastScanBuckets = 32;
constexpr std::size_t kMostScanBuckets = 256;
constexpr std::size_t kMemoryPerScanBucket = 8 << 20;
constexpr std::size_t kScanReadGapBytes = 4 << 10;
// Rewinding keeps a value up to this size, and leaves a longer one to be read again if it is
// wanted.
constexpr std::size_t kKeptValueBytes = 1024;
constexpr std::size_t kMemoEntryBytes = 96;

Status WrongValue(const Shard& shard) {
  return Error(Code::kCorrupt, "{} holds a value that does not match its hash", shard.name())
      .At({.store = shard.name()});
}

}  // namespace

TierMemo::TierMemo(std::size_t memory_bytes) : limit_(memory_bytes / kMemoEntryBytes) {}

std::optional<Subtree> TierMemo::Find(const Place& place) const {
  const std::lock_guard lock(mutex_);
  const auto found = known_.find(OwnerOf(place));
  if (found == known_.end()) return std::nullopt;
  return found->second;
}

void TierMemo::Add(const Place& place, const Subtree& subtree) {
  const std::lock_guard lock(mutex_);
  if (known_.size() >= limit_) known_.clear();
  known_.emplace(OwnerOf(place), subtree);
}

void SubtreeFold::Add(Place place, Subtree subtree) {
  for (; !stack_.empty() && stack_.back().first.depth == place.depth; stack_.pop_back()) {
    subtree = Join(stack_.back().second, subtree);
    place = place.Parent();
  }
  stack_.emplace_back(place, subtree);
}

ShardView::ShardView(Shard& shard, Version version, const Subtree* root, TierMemo* memo)
    : shard_(shard), version_(version), root_(root), memo_(memo), base_(shard.base()) {}

Status ShardView::CheckRetained() const {
  if (version_ >= base_->newest()) return {};
  return Error(Code::kPruned, "version {} has been pruned", Number(version_));
}

Result<std::uint64_t> ShardView::Bound() {
  if (bound_) return *bound_;
  TF_ASSIGN(const FrameInfo frame, shard_.log().Find(version_));
  if (root_ != nullptr) {
    TF_ASSIGN(const std::string head, shard_.log().Read(frame.payload_position(), kSubtreeBytes));
    if (Reader reader(head); ReadSubtree(reader) != *root_) {
      return Error(Code::kCorrupt, "{} and merkle disagree at version {}", shard_.name(),
                   Number(version_))
          .At({.store = shard_.name()});
    }
  }
  bound_ = frame.progress.end_position;
  return *bound_;
}

bool ShardView::InBase(std::uint64_t position) const {
  return position == 0 || position < base_->log_position();
}

Status ShardView::ReadRecords(std::span<const Wanted> wanted, bool whole,
                              const RecordVisitor& visit) {
  std::vector<std::pair<std::size_t, Wanted>> queue;
  queue.reserve(wanted.size());
  for (const Wanted& one : wanted) queue.emplace_back(queue.size(), one);
  std::vector<LogRead> reads;
  for (std::size_t begin = 0; begin < queue.size(); begin += reads.size()) {
    reads.clear();
    for (std::size_t bytes = 0; begin + reads.size() < queue.size() && bytes < kRoundBytes;) {
      const Wanted& next = queue[begin + reads.size()].second;
      reads.push_back({&shard_.log(), next.position, next.length});
      bytes += std::max(next.length, kLeastReadBytes);
    }
    TF_TRY(Log::ReadMany(reads));
    for (std::size_t i = 0; i < reads.size(); ++i) {
      const std::size_t index = queue[begin + i].first;
      TF_ASSIGN(const Record record, DecodeRecord(reads[i].bytes, reads[i].position));
      if (!whole || record.size_bytes <= reads[i].bytes.size()) {
        TF_TRY(visit(index, record));
      } else if (record.size_bytes > reads[i].length &&
                 record.size_bytes < 2 * kLargestEntryBytes) {
        queue.emplace_back(index, Wanted{record.position, record.size_bytes});
      } else {
        return Error(Code::kCorrupt, "{} has a short record at {}", shard_.name(), record.position)
            .At(shard_.log().Locate(record.position));
      }
    }
  }
  return {};
}

Status ShardView::Seek(std::span<const std::string_view> chains, const RecordVisitor& visit) {
  TF_ASSIGN(const std::uint64_t bound, Bound());
  std::vector<Wanted> wanted;
  std::vector<std::size_t> owners;
  for (std::size_t i = 0; i < chains.size(); ++i) {
    if (const std::uint64_t position = LinksOf(chains[i]).OldestFrom(bound); position != 0) {
      wanted.push_back({position, kRecordHeadBytes});
      owners.push_back(i);
    }
  }
  // Every chain takes one hop in each round of reads.
  while (!wanted.empty()) {
    const std::vector<std::size_t> round_owners = std::exchange(owners, {});
    TF_TRY(ReadRecords(std::exchange(wanted, {}), /*whole=*/false,
                       [&](std::size_t index, const Record& record) -> Status {
                         const std::uint64_t older = record.links.OldestFrom(bound);
                         if (older == 0) return visit(round_owners[index], record);
                         wanted.push_back({older, kRecordHeadBytes});
                         owners.push_back(round_owners[index]);
                         return {};
                       }));
  }
  return {};
}

Status ShardView::ReadValues(std::span<Entry* const> entries, const ValueOffer& offer) {
  if (entries.empty()) return {};
  const Horizon horizon = shard_.log().horizon();
  std::vector<std::size_t> logged;
  std::vector<std::size_t> unlogged;
  std::vector<Wanted> wanted;
  for (std::size_t i = 0; i < entries.size(); ++i) {
    const std::uint64_t position = entries[i]->source();
    if (InBase(position) || position < horizon.position) {
      unlogged.push_back(i);
    } else {
      logged.push_back(i);
      wanted.push_back({position, kRecordHeadBytes + entries[i]->size_bytes});
    }
  }
  TF_TRY(ReadRecords(wanted, /*whole=*/true, [&](std::size_t index, const Record& record) {
    const bool is_right = record.kind == Record::Kind::kPut &&
                          Sha256(record.key) == entries[logged[index]]->key_hash &&
                          offer(logged[index], record.key, record.value);
    return is_right ? Status() : WrongValue(shard_);
  }));
  return ReadUnlogged(entries, std::move(unlogged), horizon.version, offer);
}

// A shard that was rebuilt has lost its old positions, and a base may not know its own exactly. So
// a position says only where to look first.
Status ShardView::ReadUnlogged(std::span<Entry* const> entries, std::vector<std::size_t> left,
                               Version horizon, const ValueOffer& offer) {
  std::ranges::stable_sort(left, {},
                           [&](std::size_t i) -> const Hash& { return entries[i]->key_hash; });
  std::vector<bool> taken(entries.size());
  std::vector<std::size_t> asked;
  const auto choose = [&](const auto& is_worth_asking) {
    asked.clear();
    for (const std::size_t i : left) {
      if (!taken[i] && is_worth_asking(*entries[i])) asked.push_back(i);
    }
    return !asked.empty();
  };
  const auto take = [&](std::size_t index, std::string_view key, std::string_view value) -> bool {
    return taken[asked[index]] = offer(asked[index], key, value);
  };
  const auto ask_base = [&] {
    std::vector<Hash> hashes;
    hashes.reserve(asked.size());
    for (const std::size_t i : asked) hashes.push_back(entries[i]->key_hash);
    return base_->FindAny(hashes,
                          [&](std::size_t index, std::string_view key, std::string_view value) {
                            take(index, key, value);
                            return Status();
                          });
  };
  const auto in_base = [&](const Entry& entry) { return InBase(entry.source()); };

  if (choose(in_base)) TF_TRY(ask_base());
  if (choose([&](const Entry&) { return horizon > base_->version(); })) {
    std::vector<LoggedWrite> writes;
    writes.reserve(asked.size());
    for (const std::size_t i : asked)
      writes.push_back({entries[i]->key_hash, entries[i]->source()});
    TF_TRY(shard_.options().find_sealed(std::min(horizon, version_), writes, take));
  }
  if (choose(std::not_fn(in_base))) TF_TRY(ask_base());
  return choose([](const Entry&) { return true; }) ? WrongValue(shard_) : Status();
}

void ShardView::Adopt(Entry& entry, std::string_view key, std::string_view value) {
  std::string& bytes = bytes_.emplace_back();
  bytes.reserve(key.size() + value.size());
  const std::string_view both = bytes.append(key).append(value);
  entry.key = both.substr(0, key.size());
  entry.value = both.substr(key.size());
  entry.form = Entry::Form::kInline;
}

Status ShardView::Rewind(std::span<Entry* const> entries) {
  return RewindKeeping(entries, Values::kKeepSmall);
}

Status ShardView::RewindKeeping(std::span<Entry* const> entries, Values values) {
  std::vector<std::string_view> chains;
  chains.reserve(entries.size());
  for (const Entry* entry : entries) chains.push_back(entry->chain);

  std::vector<Entry*> replaced;
  std::vector<Digest> digests;
  TF_TRY(Seek(chains, [&](std::size_t index, const Record& change) {
    if (!change.is_change()) return WrongValue(shard_);
    Entry& entry = *entries[index];
    entry = {.key_hash = entry.key_hash,
             .position = change.links.newest(),
             .size_bytes = entry.size_bytes};
    if (change.replaced) {
      replaced.push_back(&entry);
      digests.push_back(*change.replaced);
    }
    return Status();
  }));
  return ReadValues(replaced, [&](std::size_t index, std::string_view key, std::string_view value) {
    Entry& entry = *replaced[index];
    entry.value_hash = Sha256(value);
    if (DigestOf(entry.value_hash) != digests[index]) return false;
    entry.size_bytes = key.size() + value.size();
    entry.form = Entry::Form::kOutside;
    if (values == Values::kKeepSmall && entry.size_bytes <= kKeptValueBytes)
      Adopt(entry, key, value);
    return true;
  });
}

Status ShardView::Fetch(std::span<Entry* const> entries) {
  std::vector<Entry*> outside;
  for (Entry* entry : entries) {
    if (!entry->lacks_bytes()) continue;
    if (entry->form == Entry::Form::kKeyless) entry->value_hash = Sha256(entry->value);
    outside.push_back(entry);
  }
  return ReadValues(outside, [&](std::size_t index, std::string_view key, std::string_view value) {
    if (Sha256(value) != outside[index]->value_hash) return false;
    Adopt(*outside[index], key, value);
    return true;
  });
}

Status ShardView::TakeKeysInRuns(std::span<Entry> entries) {
  std::vector<Entry*> keyless;
  std::vector<Hash> hashes;
  keyless.reserve(entries.size());
  hashes.reserve(entries.size());
  std::size_t most_bytes = 0;
  for (Entry& entry : entries) {
    if (entry.form != Entry::Form::kKeyless) continue;
    keyless.push_back(&entry);
    hashes.push_back(entry.key_hash);
    most_bytes += entry.size_bytes;
  }
  // It never grows past this, so the keys in it stay where they are.
  std::string& keys = bytes_.emplace_back();
  keys.reserve(most_bytes);
  bool sizes_agree = true;
  const auto take = [&](std::size_t index, std::string_view key) {
    Entry& entry = *keyless[index];
    sizes_agree = sizes_agree && key.size() + entry.value.size() == entry.size_bytes;
    if (!sizes_agree) return;
    const std::size_t begin = keys.size();
    entry.key = std::string_view(keys.append(key)).substr(begin);
    entry.form = Entry::Form::kInline;
  };
  TF_TRY(base_->FindAny(hashes, [&](std::size_t index, std::string_view key, std::string_view) {
    take(index, key);
    return Status();
  }));
  std::erase_if(keyless, [](const Entry* entry) { return !entry->lacks_bytes(); });
  hashes.clear();
  for (const Entry* entry : keyless) hashes.push_back(entry->key_hash);
  shard_.options().find_keys(hashes, take);
  return sizes_agree ? Status() : WrongValue(shard_);
}

Status ShardView::FetchInParts(std::span<const Entry> entries,
                               const std::function<Status(std::span<const Entry>)>& visit) {
  if (std::ranges::none_of(entries, &Entry::lacks_bytes))
    return entries.empty() ? Status() : visit(entries);
  const std::size_t kept = bytes_.size();
  std::vector<Entry> part;
  part.reserve(entries.size());
  while (!entries.empty()) {
    part.clear();
    for (std::size_t bytes = 0; part.size() < entries.size() && bytes < kRoundBytes;) {
      part.push_back(entries[part.size()]);
      bytes += part.back().size_bytes;
    }
    entries = entries.subspan(part.size());
    TF_TRY(TakeKeysInRuns(part));
    TF_TRY(Fetch(PointersTo(std::span(part))));
    TF_TRY(visit(part));
    bytes_.resize(kept);
  }
  return {};
}

Result<std::vector<Snapshot::Change>> ShardView::Changes(Entry entry, Version floor,
                                                         std::size_t limit) {
  // Pruning may have moved both since the caller looked.
  floor = std::max(floor, base_->newest());
  // Each step knows the position of the next older record, and the digest that its value must have.
  HashValues({&entry, 1});
  std::uint64_t position = HeadOf(entry.chain);
  std::optional<Digest> digest;
  if (entry.present()) digest = DigestOf(entry.value_hash);
  const std::uint64_t log_start = std::max(base_->log_position(), shard_.log().horizon().position);
  ChainWalk walk(shard_.log(), log_start,
                 kRecordHeadBytes + std::min<std::size_t>(entry.size_bytes, kPageBytes));
  walk.Learn(LinksOf(entry.chain));
  TF_TRY(Seek({&entry.chain, 1}, [&](std::size_t, const Record& later) {
    walk.Learn(later.links);
    position = later.links.newest();
    digest = later.replaced;
    return Status();
  }));

  std::vector<Snapshot::Change> changes;
  const auto add = [&](Version version, std::optional<std::string_view> value) {
    if (digest != (value ? std::optional(DigestOf(Sha256(*value))) : std::nullopt)) {
      return WrongValue(shard_);
    }
    if (value || version > floor) changes.push_back({std::max(version, floor), Value(value)});
    return Status();
  };
  bool reached_floor = false;
  const auto take = [&](std::size_t, const Record& record) {
    if (!record.is_change()) return WrongValue(shard_);
    const bool put = record.kind == Record::Kind::kPut;
    TF_TRY(add(record.version, put ? std::optional(record.value) : std::nullopt));
    reached_floor = record.version <= floor;
    position = record.links.newest();
    digest = record.replaced;
    return Status();
  };
  while (changes.size() < limit && !reached_floor && position != 0 && position >= log_start) {
    TF_ASSIGN(const std::string_view start, walk.Read(position, limit - changes.size()));
    TF_ASSIGN(const Record record, DecodeRecord(start, position));
    const Wanted whole{position, std::min(record.size_bytes, 2 * kLargestEntryBytes)};
    TF_TRY(record.size_bytes <= start.size() ? take(0, record)
                                             : ReadRecords({&whole, 1}, /*whole=*/true, take));
  }
  if (changes.size() < limit && !reached_floor && digest) {
    Entry oldest{.key_hash = entry.key_hash, .position = position};
    TF_TRY(
        ReadValues(std::array{&oldest}, [&](std::size_t, std::string_view, std::string_view value) {
          return add(floor, value).ok();
        }));
  }
  return changes;
}

Result<ShardView::Buckets> ShardView::ReadBuckets(std::span<OldPiece* const> pieces,
                                                  Values values) {
  std::vector<BucketHandle*> handles;
  std::vector<Wanted> splits;
  for (OldPiece* piece : pieces) {
    if (piece->bucket) {
      handles.push_back(&*piece->bucket);
    } else {
      splits.push_back({piece->split_position, kPageBytes});
    }
  }
  TF_TRY(LoadBuckets(shard_.disk(), handles, {.cache = false, .gap_bytes = kScanReadGapBytes}));
  std::vector<std::string_view> images(splits.size());
  TF_TRY(ReadRecords(splits, /*whole=*/true, [&](std::size_t index, const Record& record) {
    images[index] = bytes_.emplace_back(record.image);
    return record.kind == Record::Kind::kSplit ? Status() : WrongValue(shard_);
  }));

  Buckets buckets{.starts = {0}};
  buckets.entries.reserve(pieces.size() * shard_.options().tuning.bucket_keys);
  if (!images.empty()) buckets.last_image = images.back().data();
  auto image = images.begin();
  for (const OldPiece* piece : pieces) {
    if (piece->bucket) buckets_.push_back(piece->bucket->bucket);
    TF_TRY(DecodeEntries(piece->bucket ? buckets_.back()->body() : *image++, buckets.entries));
    buckets.places.push_back(piece->place);
    buckets.starts.push_back(buckets.entries.size());
  }
  HashKeys(buckets.entries);
  // Most entries have no history at all.
  std::vector<Entry*> changed;
  for (Entry& entry : buckets.entries) {
    if (!entry.chain.empty()) changed.push_back(&entry);
  }
  TF_TRY(RewindKeeping(changed, values));
  if (std::ranges::all_of(buckets.entries, &Entry::present)) return buckets;

  std::size_t kept = 0;
  std::size_t next = 0;
  for (std::size_t& start : buckets.starts) {
    for (; next < start; ++next) {
      if (buckets.entries[next].present()) buckets.entries[kept++] = buckets.entries[next];
    }
    start = kept;
  }
  buckets.entries.resize(kept);
  return buckets;
}

// A tier record holds what its node was before, so the node at this version is in the first record
// after it. With no such record the node has not changed.
Status ShardView::ResolveTiers(std::span<OldPiece* const> pieces) {
  TF_ASSIGN(const std::uint64_t bound, Bound());
  std::vector<OldPiece*> changed;
  std::vector<Place> places;
  std::vector<std::string_view> chains;
  for (OldPiece* piece : pieces) {
    if (const auto known = memo_ != nullptr ? memo_->Find(piece->place) : std::nullopt) {
      piece->tier->subtree = *known;
    } else if (HeadOf(piece->tier->chain) >= bound) {
      changed.push_back(piece);
      places.push_back(piece->place);
      chains.push_back(piece->tier->chain);
    }
  }
  const auto resolve = [&](std::size_t index, const Record& record) {
    changed[index]->tier->subtree = record.before;
    chains[index] = {};
    if (memo_ != nullptr) memo_->Add(record.place, record.before);
  };
  TF_TRY(ScanForTiers(shard_.log(), bound, places, resolve));
  return Seek(chains, [&](std::size_t index, const Record& record) {
    if (record.kind != Record::Kind::kTier || record.place != places[index]) {
      return WrongValue(shard_);
    }
    resolve(index, record);
    return Status();
  });
}

Result<ShardView::OldPath> ShardView::DescendOld(std::uint64_t top, std::size_t depth_limit) {
  TF_ASSIGN(const std::uint64_t bound, Bound());
  TF_ASSIGN(Tree::OldDescent descent, shard_.tree().DescendOld(bound, top, depth_limit));
  std::vector<OldPiece*> tier_pieces;
  std::vector<OldPiece*> bucket_pieces;
  const LastBucketRoots::Roots known = shard_.last_bucket_roots().At(version_);
  LastBucketRoots::Roots roots;
  const auto key_of = [](const OldPiece& piece) {
    return std::pair(piece.place.bits, piece.place.depth);
  };
  for (std::vector<OldPiece>& sibling : descent.siblings) {
    for (OldPiece& piece : sibling) {
      if (piece.tier) tier_pieces.push_back(&piece);
      if (!piece.tier && !known.contains(key_of(piece))) bucket_pieces.push_back(&piece);
    }
  }
  if (descent.bucket) bucket_pieces.push_back(&*descent.bucket);
  TF_TRY(ResolveTiers(tier_pieces));
  const std::size_t kept_bytes = bytes_.size();
  const std::size_t kept_buckets = buckets_.size();
  TF_ASSIGN(Buckets buckets, ReadBuckets(bucket_pieces, Values::kHashOnly));
  HashValues(buckets.entries);

  OldPath path{.reached_bucket = descent.bucket.has_value()};
  std::size_t next = 0;
  for (const std::vector<OldPiece>& sibling : descent.siblings) {
    SubtreeFold fold;
    for (const OldPiece& piece : sibling) {
      if (piece.tier) {
        fold.Add(piece.place, piece.tier->subtree);
        continue;
      }
      const auto found = known.find(key_of(piece));
      const Subtree root = found != known.end()
                               ? found->second
                               : RootOfEntries(buckets.of(next++), piece.place.depth);
      roots.emplace(key_of(piece), root);
      fold.Add(piece.place, root);
    }
    path.siblings.push_back(fold.result());
  }
  if (path.reached_bucket) {
    path.entries.assign(buckets.of(next).begin(), buckets.of(next).end());
    roots.emplace(key_of(*descent.bucket),
                  RootOfEntries(path.entries, descent.bucket->place.depth));
  }
  if (!stale()) shard_.last_bucket_roots().Keep(version_, std::move(roots));

  // A view may give many paths, so it keeps only the bucket that each ends in, which was read last.
  const bool in_cache = path.reached_bucket && descent.bucket->bucket;
  buckets_.erase(buckets_.begin() + static_cast<std::ptrdiff_t>(kept_buckets),
                 buckets_.end() - (in_cache ? 1 : 0));
  if (path.reached_bucket && !in_cache) {
    // That one is an image from the log. Emptying the others moves nothing that entries point to.
    for (std::size_t i = kept_bytes; i < bytes_.size(); ++i) {
      if (bytes_[i].data() != buckets.last_image) std::string().swap(bytes_[i]);
    }
  } else {
    bytes_.resize(kept_bytes);
  }
  return path;
}

Status ShardView::Scan(std::uint64_t first, std::uint64_t last,
                       const std::function<Result<bool>(Buckets&)>& visit) {
  TF_ASSIGN(const std::uint64_t bound, Bound());
  const std::size_t batch = std::clamp<std::size_t>(
      shard_.options().memory_bytes / kMemoryPerScanBucket, kLeastScanBuckets, kMostScanBuckets);
  const std::size_t kept_bytes = bytes_.size();
  const std::size_t kept_buckets = buckets_.size();
  while (true) {
    TF_ASSIGN(std::vector<OldPiece> pieces, shard_.tree().OldBuckets(bound, first, last, batch));
    TF_ASSIGN(Buckets buckets, ReadBuckets(PointersTo(std::span(pieces)), Values::kKeepSmall));
    TF_ASSIGN(const bool more, visit(buckets));
    bytes_.resize(kept_bytes);
    buckets_.resize(kept_buckets);
    if (!more || pieces.back().place.last() >= last) return {};
    first = pieces.back().place.last() + 1;
  }
}

}  // namespace tallyfold::paged
