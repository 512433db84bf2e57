#include "disk/quota_meter.h"

#include <algorithm>

#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"

namespace tallyfold {
namespace {

constexpr std::uint64_t kUnlimited = Fault::kForever;

std::uint64_t Room(const std::optional<std::uint64_t>& limit, std::uint64_t used) {
  return limit ? *limit - std::min(*limit, used) : kUnlimited;
}

Status AddUsage(Disk& disk, const std::string& path, Quota& usage) {
  const auto names = disk.List(path);
  if (names.status().code() == Code::kNotFound) return {};
  ++*usage.inodes;
  if (names.ok()) {
    for (const std::string& name : *names) TF_TRY(AddUsage(disk, JoinPath(path, name), usage));
    return {};
  }
  TF_ASSIGN(const std::unique_ptr<File> file, disk.Open(path, OpenMode::kRead));
  TF_ASSIGN(const std::uint64_t size, ChargedBytes(*file));
  *usage.bytes += size;
  return {};
}

}  // namespace

Result<std::uint64_t> ChargedBytes(File& file) {
  TF_ASSIGN(const std::uint64_t size, file.Size());
  if (!file.path().ends_with(".log")) return size;
  TF_ASSIGN(const std::uint64_t owned_bytes, file.OwnedBytes());
  return std::min(size, owned_bytes);
}

QuotaMeter::QuotaMeter(Disk& base, std::string root, std::string saved_path)
    : base_(base), root_(std::move(root)), saved_path_(std::move(saved_path)) {
  if (saved_path_.empty()) return;
  const Result<std::string> saved = ReadCheckedFile(base_, saved_path_);
  if (!saved.ok()) return;
  Reader reader(*saved);
  for (auto* limit : {&quota_.bytes, &quota_.inodes}) {
    if (const std::uint64_t value = reader.ReadFixed64(); value != kUnlimited) *limit = value;
  }
  if (!reader.ok() || !Recount().ok()) quota_ = {};
}

Result<Quota> QuotaMeter::Measure() const {
  Quota usage{.bytes = 0, .inodes = 0};
  TF_TRY(AddUsage(base_, root_, usage));
  return usage;
}

Status QuotaMeter::Recount() {
  const std::lock_guard lock(mutex_);
  if (!quota_.bytes && !quota_.inodes) return {};
  TF_ASSIGN(const Quota usage, Measure());
  used_bytes_ = *usage.bytes;
  used_inodes_ = *usage.inodes;
  return {};
}

Status QuotaMeter::Set(const Quota& quota) {
  if (!saved_path_.empty()) {
    std::string saved;
    PutFixed64(saved, quota.bytes.value_or(kUnlimited));
    PutFixed64(saved, quota.inodes.value_or(kUnlimited));
    TF_TRY(WriteCheckedFile(base_, saved_path_, saved));
  }
  {
    const std::lock_guard lock(mutex_);
    quota_ = quota;
  }
  return Recount();
}

std::uint64_t QuotaMeter::TakeBytes(std::uint64_t wanted) {
  const std::lock_guard lock(mutex_);
  const std::uint64_t granted = std::min(wanted, Room(quota_.bytes, used_bytes_));
  used_bytes_ += granted;
  return granted;
}

bool QuotaMeter::TakeInode() {
  const std::lock_guard lock(mutex_);
  if (Room(quota_.inodes, used_inodes_) == 0) return false;
  ++used_inodes_;
  return true;
}

void QuotaMeter::GiveBack(std::uint64_t bytes, std::uint64_t inodes) {
  const std::lock_guard lock(mutex_);
  used_bytes_ -= std::min(used_bytes_, bytes);
  used_inodes_ -= std::min(used_inodes_, inodes);
}

std::uint64_t QuotaMeter::free_bytes() const {
  const std::lock_guard lock(mutex_);
  return Room(quota_.bytes, used_bytes_);
}

}  // namespace tallyfold
