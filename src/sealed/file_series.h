#pragma once

// How a catalog holds its files, so that the next one shares nearly all of them.

#include <compare>
#include <cstddef>
#include <cstdint>
#include <iterator>
#include <memory>
#include <ranges>
#include <span>
#include <vector>

#include "sealed/listed_file.h"

namespace tallyfold::sealed {

// The files of one range, kind and shard, oldest first. It never changes, and any thread may call
// it. Dropping the oldest files and adding newer ones copies none of the others.
class FileSeries {
 public:
  std::span<const ListedFile> files() const { return files_; }
  // One for each file. Searching these for an identity reads an eightieth as much.
  std::span<const std::uint32_t> tags() const { return tags_; }
  static std::uint32_t TagOf(const Identity& identity);

  // Both lists ascend. The indexes are of the files that go.
  FileSeries With(std::span<const std::size_t> removed, std::span<const ListedFile> added) const;

 private:
  struct Buffer;

  std::shared_ptr<Buffer> buffer_;
  std::span<const ListedFile> files_;
  std::span<const std::uint32_t> tags_;
};

// Some series of a catalog, end to end. It lasts as long as the catalog does.
class FileList : public std::ranges::view_interface<FileList> {
 public:
  struct Run {
    std::ptrdiff_t start = 0;  // How many files the runs before it have.
    FileSeries series;
  };

  class Iterator {
   public:
    using iterator_category = std::random_access_iterator_tag;
    using value_type = ListedFile;
    using difference_type = std::ptrdiff_t;
    using pointer = const ListedFile*;
    using reference = const ListedFile&;

    Iterator() = default;
    explicit Iterator(const Run* run) : run_(run), index_(run == nullptr ? 0 : run->start) {}

    reference operator*() const { return run_->series.files()[index_ - run_->start]; }
    pointer operator->() const { return &**this; }
    reference operator[](difference_type count) const { return *(*this + count); }

    Iterator& operator+=(difference_type count) {
      if (count == 0) return *this;
      index_ += count;
      while (index_ < run_->start) --run_;
      while (!run_->series.files().empty() && index_ >= run_[1].start) ++run_;
      return *this;
    }
    Iterator& operator-=(difference_type count) { return *this += -count; }
    Iterator& operator++() { return *this += 1; }
    Iterator& operator--() { return *this -= 1; }
    Iterator operator++(int) { return ++*this - 1; }
    Iterator operator--(int) { return --*this + 1; }

    friend Iterator operator+(Iterator at, difference_type count) { return at += count; }
    friend Iterator operator+(difference_type count, Iterator at) { return at += count; }
    friend Iterator operator-(Iterator at, difference_type count) { return at -= count; }
    friend difference_type operator-(Iterator a, Iterator b) { return a.index_ - b.index_; }
    friend bool operator==(Iterator a, Iterator b) { return a.index_ == b.index_; }
    friend auto operator<=>(Iterator a, Iterator b) { return a.index_ <=> b.index_; }

   private:
    const Run* run_ = nullptr;
    difference_type index_ = 0;
  };

  FileList() = default;
  // None is empty. Others may follow them, and then an empty one must.
  explicit FileList(std::span<const Run> runs) : runs_(runs) {}

  Iterator begin() const { return Iterator(runs_.data()); }
  Iterator end() const { return Iterator(runs_.data() + runs_.size()); }
  std::size_t size() const { return end() - begin(); }
  std::span<const Run> runs() const { return runs_; }

 private:
  std::span<const Run> runs_;
};

}  // namespace tallyfold::sealed

template <>
inline constexpr bool std::ranges::enable_borrowed_range<tallyfold::sealed::FileList> = true;
