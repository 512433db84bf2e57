#include "rpc/submission.h"

#include <algorithm>
#include <functional>
#include <random>
#include <ranges>

#include "base/check.h"
#include "rpc/messages.h"
#include "tallyfold/v1/ledger.grpc.pb.h"

namespace tallyfold {
namespace {

// Two copies of any other request could end differently, and only one would be reported.
bool HasOneOutcome(const v1::SubmitRequest& request) {
  const auto breaks_run = [](const v1::Transaction& first, const v1::Transaction& second) {
    return first.client() != second.client() || first.sequence() + 1 != second.sequence();
  };
  auto transactions =
      request.transactions() | std::views::filter(std::not_fn(&v1::Transaction::has_cover));
  return request.as_block() ||
         std::ranges::adjacent_find(transactions, breaks_run) == transactions.end();
}

}  // namespace

bool LeftItsNumber(const v1::Receipt& receipt) {
  return receipt.outcome() == v1::OUTCOME_OUT_OF_ORDER || receipt.outcome() == v1::OUTCOME_UNSIGNED;
}

RequestId NewRequestId() {
  std::random_device random;
  return RequestId{std::uniform_int_distribution<std::uint64_t>(1)(random)};
}

void ToMessage(const Acknowledgement& acknowledgement, v1::SubmitReply& out) {
  out.set_version(Number(acknowledgement.version));
  out.mutable_receipts()->Reserve(static_cast<int>(acknowledgement.receipts.size()));
  for (std::size_t index = 0; index < acknowledgement.receipts.size(); ++index) {
    v1::Receipt& receipt = *out.add_receipts();
    ToMessage(acknowledgement.receipts[index], receipt);
    const Credit credit = acknowledgement.credits[index];
    if (credit == Credit::kConflict) receipt.set_outcome(v1::OUTCOME_CONFLICT);
    if (credit == Credit::kThisRequest) receipt.set_origin(v1::Receipt::ORIGIN_THIS_REQUEST);
    if (credit == Credit::kOtherRequest) receipt.set_origin(v1::Receipt::ORIGIN_OTHER_REQUEST);
    receipt.set_replayed(credit != Credit::kThisCall && credit != Credit::kConflict);
  }
}

Ending Submit(Client& client, const v1::SubmitRequest& request,
              const Client::Check<v1::SubmitReply>& check) {
  const auto check_all = [&](const v1::SubmitReply& reply) -> Status {
    if (reply.receipts_size() != request.transactions_size()) {
      return Error(Code::kCorrupt, "{} transactions got {} receipts", request.transactions_size(),
                   reply.receipts_size());
    }
    return check ? check(reply) : Status();
  };
  auto [reply, in_doubt] =
      client.Deliver(&v1::Ledger::Stub::Submit, request, check_all, HasOneOutcome(request));
  if (!reply.ok()) {
    if (in_doubt) return InDoubt{reply.status()};
    return Refused{reply.status()};
  }
  if (in_doubt && !request.as_block() && std::ranges::any_of(reply->receipts(), LeftItsNumber)) {
    return InDoubt{
        Error(Code::kUnavailable,
              "a transaction was unsigned or out of order, and another attempt at it may yet run")};
  }
  return Ran{*std::move(reply)};
}

Result<v1::SubmitReply> ReplyOf(Ending ending) {
  if (auto* const ran = std::get_if<Ran>(&ending)) return std::move(ran->reply);
  if (const auto* const refused = std::get_if<Refused>(&ending)) {
    return refused->cause.During(
        "no node took them, by its own word, which does not prove that they cannot run");
  }
  return Error(Code::kUnavailable, "they may have run, or may yet: {}",
               std::get<InDoubt>(ending).cause.message());
}

}  // namespace tallyfold
