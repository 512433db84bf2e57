#include "rpc/services/leaves.h"

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "merkle/ics23.h"
#include "merkle/ledger_leaves.h"
#include "rpc/messages.h"
#include "rpc/services/confirmations.h"
#include "rpc/services/scoped_calls.h"
#include "rpc/services/stream_filter.h"

namespace tallyfold {
namespace {

// With its proofs, that stays within the 4 MiB that gRPC clients take by default.
constexpr std::size_t kPageBytes = 3 << 20;
// For more leaves than this it is quicker to read their version whole, unless that is very large.
constexpr std::size_t kMostSingleReads = 32;
constexpr std::size_t kMostVersionBytes = 128 << 20;
// Enough for a state tree of 2^48 keys.
constexpr std::size_t kProofBytes = 2 << 10;
constexpr std::size_t kProofsAtOnce = 32;

class Page {
 public:
  Page(const Snapshot& snapshot, const v1::GetLeavesRequest& request, const Scope* scope,
       v1::GetLeavesReply& reply)
      : snapshot_(snapshot),
        scope_(scope),
        next_(request.first_index()),
        end_(std::min(next_ + request.count(), snapshot.transaction_count())),
        reply_(reply) {}

  Status Fill(ReadRoom::Claim& claim) {
    TF_ASSIGN(const Snapshot::ReadingBytes reading, snapshot_.BytesToRead());
    const bool whole = wanted() > kMostSingleReads && reading.version <= kMostVersionBytes;
    // The page, with the leaf that fills it, is held beside what is read.
    const std::size_t page_bytes =
        std::min(reading.version, kPageBytes + reading.one_transaction / 2);
    TF_TRY(claim.AddWhile(page_bytes + (whole ? reading.version : reading.one_transaction),
                          [&] { return whole ? AddFromWhole() : AddSingly(); }));
    if (reply_.leaves().empty()) {
      return Error(Code::kDenied, "that transaction cannot be proved within the caller's scope");
    }
    TF_TRY(claim.Add(2 * bytes_));
    return ProvePayments(claim);
  }

 private:
  std::size_t wanted() const { return bytes_ < kPageBytes && next_ < end_ ? end_ - next_ : 0; }

  // The first is read even if it is past the last, to say so.
  Status AddSingly() {
    do {
      TF_ASSIGN(const StoredTransaction one, snapshot_.RecordsOf(next_));
      TF_TRY(Add(RecordsIn(one)));
    } while (wanted() > 0);
    return {};
  }

  Status AddFromWhole() {
    TF_ASSIGN(const BlockRecords all, snapshot_.Records());
    while (wanted() > 0) {
      TF_TRY(Add(RecordsAt(all, next_)));
    }
    return {};
  }

  // Ends the page instead, if a scoped caller could not check the leaf.
  Status Add(const TransactionRecords& records) {
    TF_ASSIGN(const bool is_own_cover, IsOwnCover(records));
    const auto shown = ShownTransaction::Of(records, is_own_cover ? nullptr : scope_);
    if (shown.status().code() != Code::kDenied) TF_TRY(shown.status());
    if (!shown.ok() || (shown->is_abridged() && !NotePayment(shown->records(), records))) {
      end_ = next_;
      return {};
    }
    reply_.add_leaves(shown->Leaf());
    bytes_ += reply_.leaves().rbegin()->size();
    ++next_;
    return {};
  }

  Result<bool> IsOwnCover(const TransactionRecords& records) const {
    if (scope_ == nullptr || !IsCover(records.transaction) ||
        next_ + 1 == snapshot_.transaction_count()) {
      return false;
    }
    TF_ASSIGN(const StoredTransaction first, snapshot_.RecordsOf(next_ + 1));
    const std::optional<Sender> sender = SenderOf(first.transaction);
    return sender && scope_->Has(sender->client);
  }

  // False unless it is a payment with all its steps, which its id's value can then vouch for.
  bool NotePayment(const TransactionRecords& shown, const TransactionRecords& whole) {
    const Result<Transaction> transaction = DecodeTransaction(whole.transaction);
    const auto* payment = std::get_if<Payment>(&transaction->operation);
    if (payment == nullptr || shown.transaction != whole.transaction || !scope_->Has(payment->id)) {
      return false;
    }
    payment_keys_.push_back(PaymentKey(payment->id));
    bytes_ += kProofBytes + 2 * payment->id.size();
    return true;
  }

  Status ProvePayments(ReadRoom::Claim& claim) {
    const std::vector<std::string_view> all(payment_keys_.begin(), payment_keys_.end());
    for (std::span rest(all); !rest.empty();) {
      const auto keys = rest.first(std::min(rest.size(), kProofsAtOnce));
      rest = rest.subspan(keys.size());
      TF_TRY(claim.Look(1, [&]() -> Status {
        TF_ASSIGN(const std::vector<StateProof> proofs, snapshot_.Prove(keys));
        for (std::size_t index = 0; index < keys.size(); ++index) {
          reply_.add_payment_proofs(EncodeIcs23HidingNeighbours(keys[index], proofs[index]));
        }
        return {};
      }));
    }
    return {};
  }

  const Snapshot& snapshot_;
  const Scope* const scope_;
  std::size_t next_;
  std::size_t end_;
  std::vector<std::string> payment_keys_;  // Of the leaves that are abridged.
  v1::GetLeavesReply& reply_;
  std::size_t bytes_ = 0;
};

// The siblings to the left of a leaf's path are the frontier of the leaves before it.
std::vector<Hash> FrontierBefore(std::uint64_t leaf, std::uint64_t size,
                                 std::span<const Hash> path) {
  std::vector<Hash> peaks;
  auto sibling = path.begin();
  for (std::uint64_t last = size - 1; last > 0; leaf /= 2, last /= 2) {
    if (leaf % 2 == 1) peaks.push_back(*sibling);
    // The last node of a level moves up alone if it has no sibling.
    if (leaf % 2 == 1 || leaf < last) ++sibling;
  }
  std::ranges::reverse(peaks);
  return peaks;
}

}  // namespace

Status AnswerLeaves(const Replica& replica, const Snapshot& snapshot,
                    const v1::GetLeavesRequest& request, ReadRoom::Claim& claim,
                    v1::GetLeavesReply& reply) {
  const Header& header = snapshot.header();
  if (header.version == Version{0}) return Error(Code::kNotFound, "version 0 has no transactions");
  if (request.count() > 0) {
    Page page(snapshot, request, claim.call().caller().scope(), reply);
    TF_TRY(page.Fill(claim));
    const std::uint64_t first =
        header.accumulator_size - snapshot.transaction_count() + request.first_index();
    TF_ASSIGN(const std::vector<Hash> inclusion, snapshot.ProveInclusion(first));
    ToMessage(FrontierBefore(first, header.accumulator_size, inclusion), *reply.mutable_frontier());
    TF_ASSIGN(const std::vector<Hash> path, snapshot.ProveConsistency(first + reply.leaves_size()));
    ToMessage(path, *reply.mutable_path());
  }
  TF_ASSIGN(const Header parent, ParentOf(*replica.engine(), snapshot, claim));
  ToMessage(parent, *reply.mutable_parent());
  return Confirm(replica, header, *reply.mutable_confirmation());
}

}  // namespace tallyfold
