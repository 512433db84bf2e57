#include "stores/paged/tree/rewrite.h"

#include <algorithm>
#include <string>
#include <string_view>
#include <utility>

#include "base/check.h"
#include "merkle/sha256_lanes.h"
#include "stores/paged/format/delta.h"
#include "stores/paged/format/entry.h"
#include "stores/paged/tree/bucket_builder.h"
#include "stores/paged/tree/prefetch.h"

namespace tallyfold::paged {
namespace {

// Enough buckets to fill the lanes at every height, and few enough to stay in the cache.
constexpr std::size_t kBucketsPerGroup = 64;

// Works on a group of buckets at a time: decodes the touched cells, hashes all their keys and
// values together, merges, and then hashes all the new subtrees together.
class Rewriter {
 public:
  Rewriter(const RewriteJob& job, const Located& located)
      : job_(job), located_(located), builder_(GroupSize() * kUsualCellKeys / 2) {
    cells_.reserve(2 * GroupSize());
    entries_.reserve(GroupSize() * kUsualCellKeys);
    values_.reserve(2 * GroupSize());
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
      builder_.Finish(result_.buckets);
    }
    if (diverged_) return Error(Code::kCorrupt, "a logged change does not follow from the state");
    return std::move(result_);
  }

 private:
  struct TouchedCell {
    std::size_t handle;
    std::size_t first_spot;
    std::string_view entries;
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
      const Bucket& bucket = *located_.handles[index].bucket;
      Cell cell(bucket);
      for (std::size_t i = located_.starts[index]; i < located_.starts[index + 1]; ++i) {
        TF_CHECK(cell.Seek(bucket.SpotOf(job_.updates[i].key_hash.top())).held());
        if (i == located_.starts[index] || cells_.back().first_spot != cell.first()) {
          cells_.push_back({index, cell.first(), cell.entries()});
          PrefetchMemory(cell.entries().data(), cell.entries().size());
        }
        cells_.back().updates_end = i + 1;
        values_.push_back(job_.updates[i].value.value_or(std::string_view("")));
      }
    }
    value_hashes_.resize(values_.size());
    Sha256Many(values_, value_hashes_);
    entries_.clear();
    for (TouchedCell& touched : cells_) {
      TF_CHECK(DecodeEntries(touched.entries, entries_).ok());
      touched.entries_end = entries_.size();
    }
    HashKeys(entries_);
    HashValues(entries_);
  }

  void MergeBucket(std::size_t index) {
    const BucketHandle& handle = located_.handles[index];
    const Bucket& old = *handle.bucket;
    tree_ = handle.tree;
    depth_ = old.depth;
    entry_count_ = old.entry_count;
    const std::size_t update_count = located_.starts[index + 1] - located_.starts[index];
    keeps_page_ = old.whole == 0 || (handle.page.address != PageAddress{} &&
                                     old.delta_bytes + update_count * kUsualDeltaRecordBytes <=
                                         located_.delta_limit_bytes);
    delta_.assign(keeps_page_ ? old.delta() : "");
    body_.clear();
    // The cells from here on are untouched so far, and are copied together.
    const char* untouched = old.body().data();
    for (Cell cell(old);; cell.Next()) {
      if (next_cell_ < cells_.size() && cells_[next_cell_].handle == index &&
          cells_[next_cell_].first_spot == cell.first()) {
        body_.append(untouched, cell.entries().data() - untouched);
        untouched = cell.entries().data() + cell.entries().size();
        const std::size_t begin = body_.size();
        MergeCell(cells_[next_cell_++]);
        builder_.AddHeldCell(cell.depth(), builder_.plan().Over(leaves_, depth_ + cell.depth()),
                             body_.size() - begin);
      } else if (cell.held()) {
        builder_.AddHeldCell(cell.depth(), BucketBuilder::Known(cell), cell.entries().size());
      } else {
        builder_.AddUnheldCell(cell.depth(), BucketBuilder::Known(cell));
      }
      if (cell.last()) break;
    }
    body_.append(untouched, old.body().data() + old.body_bytes - untouched);
    builder_.EndBucket(tree_->pool(), {.depth = depth_,
                                       .entry_count = entry_count_,
                                       .whole = old.whole != 0,
                                       .body = body_,
                                       .delta = delta_});
  }

  void MergeCell(const TouchedCell& touched) {
    const std::span<const Entry> own(entries_.data() + next_entry_,
                                     touched.entries_end - next_entry_);
    leaves_.clear();
    while (next_update_ < touched.updates_end) {
      const Hash& key_hash = job_.updates[next_update_].key_hash;
      while (next_entry_ < touched.entries_end && entries_[next_entry_].key_hash < key_hash) {
        Keep(entries_[next_entry_++]);
      }
      const bool known =
          next_entry_ < touched.entries_end && entries_[next_entry_].key_hash == key_hash;
      const Entry* const old = known ? &entries_[next_entry_++] : nullptr;
      const std::size_t begin = body_.size();
      UpdateKey(old, touched.updates_end);
      if (!keeps_page_ || body_.size() == begin) continue;
      const std::uint16_t mark = MarkOf(key_hash.top(), depth_);
      const auto shares_mark = [&](const Entry& other) {
        return &other != old && MarkOf(other.key_hash.top(), depth_) == mark;
      };
      AmendDelta(delta_, {.mark = mark,
                          .mark_is_shared = std::ranges::any_of(own, shares_mark),
                          .before = known ? old->encoded : "",
                          .after = std::string_view(body_).substr(begin)});
    }
    while (next_entry_ < touched.entries_end) Keep(entries_[next_entry_++]);
  }

  void Keep(const Entry& entry) {
    if (entry.present()) {
      leaves_.push_back({&entry.key_hash, &entry.value_hash});
    } else if (!keeps_page_ && HeadOf(entry.chain) < job_.horizon) {
      --entry_count_;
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
      const Warmth warmth = tree_->heat_scale().Of(chain_);
      if (job_.frame == nullptr) {
        const Logged& logged = job_.logged[next_update_];
        if (logged.replaced != replaced || logged.position <= HeadOf(chain_)) diverged_ = true;
        ExtendChain(chain_, logged.position, LevelOf(key_hash.top(), logged.version), job_.horizon);
      } else if (replaced || last->value) {
        job_.frame->AddChange(key_hash, last->key, last->value, replaced, chain_);
      } else {
        continue;  // Deleting an absent key is no change.
      }
      tree_->heat_scale().Count(chain_, warmth);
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
    if (old == nullptr) ++entry_count_;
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
  BucketBuilder builder_;

  // The bucket, cell and key in hand.
  Tree* tree_ = nullptr;
  std::size_t depth_ = 0;
  std::string body_;
  std::size_t entry_count_ = 0;
  bool keeps_page_ = false;
  std::string delta_;
  std::vector<HashPlan::Leaf> leaves_;
  std::string chain_;
};

}  // namespace

Result<Rewritten> RewriteBuckets(const RewriteJob& job, const Located& located) {
  return Rewriter(job, located).Run();
}

}  // namespace tallyfold::paged
