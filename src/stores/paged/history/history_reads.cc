#include "stores/paged/history/history_reads.h"

#include <algorithm>
#include <map>
#include <vector>

#include "base/check.h"

namespace tallyfold::paged {
namespace {

constexpr std::size_t kScanReadBytes = 64 << 10;
constexpr std::uint64_t kMostScanBytes = 256 << 10;
// Chains are cheaper for this few.
constexpr std::size_t kLeastScannedNodes = 4;
constexpr std::size_t kMostWalkWindow = 64;

bool InFirstTier(const Place& place) { return place.depth == kShardBits + kTierLevels; }

}  // namespace

Status ScanForTiers(const Log& log, std::uint64_t bound, std::span<const Place> places,
                    const std::function<void(std::size_t, const Record&)>& visit) {
  std::map<std::uint64_t, std::size_t> sought;
  for (std::size_t i = 0; i < places.size(); ++i) sought.emplace(OwnerOf(places[i]), i);
  std::size_t left = std::ranges::count_if(places, InFirstTier);
  const auto meet = [&](const Record& record) {
    if (record.kind != Record::Kind::kTier) return;
    const auto found = sought.extract(OwnerOf(record.place));
    if (found.empty()) return;
    visit(found.mapped(), record);
    if (InFirstTier(record.place)) --left;
  };

  LogScanner scanner(log, bound, kScanReadBytes);
  for (std::uint64_t scanned = 0; left >= kLeastScannedNodes && scanned < kMostScanBytes;) {
    TF_ASSIGN(const std::optional<Frame> frame, scanner.Next(kMostScanBytes - scanned));
    if (!frame) break;
    TF_TRY(DecodeFrame(*frame, meet).status());
    scanned = frame->info.progress.end_position - bound;
  }
  return {};
}

void ChainWalk::Learn(const Links& links) {
  for (std::size_t i = 0; i < links.size && links.positions[i] >= horizon_; ++i) {
    known_.try_emplace(links.positions[i]);
  }
}

Result<std::string_view> ChainWalk::Read(std::uint64_t position, std::size_t wanted) {
  known_.erase(known_.begin(), known_.try_emplace(position).first);
  const std::optional<LogRead>& next = known_.begin()->second;
  if (!next) ReadRound(std::clamp<std::size_t>(wanted, 1, kMostWalkWindow));
  TF_TRY(next->status);
  return std::string_view(next->bytes);
}

void ChainWalk::ReadRound(std::size_t window) {
  std::vector<LogRead> reads;
  for (auto it = known_.begin(); it != known_.end() && window > 0; ++it, --window) {
    if (!it->second) reads.push_back({&log_, it->first, length_});
  }
  // Each read carries its own outcome, which matters only once its turn has come.
  static_cast<void>(Log::ReadMany(reads));
  for (LogRead& read : reads) {
    if (const Result<Record> record = DecodeRecord(read.bytes, read.position); record.ok()) {
      Learn(record->links);
    }
    known_[read.position] = std::move(read);
  }
}

}  // namespace tallyfold::paged
