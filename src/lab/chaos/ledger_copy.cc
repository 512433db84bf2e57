#include "lab/chaos/ledger_copy.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/coding.h"
#include "merkle/sha256.h"

namespace tallyfold::chaos {
namespace {

// So the copy comes from many nodes, and one that stalls delays it by no more.
constexpr Duration kTurn = 1s;
// On starved machines a stream can take longer than a turn to begin.
constexpr Duration kLongestTurn = 8s;

}  // namespace

LedgerCopy::LedgerCopy(Session& session, const Path& record_directory, Dice dice)
    : session_(session),
      file_(record_directory / "ledger.gz"),
      thread_(session.runtime().Spawn("ledger", [this, dice] { Follow(dice); })) {}

void LedgerCopy::Stop() {
  stopping_ = true;
  thread_.reset();
}

Status LedgerCopy::Close() {
  Stop();
  return file_.Close();
}

void LedgerCopy::Follow(Dice dice) {
  Duration turn = kTurn;
  std::vector<MemberIndex> sources = session_.nodes();  // Those that may have the next version.
  while (!stopping_) {
    const MemberIndex node = dice.Pick(sources);
    const Time began = session_.runtime().Now();
    const auto keep = [&](std::uint64_t /*version*/, const std::vector<std::string>& parts) {
      const Time now = session_.runtime().Now();
      for (const std::string& part : parts) {
        file_.Add({"Subscribe", session_.NameOf(node), began, began, now, {}, {}, part});
      }
      ++next_;
    };
    v1::SubscribeRequest request;
    request.set_from_version(next_);
    request.set_whole_transactions(true);
    const Duration timeout = dice.OneIn(8) ? std::max(turn, 3 * kTurn) : turn;
    const Status ended = session_.Subscribe(node, request, timeout, keep);
    if (next_ > request.from_version()) {
      turn = std::max(turn / 2, kTurn);
      sources = session_.nodes();
    } else if (session_.runtime().Now() - began > timeout * 3 / 4) {
      turn = std::min(2 * turn, kLongestTurn);
    }
    if (ended.code() == Code::kPruned) std::erase(sources, node);
    if (sources.empty()) {
      lost_ = true;
      const std::string error = fmt::format(
          "every node pruned version {} before it was recorded: retain more", next_.load());
      return session_.notes().Add("harness-error", "", {{"error", error}});
    }
    session_.runtime().Sleep(10ms);
  }
}

Status RecordDigests(Session& session, MemberIndex node, std::uint64_t first, std::uint64_t last) {
  v1::SubscribeRequest request;
  request.set_from_version(first);
  request.set_to_version(last);
  request.set_whole_transactions(true);
  const Time began = session.runtime().Now();
  std::string digests;
  const auto add = [&](std::uint64_t /*version*/, const std::vector<std::string>& parts) {
    Sha256Stream digest;
    for (const std::string& part : parts) digest.Add(part);
    PutHash(digests, digest.Finish());
  };
  Status status = session.Subscribe(node, request, 5min, add);
  session.calls().Add({"Digests", session.NameOf(node), began, began, session.runtime().Now(),
                       status, request.SerializeAsString(), digests});
  return status;
}

}  // namespace tallyfold::chaos
