#include "engine/site.h"

#include <algorithm>

#include "base/check.h"
#include "base/local_path.h"
#include "base/text.h"
#include "disk/files.h"
#include "engine/directory/folders.h"

namespace tallyfold {
namespace {

// Syncs that wait together share the device's flushes and the file system's journal commits, so
// even two cores do best with a writer for each store. A node that is small in memory as well takes
// the 22 in a few turns, so that the threads of hundreds fit on one machine.
std::size_t WriterCount(const EngineOptions& options) {
  constexpr std::uint64_t kSmallMemoryBytes = 512 << 20;
  return options.threads <= 2 && options.memory_bytes <= kSmallMemoryBytes ? 6 : kStoreCount;
}

SalvagingDisk::Listener LogsBadSectors(Runtime& runtime) {
  return [&runtime](const Location& bad) {
    runtime.Log(Severity::kWarning, fmt::format("the disk cannot read {} bytes at byte {} of {}",
                                                bad.length, bad.offset, bad.file));
  };
}

}  // namespace

EngineOptions ArchiveOptions(const EngineOptions& options) {
  constexpr std::uint64_t kLeastMemoryBytes = 16 << 20;
  EngineOptions archive = options;
  archive.directory = JoinPath(options.directory, "archive");
  archive.create_directory = true;
  archive.store_directories.clear();
  archive.memory_bytes =
      std::max(options.memory_bytes / 8, std::min(options.memory_bytes, kLeastMemoryBytes));
  archive.threads = std::max<std::size_t>(options.threads / 2, 1);
  archive.retained_versions.reset();
  archive.retained_bytes.reset();
  archive.oldest_wanted = nullptr;
  archive.cold_directory.clear();
  archive.scrub_bytes_per_second = 0;
  archive.await_repair = false;
  return archive;
}

Site::Site(EngineOptions engine_options, Disk& site_disk, Runtime& site_runtime)
    : options(std::move(engine_options)),
      disk(site_disk),
      runtime(site_runtime),
      cold(options.cold_volume ? options.cold_volume : ColdVolume::For(site_disk, disk, runtime)),
      watched_disk(disk, IsDataFileName),
      store_disk(watched_disk, LogsBadSectors(runtime)),
      workers(std::make_shared<WorkerPool>(runtime, "worker", options.threads)),
      writers(std::make_shared<WorkerPool>(runtime, "writer", WriterCount(options))),
      damage(runtime) {}

Site::Site(EngineOptions engine_options, const Site& parent)
    : options(std::move(engine_options)),
      disk(static_cast<Disk&>(parent.disk)),
      runtime(parent.runtime),
      cold(parent.cold),
      watched_disk(disk, IsDataFileName),
      store_disk(watched_disk, LogsBadSectors(runtime)),
      workers(parent.workers),
      writers(parent.writers),
      damage(runtime) {}

std::unique_ptr<Site> Site::Archive() const {
  return std::unique_ptr<Site>(new Site(ArchiveOptions(options), *this));
}

std::string Site::DirectoryOf(std::string_view store_name) const {
  return StoreFolderOf(options, store_name);
}

std::optional<std::uint64_t> EngineOptions::WindowAt(Version newest) const {
  if (!oldest_wanted) return retained_versions;
  const std::uint64_t wanted = Number(newest) - Number(std::min(oldest_wanted(), newest)) + 1;
  return std::min(wanted, retained_versions.value_or(wanted));
}

Status CheckOptions(const EngineOptions& options) {
  if (options.directory.empty()) return Error(Code::kInvalid, "the engine needs a directory");
  TF_TRY(CheckLocalPath(options.directory));
  TF_TRY(CheckLocalPath(options.cold_directory));
  if (options.threads == 0) return Error(Code::kInvalid, "the engine needs at least one thread");
  if (options.retained_versions == 0 || options.retained_bytes == 0) {
    return Error(Code::kInvalid, "at least one version must be retained");
  }
  if (options.tuning.segment_bytes == 0 || options.tuning.segment_bytes % kPageBytes != 0) {
    return Error(Code::kInvalid, "the segment size must be a multiple of {} bytes", kPageBytes);
  }
  for (const auto& [name, directory] : options.store_directories) {
    if (std::ranges::find(StoreNames(), name) == StoreNames().end()) {
      return Error(Code::kInvalid, "there is no store named {}", Quote(name));
    }
    if (directory.empty() || directory.size() > kPageBytes) {
      return Error(Code::kInvalid, "the directory of {} is empty or too long", name);
    }
    TF_TRY(CheckLocalPath(directory));
  }
  return {};
}

}  // namespace tallyfold
