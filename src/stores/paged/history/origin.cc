// The oldest whole state of a shard from which its log leads on, for a rebuild that has no
// checkpoint or no page. It is made of up to three layers:
//
//   the base
//   the sealed files, if the log's horizon is past the base's oldest file
//   the log, if the base's newest file is past both

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "base/check.h"
#include "merkle/sha256.h"
#include "stores/paged/checkpoint/replay_batch.h"
#include "stores/paged/history/replacement.h"
#include "stores/paged/history/shard_history.h"
#include "stores/paged/shard.h"

namespace tallyfold::paged {
namespace {

constexpr std::size_t kBatchBytes = 256 << 10;
constexpr std::size_t kLeastChangesBytes = 16 << 10;
constexpr std::size_t kBytesPerChange = 160;

// Is given a key that is present, and its position as for BucketCutter::Add.
using Taker = std::function<Status(const Hash&, std::string_view key, std::string_view value,
                                   std::uint64_t position)>;

// Lays what some frames of the log did to a place over its ascending entries. Each pass over the
// frames keeps as many of the next keys as fit in memory.
class LogLayer {
 public:
  LogLayer(const Log& log, const Tip& from, Version last, const Place& place,
           std::size_t memory_bytes, const Taker& take)
      : log_(log),
        from_(from),
        last_(last),
        place_(place),
        memory_bytes_(memory_bytes),
        take_(take) {}

  Status Add(const Hash& key_hash, std::string_view key, std::string_view value,
             std::uint64_t position) {
    TF_TRY(GiveThrough(&key_hash));
    return given_ == key_hash ? Status() : take_(key_hash, key, value, position);
  }
  Status Finish() { return GiveThrough(nullptr); }

 private:
  struct Change {
    std::string key;
    Value value;
    std::uint64_t position = 0;

    std::size_t bytes() const { return kBytesPerChange + key.size() + (value ? value->size() : 0); }
  };

  Status GiveThrough(const Hash* key_hash) {
    while (true) {
      if (changes_.empty() && has_more_) TF_TRY(ReadMore());
      if (changes_.empty() || (key_hash != nullptr && changes_.begin()->first > *key_hash))
        return {};
      const auto node = changes_.extract(changes_.begin());
      given_ = node.key();
      const auto& [key, value, position] = node.mapped();
      if (value) TF_TRY(take_(node.key(), key, *value, position));
    }
  }

  Status ReadMore() {
    std::optional<Hash> first_dropped;
    std::size_t bytes = 0;
    const auto note = [&](const Record& record) {
      if (!record.is_change()) return;
      const Hash key_hash = Sha256(record.key);
      if (!place_.Contains(key_hash.top()) || given_ >= key_hash ||
          (first_dropped && key_hash >= *first_dropped)) {
        return;
      }
      const auto [found, is_new] = changes_.try_emplace(key_hash);
      if (!is_new) bytes -= found->second.bytes();
      found->second = {std::string(record.key),
                       record.kind == Record::Kind::kPut ? Value(record.value) : std::nullopt,
                       record.position};
      bytes += found->second.bytes();
      while (bytes > memory_bytes_ && changes_.size() > 1) {
        const auto node = changes_.extract(std::prev(changes_.end()));
        bytes -= node.mapped().bytes();
        first_dropped = node.key();
      }
    };
    TF_TRY(
        ScanFrames(log_, from_, last_, kBatchBytes, [&](std::span<const Frame> frames) -> Status {
          for (const Frame& frame : frames) TF_TRY(DecodeFrame(frame, note).status());
          return {};
        }));
    has_more_ = first_dropped.has_value();
    return {};
  }

  const Log& log_;
  const Tip from_;
  const Version last_;
  const Place place_;
  const std::size_t memory_bytes_;
  const Taker& take_;
  std::map<Hash, Change> changes_;
  std::optional<Hash> given_;  // The last of them.
  bool has_more_ = true;
};

// The first two layers.
Status ScanOrigin(const Shard& shard, const std::shared_ptr<const Base>& base, const Place& place,
                  const Taker& take) {
  const Tip origin = shard.OriginOver(*base);
  const Prefix prefix = place.ToPrefix();
  const BaseScan scan = ScanBase(shard, base, prefix);
  Status taken;
  const auto add = [&](const Hash& key_hash, std::string_view key, std::string_view value,
                       std::optional<std::uint64_t> position = std::nullopt) {
    // Only a position between the base and the horizon leads to the sealed files.
    taken = take(
        key_hash, key, value,
        position ? std::min(std::max(*position, base->log_position() + 1), origin.log_position - 1)
                 : 0);
    return taken.ok();
  };
  TF_TRY(origin.version == base->version()
             ? VisitLists(scan.next, add).status()
             : shard.options().scan_sealed(scan, prefix, origin.version, add));
  return taken;
}

}  // namespace

Tip Shard::OriginOver(const Base& base) const {
  // A log that has been cut to nothing will start at the horizon that it was opened with.
  const Horizon horizon =
      std::ranges::max(log().horizon(), log().options().horizon, {}, &Horizon::version);
  if (horizon.version > base.version()) return {horizon.version, horizon.position};
  return {base.version(), std::max(base.log_position(), horizon.position)};
}

Result<Tip> Shard::FirstStateOver(const Base& base) const {
  const Tip origin = OriginOver(base);
  if (origin.version >= base.newest()) return origin;
  TF_ASSIGN(const FrameInfo frame, log().Find(base.newest()));
  return Tip{base.newest(), frame.position};
}

Status Shard::ScanFirstState(const std::shared_ptr<const Base>& source, const Place& place,
                             const OriginVisitor& visit) {
  const std::size_t batch_bytes = std::min(kBatchBytes, memory_bytes_ / 4 + 1);
  const Tip origin = OriginOver(*source);
  if (origin.version == source->version() && origin.version == source->newest()) {
    for (BaseWalk walk(source, TopRange::Of(place));;) {
      TF_ASSIGN(const EntryList entries, walk.Next(batch_bytes));
      if (entries.size() == 0) return {};
      TF_TRY(visit(entries, {}));
    }
  }

  EntryList entries;
  std::vector<std::uint64_t> positions;
  const Taker add = [&](const Hash& key_hash, std::string_view key, std::string_view value,
                        std::uint64_t position) {
    entries.Add(key_hash, key, value);
    positions.push_back(position);
    if (entries.keys.bytes().size() + entries.values.bytes().size() < batch_bytes) return Status();
    return visit(std::exchange(entries, {}), std::exchange(positions, {}));
  };
  if (origin.version >= source->newest()) {
    TF_TRY(ScanOrigin(*this, source, place, add));
  } else {
    LogLayer layer(log(), origin, source->newest(), place,
                   std::max(memory_bytes_ / 4, kLeastChangesBytes), add);
    TF_TRY(ScanOrigin(*this, source, place, std::bind_front(&LogLayer::Add, &layer)));
    TF_TRY(layer.Finish());
  }
  return visit(entries, positions);
}

}  // namespace tallyfold::paged
