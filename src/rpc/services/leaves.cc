#include "rpc/services/leaves.h"

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "merkle/ledger_leaves.h"
#include "rpc/messages.h"
#include "rpc/services/confirmations.h"

namespace tallyfold {
namespace {

// With its proofs, that stays within the 4 MiB that gRPC clients take by default.
constexpr std::size_t kPageBytes = 3 << 20;
// For more leaves than this it is quicker to read their version whole, unless that is very large.
constexpr std::size_t kMostSingleReads = 32;
constexpr std::size_t kMostVersionBytes = 128 << 20;

class Page {
 public:
  Page(const v1::GetLeavesRequest& request, std::size_t transaction_count,
       v1::GetLeavesReply& reply)
      : next_(request.first_index()),
        end_(std::min(next_ + request.count(), transaction_count)),
        reply_(reply) {}

  Status Fill(const Snapshot& snapshot, ReadRoom::Claim& claim) {
    TF_ASSIGN(const Snapshot::ReadingBytes reading, snapshot.BytesToRead());
    const bool whole = wanted() > kMostSingleReads && reading.version <= kMostVersionBytes;
    // The page, with the leaf that fills it, is held beside what is read.
    const std::size_t page_bytes =
        std::min(reading.version, kPageBytes + reading.one_transaction / 2);
    TF_TRY(claim.AddWhile(page_bytes + (whole ? reading.version : reading.one_transaction),
                          [&] { return whole ? AddFromWhole(snapshot) : AddSingly(snapshot); }));
    return claim.Add(2 * bytes_);
  }

 private:
  std::size_t wanted() const { return bytes_ < kPageBytes && next_ < end_ ? end_ - next_ : 0; }

  // The first is read even if it is past the last, to say so.
  Status AddSingly(const Snapshot& snapshot) {
    do {
      TF_ASSIGN(const StoredTransaction one, snapshot.RecordsOf(next_));
      Add({one.transaction, one.outcome, one.events, one.write_set});
    } while (wanted() > 0);
    return {};
  }

  Status AddFromWhole(const Snapshot& snapshot) {
    TF_ASSIGN(const BlockRecords all, snapshot.Records());
    while (wanted() > 0) {
      Add({all.transactions[next_], all.outcomes[next_], all.events[next_], all.write_sets[next_]});
    }
    return {};
  }

  void Add(const TransactionRecords& records) {
    reply_.add_leaves(TransactionLeaf(records));
    bytes_ += reply_.leaves().rbegin()->size();
    ++next_;
  }

  std::size_t next_;
  const std::size_t end_;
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
    Page page(request, snapshot.transaction_count(), reply);
    TF_TRY(page.Fill(snapshot, claim));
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
