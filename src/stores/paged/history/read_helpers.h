#pragma once

#include <array>
#include <cstddef>
#include <functional>
#include <mutex>
#include <span>
#include <utility>
#include <vector>

#include "base/check.h"
#include "stores/state.h"

namespace tallyfold::paged {

// A read of history waits for one small read after another, which a commit's workers must not do.
// So a large one starts threads of its own, as far as a bound on all such threads allows, and an
// idle node has none. Any thread may call it.
class ReadHelpers {
 public:
  explicit ReadHelpers(const StateOptions& options);

  // As WorkerPool::TryEach. `items` is how many things the calls look up in all.
  Status TryEach(std::size_t count, std::size_t items,
                 const std::function<Status(std::size_t)>& body);

  // Asks for each shard's keys separately, and gives the answers in the order of the keys.
  template <typename Answer>
  Result<std::vector<Answer>> ByShard(
      std::span<const Hash> key_hashes,
      const std::function<Result<std::vector<Answer>>(std::span<const Hash>)>& ask) {
    std::vector<Answer> answers(key_hashes.size());
    std::array<std::vector<std::size_t>, kShardCount> groups;
    for (std::size_t i = 0; i < key_hashes.size(); ++i) groups[ShardOf(key_hashes[i])].push_back(i);
    TF_TRY(TryEach(kShardCount, key_hashes.size(), [&](std::size_t shard) -> Status {
      const std::vector<std::size_t>& group = groups[shard];
      if (group.empty()) return {};
      std::vector<Hash> part;
      part.reserve(group.size());
      for (const std::size_t index : group) part.push_back(key_hashes[index]);
      TF_ASSIGN(std::vector<Answer> found, ask(part));
      for (std::size_t i = 0; i < group.size(); ++i) answers[group[i]] = std::move(found[i]);
      return {};
    }));
    return answers;
  }

 private:
  Runtime& runtime_;
  std::mutex mutex_;
  std::size_t spare_threads_;  // Guarded by mutex_.
};

}  // namespace tallyfold::paged
