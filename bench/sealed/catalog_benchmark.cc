// Times the changes of a long catalog, in memory and with their writes.
//
//   catalog_benchmark DIR FILES

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <map>

#include "base/check.h"
#include "engine/sealing/catalog_files.h"
#include "sealed/policy.h"

namespace tallyfold {
namespace {

using sealed::Kind;
using sealed::ListedFile;
using Clock = std::chrono::steady_clock;
using Milliseconds = std::chrono::duration<double, std::milli>;

// As after years of history, nearly all the files are records and marks, and are cold.
class LongCatalog {
 public:
  LongCatalog(Disk& disk, Runtime& runtime, const std::string& directory, std::size_t files)
      : disk_(disk), runtime_(runtime), store_(disk, directory, {}) {
    sealed::CatalogChange change{.cold =
                                     sealed::ColdFolder{"/srv/cold/tallyfold-0123456789abcdef"}};
    while (change.added.size() < files) AddRange(change);
    for (ListedFile& file : change.added) file.cold_folder = change.cold->path;
    Apply("the first", change);
  }

  void Seal() {
    sealed::CatalogChange change;
    AddRange(change);
    Apply("sealing", change);
  }

  void Merge(std::size_t shard) {
    const std::span<const ListedFile> inputs = catalog_.Series(Kind::kMarks, shard).last(16);
    sealed::CatalogChange change{.added = {inputs.front()}};
    change.added[0].identity = sealed::Identity::Random(runtime_);
    change.added[0].description.last = inputs.back().description.last;
    for (const ListedFile& input : inputs) change.retired.push_back(input.identity);
    Apply("a merge", change);
  }

  void Prune() {
    sealed::CatalogChange change{.expired_through = catalog_.listed().front().description.last};
    for (const sealed::FileList::Run& run : catalog_.listed().runs())
      change.retired.push_back(run.series.files().front().identity);
    Apply("pruning", change);
  }

  // What the sealer asks of it between changes.
  void Look() {
    const Clock::time_point began = Clock::now();
    for (const sealed::FileList::Run& run : catalog_.listed().runs())
      sealed::NextMerge(run.series.files(), {.memory_bytes = 1 << 30});
    sealed::NextCold(catalog_, {});
    sealed::FirstGap(catalog_, Previous(catalog_.listed().front().description.first));
    costs_["a look"].push_back({Milliseconds(Clock::now() - began).count(), 0, 0});
  }

  void Print() {
    for (auto& [name, costs] : costs_) {
      const auto median = [&](double Cost::* part) {
        std::ranges::sort(costs, {}, part);
        return costs[costs.size() / 2].*part;
      };
      fmt::print("{:<10} {:3} times: {:8.2f} ms in memory, {:8.2f} ms to store {:9.0f} KB\n", name,
                 costs.size(), median(&Cost::memory_ms), median(&Cost::store_ms),
                 median(&Cost::kilobytes));
    }
  }

 private:
  struct Cost {
    double memory_ms;
    double store_ms;
    double kilobytes;
  };

  void AddRange(sealed::CatalogChange& change) {
    last_ = Next(last_);
    const auto add = [&](Kind kind, std::uint8_t shard) {
      change.added.push_back({sealed::Identity::Random(runtime_),
                              {.kind = kind, .shard = shard, .first = last_, .last = last_},
                              64 << 20});
    };
    add(Kind::kRecords, 0);
    for (std::uint8_t shard = 0; shard < kShardCount; ++shard) add(Kind::kMarks, shard);
  }

  void Apply(const std::string& name, sealed::CatalogChange change) {
    for (const ListedFile& file : catalog_.retired()) change.deleted.push_back(file.identity);
    const std::uint64_t written_bytes = disk_.counters().written_bytes;
    const Clock::time_point began = Clock::now();
    catalog_ = *catalog_.With(change);
    const Clock::time_point changed = Clock::now();
    store_.OnPublished(*store_.Write(catalog_, change));
    TF_CHECK(store_.RemoveOthers().ok());
    costs_[name].push_back(
        {Milliseconds(changed - began).count(), Milliseconds(Clock::now() - changed).count(),
         static_cast<double>(disk_.counters().written_bytes - written_bytes) / 1e3});
  }

  Disk& disk_;
  Runtime& runtime_;
  CatalogStore store_;
  sealed::Catalog catalog_;
  Version last_{};
  std::map<std::string, std::vector<Cost>> costs_;
};

}  // namespace
}  // namespace tallyfold

int main(int count, char** arguments) {
  if (count != 3) {
    fmt::print(stderr, "usage: catalog_benchmark DIR FILES\n");
    return 2;
  }
  const auto disk = tallyfold::NewRealDisk();
  const auto runtime = tallyfold::NewRealRuntime();
  tallyfold::LongCatalog catalog(*disk, *runtime, arguments[1], std::stoull(arguments[2]));
  for (int round = 0; round < 4; ++round) {
    for (int range = 0; range < 16; ++range) catalog.Seal();
    for (std::size_t shard = 0; shard < tallyfold::kShardCount; ++shard) catalog.Merge(shard);
    catalog.Prune();
    catalog.Look();
  }
  catalog.Print();
}
