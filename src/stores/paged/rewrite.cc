#include "stores/paged/rewrite.h"

#include <algorithm>
#include <string>
#include <string_view>
#include <utility>

#include "base/check.h"
#include "merkle/sha256_lanes.h"
#include "stores/paged/entry.h"
#include "stores/paged/hash_plan.h"
#include "stores/paged/prefetch.h"

namespace tallyfold::paged {
namespace {

// Enough buckets to fill the lanes at every height, and few enough to stay in the cache.
constexpr std::size_t kBucketsPerGroup = 64;

// Works on a group of buckets at a time: decodes the touched cells, hashes all their keys and
// values together, merges, and then hashes all the new subtrees together.
class Rewriter {
 public:
  Rewriter(const RewriteJob& job, const Located& located)
      : job_(job), located_(located), plan_(GroupSize() * kUsualCellKeys / 2) {
    cells_.reserve(2 * GroupSize());
    entries_.reserve(GroupSize() * kUsualCellKeys);
    values_.reserve(2 * GroupSize());
    planned_.reserve(GroupSize());
  }

  Result<Rewritten> Run() && {
    const std::size_t count = located_.handles.size();
    result_.buckets.reserve(count);
    for (std::size_t begin = 0; begin < count; begin += kBucketsPerGroup) {
      const std::size_t end = std::min(count, begin + kBucketsPerGroup);
      DecodeCells(begin, end);
      for (std::size_t index = begin; index < end; ++index) {
        if (index + 1 < end) {
          const std::string_view next = located_.handles[index + 1].bucket->body();
          PrefetchMemory(next.data(), next.size());
        }
        MergeBucket(index);
      }
      plan_.Run();
      for (PlannedBucket& planned : planned_) {
        result_.buckets.push_back(std::move(planned).Finish());
      }
      planned_.clear();
      plan_.Clear();
    }
    if (diverged_) return Error(Code::kCorrupt, "a logged change does not follow from the state");
    return std::move(result_);
  }

 private:
  struct TouchedCell {
    std::size_t handle;
    std::size_t cell;
    std::size_t updates_end;
    std::size_t entries_end = 0;
  };

  std::size_t GroupSize() const { return std::min(located_.handles.size(), kBucketsPerGroup); }

  void DecodeCells(std::size_t begin, std::size_t end) {
    first_update_ = next_update_ = located_.starts[begin];
    next_cell_ = next_entry_ = 0;
    cells_.clear();
    values_.clear();
    for (std::size_t index = begin; index < end; ++index) {
      const BucketHandle& handle = located_.handles[index];
      PrefetchMemory(handle.bucket.get(), sizeof(Bucket));
      for (std::size_t i = located_.starts[index]; i < located_.starts[index + 1]; ++i) {
        const std::size_t cell = CellOf(handle.place, job_.updates[i].key_hash.top());
        if (i == located_.starts[index] || cells_.back().cell != cell) {
          cells_.push_back({index, cell});
        }
        cells_.back().updates_end = i + 1;
        values_.push_back(job_.updates[i].value.value_or(std::string_view("")));
      }
    }
    for (const TouchedCell& touched : cells_) {
      const std::string_view bytes = located_.handles[touched.handle].bucket->cell(touched.cell);
      PrefetchMemory(bytes.data(), bytes.size());
    }
    value_hashes_.resize(values_.size());
    Sha256Many(values_, value_hashes_);
    entries_.clear();
    for (TouchedCell& touched : cells_) {
      const Bucket& bucket = *located_.handles[touched.handle].bucket;
      TF_CHECK(DecodeEntries(bucket.cell(touched.cell), entries_).ok());
      touched.entries_end = entries_.size();
    }
    HashKeys(entries_);
    HashValues(entries_);
  }

  void MergeBucket(std::size_t index) {
    const BucketHandle& handle = located_.handles[index];
    const Bucket& old = *handle.bucket;
    parts_.entry_count = old.entry_count;
    body_.clear();
    // The cells from here on are untouched so far, and are copied together.
    const char* untouched = old.body().data();
    for (std::size_t cell = 0; cell < kCellCount; ++cell) {
      const std::string_view bytes = old.cell(cell);
      if (next_cell_ < cells_.size() && cells_[next_cell_].handle == index &&
          cells_[next_cell_].cell == cell) {
        body_.append(untouched, bytes.data() - untouched);
        untouched = bytes.data() + bytes.size();
        MergeCell(cells_[next_cell_++]);
        parts_.cell_roots[cell] = plan_.Over(leaves_, handle.place.depth + kCellBits);
      } else {
        parts_.cell_roots[cell] = HashPlan::Known(old.cell_roots[cell]);
      }
      parts_.cell_ends[cell] = body_.size() + (bytes.data() + bytes.size() - untouched);
    }
    body_.append(untouched, parts_.cell_ends.back() - body_.size());
    planned_.emplace_back(*old.pool, body_, parts_, plan_);
  }

  void MergeCell(const TouchedCell& touched) {
    leaves_.clear();
    while (next_update_ < touched.updates_end) {
      const Hash& key_hash = job_.updates[next_update_].key_hash;
      while (next_entry_ < touched.entries_end && entries_[next_entry_].key_hash < key_hash) {
        Keep(entries_[next_entry_++]);
      }
      const bool known =
          next_entry_ < touched.entries_end && entries_[next_entry_].key_hash == key_hash;
      UpdateKey(known ? &entries_[next_entry_++] : nullptr, touched.updates_end);
    }
    while (next_entry_ < touched.entries_end) Keep(entries_[next_entry_++]);
  }

  void Keep(const Entry& entry) {
    if (entry.present()) {
      leaves_.push_back({&entry.key_hash, &entry.value_hash});
    } else if (HeadOf(entry.chain) < job_.horizon) {
      --parts_.entry_count;
      return;
    }
    body_.append(entry.encoded);
  }

  // Takes every update of the next key.
  void UpdateKey(const Entry* old, std::size_t updates_end) {
    const Hash& key_hash = job_.updates[next_update_].key_hash;
    const bool was_present = old != nullptr && old->present();
    const Hash* value_hash = was_present ? &old->value_hash : nullptr;
    chain_.assign(old != nullptr ? old->chain : std::string_view());
    const Update* last = nullptr;
    for (; next_update_ < updates_end && job_.updates[next_update_].key_hash == key_hash;
         ++next_update_) {
      last = &job_.updates[next_update_];
      std::optional<Digest> replaced;
      if (value_hash != nullptr) replaced = DigestOf(*value_hash);
      if (job_.frame == nullptr) {
        const Logged& logged = job_.logged[next_update_];
        if (logged.replaced != replaced || logged.position <= HeadOf(chain_)) diverged_ = true;
        ExtendChain(chain_, logged.position, LevelOf(key_hash.top(), logged.version), job_.horizon);
      } else if (replaced || last->value) {
        job_.frame->AddChange(key_hash, last->key, last->value, replaced, chain_);
      }
      value_hash = last->value ? &value_hashes_[next_update_ - first_update_] : nullptr;
    }

    result_.added_keys += (value_hash != nullptr ? 1 : 0) - (was_present ? 1 : 0);
    if (value_hash != nullptr) {
      PutEntry(body_, chain_, key_hash, last->key, *last->value, *value_hash);
      leaves_.push_back({&key_hash, value_hash});
    } else if (chain_.empty() && old == nullptr) {
      return;  // A key that never was has nothing to leave behind.
    } else {
      PutDeletedEntry(body_, chain_, key_hash);
    }
    if (old == nullptr) ++parts_.entry_count;
  }

  const RewriteJob& job_;
  const Located& located_;
  Rewritten result_;
  bool diverged_ = false;

  // The group.
  std::vector<TouchedCell> cells_;
  std::vector<Entry> entries_;
  std::vector<std::string_view> values_;
  std::vector<Hash> value_hashes_;  // Of the updates from first_update_.
  std::size_t first_update_ = 0;
  std::size_t next_cell_ = 0;
  std::size_t next_entry_ = 0;
  std::size_t next_update_ = 0;
  HashPlan plan_;
  std::vector<PlannedBucket> planned_;

  // The bucket, cell and key in hand.
  std::string body_;
  BucketParts parts_;
  std::vector<HashPlan::Leaf> leaves_;
  std::string chain_;
};

}  // namespace

Result<Rewritten> RewriteBuckets(const RewriteJob& job, const Located& located) {
  return Rewriter(job, located).Run();
}

}  // namespace tallyfold::paged
