#include "cli/client/payment_run.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/check.h"
#include "base/text.h"
#include "base/wall_clock.h"
#include "cli/client/signers.h"
#include "merkle/sha256.h"
#include "node/host/console.h"
#include "protocol/era.h"
#include "rpc/messages.h"
#include "rpc/submission.h"
#include "tallyfold/v1/ledger.grpc.pb.h"

namespace tallyfold {
namespace {

// A request is sent once it reaches either.
constexpr std::size_t kBatchTransactions = 5'000;
constexpr std::size_t kBatchBytes = 4 << 20;
constexpr std::chrono::milliseconds kLongestPause{100};
constexpr std::chrono::milliseconds kShortestRestart{500};
constexpr std::uint64_t kCoverLifeMs = 60'000;

Sender NumberOf(std::string_view transaction) { return SenderOf(transaction).value_or(Sender{}); }

bool Follows(std::string_view earlier, std::string_view later) {
  const Sender first = NumberOf(earlier);
  const Sender second = NumberOf(later);
  return first.client == second.client && second.sequence > 0 &&
         first.sequence == second.sequence - 1;
}

// Zero for all but a cover.
std::uint64_t BatchSize(std::string_view transaction) {
  return IsCover(transaction) ? std::get<Cover>(DecodeTransaction(transaction)->operation).count
                              : 0;
}

Status MayBeAConflict(const Status& pruned) {
  return Error(Code::kPruned,
               "{}. That may be a conflict. If an earlier run printed an outcome other than "
               "conflict for it, give --resume-after with the number of the last such line that "
               "it printed",
               pruned.message());
}

Status FailureOfCover(v1::Outcome outcome, const Sender& first_unsigned) {
  const auto because = [&](Code code, std::string_view reason) {
    return Error(code, "sequence {} of {} is unsigned, since {}. Those with no line were not sent",
                 first_unsigned.sequence, Quote(first_unsigned.client), reason);
  };
  switch (outcome) {
    case v1::OUTCOME_UNAUTHORIZED:
      return because(Code::kDenied, "the keys of --sign are no longer its owner's");
    case v1::OUTCOME_OUT_OF_ORDER:
      return because(Code::kInvalid, "the number before it is unused");
    default:
      return because(Code::kUnavailable, "its cover expired or was overtaken");
  }
}

}  // namespace

PaymentRun::PaymentRun(ClientOptions options, ProvedLedger& ledger, const BlockLimit& limit,
                       Start start)
    : client_(std::move(options)),
      ledger_(ledger),
      batch_cost_bytes_(limit.shared_cost_bytes()),
      start_(std::move(start)),
      newest_block_(start_.version),
      used_{{start_.client, start_.used}} {}

Status PaymentRun::SendBlock(const ByteList& transactions) {
  // A node must search every version since this one, which after a pause it may have pruned.
  if (std::chrono::steady_clock::now() > newest_block_at_ + kLongestPause) {
    TF_ASSIGN(const ProvedLedger::Sequences fresh, ledger_.LastSequences({}));
    newest_block_ = std::max(newest_block_, fresh.version);
  }
  TF_ASSIGN(const v1::SubmitReply reply, Send(transactions, NewRequestId(), /*as_block=*/true));
  newest_block_at_ = std::chrono::steady_clock::now();
  newest_block_ = Version{reply.version()};
  for (int index = 0; index < reply.receipts_size(); ++index) {
    TF_ASSIGN(const Receipt checked, FromMessage(reply.receipts(index)));
    Report(transactions[index], checked, /*replayed=*/false);
  }
  return Print();
}

Status PaymentRun::Add(std::string_view transaction) {
  const std::uint64_t cost_bytes = CostOf(transaction).memory_bytes;
  if (batch_left_ > 0) {
    --batch_left_;
  } else if (IsCover(transaction)) {
    // Its batch may need a whole block.
    if (!waiting_.empty()) TF_TRY(Finish());
    batch_left_ = BatchSize(transaction);
  } else {
    const std::uint64_t all_bytes = waiting_cost_bytes_ + cost_bytes + CostOfSigning(transaction);
    if (!waiting_.empty() && all_bytes > batch_cost_bytes_) TF_TRY(Finish());
    waiting_cost_bytes_ += CostOfSigning(transaction);
  }
  waiting_cost_bytes_ += cost_bytes;
  waiting_.Add(transaction);
  const bool is_full =
      waiting_.size() >= kBatchTransactions || waiting_.bytes().size() >= kBatchBytes;
  return is_full && batch_left_ == 0 ? Finish() : Status();
}

std::uint64_t PaymentRun::CostOfSigning(std::string_view transaction) const {
  const std::size_t keys = start_.signers.size();
  if (keys == 0 || (!waiting_.empty() && Follows(waiting_[waiting_.size() - 1], transaction)))
    return 0;
  return CostOf(EncodeTransaction({Cover{.signatures = std::vector<OwnerSignature>(keys)}}))
      .memory_bytes;
}

PaymentRun::Request PaymentRun::Sign(const ByteList& transactions) const {
  if (start_.signers.empty()) return {transactions, std::vector(transactions.size(), true)};
  Request request{.expires = std::max(WallClockMs(), ledger_time_ms_) + kCoverLifeMs};
  ProvedLedger::UsedNumbers used = used_;  // Once the batches so far have run.
  for (std::size_t index = 0; index < transactions.size();) {
    const std::size_t covered_end = index + 1 + BatchSize(transactions[index]);
    const bool has_cover = IsCover(transactions[index]);
    const Sender first = NumberOf(transactions[index + (has_cover ? 1 : 0)]);
    std::uint64_t& last = used[std::string(first.client)];
    // A cover is good only from the client's next number, so repeated lines get one of their own.
    const auto goes_on = [&] {
      return index < transactions.size() && Follows(transactions[index - 1], transactions[index]) &&
             NumberOf(transactions[index]).sequence != last + 1;
    };
    ByteList batch;
    do {
      batch.Add(transactions[index++]);
    } while (has_cover ? index < covered_end : goes_on());
    if (first.sequence == last + 1) last = NumberOf(transactions[index - 1]).sequence;
    if (!has_cover) request.has_line.push_back(false);
    request.transactions.Append(
        has_cover ? batch : WithCover(start_.ledger, batch, request.expires, start_.signers));
    request.has_line.resize(request.transactions.size(), true);
  }
  return request;
}

Status PaymentRun::Finish() {
  const ByteList transactions = std::exchange(waiting_, {});
  waiting_cost_bytes_ = 0;
  TF_ASSIGN(const std::vector<bool> used, AreUsed(transactions));
  Status status;
  for (std::size_t index = 0; index < transactions.size() && status.ok();) {
    if (used[index]) {
      status = IsCover(transactions[index]) ? RecallCover() : Recall(transactions[index]);
      ++index;
      continue;
    }
    // The lines before one that cannot be signed go first, since they may set its owner.
    ByteList fresh;
    while (index < transactions.size() && !used[index]) {
      status = CheckCanSign(transactions[index]);
      if (!status.ok()) break;
      const std::size_t end = index + 1 + BatchSize(transactions[index]);
      const bool may_conflict = IsCover(transactions[index]) && IsUsed(transactions[index + 1]);
      while (index < end) fresh.Add(transactions[index++]);
      if (may_conflict) break;
    }
    if (!fresh.empty()) status = SendNumbered(fresh);
  }
  TF_TRY(Print());
  return status;
}

Status PaymentRun::CheckCanSign(std::string_view transaction) {
  if (start_.signers.empty() || IsCover(transaction)) return {};
  const std::string_view client = NumberOf(transaction).client;
  const std::optional<std::string_view> prefix = PrefixOfName(client);
  if (prefix && signable_.contains(*prefix)) return {};
  TF_TRY(CheckSigners(ledger_, client, start_.signers)
             .During(fmt::format("nothing was sent from transaction {} on", tally_.printed + 1)));
  if (prefix) signable_.emplace(*prefix);
  return {};
}

Result<std::vector<bool>> PaymentRun::AreUsed(const ByteList& transactions) {
  used_ = {{start_.client, used_[start_.client]}};
  std::vector<std::string_view> others;
  for (std::size_t index = 0; index < transactions.size(); ++index) {
    const std::string_view client = NumberOf(transactions[index]).client;
    if (!client.empty() && used_.try_emplace(std::string(client)).second) others.push_back(client);
  }
  if (!others.empty()) {
    TF_ASSIGN(const ProvedLedger::Sequences sequences, ledger_.LastSequences(others));
    for (std::size_t i = 0; i < others.size(); ++i)
      used_[std::string(others[i])] = sequences.last[i];
  }
  std::vector<bool> used(transactions.size());
  for (std::size_t index = 0; index < used.size(); ++index) {
    used[index] = IsUsed(transactions[index]);
    if (!IsCover(transactions[index])) continue;
    // No node can answer for a batch that it has pruned.
    const std::string_view first = transactions[index + 1];
    used[index] = IsUsed(first) && (tally_.printed + index + 1 < start_.resume_after ||
                                    ledger_.CheckHeld(NumberOf(first)).code() == Code::kPruned);
    if (!used[index]) index += BatchSize(transactions[index]);
  }
  return used;
}

bool PaymentRun::IsUsed(std::string_view transaction) const {
  const Sender sender = NumberOf(transaction);
  return sender.sequence > 0 && sender.sequence <= used_.find(sender.client)->second;
}

Status PaymentRun::RecallCover() {
  const std::uint64_t first_line = tally_.printed + 2;  // Of its batch.
  if (first_line > start_.resume_after) {
    return MayBeAConflict(Error(
        Code::kPruned, "transaction {} has a number that was already used, and no node shows where",
        first_line));
  }
  ReportWithoutOutcome(/*is_own=*/false);
  return {};
}

Status PaymentRun::Recall(std::string_view transaction) {
  const Sender sender = NumberOf(transaction);
  const bool is_own = sender.client == start_.client;
  // A run that met a conflict printed it last, so the last line that is vouched for is looked up.
  const std::uint64_t line = tally_.printed + 1;
  if (is_own ? sender.sequence < first_held_ : line < start_.resume_after) {
    ReportWithoutOutcome(is_own);
    return {};
  }
  const Result<ProvedLedger::Recorded> use = ledger_.UseOf(sender, transaction);
  if (use.ok() && use->transaction == transaction) {
    Report(transaction, use->receipt, /*replayed=*/true);
    return {};
  }
  if (use.ok()) {
    // It cannot run, and its line names the place where the ledger records that.
    ByteList conflicting;
    conflicting.Add(transaction);
    return SendNumbered(conflicting);
  }
  Status error =
      use.status().During(fmt::format("transaction {} has a number that was already used", line));
  if (error.code() != Code::kPruned) return error;
  if (!is_own && line > start_.resume_after) return MayBeAConflict(error);
  if (is_own) {
    TF_ASSIGN(first_held_, ledger_.FirstHeld(sender, used()));
  }
  ReportWithoutOutcome(is_own);
  return {};
}

Status PaymentRun::SendNumbered(const ByteList& lines) {
  Request request = Sign(lines);
  const ByteList& transactions = request.transactions;
  std::vector<bool> had_run(transactions.size());
  for (std::size_t index = 0; index < had_run.size(); ++index) {
    had_run[index] = IsUsed(transactions[index + (IsCover(transactions[index]) ? 1 : 0)]);
  }
  TF_ASSIGN(const v1::SubmitReply reply, SendRenewing(lines, request));
  Status conflict;
  std::set<std::pair<Version, std::uint32_t>> places;
  for (std::size_t index = 0; index < transactions.size(); ++index) {
    if (!request.has_line[index]) continue;
    const v1::Receipt& receipt = reply.receipts(static_cast<int>(index));
    const Receipt place{Version{receipt.version()}, receipt.index()};
    if (receipt.outcome() == v1::OUTCOME_CONFLICT) {
      AddLine(place, "conflict", /*replayed=*/false);
      const Sender sender = NumberOf(transactions[index]);
      (sender.client == start_.client ? tally_.conflict_under_name
                                      : tally_.conflict_of_own_number) = true;
      if (!conflict.ok()) continue;
      conflict = Error(Code::kMismatch,
                       "conflict: transaction {} did not run, because sequence {} of {} was used "
                       "for another. This run sent none of those that have no line above. If an "
                       "earlier run may have, send them again only under the same numbers",
                       tally_.printed, sender.sequence, Quote(sender.client));
      continue;
    }
    // A retry within this run is no replay. A number that the request held twice is.
    const bool is_repeat = !places.emplace(place.version, place.index).second;
    TF_ASSIGN(const Receipt checked, FromMessage(receipt));
    // A version says nothing of this, since the ledger may have gone back since the run began.
    if (IsCover(transactions[index]) &&
        reply.receipts(static_cast<int>(index) + 1).outcome() == v1::OUTCOME_CONFLICT) {
      had_run[index] = false;
    }
    const bool is_earlier =
        is_repeat || had_run[index] || receipt.origin() == v1::Receipt::ORIGIN_OTHER_REQUEST;
    Report(transactions[index], checked, is_earlier && !LeftItsNumber(receipt));
  }
  TF_TRY(conflict);
  return CheckOwnCovers(request, reply);
}

Status PaymentRun::CheckOwnCovers(const Request& request, const v1::SubmitReply& reply) const {
  for (int cover = 0; cover < reply.receipts_size(); ++cover) {
    if (request.has_line[cover]) continue;
    const std::size_t last = cover + BatchSize(request.transactions[cover]);
    for (std::size_t index = cover + 1; index <= last; ++index) {
      const std::string_view transaction = request.transactions[index];
      if (!LeftItsNumber(reply.receipts(static_cast<int>(index))) || IsUsed(transaction)) continue;
      return FailureOfCover(reply.receipts(cover).outcome(), NumberOf(transaction));
    }
  }
  return {};
}

// An outage may outlast the covers, or this machine's clock may be behind the ledger's.
Result<v1::SubmitReply> PaymentRun::SendRenewing(const ByteList& lines, Request& request) {
  cover_expired_at_.reset();
  const RequestId id = NewRequestId();
  Result<v1::SubmitReply> first = Send(request.transactions, id, /*as_block=*/false);
  if (start_.signers.empty() || !cover_expired_at_) return first;
  v1::Key key;
  key.set_time(true);
  const Result<ProvedLedger::ProvedEntry> then = ledger_.EntryAt(*cover_expired_at_, key);
  if (!then.ok() || then->entry.time() < request.expires) return first;
  ledger_time_ms_ = then->entry.time();
  request = Sign(lines);
  Result<v1::SubmitReply> second = Send(request.transactions, id, /*as_block=*/false);
  // Doubt about the first ends only once every number is used.
  if (first.ok() || (second.ok() && std::ranges::none_of(second->receipts(), LeftItsNumber))) {
    return second;
  }
  tally_.refused = false;
  return first;
}

Result<v1::SubmitReply> PaymentRun::Send(const ByteList& transactions, RequestId id,
                                         bool as_block) {
  TF_TRY(Print());
  v1::SubmitRequest request;
  for (std::size_t index = 0; index < transactions.size(); ++index) {
    TF_ASSIGN(const Transaction transaction, DecodeTransaction(transactions[index]));
    ToMessage(transaction, *request.add_transactions());
  }
  request.set_request_id(static_cast<std::uint64_t>(id));
  request.set_as_block(as_block);
  if (as_block) request.set_after_version(Number(newest_block_));
  const auto check = [&](const v1::SubmitReply& claimed) -> Status {
    const std::size_t node = client_.current();
    if (as_block) return ledger_.CheckBlockReply(transactions, newest_block_, claimed, node);
    TF_TRY(ledger_.CheckNumberedReply(transactions, used_, claimed, node));
    for (int index = 0; index < claimed.receipts_size(); ++index) {
      const v1::Receipt& receipt = claimed.receipts(index);
      if (receipt.outcome() == v1::OUTCOME_EXPIRED && IsCover(transactions[index])) {
        cover_expired_at_ = Version{receipt.version()};
      }
    }
    return {};
  };
  const auto deliver = [&]() -> Result<Ending> {
    // Machines that are put back begin no era, but that takes a while.
    const bool era_has_ended = *era_ > ledger_.shown_in_era();
    if (era_has_ended || std::chrono::steady_clock::now() > history_seen_at_ + kShortestRestart) {
      TF_TRY(JudgeHistory(ledger_.CheckShownAreKept(era_has_ended)));
      history_seen_at_ = std::chrono::steady_clock::now();
    }
    request.set_era(*era_);
    return Submit(client_, request, check);
  };
  if (!era_) TF_TRY(LearnEra().During("nothing was sent"));
  TF_ASSIGN(Ending ending, deliver());
  // The run gives nothing up, so its request may follow the ledger into a new era.
  if (const auto* const doubt = std::get_if<InDoubt>(&ending);
      doubt != nullptr && doubt->cause.code() == Code::kNotFound && LearnEra().ok()) {
    TF_ASSIGN(ending, deliver());
    if (const auto* const refused = std::get_if<Refused>(&ending)) ending = InDoubt{refused->cause};
  }
  tally_.refused = std::holds_alternative<Refused>(ending);
  Result<v1::SubmitReply> reply = ReplyOf(std::move(ending));
  TF_TRY(
      reply.status().During(fmt::format("{} transactions were acknowledged, and {} more were sent",
                                        tally_.printed, transactions.size())));
  return reply;
}

// Asking as a submitter meets a denial before any node holds a transaction.
Status PaymentRun::LearnEra() {
  v1::GetStatusRequest request;
  request.set_as_submitter(true);
  const auto is_later = [this](const v1::NodeStatus& status) {
    return EraOf(Term{status.term()}) > era_
               ? Status()
               : Error(Code::kUnavailable, "it knows of no later era");
  };
  TF_ASSIGN(const v1::NodeStatus status,
            client_.Call(&v1::Ledger::Stub::GetStatus, request, is_later));
  era_ = EraOf(Term{status.term()});
  client_.ForgetPace();  // Otherwise the next submission would look late, and be sent twice.
  return {};
}

void PaymentRun::ReportWithoutOutcome(bool is_own) {
  fmt::format_to(std::back_inserter(lines_),
                 R"({{"version":null,"index":null,"outcome":null{}}}{})",
                 is_own ? R"(,"replayed":true)" : "", '\n');
  ++tally_.printed;
  ++(is_own ? tally_.pruned : tally_.unknown);
  if (is_own) ++tally_.replayed;
}

// Versions stay far below 2^53, so these lines need not go through the slower FormatJson.
void PaymentRun::AddLine(const Receipt& receipt, std::string_view outcome, bool replayed) {
  fmt::format_to(std::back_inserter(lines_),
                 R"({{"version":{},"index":{},"outcome":"{}"{}{}{}}}{})", Number(receipt.version),
                 receipt.index, outcome,
                 receipt.first ? fmt::format(R"(,"first":"{}")", OutcomeName(*receipt.first)) : "",
                 receipt.step ? fmt::format(R"(,"step":{})", *receipt.step) : "",
                 replayed ? R"(,"replayed":true)" : "", '\n');
  ++tally_.printed;
  if (replayed) ++tally_.replayed;
}

void PaymentRun::Report(std::string_view transaction, const Receipt& receipt, bool replayed) {
  const Outcome outcome = receipt.outcome;
  AddLine(receipt, OutcomeName(outcome), replayed);
  if (UsesSequence(outcome)) {
    if (!tally_.left_free.empty()) tally_.left_free.erase(Sha256(transaction));
  } else if (outcome != Outcome::kDuplicate && !IsCover(transaction)) {
    tally_.left_free[Sha256(transaction)] = outcome;
  }
}

Status PaymentRun::Print() {
  if (lines_.empty()) return JudgeHistory(ledger_.CheckShownAreOfOneHistory());
  history_seen_at_ = std::chrono::steady_clock::now();
  lines_.pop_back();
  PrintLine(std::exchange(lines_, {}));
  TF_TRY(CheckOutput().During(
      fmt::format("the first {} transactions were acknowledged, though some have no line, and no "
                  "more were sent",
                  tally_.printed)));
  return JudgeHistory(ledger_.CheckShownAreOfOneHistory());
}

Status PaymentRun::JudgeHistory(const Status& proof) const {
  if (proof.ok()) return {};
  return Error(
      Code::kUnavailable,
      "the ledger may have gone back, and given up some of the {} lines above: {}{}",
      tally_.printed,
      proof.code() == Code::kPruned ? "no node still holds the proof that it has not: " : "",
      proof.message());
}

}  // namespace tallyfold
