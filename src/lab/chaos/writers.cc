#include "lab/chaos/writers.h"

#include <algorithm>

namespace tallyfold::chaos {
namespace {

constexpr std::uint64_t kBatchTransactions = 1'000;
constexpr double kTickSeconds = 0.005;
constexpr Duration kLongestTimeout = 24s;
constexpr int kMostPrunedReplies = 8;
// No client ever reaches a number that is this far ahead.
constexpr std::uint64_t kFarAhead = 1'000'000'000'000;

load::ScheduleOptions ScheduleFor(double per_second) {
  const auto tick_items = static_cast<std::uint64_t>(per_second * kTickSeconds);
  return {.per_second = per_second,
          .tick_items = std::clamp<std::uint64_t>(tick_items, 1, kBatchTransactions),
          .batch_items = kBatchTransactions,
          .duration = 24h * 365};
}

}  // namespace

Writers::Writers(Session& session, const Workload& workload, double per_second, Dice dice)
    : session_(session),
      workload_(workload),
      schedule_(ScheduleFor(per_second), session.runtime()),
      running_(workload.clients()) {
  for (std::uint64_t client = 0; client < workload.clients(); ++client) {
    threads_.push_back(session.runtime().Spawn("writer", [this, client, own = dice.Fork()] {
      Write(client, own);
      --running_;
    }));
  }
}

void Writers::Finish(Duration patience) {
  schedule_.Stop();
  session_.Await(patience, [this] { return running_ == 0; });
  abandoned_ = true;
  threads_.clear();
}

Writers::Progress Writers::progress() const {
  const std::lock_guard lock(mutex_);
  return progress_;
}

void Writers::Write(std::uint64_t client, Dice dice) {
  const std::string name = workload_.ClientName(client);
  const Banks* const signer = workload_.SignerOf(client);
  MemberIndex node = dice.Pick(session_.nodes());
  std::uint64_t sequence = 0;
  for (load::Batch batch = schedule_.Take(); batch.items > 0; batch = schedule_.Take()) {
    v1::SubmitRequest request;
    for (std::uint64_t count = 0; count < batch.items; ++count) {
      v1::Transaction& transaction = *request.add_transactions();
      workload_.Invent(dice, transaction);
      transaction.set_client(name);
      const bool skips = signer == nullptr && dice.OneIn(1'000);
      transaction.set_sequence(skips ? sequence + kFarAhead : ++sequence);
    }
    if (signer != nullptr) signer->Sign(dice, request);
    if (!Deliver(request, batch.due.front(), node, dice)) return;

    if (dice.OneIn(20)) node = dice.Pick(session_.nodes());
    // A needless retry must get the same receipts, and an unnumbered write must run once at most.
    if (dice.OneIn(100)) (void)session_.Call(node, &v1::Ledger::Stub::Submit, request);
    if (dice.OneIn(100)) {
      request.Clear();
      workload_.InventUnique(dice, *request.add_transactions());
      (void)session_.Call(node, &v1::Ledger::Stub::Submit, request);
    }
    // Other content under a used number must be told so.
    if (sequence > 0 && dice.OneIn(50)) {
      request.Clear();
      v1::Transaction& impostor = *request.add_transactions();
      workload_.InventImpostor(impostor);
      impostor.set_client(name);
      impostor.set_sequence(sequence);
      (void)session_.Call(node, &v1::Ledger::Stub::Submit, request);
    }
  }
}

bool Writers::Deliver(const v1::SubmitRequest& request, Time due, MemberIndex& node, Dice& dice) {
  int pruned = 0;
  Duration timeout = kCallTimeout;
  for (Duration pause = 2ms; !abandoned_; pause = std::min<Duration>(2 * pause, 200ms)) {
    const Time began = session_.runtime().Now();
    const auto reply = session_.Call(node, &v1::Ledger::Stub::Submit, request, timeout, due);
    if (reply.ok()) {
      const std::lock_guard lock(mutex_);
      progress_.transactions += request.transactions_size();
      progress_.version = std::max(progress_.version, reply->version());
      return true;
    }
    // Retries are ordered too, so impatient ones would keep a slow network overloaded.
    if (session_.runtime().Now() - began > timeout * 3 / 4) {
      timeout = std::min(2 * timeout, kLongestTimeout);
    }
    // The batch has run, and retention may have taken its receipts from every node.
    if (reply.status().code() == Code::kPruned && ++pruned == kMostPrunedReplies) return true;
    node = dice.Pick(session_.nodes());
    session_.runtime().Sleep(pause);
  }
  return false;
}

}  // namespace tallyfold::chaos
