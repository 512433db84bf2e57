#include "sealed/file_series.h"

#include <algorithm>
#include <mutex>

namespace tallyfold::sealed {

// It only grows, and never beyond the room that it starts with, so no file ever moves.
struct FileSeries::Buffer {
  void Add(const ListedFile& file) {
    files.push_back(file);
    tags.push_back(TagOf(file.identity));
  }

  std::mutex mutex;  // Guards the ends of both.
  std::vector<ListedFile> files;
  std::vector<std::uint32_t> tags;
};

std::uint32_t FileSeries::TagOf(const Identity& identity) {
  return static_cast<std::uint32_t>(identity.high ^ identity.low);
}

FileSeries FileSeries::With(std::span<const std::size_t> removed,
                            std::span<const ListedFile> added) const {
  const auto first_of = [](const ListedFile& file) { return file.description.first; };
  const std::size_t count = files_.size() - removed.size() + added.size();
  FileSeries next;
  const auto take_last = [&](const std::shared_ptr<Buffer>& buffer) {
    next.buffer_ = buffer;
    next.files_ = std::span(buffer->files).last(count);
    next.tags_ = std::span(buffer->tags).last(count);
  };

  const bool drops_oldest = removed.empty() || removed.back() + 1 == removed.size();
  if (drops_oldest && removed.size() < files_.size() &&
      (added.empty() || first_of(added.front()) > first_of(files_.back()))) {
    const std::lock_guard lock(buffer_->mutex);
    const std::vector<ListedFile>& held = buffer_->files;
    // Another successor of this series may have taken the room after it.
    if (&held.back() == &files_.back() && held.capacity() - held.size() >= added.size() &&
        held.size() <= 2 * count) {
      for (const ListedFile& file : added) buffer_->Add(file);
      take_last(buffer_);
      return next;
    }
  }

  const auto buffer = std::make_shared<Buffer>();
  buffer->files.reserve(count + count / 8);
  buffer->tags.reserve(buffer->files.capacity());
  for (std::size_t index = 0; index < files_.size(); ++index) {
    if (!removed.empty() && removed.front() == index) {
      removed = removed.subspan(1);
      continue;
    }
    for (; !added.empty() && first_of(added.front()) < first_of(files_[index]);
         added = added.subspan(1)) {
      buffer->Add(added.front());
    }
    buffer->Add(files_[index]);
  }
  for (const ListedFile& file : added) buffer->Add(file);
  take_last(buffer);
  return next;
}

}  // namespace tallyfold::sealed
