#include "stores/paged/repair/logged_changes.h"

#include <algorithm>
#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/check.h"
#include "base/shortage.h"
#include "merkle/sha256_lanes.h"

namespace tallyfold::paged {
namespace {

constexpr std::size_t kMostThreads = 8;
constexpr std::uint64_t kMemoryPerThread = 48 << 20;
constexpr std::uint64_t kStretchesPerSegment = 64;
constexpr std::uint64_t kLeastStretchBytes = 16 << 10;
constexpr std::size_t kFramesBytes = 128 << 10;

struct Change {
  Hash key_hash;
  std::string key;
  Value value;
  Logged logged;
};

struct Stretch {
  Tip from;
  Version last{};
  std::vector<Change> changes;
  Status status;
};

bool IsUnder(std::span<const Place> places, std::uint64_t top) {
  const auto after = std::ranges::upper_bound(places, top, {}, &Place::bits);
  return after != places.begin() && std::prev(after)->Contains(top);
}

Status Search(const Log& log, std::span<const Place> places, Stretch& stretch) {
  std::vector<std::string_view> keys;
  std::vector<std::pair<std::optional<std::string_view>, Logged>> rest;
  std::vector<Hash> hashes;
  const auto list = [&](const Record& record) {
    if (!record.is_change()) return;
    keys.push_back(record.key);
    rest.emplace_back(
        record.kind == Record::Kind::kPut ? std::optional(record.value) : std::nullopt,
        Logged{record.version, record.position, record.replaced});
  };
  const auto search = [&](std::span<const Frame> frames) -> Status {
    keys.clear();
    rest.clear();
    for (const Frame& frame : frames) TF_TRY(DecodeFrame(frame, list).status());
    hashes.resize(keys.size());
    Sha256Many(keys, hashes);
    for (std::size_t i = 0; i < keys.size(); ++i) {
      if (!IsUnder(places, hashes[i].top())) continue;
      stretch.changes.push_back(
          {hashes[i], std::string(keys[i]), Value(rest[i].first), rest[i].second});
    }
    return {};
  };
  return ScanFrames(log, stretch.from, stretch.last, kFramesBytes, search);
}

// Takes up to `count` from the start of the frames that are left.
Result<std::vector<Stretch>> TakeStretches(const Log& log, Tip& from, Version last,
                                           std::size_t count, std::uint64_t bytes) {
  std::vector<Stretch> stretches;
  while (from.version < last && stretches.size() < count) {
    Tip end{last};
    if (from.log_position + bytes < log.flushed_position()) {
      TF_ASSIGN(const FrameInfo frame, log.FrameAt(from.log_position + bytes));
      end = {std::min(frame.version(), last), frame.progress.end_position};
    }
    stretches.push_back({.from = std::exchange(from, end), .last = end.version});
  }
  return stretches;
}

}  // namespace

Status ScanChangesUnder(const StateOptions& options, const Log& log, std::span<const Place> places,
                        Tip from, Version last,
                        const std::function<Status(const ReplayBatch&)>& visit) {
  const std::size_t thread_count = std::clamp<std::size_t>(
      std::min(options.workers->width(), options.memory_bytes / kMemoryPerThread), 2, kMostThreads);
  const std::uint64_t stretch_bytes =
      std::max(kLeastStretchBytes, options.tuning.segment_bytes / kStretchesPerSegment);
  while (from.version < last) {
    TF_ASSIGN(std::vector<Stretch> stretches,
              TakeStretches(log, from, last, thread_count, stretch_bytes));
    std::atomic<std::size_t> next = 0;
    const auto work = [&] {
      for (std::size_t index = next++; index < stretches.size(); index = next++) {
        stretches[index].status = Search(log, places, stretches[index]);
      }
    };
    // The caller may be one of the workers, and the others may be waiting for it.
    std::vector<std::unique_ptr<Thread>> helpers;
    std::ignore = SpawnUpTo(*options.runtime, "mend", stretches.size() - 1, helpers, work);
    work();
    helpers.clear();

    std::vector<const Change*> changes;
    for (const Stretch& stretch : stretches) {
      TF_TRY(stretch.status);
      for (const Change& change : stretch.changes) changes.push_back(&change);
    }
    std::ranges::stable_sort(changes, {}, &Change::key_hash);
    ReplayBatch batch;
    for (const Change* change : changes) {
      batch.updates.push_back({change->key_hash, change->key, change->value});
      batch.logged.push_back(change->logged);
      batch.tops.push_back(change->key_hash.top());
    }
    TF_TRY(visit(batch));
  }
  return {};
}

}  // namespace tallyfold::paged
