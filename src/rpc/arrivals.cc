#include "rpc/arrivals.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/check.h"
#include "base/text.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

// A request has stalled if it brings fewer bytes than these in this time.
constexpr std::uint64_t kProgressBytes = 64 << 10;
constexpr Duration kStallTime = 3s;
// What gRPC usually lets a client send before the node has seen its call.
constexpr std::uint64_t kWindowBytes = 4 << 20;

Status NoRoom(const ArrivalLimits& limits) {
  return Error(Code::kOverloaded, "the {} of memory for arriving {} is in use",
               FormatSize(limits.part_bytes), limits.work);
}

Status CheckSize(const Arrival& arrival, const ArrivalLimits& limits) {
  if (arrival.has_company || arrival.bytes <= limits.request_bytes) return {};
  return Error(Code::kInvalid, "the request is larger than {}", FormatSize(limits.request_bytes));
}

// With company, any number of the bytes may be those of other requests and their retries. So the
// one outside the part is ended only once the process has also grown by more than a legal one
// takes.
Status CheckGrowth(Arrival& arrival, const ArrivalLimits& limits, std::uint64_t resident_bytes) {
  arrival.least_resident_bytes = std::min(arrival.least_resident_bytes, resident_bytes);
  const std::uint64_t bytes =
      std::min(arrival.bytes, resident_bytes - arrival.least_resident_bytes);
  return bytes > limits.request_bytes + 2 * limits.part_bytes ? NoRoom(limits) : Status();
}

// Returns those that do not fit once the smaller ones have had their room, largest first.
std::vector<Arrival*> Excess(std::vector<Arrival*> arrivals, std::uint64_t part_bytes) {
  std::ranges::stable_sort(arrivals, std::greater(), &Arrival::bytes);
  std::map<std::string_view, std::uint64_t> by_connection;
  for (std::uint64_t total = 0; !arrivals.empty(); arrivals.pop_back()) {
    const Arrival& smallest = *arrivals.back();
    total += smallest.bytes - std::exchange(by_connection[smallest.connection], smallest.bytes);
    if (total > part_bytes) break;
  }
  return arrivals;
}

}  // namespace

void Arrival::Observe(std::uint64_t reading, std::uint64_t explained, Time now) {
  if (!start) {
    start = std::clamp(explained, reading - std::min(reading, kWindowBytes), reading);
    progress = now;
  }
  bytes = std::max(reading, *start + bytes) - *start;
  if (bytes >= bytes_at_progress + kProgressBytes) {
    bytes_at_progress = bytes;
    progress = now;
  }
}

void JudgeArrivals(std::vector<Arrival*> arrivals, const ArrivalLimits& limits, Time now,
                   const std::function<std::uint64_t()>& resident_bytes) {
  Arrival* outside = nullptr;
  std::vector<Arrival*> inside;
  for (std::size_t index = 0; index < arrivals.size(); ++index) {
    Arrival& arrival = *arrivals[index];
    if (arrival.outside_part) {
      arrival.refusal = CheckSize(arrival, limits);
      if (arrival.refusal.ok()) arrival.refusal = CheckGrowth(arrival, limits, resident_bytes());
      if (arrival.refusal.ok()) outside = &arrival;
    } else if (arrivals.size() - index > limits.calls) {
      arrival.refusal =
          Error(Code::kOverloaded, "{} newer {} are arriving", limits.calls, limits.work);
    } else {
      arrival.refusal = CheckSize(arrival, limits);
      if (arrival.refusal.ok()) inside.push_back(&arrival);
    }
  }

  for (Arrival* arrival : Excess(std::move(inside), limits.part_bytes)) {
    if (outside != nullptr && now - outside->progress < kStallTime) {
      arrival->refusal = NoRoom(limits);
      continue;
    }
    if (outside != nullptr) {
      outside->refusal =
          Error(Code::kOverloaded, "the request stalled, and another needs its room");
    }
    outside = arrival;
    outside->outside_part = true;
  }
}

}  // namespace tallyfold
