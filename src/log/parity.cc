#include "log/parity.h"

#include <algorithm>
#include <cstring>
#include <memory>
#include <utility>

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "log/segments.h"

namespace tallyfold::logs {
namespace {

// A stripe ends at this share of all that is covered, so their number grows only with the logarithm
// of the log's size.
constexpr std::uint64_t kStripesPerLog = 8;
constexpr std::uint64_t kLeastStripeSectors = (8 << 20) / kSectorBytes;
constexpr std::size_t kMostStripes = 128;
constexpr std::size_t kMostRebuilt = 4 * Parity::kWidth;
constexpr std::size_t kRowsPerRead = 256;
constexpr std::uint64_t kSectorsPerRead = 512;

void Fold(const char* __restrict sector, char* __restrict sum) {
  for (std::size_t i = 0; i < kSectorBytes; ++i) sum[i] = static_cast<char>(sum[i] ^ sector[i]);
}

char* ColumnOf(std::vector<char>& columns, std::uint64_t sector) {
  return columns.data() + sector % Parity::kWidth * kSectorBytes;
}

}  // namespace

Parity::Stripes::iterator Parity::StripeOf(std::uint64_t sector) {
  const auto after = stripes_.upper_bound(sector);
  if (after == stripes_.begin() || std::prev(after)->second.end <= sector) return stripes_.end();
  return std::prev(after);
}

std::uint64_t Parity::LongestStripe() const {
  const std::uint64_t span = stripes_.rbegin()->second.end - stripes_.begin()->first;
  return std::max(kLeastStripeSectors, span / kStripesPerLog);
}

void Parity::Add(std::uint64_t first, std::span<const char> bytes) {
  const std::uint64_t end = first + bytes.size() / kSectorBytes;
  const std::lock_guard lock(mutex_);
  for (std::uint64_t next = std::max(first, begin_); next < end;) {
    if (const auto covering = StripeOf(next); covering != stripes_.end()) {
      next = covering->second.end;
      continue;
    }
    auto stripe = next == 0 ? stripes_.end() : StripeOf(next - 1);
    const bool has_room = stripes_.size() < kMostStripes;
    if (stripe == stripes_.end() || (has_room && next - stripe->first >= LongestStripe())) {
      if (!has_room) return;
      stripe = stripes_.emplace(next, Stripe()).first;
    }
    const auto following = std::next(stripe);
    const std::uint64_t stop = following == stripes_.end() ? end : std::min(end, following->first);
    for (; next < stop; ++next) {
      Fold(bytes.data() + (next - first) * kSectorBytes, ColumnOf(stripe->second.columns, next));
    }
    stripe->second.end = stop;
  }
}

void Parity::Clear() {
  const std::lock_guard lock(mutex_);
  stripes_.clear();
  rebuilt_.clear();
  begin_ = 0;
}

Status Parity::FoldRun(std::uint64_t first, std::uint64_t end, std::vector<char>& columns) {
  const std::uint64_t unit = segments_.unit_sectors();
  const AlignedBuffer buffer(kSectorsPerRead * kSectorBytes);
  for (std::uint64_t start = RoundDown(first, unit); start < end; start += kSectorsPerRead) {
    const std::uint64_t count = std::min(kSectorsPerRead, RoundUp(end, unit) - start);
    TF_TRY(segments_.Read(start, buffer.span().first(count * kSectorBytes)));
    for (auto number = std::max(first, start); number < std::min(end, start + count); ++number) {
      char* const bytes = buffer.data() + (number - start) * kSectorBytes;
      // Where this fails, the column is spoiled and the others still serve.
      if (!segments_.format().DecodeSector(number, bytes)) Rebuild(number, bytes);
      Fold(bytes, ColumnOf(columns, number));
    }
  }
  return {};
}

void Parity::DropBelow(std::uint64_t sector) {
  std::unique_lock lock(mutex_);
  if (sector <= begin_) return;
  begin_ = sector;
  if (const auto cut = StripeOf(sector); cut != stripes_.end() && cut->first < sector) {
    const std::uint64_t first = cut->first;
    lock.unlock();
    Stripe dropped;
    const bool is_read = FoldRun(first, sector, dropped.columns).ok();
    lock.lock();
    if (auto kept = stripes_.extract(first); kept && is_read) {
      for (std::uint64_t column = 0; column < kWidth; ++column) {
        Fold(ColumnOf(dropped.columns, column), ColumnOf(kept.mapped().columns, column));
      }
      kept.key() = sector;
      kept.mapped().lost.reset();
      stripes_.insert(std::move(kept));
    }
  }
  stripes_.erase(stripes_.begin(), stripes_.lower_bound(sector));
  rebuilt_.erase(rebuilt_.begin(), rebuilt_.lower_bound(sector));
}

Status Parity::FoldColumn(std::uint64_t sector, std::uint64_t first, std::uint64_t end,
                          SectorBytes& sum) {
  const std::uint64_t unit = segments_.unit_sectors();
  const std::size_t unit_bytes = unit * kSectorBytes;
  const AlignedBuffer buffer(kRowsPerRead * unit_bytes);
  for (std::uint64_t row = first + (sector - first) % kWidth; row < end;) {
    std::vector<std::shared_ptr<File>> files;
    std::vector<ReadRequest> reads;
    for (; row < end && reads.size() < kRowsPerRead; row += kWidth) {
      if (row == sector) continue;
      TF_ASSIGN(files.emplace_back(), segments_.OpenForReading(segments_.IndexOf(row)));
      reads.push_back({files.back().get(), segments_.OffsetOf(RoundDown(row, unit)),
                       buffer.span().subspan(reads.size() * unit_bytes, unit_bytes)});
    }
    if (!reads.empty()) TF_TRY(segments_.disk().ReadMany(reads));
    for (std::size_t i = 0; i < reads.size(); ++i) {
      Fold(buffer.data() + i * unit_bytes + sector % unit * kSectorBytes, sum.data());
    }
  }
  return {};
}

bool Parity::Rebuild(std::uint64_t sector, char* bytes) {
  std::unique_lock lock(mutex_);
  while (true) {
    if (const auto known = rebuilt_.find(sector); known != rebuilt_.end()) {
      std::ranges::copy(known->second, bytes);
      return true;
    }
    auto stripe = StripeOf(sector);
    if (stripe == stripes_.end() || stripe->second.lost[sector % kWidth]) return false;
    const std::uint64_t first = stripe->first;
    const std::uint64_t end = stripe->second.end;
    SectorBytes sum;
    std::memcpy(sum.data(), ColumnOf(stripe->second.columns, sector), kSectorBytes);
    lock.unlock();
    const bool is_read = FoldColumn(sector, first, end, sum).ok();
    lock.lock();
    if (is_read && segments_.format().DecodeSector(sector, sum.data())) {
      if (rebuilt_.size() == kMostRebuilt) rebuilt_.erase(std::prev(rebuilt_.end()));
      rebuilt_.emplace(sector, sum);
      continue;
    }
    // The start of the stripe may have been dropped meanwhile.
    stripe = stripes_.find(first);
    if (stripe == stripes_.end()) continue;
    if (is_read) stripe->second.lost.set(sector % kWidth);
    return false;
  }
}

std::optional<std::uint64_t> Parity::NextRebuilt(std::uint64_t sector) const {
  const std::lock_guard lock(mutex_);
  const auto found = rebuilt_.lower_bound(sector);
  return found == rebuilt_.end() ? std::nullopt : std::optional(found->first);
}

void Parity::OnWrittenBack(std::uint64_t first, std::uint64_t end) {
  const std::lock_guard lock(mutex_);
  rebuilt_.erase(rebuilt_.lower_bound(first), rebuilt_.lower_bound(end));
}

}  // namespace tallyfold::logs
