#include "sync/chunk_plan.h"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "base/check.h"
#include "base/text.h"
#include "merkle/sparse_tree.h"
#include "sync/checks.h"

namespace tallyfold {
namespace {

constexpr std::string_view kNameStart = "chunk-";

// `done` is sorted, and all of it lies under `within`.
void AppendUncovered(const Prefix& within, std::span<const Prefix> done, std::vector<Prefix>& out) {
  if (done.empty()) {
    out.push_back(within);
    return;
  }
  if (done.front() == within) return;
  const auto left = static_cast<std::size_t>(
      std::ranges::partition_point(done,
                                   [&](const Prefix& p) { return !p.bits.Bit(within.length); }) -
      done.begin());
  AppendUncovered(within.Child(false), done.first(left), out);
  AppendUncovered(within.Child(true), done.subspan(left), out);
}

}  // namespace

std::vector<Prefix> Uncovered(const Prefix& within, std::span<const Prefix> done) {
  std::vector<Prefix> inside;
  for (const Prefix& prefix : done) {
    if (Covers(prefix, within)) return {};
    if (Covers(within, prefix)) inside.push_back(prefix);
  }
  std::sort(inside.begin(), inside.end());
  std::vector<Prefix> uncovered;
  AppendUncovered(within, inside, uncovered);
  return uncovered;
}

double ShareOf(const Prefix& prefix) { return std::ldexp(1.0, -prefix.length); }

std::string NameOf(const Prefix& prefix) {
  const std::string_view bytes = prefix.bits.view().substr(0, (prefix.length + 7) / 8);
  return fmt::format("{}{}-{}", kNameStart, ToHex(bytes), prefix.length);
}

std::optional<Prefix> PrefixNamed(std::string_view name) {
  const std::size_t dash = name.rfind('-');
  if (!name.starts_with(kNameStart) || dash < kNameStart.size()) return std::nullopt;
  const Result<std::string> bytes = FromHex(name.substr(0, dash).substr(kNameStart.size()));
  std::size_t length = 0;
  std::from_chars(name.data() + dash + 1, name.data() + name.size(), length);
  if (!bytes.ok() || bytes->size() > sizeof(Hash) || length > kMaxTreeDepth) return std::nullopt;
  Hash bits;
  std::ranges::copy(*bytes, bits.bytes.begin());
  const Prefix prefix = Prefix::Of(bits, length);
  if (NameOf(prefix) != name) return std::nullopt;
  return prefix;
}

ChunkPlan::ChunkPlan(std::span<const Prefix> done) {
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    Add(Uncovered(Prefix::Nth(shard, kShardBits), done));
  }
}

std::optional<Prefix> ChunkPlan::Take() {
  for (std::size_t tried = 0; tried < kShardCount; ++tried) {
    std::vector<Prefix>& missing = missing_[next_shard_++ % kShardCount];
    if (missing.empty()) continue;
    const Prefix taken = missing.back();
    missing.pop_back();
    return taken;
  }
  return std::nullopt;
}

void ChunkPlan::Reopen(const Prefix& taken, const Prefix& part) {
  Add(Uncovered(taken, std::span(&part, 1)));
}

bool ChunkPlan::empty() const {
  return std::ranges::all_of(missing_, [](const auto& missing) { return missing.empty(); });
}

double ChunkPlan::share() const {
  double share = 0;
  for (const std::vector<Prefix>& missing : missing_) {
    for (const Prefix& prefix : missing) share += ShareOf(prefix);
  }
  return share;
}

void ChunkPlan::Add(const std::vector<Prefix>& ascending) {
  if (ascending.empty()) return;
  std::vector<Prefix>& missing = missing_[ShardOf(ascending.front().bits)];
  missing.insert(missing.end(), ascending.rbegin(), ascending.rend());
}

}  // namespace tallyfold
