#include "rpc/read_room.h"

#include <algorithm>

#include "base/text.h"
#include "rpc/calls/lobby.h"

namespace tallyfold {

namespace {

// A key's page is held as it was read and unpacked.
constexpr std::uint64_t kBrowsingBytesPerKey = 8 << 10;
constexpr std::uint64_t kMostUncountedKeys = 4;

}  // namespace

ReadRoom::ReadRoom(const Options& options, Headroom& headroom)
    : headroom_(headroom),
      calls_(
          {fmt::format("{} {} are already under way", options.calls, options.work), options.calls}),
      pages_({fmt::format("too many {} are waiting for the stores", options.work),
              options.bytes / kBrowsingBytesPerKey, kMostUncountedKeys}),
      looks_({fmt::format("too many {} are waiting for the stores", options.work), options.looks}),
      bytes_({fmt::format("the {} of memory for {} is in use", FormatSize(options.bytes),
                          options.work),
              options.bytes, options.exempt_bytes}) {}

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
    lacking_bytes_ = 0;
    Status built = build();
    if (lacking_bytes_ == 0) return built;
    Keep(0);
    TF_TRY(Await(memory_, factor * lacking_bytes_));
    TF_TRY(Await(loan_, Borrowed(factor * lacking_bytes_)));
  }
}

Status ReadRoom::Claim::Add(std::size_t bytes) {
  wanted_bytes_ += bytes;
  Status grown = memory_.GrowTo(wanted_bytes_);
  if (grown.ok()) grown = loan_.GrowTo(Borrowed(wanted_bytes_));
  if (!grown.ok()) lacking_bytes_ = wanted_bytes_;
  return grown;
}

Status ReadRoom::Claim::AddWhile(std::size_t bytes, const std::function<Status()>& read) {
  TF_TRY(Add(bytes));
  Status status = read();
  wanted_bytes_ -= bytes;
  return status;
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
  Budget::Share looks(room_.looks_);
  TF_TRY(Await(looks, count));
  return read();
}

std::size_t ReadRoom::Claim::widest_look() const {
  return std::max<std::size_t>(room_.looks_.limit() / 2, 1);
}

void ReadRoom::Claim::Sending(std::size_t bytes) {
  const Budget::Clock::time_point due = Budget::Clock::now() + TimeToTake(bytes);
  for (Budget::Share* share : {&seat_, &memory_, &loan_.share()}) {
    share->EvictAfter(due, [this] { call_.TryCancel(); });
  }
}

void ReadRoom::Claim::Sent() {
  seat_.Reprieve();
  memory_.Reprieve();
  loan_.share().Reprieve();
}

}  // namespace tallyfold
