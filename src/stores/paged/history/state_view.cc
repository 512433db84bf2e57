#include "stores/paged/history/state_view.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "stores/paged/cache/page_reader.h"

namespace tallyfold::paged {
namespace {

// A large batch lets a commit have the shard's lock after this many.
constexpr std::size_t kKeysPerLock = 128;

// The first `length` bits of `hash`, and then all ones or all zeros.
Hash EdgeOf(const Hash& hash, std::size_t length, bool last) {
  Hash edge = Prefix::Of(hash, length).bits;
  for (std::size_t bit = length; last && bit < kMaxTreeDepth; ++bit) {
    edge.bytes[bit / 8] |= 0x80 >> (bit % 8);
  }
  return edge;
}

// The outermost hash of the sibling that lies `depth` levels down beside the way to `hash`.
Hash EdgeOfSibling(Hash hash, std::size_t depth, bool last) {
  hash.bytes[(depth - 1) / 8] ^= 0x80 >> ((depth - 1) % 8);
  return EdgeOf(hash, depth, last);
}

std::vector<Hash> HashesOf(std::span<const Subtree> subtrees) {
  std::vector<Hash> hashes;
  hashes.reserve(subtrees.size());
  for (const Subtree& subtree : subtrees) hashes.push_back(subtree.hash);
  return hashes;
}

// Goes on from a bucket's root to one of its cells.
void EnterBucket(const Bucket& bucket, std::uint64_t top, std::vector<Subtree>& siblings,
                 std::vector<Entry>& entries) {
  TF_CHECK(DecodeEntries(EnterCell(bucket, top, siblings).entries(), entries).ok());
  std::erase_if(entries, [](const Entry& entry) { return !entry.present(); });
  HashKeys(entries);
  HashValues(entries);
}

// They point into `found`.
Result<std::vector<Entry>> EntriesAtTip(Shard& shard, std::span<const Hash> key_hashes,
                                        KeySources& found) {
  found.Reserve(key_hashes.size());
  TF_TRY(shard.tree().FindSources(std::nullopt, key_hashes, found).status());
  TF_TRY(LoadBuckets(shard.disk(), found.handles, {}));
  return FindEntries(key_hashes, found);
}

std::vector<Entry*> LackingValues(std::span<Entry> entries) {
  std::vector<Entry*> lacking;
  for (Entry& entry : entries) {
    if (entry.form == Entry::Form::kOutside) lacking.push_back(&entry);
  }
  return lacking;
}

}  // namespace

void StateView::Path::Narrow() {
  const std::size_t depth = siblings.size();
  const auto middle = std::ranges::partition_point(
      entries, [&](const Entry& entry) { return !entry.key_hash.Bit(depth); });
  const auto begin = target.Bit(depth) ? entries.begin() : middle;
  const auto end = target.Bit(depth) ? middle : entries.end();
  siblings.push_back(begin == end ? Subtree{} : RootOfEntries({begin, end}, depth + 1));
  entries.erase(begin, end);
}

void StateView::Path::NarrowTo(std::size_t index) {
  target = entries[index].key_hash;
  while (entries.size() > 1) Narrow();
}

bool StateView::stale() const {
  return std::ranges::any_of(views_, [](const auto& view) { return view && view->stale(); });
}

Result<ShardView*> StateView::ViewOf(std::size_t shard) {
  if (views_[shard] == nullptr) {
    const Subtree* root = crown_ != nullptr ? &crown_->shard(shard) : nullptr;
    views_[shard] = std::make_unique<ShardView>(*shards_[shard], version_, root, memo_);
  }
  TF_TRY(views_[shard]->CheckRetained());
  return views_[shard].get();
}

Status StateView::ByShard(std::span<Entry* const> entries,
                          Status (ShardView::*step)(std::span<Entry* const>)) {
  std::array<std::vector<Entry*>, kShardCount> groups;
  for (Entry* entry : entries) groups[ShardOf(entry->key_hash)].push_back(entry);
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    if (!groups[shard].empty()) TF_TRY((views_[shard].get()->*step)(groups[shard]));
  }
  return {};
}

Status StateView::ReadTip(std::span<const Hash> key_hashes, std::span<Value> values) {
  if (key_hashes.empty()) return {};
  Shard& shard = *shards_[ShardOf(key_hashes[0])];
  TF_ASSIGN(ShardView* const view, ViewOf(ShardOf(key_hashes[0])));
  KeySources found;
  TF_ASSIGN(std::vector<Entry> entries, EntriesAtTip(shard, key_hashes, found));
  TF_TRY(view->Fetch(LackingValues(entries)));
  for (std::size_t i = 0; i < entries.size(); ++i) {
    values[i] = entries[i].present() ? Value(entries[i].value) : std::nullopt;
  }
  return {};
}

Result<StateView::Lookup> StateView::LookUp(std::span<const Hash> key_hashes) {
  Lookup lookup;
  auto& [order, entries, at_version, found] = lookup;
  order.reserve(key_hashes.size());
  for (const Hash& key_hash : key_hashes) order.emplace_back(key_hash.top(), order.size());
  std::ranges::sort(order);

  std::vector<Hash> sorted;
  sorted.reserve(order.size());
  found.Reserve(order.size());
  while (sorted.size() < order.size()) {
    const std::size_t begin = sorted.size();
    const std::size_t index = ShardOf(key_hashes[order[begin].second]);
    TF_TRY(ViewOf(index).status());
    while (sorted.size() < std::min(order.size(), begin + kKeysPerLock) &&
           shards_[index]->place().Contains(order[sorted.size()].first)) {
      sorted.push_back(key_hashes[order[sorted.size()].second]);
    }
    Tree& tree = shards_[index]->tree();
    TF_ASSIGN(const bool is_recent,
              tree.FindSources(version_, std::span(sorted).subspan(begin), found));
    at_version.resize(sorted.size(), is_recent);
  }
  TF_TRY(LoadBuckets(shards_[0]->disk(), found.handles, {}));
  entries = FindEntries(sorted, found);
  return lookup;
}

Result<std::vector<Value>> StateView::Get(std::span<const Hash> key_hashes) {
  return ValuesOf(key_hashes, [this](std::span<Entry* const> entries) {
    return ByShard(entries, &ShardView::Rewind);
  });
}

Result<std::vector<Value>> StateView::GetChecked(std::span<const Hash> key_hashes) {
  return ValuesOf(key_hashes, [this](std::span<Entry* const> entries) -> Status {
    std::vector<Entry> held;  // At the end of the last path, which the next keys often share.
    for (Entry* entry : entries) {
      const Hash key_hash = entry->key_hash;
      auto found = std::ranges::find(held, key_hash, &Entry::key_hash);
      if (found == held.end()) {
        TF_ASSIGN(std::vector<Path> paths, PathsTo({&key_hash, 1}));
        held = std::move(paths[0].entries);
        found = std::ranges::find(held, key_hash, &Entry::key_hash);
      }
      *entry = found == held.end() ? Entry{.key_hash = key_hash} : *found;
    }
    return {};
  });
}

Result<std::vector<Value>> StateView::ValuesOf(
    std::span<const Hash> key_hashes,
    const std::function<Status(std::span<Entry* const>)>& rewind) {
  TF_ASSIGN(Lookup lookup, LookUp(key_hashes));
  auto& [order, entries, at_version, found] = lookup;
  std::vector<Entry*> too_new;
  for (std::size_t i = 0; i < entries.size(); ++i) {
    if (!at_version[i]) too_new.push_back(&entries[i]);
  }
  TF_TRY(rewind(too_new));
  TF_TRY(ByShard(LackingValues(entries), &ShardView::Fetch));
  std::vector<Value> values(entries.size());
  for (std::size_t i = 0; i < entries.size(); ++i) {
    if (entries[i].present()) values[order[i].second].emplace(entries[i].value);
  }
  return values;
}

Result<std::vector<Snapshot::EntrySize>> StateView::Sizes(std::span<const Hash> key_hashes) {
  TF_ASSIGN(const Lookup lookup, LookUp(key_hashes));
  std::vector<Snapshot::EntrySize> sizes(key_hashes.size());
  for (std::size_t i = 0; i < sizes.size(); ++i) {
    const Entry& entry = lookup.entries[i];
    if (!entry.present()) continue;
    if (!lookup.at_version[i]) {
      TF_ASSIGN(const std::uint64_t bound, views_[ShardOf(entry.key_hash)]->Bound());
      if (LinksOf(entry.chain).OldestFrom(bound) != 0) continue;
    }
    sizes[lookup.order[i].second] = entry.size_bytes;
  }
  return sizes;
}

Result<std::vector<Snapshot::Change>> StateView::Changes(const Hash& key_hash, Version floor,
                                                         std::size_t limit) {
  TF_ASSIGN(ShardView* const view, ViewOf(ShardOf(key_hash)));
  Shard& shard = *shards_[ShardOf(key_hash)];
  KeySources found;
  TF_ASSIGN(const std::vector<Entry> entries, EntriesAtTip(shard, {&key_hash, 1}, found));
  return view->Changes(entries[0], floor, limit);
}

Status StateView::DescendOld(Path& path, std::size_t depth_limit) {
  const std::size_t shard = ShardOf(path.target);
  TF_ASSIGN(ShardView::OldPath old, views_[shard]->DescendOld(path.target.top(), depth_limit));
  path.siblings.insert(path.siblings.end(), old.siblings.begin(), old.siblings.end());
  path.entries = std::move(old.entries);
  if (!old.reached_bucket) return {};

  Subtree node = RootOfEntries(path.entries, path.siblings.size());
  for (std::size_t depth = path.siblings.size(); depth > kShardBits; --depth) {
    const Subtree& sibling = path.siblings[depth - 1];
    node = path.target.Bit(depth - 1) ? Join(sibling, node) : Join(node, sibling);
  }
  if (node == crown_->shard(shard)) return {};
  return Error(Code::kCorrupt, "the history in {} does not give the root of version {}",
               shards_[shard]->name(), Number(version_))
      .At({.store = shards_[shard]->name()});
}

Result<std::vector<StateView::Path>> StateView::PathsTo(std::span<const Hash> targets,
                                                        std::size_t depth_limit) {
  std::vector<Path> paths;
  paths.reserve(targets.size());
  std::vector<RecentBucket> recents;
  std::vector<std::size_t> owners;
  for (const Hash& target : targets) {
    const std::size_t shard = ShardOf(target);
    TF_TRY(ViewOf(shard).status());
    Path& path = paths.emplace_back(Path{.target = target});
    path.siblings.reserve(40);
    for (std::size_t depth = 1; depth <= kShardBits; ++depth) {
      path.siblings.push_back(crown_->sibling(shard, depth));
    }
    std::optional<RecentBucket> bucket;
    TF_ASSIGN(
        const bool is_recent,
        shards_[shard]->tree().Descend(version_, target.top(), depth_limit, path.siblings, bucket));
    if (!is_recent) {
      TF_TRY(DescendOld(path, depth_limit));
    } else if (bucket) {
      recents.push_back(*std::move(bucket));
      owners.push_back(paths.size() - 1);
    }
  }
  std::vector<BucketHandle*> handles;
  handles.reserve(recents.size());
  for (RecentBucket& recent : recents) handles.push_back(&recent.later);
  TF_TRY(LoadBuckets(shards_[0]->disk(), handles, {}));
  for (std::size_t i = 0; i < recents.size(); ++i) {
    const auto& [later, old_entries] = recents[i];
    buckets_.push_back(old_entries.empty() ? later.bucket
                                           : WithOldEntries(*later.bucket, old_entries));
    Path& path = paths[owners[i]];
    EnterBucket(*buckets_.back(), path.target.top(), path.siblings, path.entries);
  }
  return paths;
}

Result<std::optional<StateView::Path>> StateView::Neighbour(Path path, bool right) {
  const Hash origin = path.target;
  while (true) {
    const std::size_t below =
        std::ranges::lower_bound(path.entries, origin, {}, &Entry::key_hash) - path.entries.begin();
    if (right ? below < path.entries.size() : below > 0) {
      path.NarrowTo(right ? below : below - 1);
      return std::optional(std::move(path));
    }
    // The next place to look is the near edge of the deepest sibling on that side.
    std::size_t depth = path.siblings.size();
    while (depth > 0 && (path.target.Bit(depth - 1) == right || path.siblings[depth - 1].empty())) {
      --depth;
    }
    if (depth == 0) return std::optional<Path>();
    const Hash edge = EdgeOfSibling(path.target, depth, /*last=*/!right);
    TF_ASSIGN(std::vector<Path> next, PathsTo({&edge, 1}));
    path = std::move(next[0]);
  }
}

Result<std::vector<StateProof>> StateView::Prove(std::span<const Hash> key_hashes) {
  return ProofsOf(key_hashes, OwnKeys::kWanted);
}

Result<std::vector<StateProof>> StateView::ProveKnownKeys(std::span<const Hash> key_hashes) {
  return ProofsOf(key_hashes, OwnKeys::kKnown);
}

Result<std::vector<StateProof>> StateView::ProofsOf(std::span<const Hash> key_hashes,
                                                    OwnKeys own_keys) {
  TF_ASSIGN(std::vector<Path> paths, PathsTo(key_hashes));
  std::vector<StateProof> proofs(paths.size());
  std::vector<Entry> leaves;
  std::vector<LeafProof*> leaf_proofs;
  std::vector<std::size_t> keys_wanted;
  leaves.reserve(paths.size());
  const auto add = [&](const Path& path, std::optional<LeafProof>& proof) {
    proof = LeafProof{.siblings = HashesOf(path.siblings)};
    TrimSiblings(proof->siblings);
    leaves.push_back(path.entries[0]);
    leaf_proofs.push_back(&*proof);
  };
  for (std::size_t i = 0; i < paths.size(); ++i) {
    Path& path = paths[i];
    const auto found = std::ranges::find(path.entries, path.target, &Entry::key_hash);
    if (found != path.entries.end()) {
      path.NarrowTo(found - path.entries.begin());
      if (own_keys == OwnKeys::kWanted) keys_wanted.push_back(leaves.size());
      add(path, proofs[i].leaf);
      continue;
    }
    for (const bool right : {false, true}) {
      TF_ASSIGN(const std::optional<Path> neighbour, Neighbour(path, right));
      if (!neighbour) continue;
      keys_wanted.push_back(leaves.size());
      add(*neighbour, right ? proofs[i].right : proofs[i].left);
    }
  }
  std::vector<Entry*> lacking = LackingValues(leaves);
  for (const std::size_t index : keys_wanted) {
    if (leaves[index].form == Entry::Form::kKeyless) lacking.push_back(&leaves[index]);
  }
  TF_TRY(ByShard(lacking, &ShardView::Fetch));
  for (std::size_t i = 0; i < leaves.size(); ++i) {
    leaf_proofs[i]->key = leaves[i].key;
    leaf_proofs[i]->value = leaves[i].value;
  }
  return proofs;
}

// Returns false as soon as the entries pass the limit, before reading the values that do it.
Result<bool> StateView::Collect(const Prefix& prefix, std::size_t limit_bytes, EntryList& entries) {
  const Hash last = EdgeOf(prefix.bits, prefix.length, /*last=*/true);
  std::size_t total_bytes = 0;
  bool fits = true;
  const auto append = [&](std::span<const Entry> part) {
    for (const Entry& entry : part) entries.Add(entry.key_hash, entry.key, entry.value);
    return Status();
  };
  for (std::size_t shard = ShardOf(prefix.bits); fits && shard <= ShardOf(last); ++shard) {
    TF_ASSIGN(ShardView* const view, ViewOf(shard));
    const auto visit = [&](ShardView::Buckets& buckets) -> Result<bool> {
      const std::span<const Entry> inside(
          std::ranges::lower_bound(buckets.entries, prefix.bits, {}, &Entry::key_hash),
          std::ranges::upper_bound(buckets.entries, last, {}, &Entry::key_hash));
      for (const Entry& entry : inside) total_bytes += entry.size_bytes;
      fits = total_bytes <= limit_bytes || entries.size() + inside.size() < 2;
      if (fits) TF_TRY(view->FetchInParts(inside, append));
      return fits;
    };
    const Place& place = shards_[shard]->place();
    TF_TRY(view->Scan(std::max(prefix.bits.top(), place.bits), std::min(last.top(), place.last()),
                      visit));
  }
  return fits;
}

Result<std::optional<Chunk>> StateView::Export(const Prefix& prefix, std::size_t limit_bytes) {
  Chunk chunk{.prefix = prefix};
  TF_ASSIGN(const bool fits, Collect(prefix, limit_bytes, chunk.entries));
  if (!fits) return std::optional<Chunk>();

  TF_ASSIGN(std::vector<Path> paths, PathsTo({&prefix.bits, 1}, prefix.length));
  Path& path = paths[0];
  while (path.siblings.size() < prefix.length) path.Narrow();
  path.siblings.resize(prefix.length);

  // The path stops at the highest subtree that holds one leaf or none.
  auto shape = static_cast<Subtree::Shape>(std::min<std::size_t>(chunk.entries.size(), 2));
  std::size_t outside_depth = 0;
  for (; !path.siblings.empty() && !JoinIsInner(shape, path.siblings.back().shape);
       path.siblings.pop_back()) {
    if (path.siblings.back().empty()) continue;
    shape = Subtree::Shape::kLeaf;
    outside_depth = path.siblings.size();
  }
  chunk.siblings = HashesOf(path.siblings);
  if (outside_depth > 0) {
    const Hash edge = EdgeOfSibling(prefix.bits, outside_depth, /*last=*/false);
    TF_ASSIGN(paths, PathsTo({&edge, 1}));
    TF_ASSIGN(const std::optional<Path> leaf, Neighbour(std::move(paths[0]), /*right=*/true));
    if (!leaf) return Error(Code::kCorrupt, "the Merkle tree has a leaf that no bucket holds");
    chunk.outside_leaf = {leaf->entries[0].key_hash, leaf->entries[0].value_hash};
  }
  return std::optional(std::move(chunk));
}

}  // namespace tallyfold::paged
