#include "lab/bench/read_rate.h"

#include <algorithm>
#include <atomic>
#include <map>
#include <random>

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "base/seconds.h"
#include "base/worker_pool.h"
#include "disk/files.h"
#include "disk/read_queue.h"
#include "stores/paged/format/files.h"

namespace tallyfold::bench {
namespace {

// With two batches under way, the disk's queue stays full from one to the next.
constexpr std::size_t kReaders = 2;
constexpr std::size_t kBatchReads = 4 * kReadsInFlight;

// The files' blocks are numbered on from one file to the next, and each is kept under its first.
struct Blocks {
  std::map<std::uint64_t, std::unique_ptr<File>> files;
  std::uint64_t count = 0;
};

Result<Blocks> OpenPages(Disk& disk, const std::string& directory) {
  Blocks blocks;
  TF_ASSIGN(const std::vector<std::string> paths, ListFiles(disk, directory));
  for (const std::string& path : paths) {
    if (!std::string_view(path).substr(path.rfind('/') + 1).starts_with(paged::kPagesStem))
      continue;
    TF_ASSIGN(std::unique_ptr<File> file, disk.Open(path, OpenMode::kRead));
    TF_ASSIGN(const std::uint64_t size_bytes, file->Size());
    if (size_bytes < kPageBytes) continue;
    blocks.files[blocks.count] = std::move(file);
    blocks.count += size_bytes / kPageBytes;
  }
  return blocks;
}

}  // namespace

Result<std::optional<double>> MeasureReadRate(Disk& disk, Runtime& runtime,
                                              const std::string& directory, Duration duration) {
  TF_ASSIGN(const Blocks blocks, OpenPages(disk, directory));
  if (blocks.count == 0) return std::nullopt;
  WorkerPool readers(runtime, "bench-disk", kReaders);
  std::atomic<std::uint64_t> reads = 0;
  const Time start = runtime.Now();
  TF_TRY(readers.TryEach(kReaders, [&](std::size_t) -> Status {
    std::mt19937_64 random(runtime.Random());
    const AlignedBuffer buffer(kBatchReads * kPageBytes);
    std::vector<ReadRequest> requests(kBatchReads);
    do {
      for (std::size_t i = 0; i < kBatchReads; ++i) {
        const std::uint64_t block = random() % blocks.count;
        const auto& [first, file] = *std::prev(blocks.files.upper_bound(block));
        requests[i] = {.file = file.get(),
                       .offset = (block - first) * kPageBytes,
                       .buffer = buffer.span().subspan(i * kPageBytes, kPageBytes)};
      }
      TF_TRY(disk.ReadMany(requests));
      reads += kBatchReads;
    } while (runtime.Now() < start + duration);
    return {};
  }));
  return static_cast<double>(reads) / ToSeconds(runtime.Now() - start);
}

}  // namespace tallyfold::bench
