#include "orderer/pacer.h"

#include <algorithm>
#include <chrono>

#include "protocol/window.h"

namespace tallyfold::orderer {
namespace {

// Each hop passes on only what it has whole, and a block's holders are few of the validators. So it
// takes this many blocks to keep all links busy at once.
constexpr std::size_t kBlocksInAllowance = 12;
// Even twice this hardly queues on a usable link.
constexpr std::size_t kLeastAllowanceBytes = std::size_t{32} << 10;
constexpr std::size_t kFirstAllowanceBytes = std::size_t{2} << 20;
// Keeps several blocks within the window, which then is the tighter bound.
constexpr std::size_t kMostAllowanceBytes = kBlocksInAllowance * kWindowBytes / 4;

std::size_t Scale(std::size_t bytes, Duration wanted, Duration taken) {
  const double ratio = std::chrono::duration<double>(wanted) / std::max(taken, Duration(1));
  return static_cast<std::size_t>(std::clamp<double>(ratio * static_cast<double>(bytes),
                                                     kLeastAllowanceBytes, kMostAllowanceBytes));
}

}  // namespace

Pacer::Pacer(const Timing& timing)
    : queueing_(timing.takeover / 4), allowance_bytes_(kFirstAllowanceBytes) {}

void Pacer::Note(const Sample& sample) {
  const auto& [bytes, crossing, until_acknowledged] = sample;
  idle_crossing_ = std::min(idle_crossing_, crossing);
  // A path may also become longer, which shows once almost nothing is under way. One block cannot
  // tell that from a stall, so each moves the estimate only a step.
  const bool is_idle = bytes <= 2 * kLeastAllowanceBytes;
  if (is_idle) idle_crossing_ = std::min(crossing, idle_crossing_ + queueing_ / 8);
  has_queued_ = !is_idle && crossing > idle_crossing_ + queueing_ / 2;
  // A larger allowance would end the small samples before the path is learned.
  if (is_idle && crossing > idle_crossing_) return;

  const Duration aim = idle_crossing_ + queueing_;
  if (!has_queued_) {
    allowance_bytes_ = std::max(allowance_bytes_, Scale(bytes, aim, crossing));
    return;
  }
  const std::size_t fitting =
      Scale(bytes, until_acknowledged - (crossing - aim), until_acknowledged);
  allowance_bytes_ = (std::min(allowance_bytes_, 2 * fitting) + fitting) / 2;
}

bool Pacer::links_are_full() const { return has_queued_ && allowance_bytes_ < kWindowBytes; }

std::size_t Pacer::block_bytes() const { return allowance_bytes_ / kBlocksInAllowance; }

}  // namespace tallyfold::orderer
