#include "stores/paged/history/base.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "base/check.h"

namespace tallyfold::paged {
namespace {

using Share = Base::Share;

constexpr std::size_t kSlotBits = 64 - kDeepestBaseFile;
constexpr std::uint64_t kSlotMask = (std::uint64_t{1} << kSlotBits) - 1;
constexpr std::uint64_t kMendStepBytes = 1 << 20;

// Gives the tops of `share` to its file.
std::vector<Share> Overlaid(std::span<const Share> below, const Share& share) {
  std::vector<Share> shares;
  for (const Share& old : below) {
    if (old.tops.first < share.tops.first)
      shares.push_back({{old.tops.first, std::min(old.tops.last, share.tops.first - 1)}, old.file});
    if (old.tops.Contains(share.tops.first)) shares.push_back(share);
    if (old.tops.last > share.tops.last)
      shares.push_back({{std::max(old.tops.first, share.tops.last + 1), old.tops.last}, old.file});
  }
  return shares;
}

// Notes the first damage, and opens no file that later ones have replaced.
Result<std::vector<Share>> OpenShares(const BaseFolder& folder, Status& damage) {
  TF_ASSIGN(const std::vector<BaseName> names, folder.List(BaseFolder::Kind::kIndex));
  const Place& shard = folder.options().shard;
  std::vector<bool> is_taken(std::size_t{1} << kTierLevels);
  std::vector<Share> used;
  for (const BaseName& name : names) {
    const auto begin = is_taken.begin() + ((name.place.bits - shard.bits) >> kSlotBits);
    const auto end = begin + (std::size_t{1} << (kDeepestBaseFile - name.place.depth));
    if (std::find(begin, end, false) == end) continue;
    std::fill(begin, end, true);
    const Result<std::shared_ptr<const BaseFile>> file = BaseFile::Open(folder, name);
    if (file.status().code() != Code::kCorrupt) TF_TRY(file.status());
    if (damage.ok()) damage = file.status();
    used.push_back({TopRange::Of(name.place), file.ok() ? *file : nullptr});
  }
  std::vector<Share> shares{{TopRange::Of(shard)}};
  for (; !used.empty(); used.pop_back()) shares = Overlaid(shares, used.back());
  return shares;
}

}  // namespace

Place WidestIn(TopRange range) {
  Place place = Place::Of(range.first, kDeepestBaseFile);
  while (place.depth > kShardBits && place.Parent().bits == range.first &&
         place.Parent().last() <= range.last) {
    place = place.Parent();
  }
  return place;
}

Result<std::shared_ptr<const Base>> Base::Open(const BaseFolder& folder) {
  Status damage;
  TF_ASSIGN(std::vector<Share> shares, OpenShares(folder, damage));
  TF_TRY(damage);
  for (const Share& share : shares) {
    if (share.file != nullptr) continue;
    return Error(Code::kCorrupt, "there is no file like {}",
                 folder.PathOf(BaseFolder::Kind::kIndex, {Version{0}, WidestIn(share.tops), 1}));
  }
  return std::make_shared<const Base>(std::move(shares));
}

Result<std::vector<Share>> Base::Survey(const BaseFolder& folder) {
  Status damage;
  TF_ASSIGN(std::vector<Share> shares, OpenShares(folder, damage));
  for (Share& share : shares) {
    const Status read = share.file == nullptr ? Status() : share.file->ReadIndex();
    if (read.code() != Code::kCorrupt) TF_TRY(read);
    if (!read.ok()) share.file = nullptr;
  }
  return shares;
}

Base::Base(std::vector<Share> shares) : shares_(std::move(shares)) {
  for (auto share = shares_.begin(); share != shares_.end(); ++share) {
    const BaseFile& file = *share->file;
    version_ = std::min(version_, file.name().version);
    newest_ = std::max(newest_, file.age().newest);
    log_position_ = std::min(log_position_, file.age().log_position);
    const std::uint64_t slots = ((share->tops.last - share->tops.first) >> kSlotBits) + 1;
    data_bytes_ += file.data_bytes() * slots >> (kDeepestBaseFile - file.name().place.depth);
    if (std::ranges::find(shares_, share->file, &Share::file) != share) continue;
    disk_bytes_ += file.file_bytes();
    memory_bytes_ += file.memory_bytes();
  }
}

std::shared_ptr<const Base> Base::With(const std::shared_ptr<const BaseFile>& file) const {
  return std::make_shared<const Base>(Overlaid(shares_, {TopRange::Of(file->name().place), file}));
}

const Share& Base::ShareAt(std::uint64_t top) const {
  return *std::ranges::partition_point(shares_.begin(), shares_.end() - 1,
                                       [&](const Share& share) { return share.tops.last < top; });
}

bool Base::Uses(const BaseName& name) const {
  return std::ranges::any_of(shares_,
                             [&](const Share& share) { return share.file->name() == name; });
}

const Share& Base::oldest() const {
  return *std::ranges::find(shares_, version_,
                            [](const Share& share) { return share.file->name().version; });
}

const Share* Base::earlier_format() const {
  const auto found = std::ranges::find_if(
      shares_, [](const Share& share) { return share.file->name().is_of_earlier_format(); });
  return found == shares_.end() ? nullptr : &*found;
}

Status Base::ReadIndexes() const {
  for (const Share& share : shares_) TF_TRY(share.file->ReadIndex());
  return {};
}

bool Base::has_unread_indexes() const {
  return !std::ranges::all_of(shares_, &BaseFile::has_blocks, &Share::file);
}

Status Base::FindAny(std::span<const Hash> key_hashes, const BaseFile::Found& found) const {
  for (std::size_t begin = 0, end = 0; begin < key_hashes.size(); begin = end) {
    const Share& share = ShareAt(key_hashes[begin].top());
    for (++end; end < key_hashes.size() && key_hashes[end].top() <= share.tops.last;) ++end;
    TF_TRY(
        share.file->FindAny(key_hashes.subspan(begin, end - begin),
                            [&](std::size_t index, std::string_view key, std::string_view value) {
                              return found(begin + index, key, value);
                            }));
  }
  return {};
}

// The cursor is the number of the slot at which a share starts, and then its file's own cursor.
Result<std::uint64_t> Base::Scrub(std::uint64_t& cursor, std::uint64_t budget_bytes) const {
  for (const Share& share : shares_) {
    const std::uint64_t start = share.tops.first - shares_.front().tops.first;
    if (start < (cursor & ~kSlotMask)) continue;
    std::uint64_t within = start <= cursor ? cursor - start : 0;
    if (within == 0) TF_TRY(share.file->CheckIndex());
    TF_ASSIGN(const std::uint64_t checked_bytes,
              share.file->Scrub(within, budget_bytes, share.tops));
    cursor = start + within;
    if (checked_bytes > 0) return checked_bytes;
  }
  return 0;
}

Result<std::vector<LostRange>> Base::Mend(std::string_view path) const {
  std::vector<LostRange> lost;
  for (const auto& [tops, file] : shares_) {
    if (!path.empty() && path != file->path() && path != file->index_path()) continue;
    Status damage = file->CheckIndex();
    for (std::uint64_t cursor = 0; damage.ok();) {
      const Result<std::uint64_t> checked_bytes = file->Scrub(cursor, kMendStepBytes, tops);
      damage = checked_bytes.status();
      if (damage.ok() && *checked_bytes == 0) break;
    }
    if (damage.ok()) continue;
    if (damage.code() != Code::kCorrupt) return damage;
    TF_ASSIGN(std::vector<TopRange> ranges, file->FindLost(tops));
    // The damage is in no block that is used, and only a copy is rid of it.
    if (ranges.empty()) ranges.push_back({tops.first, tops.first});
    for (const TopRange& range : ranges) lost.push_back({range, file->age().newest});
  }
  return lost;
}

BaseWalk::BaseWalk(std::shared_ptr<const Base> base, TopRange range)
    : base_(std::move(base)), last_(std::min(range.last, base_->shares().back().tops.last)) {
  Enter(range.first);
}

void BaseWalk::Enter(std::uint64_t first) {
  const Share& share = base_->ShareAt(first);
  file_ = share.file.get();
  tops_ = {first, std::min(last_, share.tops.last)};
  blocks_.reset();
}

Result<EntryList> BaseWalk::Next(std::size_t limit_bytes) {
  EntryList inside;
  while (inside.size() == 0) {
    TF_TRY(file_->ReadIndex());
    if (!blocks_) blocks_ = file_->blocks().Covering(tops_.first, tops_.last);
    if (blocks_->begin >= blocks_->end) {
      if (tops_.last == last_) break;
      Enter(tops_.last + 1);
      continue;
    }
    TF_ASSIGN(EntryList read, file_->Read(*blocks_, limit_bytes));
    if (read.size() > 0 && tops_.Contains(read.key_hashes.front().top()) &&
        tops_.Contains(read.key_hashes.back().top())) {
      return read;
    }
    AppendRange(read, tops_, inside);
  }
  return inside;
}

}  // namespace tallyfold::paged
