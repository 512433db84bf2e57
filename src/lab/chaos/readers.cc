#include "lab/chaos/readers.h"

#include <algorithm>

namespace tallyfold::chaos {
namespace {

using Stub = v1::Ledger::Stub;

constexpr int kThreads = 32;
constexpr int kReadsPerVisit = 2;
// A member that is paused holds up no more readers than this.
constexpr int kVisitorsPerMember = 4;

template <typename Request>
Request RequestAt(std::optional<std::uint64_t> version) {
  Request request;
  if (version) request.set_version(*version);
  return request;
}

}  // namespace

Readers::Readers(Session& session, const Workload& workload, const Writers& writers,
                 double per_second, Dice dice)
    : session_(session),
      workload_(workload),
      writers_(writers),
      troubled_(session.network().members.size()),
      visitors_(troubled_.size()) {
  const auto gap = std::chrono::round<Duration>(kThreads * kReadsPerVisit / per_second * 1s);
  for (int index = 0; index < kThreads; ++index) {
    threads_.push_back(session.runtime().Spawn("reader", [this, gap, own = dice.Fork()]() mutable {
      while (!session_.Await(own.Between(0s, 2 * gap), [this] { return stopping_.load(); }, 10ms)) {
        const MemberIndex member = PickMember(own);
        if (++visitors_[member] <= kVisitorsPerMember) Visit(member, own);
        --visitors_[member];
      }
    }));
  }
}

Readers::~Readers() {
  stopping_ = true;
  threads_.clear();
}

// About a third of the visits go to members that are in trouble, however few those are.
MemberIndex Readers::PickMember(Dice& dice) const {
  std::vector<MemberIndex> troubled;
  for (const MemberIndex node : session_.nodes()) {
    if (troubled_[node]) troubled.push_back(node);
  }
  return !troubled.empty() && dice.OneIn(3) ? dice.Pick(troubled) : dice.Below(troubled_.size());
}

void Readers::Visit(MemberIndex member, Dice& dice) {
  const Result<v1::NodeStatus> status = session_.AskStatus(member);
  if (session_.RoleOf(member) == Role::kStub) return;
  const bool serving = status.ok() && status->state() == "serving";
  troubled_[member] = !serving;
  if (!status.ok()) return;
  for (int count = 0; count < kReadsPerVisit; ++count) Read(member, *status, dice);
  if (!serving) (void)session_.AskStatus(member);
}

void Readers::Read(MemberIndex node, const v1::NodeStatus& status, Dice& dice) {
  // Half are fresh. The rest are around the newest version, or anywhere in the node's history.
  std::optional<std::uint64_t> version;
  const std::uint64_t own = status.version();
  const std::uint64_t floor = std::min(status.storage().floor(), own);
  if (dice.OneIn(4)) {
    const std::uint64_t newest = dice.OneIn(2) ? own : writers_.progress().version;
    version = std::max<std::uint64_t>(newest + dice.Below(4), 1) - 1;
  } else if (dice.OneIn(3)) {
    version = dice.OneIn(10) ? dice.Below(own + 1) : floor + dice.Below(own - floor + 1);
  }
  if (dice.OneIn(3)) {
    ReadHistory(node, version, dice);
  } else {
    ReadState(node, version, dice);
  }
}

void Readers::ReadState(MemberIndex node, std::optional<std::uint64_t> version, Dice& dice) {
  const bool prove = dice.OneIn(3);
  const v1::Key key = workload_.PickKey(dice);
  const bool single = dice.OneIn(3);
  if (single && key.has_account()) {
    auto request = RequestAt<v1::GetAccountRequest>(version);
    request.set_account(key.account());
    request.set_prove(prove);
    (void)session_.Call(node, &Stub::GetAccount, request);
  } else if (single && key.has_record()) {
    auto request = RequestAt<v1::GetRecordRequest>(version);
    request.set_key(key.record());
    request.set_prove(prove);
    (void)session_.Call(node, &Stub::GetRecord, request);
  } else {
    auto request = RequestAt<v1::GetBatchRequest>(version);
    request.set_prove(prove);
    if (!prove && dice.OneIn(2)) {
      for (const v1::Key& pooled : workload_.PoolKeys()) *request.add_keys() = pooled;
    }
    for (std::uint64_t left = 1 + dice.Below(prove ? 4 : 24); left > 0; --left) {
      *request.add_keys() = workload_.PickKey(dice);
    }
    (void)session_.Call(node, &Stub::GetBatch, request);
  }
}

void Readers::ReadHistory(MemberIndex node, std::optional<std::uint64_t> version, Dice& dice) {
  const Writers::Progress progress = writers_.progress();
  const std::uint64_t stated = version.value_or(progress.version);
  switch (dice.Below(5)) {
    case 0: {
      auto request = RequestAt<v1::GetStatementRequest>(version);
      *request.mutable_key() = workload_.PickKey(dice);
      request.set_limit(1 + dice.Below(20));
      (void)session_.Call(node, &Stub::GetStatement, request);
      break;
    }
    case 1: {
      auto request = RequestAt<v1::GetTransactionRequest>(stated);
      request.set_index(dice.Below(dice.OneIn(4) ? 200 : 5));
      request.set_prove(dice.OneIn(2));
      (void)session_.Call(node, &Stub::GetTransaction, request);
      break;
    }
    case 2: {
      auto request = RequestAt<v1::GetReceiptRequest>(version);
      request.set_client(workload_.ClientName(dice.Below(workload_.clients())));
      request.set_sequence(1 + dice.Below(progress.transactions / workload_.clients() + 10));
      (void)session_.Call(node, &Stub::GetReceipt, request);
      break;
    }
    case 3: {
      auto request = RequestAt<v1::GetConsistencyRequest>(version);
      request.set_older_version(stated - dice.Below(std::min<std::uint64_t>(stated, 200) + 1));
      (void)session_.Call(node, &Stub::GetConsistency, request);
      break;
    }
    default:
      (void)session_.Call(node, &Stub::GetHeader, RequestAt<v1::GetHeaderRequest>(version));
  }
}

}  // namespace tallyfold::chaos
