#include "stores/paged/checkpoint/hot_files.h"

#include <memory>
#include <vector>

#include "base/check.h"
#include "base/coding.h"

namespace tallyfold::paged {

void HotFiles::Keep(const Stored& file) {
  files_.push_back(file);
  disk_bytes_ += file.size_bytes;
}

Status HotFiles::RemoveLeftovers() {
  TF_TRY(
      family_.RemoveIf([&](std::uint64_t number) { return !newest_ || number > newest_->number; }));
  TF_ASSIGN(const std::vector<std::uint64_t> numbers, family_.List());
  files_.clear();
  disk_bytes_ = 0;
  for (const std::uint64_t number : numbers) {
    const Result<std::uint64_t> size_bytes = family_.SizeOf(number);
    Keep({number, size_bytes.ok() ? *size_bytes : 0});
  }
  return {};
}

Status HotFiles::Write(const Checkpoint& checkpoint, const FileSet& started,
                       std::string_view buckets) {
  if (!newest_) TF_TRY(GiveUp());
  std::string contents;
  PutFixed64(contents, checkpoint.checksum);
  PutFixed64(contents, newest_ ? newest_->checksum : 0);
  PutVarint(contents, started.count());
  for (std::size_t file = 0; file < started.size(); ++file) {
    if (started[file]) PutVarint(contents, file);
  }
  contents.reserve(contents.size() + buckets.size() + FileFamily::kSealBytes);
  contents.append(buckets);
  Keep({checkpoint.number, contents.size()});
  newest_ = checkpoint;
  const Status written = family_.Overwrite(checkpoint.number, std::move(contents));
  return written.code() == Code::kDiskFull ? GiveUp() : written;
}

// The names need no sync: a file that comes back goes again.
Status HotFiles::RemoveBefore(std::uint64_t number) {
  for (; !files_.empty() && files_.front().number < number; files_.pop_front()) {
    const Status removed = family_.disk().Remove(family_.PathOf(files_.front().number));
    if (removed.code() != Code::kNotFound) TF_TRY(removed);
    disk_bytes_ -= files_.front().size_bytes;
  }
  return {};
}

Status HotFiles::GiveUp() {
  newest_.reset();
  return RemoveBefore(UINT64_MAX);
}

void HotFiles::Scan(const Visitor& visit) const {
  FileSet renewed;
  for (std::optional<Checkpoint> next = restored_; next;) {
    const Result<std::string> contents = family_.ReadWhole(next->number);
    if (!contents.ok()) return;
    Reader reader(*contents);
    if (reader.ReadFixed64() != next->checksum) return;
    next = {next->number - 1, reader.ReadFixed64()};
    FileSet started;
    for (std::size_t left = reader.ReadCount(); left > 0; --left) {
      started.set(reader.ReadVarint() % started.size());
    }
    if (!reader.ok() || !visit(reader.rest(), renewed) || next->checksum == 0) return;
    renewed |= started;
  }
}

}  // namespace tallyfold::paged
