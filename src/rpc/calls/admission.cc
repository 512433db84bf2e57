#include "rpc/calls/admission.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/text.h"
#include "settlement/transaction.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

// A request has stalled if it brings fewer bytes than these in this time.
constexpr std::size_t kProgressBytes = 64 << 10;
constexpr Duration kStallTime = 3s;

std::size_t LimitOf(RequestKind kind) {
  switch (kind) {
    case RequestKind::kSubmission:
      return kMaxBlockBytes + kMaxBlockBytes / 4;  // The tags and lengths take far less.
    case RequestKind::kQuestion:
      return 48 << 20;  // The largest batch is about 40 MiB.
    case RequestKind::kSubscription:
      return kSmallRequestBytes;
    case RequestKind::kPublic:
      break;
  }
  return 1 << 10;
}

}  // namespace

Admission::Arrival::Arrival(Room& room, Time now, std::function<void(const Status&)> evict)
    : room_(room),
      place_(room.arrivals.insert(room.arrivals.end(), this)),
      evict_(std::move(evict)),
      pass_(std::make_shared<Turnstile::Pass>(room.turnstile)),
      progress_(now) {}

Admission::Arrival::~Arrival() { room_.arrivals.erase(place_); }

void Admission::Arrival::NoteBytes(std::size_t bytes, Time now) {
  bytes_since_progress_ += bytes;
  if (bytes_since_progress_ < kProgressBytes) return;
  bytes_since_progress_ = 0;
  progress_ = now;
}

std::shared_ptr<void> Admission::Arrival::hold() const {
  return room_.counts_whole ? pass_ : nullptr;
}

// A turnstile lets any one amount in alone, so a limit of zero makes a room for one.
Admission::Admission(std::uint64_t memory_bytes)
    : submissions_{{"bytes of submissions", memory_bytes / 16}, kStallTime},
      large_submission_{{"large submissions", 0}, kStallTime},
      questions_{{"bytes of large requests", memory_bytes / 32}, kStallTime},
      large_question_{{"large requests", 0}, kStallTime},
      small_requests_{{"bytes of small requests", memory_bytes / 64}, 0s},
      tiny_requests_{{"bytes of tiny requests", 1 << 20}, 0s, false},
      public_requests_{{"bytes of public requests", 1 << 20}, 0s, false} {}

Admission::Room& Admission::RoomFor(RequestKind kind, std::size_t bytes) {
  // Among the others, a large request would never find room on a busy node.
  const auto is_large = [&](const Room& room) { return bytes > room.turnstile.limit() / 2; };
  if (kind == RequestKind::kPublic) return public_requests_;
  if (kind == RequestKind::kSubmission) {
    return is_large(submissions_) ? large_submission_ : submissions_;
  }
  if (bytes <= kTinyRequestBytes || kind == RequestKind::kSubscription) return tiny_requests_;
  if (bytes <= kSmallRequestBytes) return small_requests_;
  return is_large(questions_) ? large_question_ : questions_;
}

Result<std::unique_ptr<Admission::Arrival>> Admission::Admit(
    RequestKind kind, std::size_t bytes, Time now, std::function<void(const Status&)> evict) {
  if (bytes > LimitOf(kind)) {
    return Error(Code::kInvalid, "the request is larger than {}", FormatSize(LimitOf(kind)));
  }
  Room& room = RoomFor(kind, bytes);
  while (!room.turnstile.HasRoomFor(bytes)) {
    const auto stalled = std::ranges::find_if(room.arrivals, [&](const Arrival* other) {
      return now - other->progress_ >= room.patience;
    });
    if (stalled == room.arrivals.end()) break;
    // The copy outlives the arrival.
    const auto refuse = (*stalled)->evict_;
    refuse(Error(Code::kOverloaded, "the request stalled, and another needs its room"));
  }
  auto arrival = std::make_unique<Arrival>(room, now, std::move(evict));
  const Status taken = arrival->pass_->Take(bytes);
  if (taken.ok()) return arrival;
  if (room.turnstile.limit() > 0) return taken;
  return Error(Code::kOverloaded, "another large request is under way");
}

}  // namespace tallyfold
