#include "protocol/status.h"

#include <algorithm>
#include <cmath>

namespace tallyfold {
namespace {

constexpr double kFirstBoundNanoseconds = 100'000;
constexpr double kBucketsPerOctave = 4;

}  // namespace

std::string_view StateName(ReplicaState state) {
  switch (state) {
    case ReplicaState::kStarting:
      return "starting";
    case ReplicaState::kSyncing:
      return "syncing";
    case ReplicaState::kCatchingUp:
      return "catching_up";
    case ReplicaState::kServing:
      return "serving";
    case ReplicaState::kRecovering:
      return "recovering";
    case ReplicaState::kDiskFull:
      return "disk_full";
    case ReplicaState::kStranded:
      return "stranded";
    case ReplicaState::kHalting:
      return "halting";
    case ReplicaState::kHalted:
      return "halted";
  }
  return "unknown";
}

std::string_view CauseName(Stall::Cause cause) {
  switch (cause) {
    case Stall::Cause::kNoStub:
      return "no_stub";
    case Stall::Cause::kUnlistedStub:
      return "unlisted_stub";
    case Stall::Cause::kNoQuorum:
      return "no_quorum";
    case Stall::Cause::kNoCommits:
      return "no_commits";
  }
  return "unknown";
}

Duration LatencyHistogram::UpperBound(std::size_t bucket) {
  return Duration(std::llround(kFirstBoundNanoseconds *
                               std::exp2(static_cast<double>(bucket) / kBucketsPerOctave)));
}

void LatencyHistogram::Add(Duration latency) {
  const double ratio = std::max(1.0, static_cast<double>(latency.count()) / kFirstBoundNanoseconds);
  const auto bucket = static_cast<std::size_t>(std::ceil(std::log2(ratio) * kBucketsPerOctave));
  ++counts[std::min(bucket, kBuckets - 1)];
  ++count;
  sum += latency;
}

LatencyHistogram LatencyHistogram::Since(const LatencyHistogram& earlier) const {
  LatencyHistogram added{.count = count - earlier.count, .sum = sum - earlier.sum};
  for (std::size_t i = 0; i < kBuckets; ++i) added.counts[i] = counts[i] - earlier.counts[i];
  return added;
}

Duration LatencyHistogram::Quantile(double fraction) const {
  double rank = fraction * static_cast<double>(count);
  for (std::size_t i = 0; i < kBuckets; ++i) {
    const auto in_bucket = static_cast<double>(counts[i]);
    if (counts[i] > 0 && rank <= in_bucket) {
      const Duration lower = i == 0 ? Duration{} : UpperBound(i - 1);
      return lower + std::chrono::round<Duration>((UpperBound(i) - lower) * (rank / in_bucket));
    }
    rank -= in_bucket;
  }
  return {};
}

}  // namespace tallyfold
