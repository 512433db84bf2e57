#include "stores/paged/checkpoint/replay_batch.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "merkle/sha256_lanes.h"

namespace tallyfold::paged {
namespace {

void AddInHashOrder(const std::vector<Update>& updates, const std::vector<Logged>& logged,
                    ReplayBatch& batch) {
  std::vector<std::string_view> keys;
  keys.reserve(updates.size());
  for (const Update& update : updates) keys.push_back(update.key);
  std::vector<Hash> hashes(keys.size());
  Sha256Many(keys, hashes);

  std::vector<std::pair<std::uint64_t, std::uint32_t>> order;
  order.reserve(keys.size());
  for (const Hash& hash : hashes) order.emplace_back(hash.top(), order.size());
  std::ranges::sort(order, [&](const auto& a, const auto& b) {
    if (a.first != b.first) return a.first < b.first;
    return std::tie(hashes[a.second], a.second) < std::tie(hashes[b.second], b.second);
  });

  batch.updates.reserve(order.size());
  batch.logged.reserve(order.size());
  batch.tops.reserve(order.size());
  for (const auto& [top, index] : order) {
    batch.updates.push_back({hashes[index], updates[index].key, updates[index].value});
    batch.logged.push_back(logged[index]);
    batch.tops.push_back(top);
  }
}

}  // namespace

Status ScanFrames(const Log& log, Tip from, Version last, std::size_t batch_bytes,
                  const std::function<Status(std::span<const Frame>)>& visit,
                  std::uint64_t most_frame_bytes) {
  LogScanner scanner(log, from.log_position);
  std::vector<Frame> frames;
  std::size_t held_bytes = 0;
  std::uint64_t position = from.log_position;
  for (Version at = from.version; at < last;) {
    TF_ASSIGN(std::optional<Frame> frame, scanner.Next(most_frame_bytes));
    if (!frame && most_frame_bytes != UINT64_MAX && log.tip() &&
        position < log.tip()->end_position) {
      return Error(Code::kInvalid,
                   "a large version needs more memory: allow as much as the node had");
    }
    if (frame) position = frame->info.progress.end_position;
    if (frame && frames.empty() && frame->info.version() == at) continue;
    if (!frame || frame->info.version() != Next(at)) {
      return Error(Code::kCorrupt, "its log lacks version {}", Number(Next(at)));
    }
    at = Next(at);
    held_bytes += sizeof(Frame) + frame->payload.size();
    frames.push_back(*std::move(frame));
    if (held_bytes < batch_bytes && at < last) continue;
    TF_TRY(visit(frames));
    frames.clear();
    held_bytes = 0;
  }
  return {};
}

Result<ReplayBatch> ReplayBatch::Of(std::span<const Frame> frames) {
  ReplayBatch batch;
  std::vector<Update> updates;
  std::vector<Logged> logged;
  for (const Frame& frame : frames) {
    const auto add = [&](const Record& record) {
      if (record.is_change()) {
        updates.push_back({.key = record.key});
        if (record.kind == Record::Kind::kPut) updates.back().value = record.value;
        logged.push_back({record.version, record.position, record.replaced});
      } else if (record.kind == Record::Kind::kTier) {
        batch.tiers.push_back({record.place, frame.info.version(), record.position});
      } else {
        batch.splits.push_back(record);
      }
    };
    TF_ASSIGN(batch.root, DecodeFrame(frame, add));
  }
  AddInHashOrder(updates, logged, batch);
  return batch;
}

}  // namespace tallyfold::paged
