#pragma once

// A shard's pages. A page is a bucket's body, packed, and a checksum: a few hundred bytes for
// accounts. Pages lie end to end and are only ever appended, so a checkpoint is a few large writes.
// Space comes back when a whole file holds no page that the durable checkpoint names.

#include <atomic>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/coding.h"
#include "stores/paged/format/files.h"
#include "tallyfold/tuning.h"

namespace tallyfold::paged {

using NodeId = std::uint32_t;

// A file's number, an offset, whether the page is packed, and its length, in one word. Zero is
// no page.
struct PageAddress {
  static constexpr int kFileBits = 10;
  static constexpr int kOffsetBits = 34;
  static constexpr int kLengthBits = 19;
  static constexpr int kOffsetShift = kLengthBits + 1;

  std::uint64_t word = 0;

  static PageAddress Of(std::uint64_t file, std::uint64_t offset, bool packed,
                        std::uint64_t length) {
    return {(file << kOffsetBits | offset) << kOffsetShift | std::uint64_t{packed} << kLengthBits |
            length};
  }
  std::size_t file() const { return word >> (kOffsetBits + kOffsetShift); }
  std::uint64_t offset() const {
    return (word >> kOffsetShift) % (std::uint64_t{1} << kOffsetBits);
  }
  bool packed() const { return (word >> kLengthBits) % 2 == 1; }
  std::size_t length() const { return word % (1 << kLengthBits); }

  friend auto operator<=>(const PageAddress&, const PageAddress&) = default;
};

using FileSet = std::bitset<1 << PageAddress::kFileBits>;

// A page that stays readable for as long as this is held, even once its file has been removed.
struct PageHandle {
  NodeId node = 0;
  PageAddress address;
  std::shared_ptr<File> file;

  // A disk gives a fifth more reads of a whole 4 KiB than of a part, and every write is padded to
  // it.
  Extent extent() const { return {file.get(), address.offset(), address.length(), kPageBytes}; }
};

// Any thread may call the const methods up to live_bytes. One at a time may call the rest.
class PageFiles {
 public:
  PageFiles(FileFamily family, const Tuning& tuning);

  // Opens the files that exist. None of them is written to again.
  Status Open();
  Status RemoveAll();
  const FileFamily& family() const { return family_; }
  bool Holds(std::string_view path) const { return family_.Holds(path); }

  // The address must have been counted or written, and not freed.
  PageHandle Hold(NodeId node, PageAddress address) const;
  // Whether the page's file still has its number.
  bool Has(const PageHandle& page) const;
  // Whether a file with the number of this page's has been started since Open.
  bool IsInNewFile(PageAddress address) const;
  FileSet Numbers() const;
  // What the page holds, if its checksum is right.
  Result<std::string_view> Unseal(const PageHandle& page, std::string_view bytes) const;
  // Opens the pages' files by name, since they need not be live, and checks their checksums.
  Status ReadBack(std::vector<PageHandle> pages) const;
  std::uint64_t total_bytes() const { return total_bytes_; }
  std::uint64_t live_bytes() const { return live_bytes_; }

  // Counts a page that the checkpoint names. kCorrupt if no file holds it.
  Status Count(PageAddress address);
  void Free(PageAddress address);
  // Appends how much of each file is live once these pages are freed.
  void PutCounts(std::span<const PageAddress> freed, std::string& out) const;
  // Takes that in place of counting each page. kCorrupt if a file is missing or short.
  Status ReadCounts(Reader& reader);

  struct Page {
    NodeId node;
    std::string_view body;
    bool packed = false;  // Whether the body is as PackBody gave it.
  };
  // The pages can be read on return, and are durable after Sync.
  Result<std::vector<PageAddress>> Write(std::span<const Page> pages);
  Status Sync();
  // Begins a new period, and returns the files that were started in the last.
  FileSet EndPeriod();
  bool IsOfThisPeriod(PageAddress address) const {
    return lately_started_[address.file()] ||
           (address.file() == period_start_.file() && address.offset() >= period_start_.offset());
  }

  // The emptiest files, whose pages should be written again so that their space comes back. Stops
  // once they hold `budget_bytes` of live pages.
  FileSet ChooseForCleaning(std::uint64_t budget_bytes) const;
  // The files that hold no live page.
  std::vector<std::size_t> Unused() const;
  // Call only when the durable checkpoint names no page that has been freed.
  Status RemoveUnused();

 private:
  struct Held {
    std::shared_ptr<File> file;
    std::uint64_t size_bytes = 0;
    std::uint64_t live_bytes = 0;
  };

  Status Count(std::size_t number, std::uint64_t live_bytes, std::uint64_t least_size_bytes);
  std::uint64_t FileTargetBytes() const;
  Status StartFile();
  // After the keys of files_ have changed.
  void PublishTable();

  const FileFamily family_;
  const std::uint64_t least_file_bytes_;
  mutable std::mutex mutex_;
  std::vector<std::shared_ptr<File>> table_;  // Guarded by mutex_. The files by number.
  FileSet started_;                           // Guarded by mutex_.
  FileSet lately_started_;
  // Where the next page would have gone, or else past all that there can be.
  PageAddress period_start_{UINT64_MAX};
  std::map<std::size_t, Held> files_;
  std::atomic<std::uint64_t> total_bytes_ = 0;
  std::atomic<std::uint64_t> live_bytes_ = 0;
  Held* current_ = nullptr;  // The file that is being appended to.
  std::size_t current_number_ = 0;
  bool bytes_unsynced_ = false;
  bool names_unsynced_ = false;
};

}  // namespace tallyfold::paged
