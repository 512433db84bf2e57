// How a voter comes to count: its seat, its blankness and its permit (A8, A9, A12).

#include <algorithm>
#include <functional>
#include <utility>

#include "protocol/era.h"
#include "replica/voting/voter.h"

namespace tallyfold::replica {
namespace {

// The era comes first, so that a permit outranks whatever a clock said before it.
std::uint64_t SeatNumberAt(Term term, std::uint64_t clock_ms) {
  constexpr std::uint64_t kFirstMs = kEraZero.time_since_epoch() / std::chrono::milliseconds(1);
  const std::uint64_t half_seconds = (std::max(clock_ms, kFirstMs) - kFirstMs) / 500;
  return (std::min<std::uint64_t>(EraOf(term), INT32_MAX) << 33) +
         std::min<std::uint64_t>(half_seconds, UINT32_MAX);
}

}  // namespace

void Voter::BeginHealing() {
  health_ = Health::kUnhealed;
  keeps_seat_ = keeps_seat_ && !outranked();
  if (!keeps_seat_) seat_.reset();
}

// A permit's term outranks the seats that blank disks have forgotten, and the clock those of dead
// processes that its quorum missed. A wrong clock does no other harm, since any higher number is
// legal.
wire::Seating Voter::TakeSeat(Term term, const std::map<NodeId, wire::Answer>& first) {
  const NodeId self = context_.self();
  const wire::Seating last = seats_.Of(self).value_or(wire::Seating{});
  if (seat_ == last.seat) return last;
  const std::uint64_t by_clock = SeatNumberAt(term, context_.options.wall_clock_ms());
  seat_ = {std::max({last.seat.number + 1, Number(term), by_clock}), boot_};
  // Any later quorum hears one of those who had reached the progress that a seat shows.
  std::vector<std::uint64_t> progress;
  for (const auto& [validator, answer] : first) {
    if (validator != self)
      progress.push_back(Number(answer.term) + Number(answer.committed.value_or(Version{0})));
  }
  std::ranges::sort(progress, std::greater());
  progress.resize(std::max(progress.size(), context_.genesis.over_a_third()));
  progress_before_seat_ = progress.front();
  const wire::Seating taken{self, *seat_, last.seat.boot,
                            progress[context_.genesis.over_a_third() - 1]};
  KeepSeats({&taken, 1});
  return taken;
}

void Voter::KeepSeats(std::span<const wire::Seating> seatings) {
  const std::vector<wire::Seating> news = seats_.Learn(seatings);
  if (news.empty() || !context_.is_validator()) return;
  for (const wire::Seating& one : news) confirmed_before_seat_[one.validator] = confirmed_term_;
  unwritten_.seats.Learn(news);
  must_write_ = open_;
}

// A higher seat may be a dead process's, which the first round missed. One that names this process
// was taken while this one ran. So was one that shows more progress than that round heard of.
void Voter::LearnSeats(std::span<const wire::Seating> seatings) {
  if (!knows_seats()) return;
  KeepSeats(seatings);
  if (!outranked()) return;
  const wire::Seating latest = *seats_.Of(context_.self());
  const bool is_newer = has_healed_with_seat() && latest.progress > progress_before_seat_;
  if (latest.displaced != boot_ && !is_newer) return;
  context_.Log(
      Severity::kError,
      "another process has the same key and has taken over, so this one takes no further part");
  superseded_ = true;
  context_.messenger.transport().Withdraw();
  BeginHealing();
}

void Voter::FinishHealing(const std::map<Version, VoteRecord::Voted>& adopted) {
  TrackCommitPoint();
  pin_.NoteHealedAt(held());
  for (const auto& [version, vote] : adopted) {
    const auto own = record_.voted.find(version);
    if (record_.committed && version <= record_.committed->header.version) continue;
    if (own != record_.voted.end() && own->second.term >= vote.term) continue;
    record_.voted[version] = vote;
    // Only a generation's first record may hold blocks of older terms.
    must_replace_ = true;
  }
  record_.blank = false;
  must_write_ = true;
  health_ = Health::kSyncing;
  healing_write_ = writes_started_ + 1;
}

void Voter::OnLogLost() {
  context_.Log(Severity::kWarning, "its vote log has gone, so its disk is blank until it heals");
  BecomeBlank();
}

bool Voter::IsVoid(const std::optional<Committed>& committed) const {
  return committed &&
         (fences_.agreed().Voids(*committed) || context_.view->Voids(committed->header));
}

bool Voter::GiveUpHistory() {
  if (IsVoid(record_.committed) && fences_.durable()) return false;
  gives_up_ = true;
  if (record_.committed) ForgetCommitPoint();
  if (context_.is_validator()) {
    pin_.ForgetCommitPoint();
  } else {
    record_.term = context_.view->floor_term();  // No stub would move past the other history's.
    seats_ = {};
  }
  return true;
}

// Once its stores no longer hold a version that was given up, nothing binds it to reach that. The
// commit point stood for its votes, so without it the disk is blank.
void Voter::ForgetGivenUp() {
  if (IsVoid(record_.committed) && !IsVoid(committer_.committed())) ForgetCommitPoint();
}

void Voter::ForgetCommitPoint() {
  context_.Log(Severity::kWarning, "it forgets version {}, which has been given up",
               Number(record_.committed->header.version));
  record_.committed.reset();
  record_.voted.clear();
  unwritten_ = {};
  if (context_.is_validator()) BecomeBlank();
}

void Voter::BecomeBlank() {
  keeps_seat_ = false;
  BeginHealing();
  boot_ = wire::BootId{context_.runtime.Random()};
  promise_.reset();
  secured_.reset();
  record_.blank = blank_on_disk_ = must_write_ = must_replace_ = true;
}

void Voter::LearnFenceOfPermit() {
  if (permit()) fences_.Learn(permit()->fence);
  // Only once, since a quorum that holds more makes the node drop it.
  const Fence intended = permit() ? permit()->intended() : Fence{};
  if (std::exchange(heeded_, intended) != intended) fences_.Intend(intended);
}

void Voter::UsePermit(Term highest) {
  context_.Log(Severity::kInfo, "used its permit to go on from version {}", Number(held()));
  RaiseTerm(permit()->FirstTerm(highest));
  record_.blank = false;
  must_write_ = true;
}

}  // namespace tallyfold::replica
