#include "cli/client/proved_ledger.h"

#include <algorithm>
#include <mutex>
#include <ranges>
#include <set>
#include <thread>
#include <utility>

#include "base/check.h"
#include "base/text.h"
#include "merkle/ledger_leaves.h"
#include "protocol/era.h"
#include "rpc/messages.h"
#include "rpc/submission.h"
#include "tallyfold/v1/ledger.grpc.pb.h"

namespace tallyfold {
namespace {

using Ledger = v1::Ledger::Stub;

// A page of uses is this many times as long as what was used of the last.
constexpr std::size_t kPageGrowth = 8;
constexpr std::size_t kProofsAtOnce = 4;

Status FalseReceipt(const v1::Receipt& receipt) {
  return Error(Code::kCorrupt, "the receipt for index {} of version {} is false", receipt.index(),
               receipt.version());
}

Status OtherHistory(Version version) {
  return Error(Code::kMismatch, "its answers about version {} are of another history",
               Number(version));
}

bool Uses(const ProvedLedger::Recorded& recorded, const Sender& sender) {
  const std::optional<Sender> found = SenderOf(recorded.transaction);
  return found && found->sequence == sender.sequence && found->client == sender.client &&
         UsesSequence(recorded.receipt.outcome);
}

v1::GetBatchRequest ProofRequest(Version version, const v1::Key& key) {
  v1::GetBatchRequest request;
  request.set_prove(true);
  request.set_version(Number(version));
  *request.add_keys() = key;
  return request;
}

ClientOptions WithoutPatience(ClientOptions options) {
  options.patience = {};
  return options;
}

// A later era may have given up the higher versions of an earlier one.
auto Recency(const v1::GetBatchReply& reply) {
  return std::pair(EraOf(Term{reply.confirmation().certificate().term()}), reply.version());
}

// How many receipts from `first` on name consecutive places.
std::uint32_t RunLength(const v1::SubmitReply& reply, int first) {
  int end = first + 1;
  while (end < reply.receipts_size() &&
         reply.receipts(end).version() == reply.receipts(first).version() &&
         reply.receipts(end).index() == reply.receipts(end - 1).index() + 1) {
    ++end;
  }
  return end - first;
}

// Any node can strip a cover and show a true record of `unsigned`. One that answers for a batch
// must lie in its place after that very cover.
Status CheckUnsigned(std::string_view cover, const v1::SubmitReply& reply, int index) {
  TF_ASSIGN(const Transaction decoded, DecodeTransaction(cover));
  const auto count = static_cast<int>(std::get<Cover>(decoded.operation).count);
  const v1::Receipt& place = reply.receipts(index);
  for (int offset = 1; offset <= count; ++offset) {
    const v1::Receipt& claimed = reply.receipts(index + offset);
    const bool in_place =
        claimed.version() == place.version() && claimed.index() == place.index() + offset;
    if (claimed.outcome() == v1::OUTCOME_UNSIGNED && !in_place) return FalseReceipt(claimed);
  }
  return {};
}

}  // namespace

ProvedLedger::ProvedLedger(Genesis genesis, const ClientOptions& all, ClientOptions trusted)
    : book_(all.book),
      verifier_(std::move(genesis), all.book),
      sequences_(std::move(trusted)),
      receipts_(all),
      leaves_(all),
      entries_(all),
      asking_once_(WithoutPatience(all)),
      links_(asking_once_),
      side_by_side_(kProofsAtOnce, Client(all)) {}

Result<ProvedLedger::Sequences> ProvedLedger::LastSequences(
    std::span<const std::string_view> clients) {
  return ReadInParts(clients, /*seconded=*/false);
}

Result<ProvedLedger::Sequences> ProvedLedger::SecondedSequences(
    std::span<const std::string_view> clients) {
  return ReadInParts(clients, /*seconded=*/true);
}

Status ProvedLedger::JudgeNewest(std::span<const std::string_view> clients,
                                 const std::function<Status(const Sequences&)>& judge) {
  TF_ASSIGN(const Sequences first, LastSequences(clients));
  if (judge(first).ok()) return {};
  TF_ASSIGN(const Sequences seconded, SecondedSequences(clients));
  return judge(seconded);
}

Result<ProvedLedger::Sequences> ProvedLedger::ReadInParts(std::span<const std::string_view> clients,
                                                          bool seconded) {
  Sequences sequences;
  for (;;) {
    const std::span part = clients.first(std::min(clients.size(), clients_per_read_));
    const Status status = ReadSequences(part, seconded, sequences);
    if (status.code() == Code::kDenied && !std::exchange(denied_by_trusted_, true)) continue;
    // A proof of absence may hold two large records, and a reply is limited.
    if (status.code() == Code::kInvalid && part.size() > 1) {
      clients_per_read_ = part.size() / 2;
      continue;
    }
    TF_TRY(status);
    clients = clients.subspan(part.size());
    if (clients.empty()) return sequences;
  }
}

Status ProvedLedger::ReadSequences(std::span<const std::string_view> clients, bool seconded,
                                   Sequences& sequences) {
  v1::GetBatchRequest request;
  request.set_prove(true);
  for (const std::string_view client : clients)
    request.add_keys()->mutable_client()->assign(client);
  const auto needs_proof = [&](const v1::GetBatchReply& reply) {
    const auto is_used = [](const v1::Entry& entry) { return entry.sequence() > 0; };
    return !spares_opening_ || seconded || book_->epoch() > Epoch{0} || reply.version() > 0 ||
           reply.entries_size() != request.keys_size() ||
           std::ranges::any_of(reply.entries(), is_used);
  };
  const auto check = [&](const v1::GetBatchReply& reply) {
    if (Version{reply.version()} < acknowledged_) {
      return Error(Code::kUnavailable, "a fresh read got the old version {}", reply.version());
    }
    return needs_proof(reply) ? verifier_.Check(request, reply) : Status();
  };
  Client& nodes = denied_by_trusted_ ? entries_ : sequences_;
  TF_ASSIGN(v1::GetBatchReply reply, nodes.Call(&Ledger::GetBatch, request, check));
  if (seconded) {
    const std::string heard = nodes.current_node().name;
    Result<v1::GetBatchReply> second = nodes.CallAnother(&Ledger::GetBatch, request, check, heard);
    if (!second.ok() && second.status().code() != Code::kDenied) {
      return Error(Code::kUnavailable, "only {} says that version {} is the newest: {}", heard,
                   reply.version(), second.status().message());
    }
    if (second.ok() && Recency(*second) > Recency(reply)) reply = *std::move(second);
  }
  sequences.version = Version{reply.version()};
  sequences.header.reset();
  if (needs_proof(reply)) {
    TF_ASSIGN(sequences.header, FromMessage(reply.confirmation().header()));
  }
  for (int index = 0; index < request.keys_size(); ++index) {
    sequences.last.push_back(reply.entries(index).sequence());
  }
  return {};
}

Result<ProvedLedger::Recorded> ProvedLedger::UseOf(const Sender& sender,
                                                   std::string_view expected) {
  return FindUse(sender, expected);
}

Result<ProvedLedger::Recorded> ProvedLedger::FindUse(const Sender& sender,
                                                     std::optional<std::string_view> expected) {
  const auto is_unproved = [&](const Recorded& recorded) {
    return recorded.is_abridged && expected && recorded.transaction != *expected;
  };
  for (std::size_t offset = cursor_; offset < page_.records.size(); ++offset) {
    TF_ASSIGN(const Recorded recorded, InPage(offset));
    if (!Uses(recorded, sender) || is_unproved(recorded)) continue;
    cursor_ = offset + 1;
    NotePageAsShown();
    return recorded;
  }

  v1::GetReceiptRequest request;
  request.mutable_client()->assign(sender.client);
  request.set_sequence(sender.sequence);
  const auto count = static_cast<std::uint32_t>(kPageGrowth * (cursor_ + 1));
  Recorded found;
  const auto check = [&](const v1::GetReceiptReply& reply) -> Status {
    const v1::Receipt& receipt = reply.receipt();
    if (!reply.has_receipt()) return Error(Code::kCorrupt, "it denies that a used number was used");
    leaves_.MoveTo(receipts_.current());
    TF_ASSIGN(found, At(Version{receipt.version()}, receipt.index(), count));
    if (Uses(found, sender) && !is_unproved(found)) return {};
    if (!found.is_abridged) return FalseReceipt(receipt);
    page_ = {};  // Another node may show it whole.
    return Error(
        Code::kDenied,
        "only an abridged payment shows that sequence {} was taken: read a payment by its id",
        sender.sequence);
  };
  const Status status = receipts_.Call(&Ledger::GetReceipt, request, check).status();
  // The number is proved used, so a node that finds no use of it shows only that it holds none.
  if (status.code() == Code::kNotFound) {
    return Error(Code::kPruned, "sequence {} was used, and no node shows where", sender.sequence);
  }
  TF_TRY(status);
  cursor_ = found.receipt.index - page_request_.first_index() + 1;
  NotePageAsShown();
  return found;
}

Result<std::uint64_t> ProvedLedger::FirstHeld(const Sender& pruned, std::uint64_t last) {
  std::uint64_t gone = pruned.sequence;
  std::uint64_t held = last + 1;
  while (gone + 1 < held) {
    const std::uint64_t middle = gone + (held - gone) / 2;
    const Status status = CheckHeld({pruned.client, middle});
    if (status.code() != Code::kPruned) TF_TRY(status);
    (status.ok() ? held : gone) = middle;
  }
  return held;
}

Result<ProvedLedger::ProvedEntry> ProvedLedger::EntryAt(Version version, const v1::Key& key) {
  const v1::GetBatchRequest request = ProofRequest(version, key);
  const auto check = [&](const v1::GetBatchReply& reply) {
    return verifier_.Check(request, reply);
  };
  TF_ASSIGN(const v1::GetBatchReply reply, entries_.Call(&Ledger::GetBatch, request, check));
  TF_ASSIGN(const Header header, FromMessage(reply.confirmation().header()));
  return ProvedEntry{header, reply.entries(0)};
}

std::map<Version, ProvedLedger::ProvedEntry> ProvedLedger::TryEntriesAt(
    std::span<const Version> versions, const v1::Key& key) {
  std::map<Version, ProvedEntry> proved;
  std::mutex mutex;  // Guards that, and the verifier.
  const auto prove_from = [&](std::size_t first) {
    for (std::size_t index = first; index < versions.size(); index += kProofsAtOnce) {
      const v1::GetBatchRequest request = ProofRequest(versions[index], key);
      const auto check = [&](const v1::GetBatchReply& reply) -> Status {
        const std::lock_guard lock(mutex);
        TF_TRY(verifier_.Check(request, reply));
        TF_ASSIGN(const Header header, FromMessage(reply.confirmation().header()));
        proved[header.version] = {header, reply.entries(0)};
        return {};
      };
      if (!side_by_side_[first].Call(&Ledger::GetBatch, request, check).ok()) return;
    }
  };
  std::vector<std::jthread> threads;
  threads.reserve(kProofsAtOnce);
  for (std::size_t first = 0; first < kProofsAtOnce; ++first)
    threads.emplace_back(prove_from, first);
  threads.clear();
  return proved;
}

Result<bool> ProvedLedger::Writes(const Header& header, const v1::Key& key, std::uint32_t end) {
  TF_ASSIGN(const std::string state_key, StateKeyOf(key));
  const auto fetch = [&](std::uint32_t first_index, std::uint32_t count) -> Status {
    TF_TRY(Fetch(header.version, first_index, count));
    TF_ASSIGN(const Header proved, FromMessage(page_reply_.confirmation().header()));
    return proved == header ? Status() : OtherHistory(header.version);
  };
  TF_TRY(fetch(0, 0));
  const auto count = std::min(end, static_cast<std::uint32_t>(page_.transaction_count));
  for (std::uint32_t index = 0; index < count; index += page_.records.size()) {
    TF_TRY(fetch(index, count - index));
    if (page_.has_abridged)
      return Error(Code::kDenied, "the node hides some of a version's writes");
    for (const TransactionRecords& records : page_.records) {
      TF_ASSIGN(const std::vector<Write> writes, DecodeWriteSet(records.write_set));
      if (std::ranges::count(writes, state_key, &Write::key) > 0) return true;
    }
  }
  return false;
}

Status ProvedLedger::CheckLeadsTo(const Header& older, const Header& newer) {
  return CheckLeadsTo(older, newer, entries_);
}

Status ProvedLedger::CheckLeadsToIfHeld(const Header& older, const Header& newer,
                                        const Endpoint& prover) {
  Status status = CheckLeadsTo(older, newer, links_);
  if (status.ok() || status.code() == Code::kMismatch) return status;
  Client alone(asking_once_.Only(prover));
  status = CheckLeadsTo(older, newer, alone);
  return status.code() == Code::kPruned ? status : CheckLeadsTo(older, newer);
}

Status ProvedLedger::CheckLeadsTo(const Header& older, const Header& newer, Client& nodes) {
  if (older.version >= newer.version)
    return older == newer ? Status() : OtherHistory(older.version);
  if (Next(older.version) == newer.version) {
    return HeaderHash(older) == newer.parent ? Status() : OtherHistory(older.version);
  }
  // A header's leaf is the next version's first, so the proof must start from that one.
  v1::GetConsistencyRequest request;
  request.set_older_version(Number(Next(older.version)));
  request.set_version(Number(newer.version));
  bool leads = false;
  const auto check = [&](const v1::GetConsistencyReply& reply) -> Status {
    TF_ASSIGN(const Header child, verifier_.Check(reply.older()));
    TF_ASSIGN(const std::vector<Hash> path, FromMessage(reply.path()));
    leads = child.parent == HeaderHash(older) &&
            VerifyConsistency(HeadOf(child), HeadOf(newer), path).ok();
    if (leads) return {};
    // Two histories need a proof too, or one node could stop a sound run.
    TF_ASSIGN(const Header top, verifier_.Check(reply.newer()));
    if (child.version != Next(older.version) || top.version != newer.version)
      return Error(Code::kCorrupt, "its proof of consistency is of other versions");
    return VerifyConsistency(HeadOf(child), HeadOf(top), path);
  };
  TF_TRY(nodes.Call(&Ledger::GetConsistency, request, check).status());
  return leads ? Status() : OtherHistory(older.version);
}

void ProvedLedger::NotePageAsShown() {
  if (newly_shown_.empty() || newly_shown_.back().certified != page_version_.certified) {
    newly_shown_.push_back(page_version_);
  } else if (newly_shown_.back().header.version < page_version_.header.version) {
    newly_shown_.back() = page_version_;
  }
}

Status ProvedLedger::Join(const Shown& other) {
  if (!shown_) shown_ = other;
  links_.MoveTo(leaves_.current());
  const auto older = [](const Header& a, const Header& b) { return a.version < b.version; };
  const auto link = [&](const Header& one, const Header& another) {
    const auto [low, high] = std::minmax(one, another, older);
    return CheckLeadsToIfHeld(low, high, leaves_.current_node());
  };
  Status linked = link(shown_->header, other.header);
  if (linked.code() == Code::kPruned) linked = link(shown_->certified, other.certified);
  TF_TRY(linked);
  const std::uint64_t era = std::max(shown_->era, other.era);
  if (!older(other.header, shown_->header)) shown_ = other;
  shown_->era = era;
  return {};
}

Status ProvedLedger::CheckShownAreOfOneHistory() {
  for (const Shown& each : std::exchange(newly_shown_, {})) TF_TRY(Join(each));
  return {};
}

Status ProvedLedger::CheckShownAreKept(bool era_has_ended) {
  if (!shown_) return {};
  if (era_has_ended) acknowledged_ = {};
  TF_ASSIGN(const Sequences fresh, ReadInParts({}, /*seconded=*/era_has_ended));
  // Within an era, that may be one node's stale word. The next reply will tell.
  if (!era_has_ended && fresh.version < shown_->header.version) return {};
  if (!fresh.header) return OtherHistory(fresh.version);
  const Client& asked = denied_by_trusted_ ? entries_ : sequences_;
  const auto leads_to_fresh = [&](const Header& header) {
    return era_has_ended ? CheckLeadsTo(header, *fresh.header)
                         : CheckLeadsToIfHeld(header, *fresh.header, asked.current_node());
  };
  const Status kept = leads_to_fresh(shown_->header);
  const bool tries_later =
      kept.code() == Code::kPruned && shown_->certified.version <= fresh.version;
  return tries_later ? leads_to_fresh(shown_->certified) : kept;
}

Status ProvedLedger::CheckBlockReply(const ByteList& transactions, Version after,
                                     const v1::SubmitReply& reply, std::size_t node) {
  TurnTo(node, transactions);
  const std::size_t count = transactions.size();
  const Version version{reply.version()};
  const bool in_place =
      count == 0 || (reply.receipts(0).version() == reply.version() &&
                     reply.receipts(0).index() == 0 && RunLength(reply, 0) == count);
  if (in_place && version > after) {
    TF_TRY(Fetch(version, 0, static_cast<std::uint32_t>(count)));
    if (page_.transaction_count == count) {
      TF_TRY(CheckRecords(transactions, /*as_block=*/true, reply));
      // An empty block has no line, but carries the proof of the earlier ones along.
      if (count > 0 || shown_) NotePageAsShown();
      return {};
    }
  }
  return Error(Code::kCorrupt, "version {} is not the block that was sent", reply.version());
}

Status ProvedLedger::CheckNumberedReply(const ByteList& transactions, UsedNumbers& used,
                                        const v1::SubmitReply& reply, std::size_t node) {
  TurnTo(node, transactions);
  // What was fetched for a reply that fails its check is shown to nobody.
  std::vector<Shown> before = newly_shown_;
  Status status = CheckNumberedReceipts(transactions, used, reply);
  if (!status.ok()) newly_shown_ = std::move(before);
  return status;
}

Status ProvedLedger::CheckNumberedReceipts(const ByteList& transactions, UsedNumbers& used,
                                           const v1::SubmitReply& reply) {
  TF_TRY(CheckRecords(transactions, /*as_block=*/false, reply));
  UsedNumbers shown;
  Version newest = acknowledged_;
  for (int index = 0; index < reply.receipts_size(); ++index) {
    const v1::Receipt& claimed = reply.receipts(index);
    if (IsCover(transactions[index])) {
      TF_TRY(CheckUnsigned(transactions[index], reply, index));
      continue;
    }
    const Sender sender = SenderOf(transactions[index]).value_or(Sender{});
    const std::string client(sender.client);
    std::uint64_t& last = shown.try_emplace(client, used[client]).first->second;
    TF_TRY(CheckNumbered(transactions[index], claimed, last));
    if (!LeftItsNumber(claimed)) last = std::max(last, sender.sequence);
    newest = std::max(newest, Version{claimed.version()});
  }
  acknowledged_ = newest;
  TF_TRY(CheckStillUnused(transactions, reply));
  for (const auto& [client, last] : shown) used[client] = last;
  return {};
}

// A true record of `unsigned` or `out_of_order` must not hide a copy that ran.
Status ProvedLedger::CheckStillUnused(const ByteList& transactions, const v1::SubmitReply& reply) {
  std::set<std::pair<std::string_view, std::uint64_t>> left;
  for (int index = 0; index < reply.receipts_size(); ++index) {
    const std::optional<Sender> sender = SenderOf(transactions[index]);
    if (!sender) continue;
    if (LeftItsNumber(reply.receipts(index))) {
      left.emplace(sender->client, sender->sequence);
    } else {
      left.erase({sender->client, sender->sequence});  // This later line tells what used it.
    }
  }
  if (left.empty()) return {};
  std::map<std::string_view, std::uint64_t> lowest;
  for (const auto& [client, sequence] : left) lowest.try_emplace(client, sequence);
  const auto names = std::views::keys(lowest);
  TF_ASSIGN(const Sequences fresh, SecondedSequences(std::vector(names.begin(), names.end())));
  auto last = fresh.last.begin();
  for (const auto& [client, sequence] : lowest) {
    if (sequence > *last++) continue;
    return Error(Code::kUnavailable, "sequence {} has been used, and is said not to have run",
                 sequence);
  }
  return {};
}

void ProvedLedger::TurnTo(std::size_t node, const ByteList& transactions) {
  leaves_.MoveTo(node);
  // A leaf holds its transaction, and what that wrote.
  leaves_.ExpectRepliesOf(2 * transactions.bytes().size());
}

Status ProvedLedger::CheckRecords(const ByteList& transactions, bool as_block,
                                  const v1::SubmitReply& reply) {
  std::uint32_t run = 0;
  for (int index = 0; index < reply.receipts_size(); ++index, --run) {
    const v1::Receipt& claimed = reply.receipts(index);
    if (run == 0) run = RunLength(reply, index);
    TF_ASSIGN(const Recorded recorded, At(Version{claimed.version()}, claimed.index(), run));
    const bool is_conflict = !as_block && claimed.outcome() == v1::OUTCOME_CONFLICT;
    const auto [outcome, step, first] = recorded.receipt.verdict();
    if (recorded.transaction != transactions[index] || claimed.has_step() != step.has_value() ||
        claimed.step() != step.value_or(0) ||
        claimed.first() != (first ? ToMessage(*first) : v1::OUTCOME_UNSPECIFIED) ||
        ToMessage(outcome) != (is_conflict ? v1::OUTCOME_DUPLICATE : claimed.outcome())) {
      return FalseReceipt(claimed);
    }
    if (!as_block) NotePageAsShown();
  }
  return {};
}

// The ledger also records attempts that did nothing. A true record of one must not hide the attempt
// that ran.
Status ProvedLedger::CheckNumbered(std::string_view transaction, const v1::Receipt& claimed,
                                   std::uint64_t used) {
  const Sender sender = SenderOf(transaction).value_or(Sender{});
  bool is_true = true;
  if (claimed.outcome() == v1::OUTCOME_CONFLICT) {
    TF_ASSIGN(const Recorded use, UseOf(sender, transaction));
    is_true = use.transaction != transaction;
  } else if (claimed.outcome() == v1::OUTCOME_DUPLICATE) {
    is_true = sender.sequence == 0;
  } else if (claimed.outcome() == v1::OUTCOME_OUT_OF_ORDER && sender.sequence - 1 <= used) {
    // The record is of another copy. A stub may answer with an earlier run's for a moment.
    return Error(Code::kUnavailable, "sequence {} was in order, and is called out of order",
                 sender.sequence);
  } else if (claimed.outcome() == v1::OUTCOME_UNSIGNED) {
    is_true = sender.sequence > used;
  }
  return is_true ? Status() : FalseReceipt(claimed);
}

Result<ProvedLedger::Recorded> ProvedLedger::At(Version version, std::uint32_t index,
                                                std::uint32_t count) {
  if (Number(version) != page_request_.version() || index < page_request_.first_index() ||
      index - page_request_.first_index() >= page_.records.size()) {
    TF_TRY(Fetch(version, index, count));
  }
  return InPage(index - page_request_.first_index());
}

Result<ProvedLedger::Recorded> ProvedLedger::InPage(std::size_t offset) const {
  const TransactionRecords& records = page_.records[offset];
  TF_ASSIGN(const Receipt receipt,
            DecodeReceipt(Version{page_request_.version()}, page_request_.first_index() + offset,
                          records.outcome));
  // Whatever uses a number writes it, and an abridged record has no writes.
  return Recorded{receipt, records.transaction, page_.has_abridged && records.write_set.empty()};
}

Status ProvedLedger::Fetch(Version version, std::uint32_t first_index, std::uint32_t count) {
  page_ = {};
  cursor_ = 0;
  page_request_.set_version(Number(version));
  page_request_.set_first_index(first_index);
  page_request_.set_count(count);
  Verifier::Leaves proved;
  const auto check = [&](const v1::GetLeavesReply& reply) -> Status {
    TF_ASSIGN(proved, verifier_.Check(page_request_, reply));
    return {};
  };
  // Moving the reply leaves its strings where they are, and `proved` points into them.
  TF_ASSIGN(page_reply_, leaves_.Call(&Ledger::GetLeaves, page_request_, check));
  page_ = std::move(proved);
  const v1::Confirmation& confirmation = page_reply_.confirmation();
  page_version_.era = EraOf(Term{confirmation.certificate().term()});
  TF_ASSIGN(page_version_.header, FromMessage(confirmation.header()));
  TF_ASSIGN(page_version_.certified, FromMessage(confirmation.certificate().header()));
  return {};
}

}  // namespace tallyfold
