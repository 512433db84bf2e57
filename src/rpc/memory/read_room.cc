#include "rpc/memory/read_room.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/text.h"
#include "rpc/calls/lobby.h"

namespace tallyfold {

namespace {

// A key's page is held as it was read and unpacked.
constexpr std::uint64_t kBrowsingBytesPerKey = 8 << 10;
constexpr std::uint64_t kMostUncountedKeys = 4;
// A stream keeps its loan from other calls for this long, so that reading again is worth its while.
constexpr std::chrono::seconds kStreamsTurn(1);
constexpr std::size_t kReplyPieceBytes = 1 << 20;

}  // namespace

ReadRoom::ReadRoom(const Options& options, Headroom& headroom)
    : headroom_(headroom),
      calls_(
          {fmt::format("{} {} are already under way", options.calls, options.work), options.calls}),
      pages_({fmt::format("too many {} are waiting for the stores", options.work),
              options.bytes / kBrowsingBytesPerKey, kMostUncountedKeys}),
      looks_({fmt::format("too many {} are waiting for the stores", options.work), options.looks}),
      cold_looks_({fmt::format("too many {} are waiting for old history", options.work),
                   std::max<std::uint64_t>(options.looks / 2, 1)}),
      bytes_({fmt::format("the {} of memory for {} is in use", FormatSize(options.bytes),
                          options.work),
              options.bytes, options.exempt_bytes}),
      working_({fmt::format("the {} of working memory for {} is in use",
                            FormatSize(options.working_bytes), options.work),
                options.working_bytes, options.exempt_bytes}) {}

Status ReadRoom::Claim::Enter() {
  return seat_.Await(1, [] { return false; });
}

template <typename Share>
Status ReadRoom::Claim::Await(Share& share, std::uint64_t amount) {
  const Budget::Clock::time_point start = Budget::Clock::now();
  Status served = share.Await(amount, [&] {
    return (!patience_ || Budget::Clock::now() - start < *patience_) && !call_.IsCancelled();
  });
  if (patience_) *patience_ -= Budget::Clock::now() - start;
  return served;
}

std::uint64_t ReadRoom::Claim::Borrowed(std::size_t bytes) const {
  return bytes > room_.bytes_.limit() ? bytes : 0;
}

Status ReadRoom::Claim::Build(const std::function<Status()>& build) {
  Keep(0);
  // A build that grows in steps has shown only a part of its need. Doubling keeps its tries few.
  for (std::size_t factor = 1;; factor = 2) {
    wanted_bytes_ = 0;
    need_ = {};
    lacking_ = false;
    Status built = build();
    working_.ShrinkTo(0);
    built_at_ = Budget::Clock::now();
    if (!lacking_) return built;
    Keep(0);
    TF_TRY(Await(memory_, factor * need_.memory));
    TF_TRY(Await(loan_, std::max(need_.loan, Borrowed(factor * need_.memory))));
    // It comes last, so that its holders never wait for what a client can hold.
    TF_TRY(Await(working_, need_.working));
  }
}

Status ReadRoom::Claim::Grow(const Need& need) {
  need_ = {.memory = std::max(need_.memory, need.memory),
           .working = std::max(need_.working, need.working),
           .loan = std::max(need_.loan, need.loan)};
  Status grown = memory_.GrowTo(need_.memory);
  if (grown.ok()) grown = loan_.GrowTo(need_.loan);
  if (grown.ok()) grown = working_.GrowTo(need_.working);
  if (!grown.ok()) lacking_ = true;
  return grown;
}

Status ReadRoom::Claim::Add(std::size_t bytes) {
  wanted_bytes_ += bytes;
  return Grow({.memory = wanted_bytes_, .loan = Borrowed(wanted_bytes_)});
}

Status ReadRoom::Claim::Work(std::size_t bytes) {
  const std::size_t all = wanted_bytes_ + bytes;
  if (room_.working_.limit() == 0) return Grow({.memory = all, .loan = Borrowed(all)});
  return Grow(bytes > room_.working_.limit() ? Need{.loan = all} : Need{.working = bytes});
}

Status ReadRoom::Claim::AddWhile(std::size_t bytes, const std::function<Status()>& read) {
  TF_TRY(Work(bytes));
  return read();
}

void ReadRoom::Claim::Keep(std::size_t bytes) {
  loan_.ShrinkTo(Borrowed(bytes));
  memory_.ShrinkTo(bytes);
}

Status ReadRoom::Claim::Browse(std::size_t keys, const std::function<Status()>& read) {
  Budget::Share pages(room_.pages_);
  TF_TRY(Await(pages, keys));
  return read();
}

Status ReadRoom::Claim::Look(std::size_t count, const std::function<Status()>& read) {
  Budget::Share cold_looks(room_.cold_looks_);
  if (may_be_cold_) TF_TRY(Await(cold_looks, count));
  Budget::Share looks(room_.looks_);
  TF_TRY(Await(looks, count));
  return read();
}

std::size_t ReadRoom::Claim::widest_look() const { return room_.cold_looks_.limit(); }

void ReadRoom::Claim::EvictWhenDue(Budget::Share& share) {
  share.EvictAfter(due_, [this] { call_.TryCancel(); });
}

void ReadRoom::Claim::Sending(std::size_t bytes) {
  due_ = Budget::Clock::now() + TimeToTake(bytes);
  for (Budget::Share* share : {&seat_, &memory_, &loan_.share()}) EvictWhenDue(*share);
}

bool ReadRoom::Claim::ShouldGiveWay() const {
  const std::optional<Budget::Rank> waiting = room_.headroom_.waiting();
  return waiting &&
         (*waiting != Budget::Rank::kOrdinary || Budget::Clock::now() > built_at_ + kStreamsTurn);
}

Result<OutgoingMessage> ReadRoom::Claim::Deliver(std::string reply, const Spill& spill) {
  Keep(reply.size());
  Result<OutgoingMessage> rest = OutgoingMessage{std::move(reply)};
  if (spill && loan_.share().held() > 0) rest = WriteAllButLastPiece(std::move(rest->bytes), spill);
  if (!rest.ok()) {
    call_.TryCancel();
    return rest;
  }
  Keep(rest->size());
  Sending(rest->size());
  return rest;
}

// It keeps its part of the room throughout, so the disk holds one reply at most.
Result<OutgoingMessage> ReadRoom::Claim::WriteAllButLastPiece(std::string reply,
                                                              const Spill& spill) {
  const std::size_t size = reply.size();
  due_ = Budget::Clock::now() + TimeToTake(size);
  EvictWhenDue(seat_);
  EvictWhenDue(memory_);
  std::size_t taken = 0;
  bool can_give_way = true;
  SpilledPieces from_disk;
  const auto give_way = [&] {
    if (!can_give_way || !ShouldGiveWay()) return;
    can_give_way = false;
    Result<SpilledPieces> spilled = spill(std::string_view(reply).substr(taken), kReplyPieceBytes);
    if (!spilled.ok()) return EvictWhenDue(loan_.share());
    from_disk = *std::move(spilled);
    std::string().swap(reply);
    loan_.ShrinkTo(0);
  };
  while (true) {
    OutgoingMessage piece{.bytes_before = taken};
    TF_ASSIGN(piece.bytes, from_disk ? from_disk() : reply.substr(taken, kReplyPieceBytes));
    taken += piece.size();
    piece.bytes_after = size - taken;
    if (taken == size) return piece;
    TF_TRY(call_.WritePiece(std::move(piece), give_way));
  }
}

Status ReadRoom::Claim::Write(std::string part, const std::function<void()>& forget) {
  const std::size_t bytes = part.size();
  bool can_give_way = forget && loan_.share().held() > 0;
  due_ = Budget::Clock::now() + TimeToTake(bytes);
  EvictWhenDue(seat_);
  EvictWhenDue(memory_);
  if (!can_give_way) EvictWhenDue(loan_.share());
  const std::function<void()> give_way = [&] {
    if (!can_give_way || !ShouldGiveWay()) return;
    can_give_way = false;
    forget();
    loan_.ShrinkTo(Borrowed(bytes));
    EvictWhenDue(loan_.share());
  };
  Status written = call_.Write(std::move(part), can_give_way ? give_way : nullptr);
  for (Budget::Share* share : {&seat_, &memory_, &loan_.share()}) share->Reprieve();
  return written;
}

}  // namespace tallyfold
