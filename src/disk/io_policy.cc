#include "disk/io_policy.h"

#include <algorithm>

#include "base/check.h"

namespace tallyfold {
namespace {

constexpr std::size_t kShortestPieceBytes = 256 << 10;
constexpr std::size_t kLongestPieceBytes = 1 << 20;
constexpr std::size_t kFewestInFlight = 3;
constexpr std::size_t kMostInFlight = 8;

std::size_t Between(std::size_t least, std::size_t most, double backlog) {
  return least + static_cast<std::size_t>(static_cast<double>(most - least) * backlog);
}

}  // namespace

std::size_t IoPolicy::PieceBytes(double backlog) {
  // Doubling keeps the pieces of a request of 1 MiB even.
  if (backlog >= 1) return kLongestPieceBytes;
  return backlog >= 0.5 ? 2 * kShortestPieceBytes : kShortestPieceBytes;
}

std::size_t IoPolicy::FirstPiece(std::size_t wanted_bytes, double backlog) {
  const std::size_t piece_bytes = PieceBytes(backlog);
  return wanted_bytes <= piece_bytes + kLeastRequestBytes ? wanted_bytes : piece_bytes;
}

void IoPolicy::BeginCommitRead(Time now) {
  ++commit_reads_;
  NoteCommit(now);
}

void IoPolicy::EndCommitRead(Time now) {
  TF_CHECK(commit_reads_ > 0);
  --commit_reads_;
  NoteCommit(now);
}

IoPolicy::Ticket IoPolicy::Ask(Time now, std::size_t bytes, double backlog) {
  // A chain of short reads costs commits little, and would crawl if each waited as a long one does.
  const double length = std::min(1.0, static_cast<double>(bytes) / kShortestPieceBytes);
  const auto patience =
      std::chrono::duration_cast<Duration>(kLongestPatience * length * (1 - backlog));
  const Ticket ticket{tickets_++};
  requests_[ticket] = {.patient_until = now + patience,
                       .most_in_flight = Between(kFewestInFlight, kMostInFlight, backlog)};
  return ticket;
}

std::vector<IoPolicy::Ticket> IoPolicy::Start(Time now) {
  std::size_t in_flight =
      std::ranges::count_if(requests_, [&](const auto& one) { return one.second.Counts(now); });
  std::vector<Ticket> started;
  for (auto& [ticket, request] : requests_) {
    if (request.started_at) continue;
    // Work that is behind has more places, and could otherwise keep the rest out for good.
    const bool is_overdue = now >= request.patient_until + kHungTime;
    const bool has_place = in_flight < (is_overdue ? kMostInFlight : request.most_in_flight);
    if (HasCommits(now) && (GivesWay(now, request) || !has_place)) continue;
    request.started_at = now;
    ++in_flight;
    started.push_back(ticket);
  }
  return started;
}

Time IoPolicy::LookAgainAt(Time now, Ticket ticket) const {
  const Request& request = requests_.at(ticket);
  if (GivesWay(now, request)) return request.patient_until;
  Time due = quiet_at_;
  if (const Time overdue_at = request.patient_until + kHungTime; now < overdue_at) {
    due = std::min(due, overdue_at);
  }
  for (const auto& [other_ticket, other] : requests_) {
    if (other.Counts(now)) due = std::min(due, *other.started_at + kHungTime);
  }
  return due;
}

}  // namespace tallyfold
