#include "disk/tracked_file.h"

#include <algorithm>
#include <array>

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "disk/files.h"

namespace tallyfold {
namespace {

bool Happens(double chance, std::mt19937_64& random) {
  return static_cast<double>(random() >> 11) * 0x1p-53 < chance;
}

}  // namespace

bool TrackedFile::durable() const {
  const std::lock_guard lock(mutex_);
  return !durable_size_ && sectors_.empty();
}

Status TrackedFile::Remember(std::uint64_t begin, std::uint64_t end, State state) {
  TF_ASSIGN(const std::uint64_t size, cache_->Size());
  if (!durable_size_) durable_size_ = smallest_size_ = size;
  const std::size_t unit = cache_->sector_bytes();
  const std::uint64_t requested_begin = std::exchange(begin, RoundDown(begin, unit));
  if (state == State::kTruncated) end = std::min(end, size);

  const std::uint64_t stored_end = std::max(begin, RoundUp(std::min(end, *durable_size_), unit));
  const AlignedBuffer stored(stored_end - begin);
  if (stored.size() > 0) TF_TRY(ReadPadded(*cache_, begin, stored.span()));
  for (std::uint64_t offset = begin; offset < end; offset += unit) {
    const auto [entry, fresh] = sectors_.try_emplace(offset, Sector{.state = state});
    if (fresh && offset < stored_end) {
      entry->second.durable_bytes = stored.view().substr(offset - begin, unit);
    }
    const bool wholly_cut = entry->second.state == State::kDropped && offset >= requested_begin;
    if (state == State::kDirty || wholly_cut) entry->second.state = state;
  }
  return {};
}

Status TrackedFile::Write(std::uint64_t offset, std::span<const char> bytes) {
  const std::lock_guard lock(mutex_);
  TF_TRY(Remember(offset, offset + bytes.size(), State::kDirty));
  return cache_->Write(offset, bytes);
}

Status TrackedFile::Truncate(std::uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  TF_TRY(Remember(size_bytes, Fault::kForever, State::kTruncated));
  smallest_size_ = std::min(smallest_size_, size_bytes);
  return cache_->Truncate(size_bytes);
}

Status TrackedFile::Sync() {
  const std::lock_guard lock(mutex_);
  TF_TRY(cache_->Sync());
  std::erase_if(sectors_, [](const auto& entry) { return entry.second.state != State::kDropped; });
  durable_size_.reset();
  return {};
}

void TrackedFile::FailSync(double chance, std::mt19937_64& random) {
  const std::lock_guard lock(mutex_);
  for (auto entry = sectors_.begin(); entry != sectors_.end();) {
    const bool dirty = entry->second.state == State::kDirty;
    if (dirty && Happens(chance, random)) {
      entry = sectors_.erase(entry);
      continue;
    }
    if (dirty) entry->second.state = State::kDropped;
    ++entry;
  }
}

Result<std::uint64_t> TrackedFile::SurvivingSize(Survival survival, std::mt19937_64& random) {
  TF_ASSIGN(const std::uint64_t size, cache_->Size());
  if (!durable_size_ || survival == Survival::kEverything) return size;
  if (survival == Survival::kNothing) return *durable_size_;
  const std::uint64_t floor = smallest_size_;
  const std::uint64_t between =
      size <= floor ? size
                    : floor + RoundDown(random() % (size - floor + 1), cache_->sector_bytes());
  return std::array{size, size, size, *durable_size_, between}[random() % 5];
}

Status TrackedFile::LosePower(Survival survival, std::mt19937_64& random) {
  const std::lock_guard lock(mutex_);
  TF_ASSIGN(const std::uint64_t size, SurvivingSize(survival, random));
  // Whole and nearly whole outcomes must be likely too, however many sectors there are.
  double kept_share = std::array{0.0, 0.5, 0.5, 0.95, 1.0}[random() % 5];
  if (survival != Survival::kSeeded) kept_share = survival == Survival::kEverything ? 1 : 0;

  const AlignedBuffer bytes(cache_->sector_bytes());
  for (const auto& [offset, sector] : sectors_) {
    if (offset >= size) break;
    if (sector.state != State::kDropped && Happens(kept_share, random)) {
      // If the old size is back, so is what the truncation took.
      if (sector.state == State::kDirty || size != durable_size_) continue;
    }
    const bool torn = sector.state == State::kDirty && survival == Survival::kSeeded;
    enum Remains : std::uint8_t { kOldBytes, kZeros, kNoise };
    const auto remains =
        torn ? std::array{kOldBytes, kOldBytes, kZeros, kNoise}[random() % 4] : kOldBytes;
    std::ranges::fill(bytes.span(), 0);
    if (remains == kOldBytes) sector.durable_bytes.copy(bytes.data(), bytes.size());
    if (remains == kNoise) {
      std::ranges::generate(bytes.span(), [&] { return static_cast<char>(random()); });
    }
    TF_TRY(cache_->Write(offset, bytes.span()));
  }
  sectors_.clear();
  durable_size_.reset();
  return cache_->Truncate(size);
}

}  // namespace tallyfold
