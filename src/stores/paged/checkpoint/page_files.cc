#include "stores/paged/checkpoint/page_files.h"

#include <algorithm>
#include <string>
#include <utility>

#include "base/check.h"

namespace tallyfold::paged {
namespace {

constexpr std::size_t kWriteBytes = 1 << 20;
constexpr std::size_t kPagesPerRead = 64;
// Files grow with the state, so that their number stays about the same.
constexpr std::uint64_t kFilesPerLiveSet = 8;
constexpr std::uint64_t kLeastFileBytes = 128 << 10;
constexpr std::uint64_t kLargestFileBytes = std::uint64_t{8} << 30;
// One checkpoint fills a file this far before it pays for the syncs of starting another.
constexpr std::uint64_t kUnbrokenBytes = 32 << 20;
// Cleaning starts past either of these. More dead space makes it cheaper.
constexpr double kSpacePerLiveByte = 2.5;
constexpr std::size_t kManyFiles = 40;

// Orders pages so that few of them cross a boundary of 4 KiB. A disk gives a fifth fewer reads of
// those. Each gap takes the largest of the next few pages that fits it.
class PageOrder {
 public:
  explicit PageOrder(std::span<const PageFiles::Page> pages) : pages_(pages) {}

  bool done() const { return next_ == pages_.size() && waiting_.empty(); }

  // Returns the page to append to `bytes`, which it pads if only a small gap is left.
  std::size_t TakeNext(std::string& bytes) {
    while (next_ < pages_.size() && waiting_.size() < kMostWaiting) waiting_.push_back(next_++);
    const std::size_t gap = kPageBytes - bytes.size() % kPageBytes;
    // A new sector starts with the page that has waited longest, so none strays far from its turn.
    auto best = waiting_.end();
    for (auto one = waiting_.begin(); gap < kPageBytes && one != waiting_.end(); ++one) {
      if (LengthOf(*one) > gap) continue;
      if (best == waiting_.end() || LengthOf(*one) > LengthOf(*best)) best = one;
    }
    if (best == waiting_.end()) {
      best = waiting_.begin();
      if (gap <= kLargestPaddingBytes) bytes.append(gap, '\0');
    }
    const std::size_t index = *best;
    waiting_.erase(best);
    return index;
  }

 private:
  static constexpr std::size_t kMostWaiting = 24;
  static constexpr std::size_t kLargestPaddingBytes = kPageBytes / 4;

  std::size_t LengthOf(std::size_t index) const {
    return pages_[index].body.size() + FileFamily::kSealBytes;
  }

  const std::span<const PageFiles::Page> pages_;
  std::size_t next_ = 0;
  std::vector<std::size_t> waiting_;
};

}  // namespace

PageFiles::PageFiles(FileFamily family, const Tuning& tuning)
    : family_(std::move(family)),
      least_file_bytes_(std::min(kLeastFileBytes, tuning.segment_bytes)) {}

Status PageFiles::Open() {
  TF_CHECK(files_.empty());
  TF_ASSIGN(const std::vector<std::uint64_t> numbers, family_.List());
  for (const std::uint64_t number : numbers) {
    if (number >= FileSet().size()) continue;
    TF_ASSIGN(std::shared_ptr<File> file,
              family_.disk().Open(family_.PathOf(number), OpenMode::kRead));
    TF_ASSIGN(const std::uint64_t size_bytes, file->Size());
    total_bytes_ += size_bytes;
    files_[number] = {std::move(file), size_bytes};
  }
  PublishTable();
  return {};
}

Status PageFiles::RemoveAll() {
  files_.clear();
  PublishTable();
  total_bytes_ = live_bytes_ = 0;
  current_ = nullptr;
  bytes_unsynced_ = names_unsynced_ = false;
  return family_.RemoveAll();
}

PageHandle PageFiles::Hold(NodeId node, PageAddress address) const {
  const std::lock_guard lock(mutex_);
  return {node, address, table_.at(address.file())};
}

bool PageFiles::Has(const PageHandle& page) const {
  const std::lock_guard lock(mutex_);
  return page.address.file() < table_.size() && table_[page.address.file()] == page.file;
}

bool PageFiles::IsInNewFile(PageAddress address) const {
  const std::lock_guard lock(mutex_);
  return started_[address.file()];
}

FileSet PageFiles::Numbers() const {
  FileSet numbers;
  const std::lock_guard lock(mutex_);
  for (std::size_t number = 0; number < table_.size(); ++number)
    numbers[number] = table_[number] != nullptr;
  return numbers;
}

void PageFiles::PublishTable() {
  // The old one may close a file, so it goes after the lock is released.
  std::vector<std::shared_ptr<File>> table(files_.empty() ? 0 : files_.rbegin()->first + 1);
  for (const auto& [number, held] : files_) table[number] = held.file;
  const std::lock_guard lock(mutex_);
  table_.swap(table);
}

Result<std::string_view> PageFiles::Unseal(const PageHandle& page, std::string_view bytes) const {
  return family_.Unseal(bytes, page.node, page.file->path(), page.address.offset());
}

Status PageFiles::ReadBack(std::vector<PageHandle> pages) const {
  std::map<std::size_t, std::shared_ptr<File>> opened;
  for (std::span rest(pages); !rest.empty();) {
    const std::span lot = rest.first(std::min(rest.size(), kPagesPerRead));
    rest = rest.subspan(lot.size());
    std::vector<Extent> extents;
    for (PageHandle& page : lot) {
      std::shared_ptr<File>& file = opened[page.address.file()];
      if (file == nullptr) {
        TF_ASSIGN(file, family_.disk().Open(family_.PathOf(page.address.file()), OpenMode::kRead));
      }
      page.file = file;
      extents.push_back(page.extent());
    }
    TF_ASSIGN(const AlignedBuffer buffer, ReadExtents(family_.disk(), extents, 0));
    for (std::size_t i = 0; i < lot.size(); ++i) TF_TRY(Unseal(lot[i], extents[i].bytes).status());
  }
  return {};
}

Status PageFiles::Count(std::size_t number, std::uint64_t live_bytes,
                        std::uint64_t least_size_bytes) {
  const auto found = files_.find(number);
  if (found == files_.end() || live_bytes < FileFamily::kSealBytes ||
      least_size_bytes > found->second.size_bytes) {
    return Error(Code::kCorrupt, "{} is missing or short", family_.PathOf(number))
        .At({.file = family_.PathOf(number)});
  }
  found->second.live_bytes += live_bytes;
  live_bytes_ += live_bytes;
  return {};
}

Status PageFiles::Count(PageAddress address) {
  return Count(address.file(), address.length(), address.offset() + address.length());
}

void PageFiles::PutCounts(std::span<const PageAddress> freed, std::string& out) const {
  std::map<std::size_t, std::uint64_t> live;
  for (const auto& [number, held] : files_) live[number] = held.live_bytes;
  for (const PageAddress address : freed) live.at(address.file()) -= address.length();
  std::erase_if(live, [](const auto& file) { return file.second == 0; });
  PutVarint(out, live.size());
  for (const auto& [number, live_bytes] : live) {
    PutVarint(out, number);
    PutVarint(out, live_bytes);
    PutVarint(out, files_.at(number).size_bytes);
  }
}

Status PageFiles::ReadCounts(Reader& reader) {
  for (std::size_t left = reader.ReadCount(3); left > 0; --left) {
    const std::uint64_t number = reader.ReadVarint();
    const std::uint64_t live_bytes = reader.ReadVarint();
    TF_TRY(Count(number, live_bytes, reader.ReadVarint()));
  }
  return reader.Finish("a checkpoint's files of pages");
}

void PageFiles::Free(PageAddress address) {
  files_.at(address.file()).live_bytes -= address.length();
  live_bytes_ -= address.length();
}

std::uint64_t PageFiles::FileTargetBytes() const {
  return std::clamp(live_bytes() / kFilesPerLiveSet, least_file_bytes_, kLargestFileBytes);
}

Status PageFiles::StartFile() {
  if (bytes_unsynced_) TF_TRY(current_->file->Sync());
  bytes_unsynced_ = false;
  std::size_t number = 0;
  while (files_.contains(number)) ++number;
  if (number >= FileSet().size()) {
    return Error(Code::kDiskFull, "{} is one file of pages too many", family_.PathOf(number));
  }
  TF_ASSIGN(std::shared_ptr<File> file,
            family_.disk().Open(family_.PathOf(number), OpenMode::kCreate));
  names_unsynced_ = true;
  current_number_ = number;
  current_ = &(files_[number] = {std::move(file)});
  PublishTable();
  lately_started_.set(number);
  const std::lock_guard lock(mutex_);
  started_.set(number);
  return {};
}

Result<std::vector<PageAddress>> PageFiles::Write(std::span<const Page> pages) {
  std::vector<PageAddress> addresses(pages.size());
  PageOrder order(pages);
  std::string bytes;
  while (!order.done()) {
    const std::uint64_t full = std::max(FileTargetBytes(), bytes_unsynced_ ? kUnbrokenBytes : 0);
    if (current_ == nullptr || current_->size_bytes >= full) TF_TRY(StartFile());
    bytes.clear();
    std::size_t live_bytes = 0;
    while (!order.done() && bytes.size() < kWriteBytes) {
      const std::size_t index = order.TakeNext(bytes);
      const Page& page = pages[index];
      const std::size_t begin = bytes.size();
      bytes.append(page.body);
      family_.Seal(bytes, begin, page.node);
      const std::size_t length = bytes.size() - begin;
      TF_CHECK(length >> PageAddress::kLengthBits == 0);
      addresses[index] =
          PageAddress::Of(current_number_, current_->size_bytes + begin, page.packed, length);
      live_bytes += length;
    }
    bytes_unsynced_ = true;
    TF_TRY(WritePadded(*current_->file, current_->size_bytes, bytes));
    current_->size_bytes += RoundUp(bytes.size(), kPageBytes);
    total_bytes_ += RoundUp(bytes.size(), kPageBytes);
    current_->live_bytes += live_bytes;
    live_bytes_ += live_bytes;
  }
  return addresses;
}

Status PageFiles::Sync() {
  if (std::exchange(bytes_unsynced_, false)) TF_TRY(current_->file->Sync());
  return std::exchange(names_unsynced_, false) ? family_.SyncNames() : Status();
}

FileSet PageFiles::EndPeriod() {
  period_start_ = current_ == nullptr
                      ? PageAddress{UINT64_MAX}
                      : PageAddress::Of(current_number_, current_->size_bytes, false, 0);
  return std::exchange(lately_started_, {});
}

FileSet PageFiles::ChooseForCleaning(std::uint64_t budget_bytes) const {
  std::vector<std::pair<double, std::size_t>> by_fullness;
  for (const auto& [number, held] : files_) {
    if (&held == current_) continue;
    // A short file counts as a full-sized one with dead space, so that short ones get merged.
    const std::uint64_t size_bytes = std::max(held.size_bytes, FileTargetBytes() / 4);
    by_fullness.emplace_back(static_cast<double>(held.live_bytes) / size_bytes, number);
  }
  std::ranges::sort(by_fullness);

  const double allowed_bytes = live_bytes_ * kSpacePerLiveByte + 2 * least_file_bytes_;
  const std::size_t allowed_files = kManyFiles + allowed_bytes / kLargestFileBytes;
  FileSet chosen;
  std::uint64_t remaining_bytes = total_bytes_;
  std::uint64_t moved_bytes = 0;
  for (const auto& [fullness, number] : by_fullness) {
    const bool enough =
        remaining_bytes <= allowed_bytes && files_.size() - chosen.count() <= allowed_files;
    if (enough || moved_bytes >= budget_bytes) break;
    const Held& held = files_.at(number);
    chosen.set(number);
    remaining_bytes -= held.size_bytes - held.live_bytes;
    moved_bytes += held.live_bytes;
  }
  return chosen;
}

std::vector<std::size_t> PageFiles::Unused() const {
  std::vector<std::size_t> unused;
  for (const auto& [number, held] : files_) {
    if (held.live_bytes == 0 && &held != current_) unused.push_back(number);
  }
  return unused;
}

Status PageFiles::RemoveUnused() {
  // The next write would leave it too, but an idle shard makes none.
  if (current_ != nullptr && !bytes_unsynced_ && current_->size_bytes >= FileTargetBytes()) {
    current_ = nullptr;
  }
  // The names need no sync: a file that comes back holds no live page, and goes again.
  for (const std::size_t number : Unused()) {
    TF_TRY(family_.disk().Remove(family_.PathOf(number)));
    total_bytes_ -= files_.extract(number).mapped().size_bytes;
    PublishTable();
  }
  return {};
}

}  // namespace tallyfold::paged
