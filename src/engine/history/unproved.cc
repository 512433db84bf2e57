#include "engine/history/unproved.h"

#include <algorithm>
#include <charconv>

#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"
#include "engine/history/range_starts.h"

namespace tallyfold {
namespace {

constexpr std::string_view kPrefix = "unproved-";
constexpr std::string_view kSuffix = ".records";
constexpr std::size_t kFileBytes = 4 << 20;

}  // namespace

std::optional<VersionSpan> VersionsOfUnprovedFile(std::string_view name) {
  if (!name.starts_with(kPrefix) || !WithoutDraftSuffix(name).ends_with(kSuffix))
    return std::nullopt;
  name.remove_prefix(kPrefix.size());
  VersionSpan span;
  for (Version* const version : {&span.first, &span.last}) {
    std::uint64_t number = 0;
    const auto [end, error] = std::from_chars(name.data(), name.data() + name.size(), number);
    if (error != std::errc() || *end != '-') return std::nullopt;
    *version = Version{number};
    name.remove_prefix(end + 1 - name.data());
  }
  return span;
}

Status KeepUnproved(const Site& site, std::string_view store, const Log& log, VersionSpan versions,
                    const std::function<bool(Version)>& is_sealed) {
  std::string bytes;
  VersionSpan taken;
  // Version numbers may be used again, so the contents are in the name too.
  const auto write = [&] {
    const std::string path = JoinPath(
        site.options.directory, fmt::format("{}{}-{}-{}-{:016x}{}", kPrefix, Number(taken.first),
                                            Number(taken.last), store, Checksum(bytes), kSuffix));
    site.runtime.Log(Severity::kWarning, "keeping records that cannot be proved in " + path);
    Status written = WriteCheckedFile(site.disk, path, std::exchange(bytes, {}));
    if (written.code() == Code::kDiskFull) std::ignore = RemoveFile(site.disk, DraftOf(path));
    return written;
  };
  for (Version version = versions.first; version <= versions.last; version = Next(version)) {
    if (version == Version{0} || is_sealed(version)) continue;
    if (site.options.should_stop && site.options.should_stop())
      return Error(Code::kCancelled, "copying the logs was stopped");
    const Result<Frame> frame = log.ReadVersion(version);
    if (IsLostForGood(frame.status())) continue;
    TF_TRY(frame.status());
    taken = {bytes.empty() ? version : taken.first, version};
    PutVarint(bytes, Number(version));
    PutBytes(bytes, frame->payload);
    if (bytes.size() >= kFileBytes) TF_TRY(write());
  }
  return bytes.empty() ? Status() : write();
}

Result<std::optional<VersionSpan>> FindUnproved(Disk& disk, const std::string& directory) {
  TF_ASSIGN(const std::vector<std::string> names, disk.List(directory));
  std::optional<VersionSpan> all;
  for (const std::string& name : names) {
    const std::optional<VersionSpan> span = VersionsOfUnprovedFile(name);
    if (!span) continue;
    const VersionSpan so_far = all.value_or(*span);
    all = {std::min(so_far.first, span->first), std::max(so_far.last, span->last)};
  }
  return all;
}

Status RemoveUnprovedBelow(Disk& disk, const std::string& directory, Version version) {
  const NameTest goes = [&](std::string_view name) {
    const std::optional<VersionSpan> span = VersionsOfUnprovedFile(name);
    return span && span->last < version;
  };
  TF_ASSIGN(const std::vector<std::string> paths, ListOwnFiles(disk, directory, goes));
  return paths.empty() ? Status() : RemoveOwnFiles(disk, directory, goes);
}

}  // namespace tallyfold
