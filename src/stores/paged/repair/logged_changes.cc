#include "stores/paged/repair/logged_changes.h"

#include <algorithm>
#include <atomic>
#include <memory>
#include <numeric>
#include <optional>
#include <string>
#include <vector>

#include "base/check.h"
#include "base/shortage.h"
#include "merkle/sha256.h"

namespace tallyfold::paged {
namespace {

constexpr std::size_t kMostThreads = 8;
constexpr std::uint64_t kMemoryPerThread = 48 << 20;
constexpr std::uint64_t kStretchesPerSegment = 64;
constexpr std::uint64_t kLeastStretchBytes = 16 << 10;
constexpr std::size_t kRecordsPerLookup = 10;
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

// A frame starts with its changes, in order of hash, so only a few are decoded and hashed.
class FrameSearch {
 public:
  explicit FrameSearch(std::span<const Place> places) : places_(places) {}

  Status Run(const Frame& frame, std::vector<Change>& found) {
    frame_ = &frame;
    offsets_.clear();
    Reader reader(frame.payload);
    for (reader.ReadRaw(kSubtreeBytes); !reader.done(); reader.ReadBytes()) {
      offsets_.push_back(frame.payload.size() - reader.rest().size());
    }
    TF_TRY(reader.Finish("a frame of changes"));
    if (places_.size() * kRecordsPerLookup > offsets_.size()) {
      return Collect(places_.front().bits, places_.back().last(), found);
    }
    for (const Place& place : places_) TF_TRY(Collect(place.bits, place.last(), found));
    return {};
  }

 private:
  Result<Record> RecordAt(std::size_t index) const {
    return DecodeRecord(std::string_view(frame_->payload).substr(offsets_[index]),
                        frame_->info.payload_position() + offsets_[index]);
  }

  Status Collect(std::uint64_t first, std::uint64_t last, std::vector<Change>& found) const {
    std::size_t low = 0;
    for (std::size_t high = offsets_.size(); low < high;) {
      const std::size_t middle = std::midpoint(low, high);
      TF_ASSIGN(const Record record, RecordAt(middle));
      if (record.is_change() && Sha256(record.key).top() < first) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    for (; low < offsets_.size(); ++low) {
      TF_ASSIGN(const Record record, RecordAt(low));
      if (!record.is_change()) break;
      const Hash key_hash = Sha256(record.key);
      if (key_hash.top() > last) break;
      if (!IsUnder(places_, key_hash.top())) continue;
      found.push_back({key_hash,
                       std::string(record.key),
                       record.kind == Record::Kind::kPut ? Value(record.value) : std::nullopt,
                       {record.version, record.position, record.replaced}});
    }
    return {};
  }

  const std::span<const Place> places_;
  const Frame* frame_ = nullptr;
  std::vector<std::size_t> offsets_;
};

Status Search(const Log& log, std::span<const Place> places, Stretch& stretch) {
  FrameSearch search(places);
  return ScanFrames(log, stretch.from, stretch.last, kFramesBytes,
                    [&](std::span<const Frame> frames) {
                      for (const Frame& frame : frames) TF_TRY(search.Run(frame, stretch.changes));
                      return Status();
                    });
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
    // These wait for the disk, so that no worker does.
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
