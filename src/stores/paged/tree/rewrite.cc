#include "stores/paged/tree/rewrite.h"

#include <algorithm>

#include "base/check.h"
#include "merkle/sha256_lanes.h"
#include "stores/paged/format/delta.h"
#include "stores/paged/format/entry_batch.h"
#include "stores/paged/tree/bucket_builder.h"
#include "stores/paged/tree/prefetch.h"

namespace tallyfold::paged {
namespace {

// Enough buckets to fill the lanes at every height, and few enough to stay in the cache.
constexpr std::size_t kBucketsPerGroup = 96;
// These are only for reserving room.
constexpr std::size_t kUsualEntryBytes = 56;
constexpr std::size_t kUsualCellEntries = 3;

// Works on a group of buckets at a time: decodes the touched cells, hashes all their keys and
// values together, merges, and then hashes all the new subtrees together.
class Rewriter {
 public:
  Rewriter(const RewriteJob& job, std::span<const Target> targets) : job_(job), targets_(targets) {
    const std::size_t group_size = std::min(targets.size(), kBucketsPerGroup);
    cells_.reserve(2 * group_size);
    cell_subtrees_.reserve(2 * group_size);
    roots_.reserve(group_size);
    values_.reserve(2 * group_size);
    entries_.Reserve(group_size * kUsualCellEntries);
    plan_.ReserveLeaves(group_size * kUsualCellEntries);
    result_.buckets.reserve(targets.size());
    result_.cells.reserve(std::min(job.updates.size(), targets.size() * kWholeCellCount));
    result_.bytes.reserve(targets.size() * 2 * kUsualCellEntries * kUsualEntryBytes);
    if (job.keeps_old_entries) result_.old_entries.Reserve(job.updates.size());
  }

  Result<Rewritten> Run() && {
    for (std::span<const Target> rest = targets_; !rest.empty();) {
      const auto group = rest.first(std::min(rest.size(), kBucketsPerGroup));
      rest = rest.subspan(group.size());
      DecodeCells(group);
      for (const Target& target : group) MergeBucket(target);
      HashGroup();
    }
    if (diverged_) return Error(Code::kCorrupt, "a logged change does not follow from the state");
    result_.old_entries.Fit();
    return std::move(result_);
  }

 private:
  struct TouchedCell {
    std::string_view entries;
    std::size_t first_spot;
    std::size_t updates_end;
  };

  void DecodeCells(std::span<const Target> group) {
    first_update_ = next_update_;
    next_cell_ = 0;
    cells_.clear();
    values_.clear();
    for (const Target& target : group) PrefetchCells(target.bucket);
    std::size_t index = first_update_;
    for (const Target& target : group) {
      Cell cell(*target.bucket);
      for (const std::size_t begin = index; index < target.updates_end; ++index) {
        const Update& update = job_.updates[index];
        TF_CHECK(cell.Seek(SpotOf(update.key_hash.top(), target.place.depth)).held());
        if (index == begin || cells_.back().first_spot != cell.first()) {
          cells_.emplace_back(cell.entries(), cell.first());
          PrefetchMemory(cell.entries().data(), cell.entries().size());
        }
        cells_.back().updates_end = index + 1;
        values_.push_back(update.value.value_or(std::string_view("")));
        PrefetchLine(values_.back().data());
        PrefetchMemory(update.key.data(), std::min(update.key.size(), 2 * kUsualEntryBytes));
      }
      if (target.keeps_page) {
        PrefetchMemory(target.bucket->stored_delta().data(), target.bucket->delta_bytes);
      }
    }
    value_hashes_.resize(values_.size());
    Sha256Many(values_, value_hashes_);

    entries_.Clear();
    for (const TouchedCell& touched : cells_) TF_CHECK(entries_.Add(touched.entries));
    entries_.HashKeys();
    entries_.HashValues();
  }

  void MergeBucket(const Target& target) {
    target_ = &target;
    entry_count_ = target.bucket->entry_count;
    delta_.clear();
    if (target.keeps_page) target.bucket->AppendDelta(delta_);
    for (Cell cell(*target.bucket);; cell.Next()) {
      if (next_update_ < target.updates_end && cells_[next_cell_].first_spot == cell.first()) {
        const std::size_t begin = result_.bytes.size();
        MergeCell(entries_.run(next_cell_), cells_[next_cell_].updates_end);
        ++next_cell_;
        CellPatch& patch = result_.cells.emplace_back();
        patch.Aim(*target.bucket, cell);
        patch.new_bytes = result_.bytes.size() - begin;
        const HashPlan::Future subtree = plan_.EndLeaves(target.place.depth + cell.depth());
        cell_subtrees_.emplace_back(subtree.hash, subtree.rank);
        joiner_.Add(cell.depth(), subtree);
      } else {
        joiner_.Add(cell.depth(), KnownSubtree(cell));
      }
      if (cell.last()) break;
    }
    roots_.push_back(joiner_.root());
    Rewritten::NewBucket& made = result_.buckets.emplace_back();
    made.entry_count = entry_count_;
    made.cells_end = result_.cells.size();
    made.entries_end = result_.bytes.size();
    made.delta_end = result_.bytes.append(delta_).size();
  }

  void HashGroup() {
    plan_.Run();
    auto cell = result_.cells.end() - std::ssize(cell_subtrees_);
    for (const HashPlan::Future& subtree : cell_subtrees_) cell++->subtree = subtree.Get();
    auto bucket = result_.buckets.end() - std::ssize(roots_);
    for (const HashPlan::Future& root : roots_) bucket++->root = root.Get();
    cell_subtrees_.clear();
    roots_.clear();
    plan_.Clear();
  }

  void MergeCell(std::span<const EntryView> entries, std::size_t updates_end) {
    auto next = entries.begin();
    while (next_update_ < updates_end) {
      const Hash& key_hash = job_.updates[next_update_].key_hash;
      while (next != entries.end() && *next->key_hash < key_hash) Keep(*next++);
      const bool known = next != entries.end() && *next->key_hash == key_hash;
      const EntryView* const old = known ? &*next++ : nullptr;
      const std::string_view before = known ? old->encoded : "";
      const std::size_t begin = result_.bytes.size();
      UpdateKey(old, updates_end);
      if (result_.bytes.size() == begin) continue;
      if (job_.keeps_old_entries) result_.old_entries.Add(key_hash, before);
      if (!target_->keeps_page) continue;

      const std::uint16_t mark = MarkOf(key_hash.top(), target_->place.depth);
      const auto shares_mark = [&](const EntryView& other) {
        return &other != old && MarkOf(other.key_hash->top(), target_->place.depth) == mark;
      };
      AmendDelta(delta_, {.mark = mark,
                          .mark_is_shared = std::ranges::any_of(entries, shares_mark),
                          .before = before,
                          .after = std::string_view(result_.bytes).substr(begin)});
    }
    while (next != entries.end()) Keep(*next++);
  }

  void Keep(const EntryView& entry) {
    if (entry.present()) {
      plan_.AddLeaf(*entry.key_hash, *entry.value_hash);
    } else if (!target_->keeps_page && entry.IsForgotten(job_.forget_before)) {
      --entry_count_;
      return;
    }
    result_.bytes.append(entry.encoded);
  }

  // Takes every update of the next key.
  void UpdateKey(const EntryView* old, std::size_t updates_end) {
    const Hash& key_hash = job_.updates[next_update_].key_hash;
    const bool was_present = old != nullptr && old->present();
    const Hash* value_hash = was_present ? old->value_hash : nullptr;
    chain_.assign(old != nullptr ? old->chain : std::string_view());
    const Update* last = nullptr;
    for (; next_update_ < updates_end && job_.updates[next_update_].key_hash == key_hash;
         ++next_update_) {
      last = &job_.updates[next_update_];
      std::optional<Digest> replaced;
      if (value_hash != nullptr) replaced = DigestOf(*value_hash);
      const Warmth warmth = job_.heat_scale->Of(chain_);
      if (job_.frame == nullptr) {
        const Logged& logged = job_.logged[next_update_];
        if (logged.replaced != replaced || logged.position <= HeadOf(chain_)) diverged_ = true;
        ExtendChain(chain_, logged.position, LevelOf(key_hash.top(), logged.version),
                    job_.forget_before);
      } else if (replaced || last->value) {
        job_.frame->AddChange(key_hash, last->key, last->value, replaced, chain_);
      } else {
        continue;  // Deleting an absent key is no change.
      }
      job_.heat_scale->Count(chain_, warmth);
      value_hash = last->value ? &value_hashes_[next_update_ - first_update_] : nullptr;
    }

    result_.added_keys += (value_hash != nullptr ? 1 : 0) - (was_present ? 1 : 0);
    if (was_present) result_.added_bytes -= old->size_bytes;
    if (value_hash != nullptr) {
      result_.added_bytes += std::ssize(last->key) + std::ssize(*last->value);
      PutEntry(result_.bytes, chain_, key_hash, last->key, *last->value, *value_hash);
      plan_.AddLeaf(key_hash, *value_hash);
    } else if (chain_.empty() && old == nullptr) {
      return;  // A key that never was has nothing to leave behind.
    } else {
      PutDeletedEntry(result_.bytes, chain_, key_hash);
    }
    if (old == nullptr) ++entry_count_;
  }

  const RewriteJob& job_;
  const std::span<const Target> targets_;
  Rewritten result_;
  bool diverged_ = false;

  // The group.
  std::vector<TouchedCell> cells_;
  EntryBatch entries_;  // A run for each of those.
  std::vector<std::string_view> values_;
  std::vector<Hash> value_hashes_;  // Of the updates from first_update_.
  std::size_t first_update_ = 0;
  std::size_t next_cell_ = 0;
  std::size_t next_update_ = 0;
  HashPlan plan_;
  CellJoiner joiner_{plan_};
  std::vector<HashPlan::Future> cell_subtrees_;
  std::vector<HashPlan::Future> roots_;

  // The bucket and the key in hand.
  const Target* target_ = nullptr;
  std::size_t entry_count_ = 0;
  std::string delta_;
  std::string chain_;
};

}  // namespace

void OldEntries::Reserve(std::size_t count) {
  keys_.reserve(count);
  bytes_.reserve(count * kUsualEntryBytes);
}

void OldEntries::Add(const Hash& key_hash, std::string_view encoded) {
  keys_.emplace_back(key_hash.top(), bytes_.size());
  if (encoded.empty()) return PutDeletedEntry(bytes_, {}, key_hash);
  bytes_.append(encoded);
}

void OldEntries::Fit() {
  if (bytes_.size() < bytes_.capacity() / 4 * 3) bytes_.shrink_to_fit();
}

std::string_view OldEntries::Between(std::uint64_t first, std::uint64_t last) const {
  const auto begin = std::ranges::lower_bound(keys_, first, {}, &Key::top);
  const auto end = std::find_if(begin, keys_.end(), [&](const Key& key) { return key.top > last; });
  if (begin == end) return {};
  const std::size_t end_offset = end == keys_.end() ? bytes_.size() : end->offset;
  return std::string_view(bytes_).substr(begin->offset, end_offset - begin->offset);
}

BucketPatch Rewritten::PatchOf(std::size_t index) const {
  const NewBucket& bucket = buckets[index];
  const std::size_t first_cell = index == 0 ? 0 : buckets[index - 1].cells_end;
  const std::size_t first_byte = index == 0 ? 0 : buckets[index - 1].delta_end;
  return {.cells = std::span(cells).subspan(first_cell, bucket.cells_end - first_cell),
          .entries = {bytes.data() + first_byte, bucket.entries_end - first_byte},
          .delta = {bytes.data() + bucket.entries_end, bucket.delta_end - bucket.entries_end},
          .entry_count = bucket.entry_count};
}

Result<Rewritten> RewriteBuckets(const RewriteJob& job, std::span<const Target> targets) {
  return Rewriter(job, targets).Run();
}

}  // namespace tallyfold::paged
