#include "sim/clients.h"

#include <optional>

#include "sim/banks.h"

namespace tallyfold::sim {
namespace {

constexpr Duration kTimeout = std::chrono::milliseconds(1500);
constexpr std::size_t kAccounts = kOpeningAccounts + 6;
constexpr std::size_t kRecords = 24;

std::string RecordName(std::size_t index) { return fmt::format("record-{}", index); }

// Some of each kind fail.
std::string RandomTransaction(std::mt19937_64& random, const Sender& sender) {
  const std::string from = AccountName(random() % kAccounts);
  const std::string to = AccountName(random() % kAccounts);
  const std::string put = RecordName(random() % kRecords);
  const std::string deleted = RecordName(random() % kRecords);
  const std::string value(random() % 16 == 0 ? random() % 3000 : random() % 40, 'v');
  switch (random() % 8) {
    case 0:
      return EncodeTransaction({OpenAccount{from, random() % kOpeningBalance}, sender});
    case 1:
      return EncodeTransaction({WriteRecords{{{put, value}}, {}}, sender});
    case 2:
      return EncodeTransaction({WriteRecords{{{put, value}}, {deleted}}, sender});
    default:
      return EncodeTransaction({Transfer{from, to, random() % (kOpeningBalance / 2)}, sender});
  }
}

}  // namespace

Clients::Clients(Cluster& cluster, std::uint64_t seed, Duration pause)
    : cluster_(cluster), pause_(pause) {
  Random seeds(seed);
  const auto start = [&](std::function<void(Random)> client) {
    threads_.push_back(cluster.runtime().Spawn(
        "client", [client = std::move(client), own = seeds()] { client(Random(own)); }));
  };
  for (const char* const name : {"first", "second", "third"}) {
    start([=, this](Random random) { SubmitNumbered(random, name); });
  }
  start([this](Random random) { SubmitWholeBlocks(random); });
  start([this](Random random) { SubmitLookalikes(random); });
  start([this](Random random) { SubmitLookalikes(random); });
  start([this](Random random) { SubmitUnnumbered(random); });
  start([this](Random random) { Read(random); });
  start([this](Random random) { Read(random); });
  // These send requests that are legal, and that no supplied client sends.
  start([this](Random random) { SubmitMixed(random); });
  start([this](Random random) { SubmitMixed(random); });
  start([this](Random random) { SubmitOutOfTurn(random); });
  if (!cluster.has_rules()) return;
  for (const char* const name : {"A/first", "A/second"}) {
    start([=, this](Random random) { SubmitSigned(random, name); });
  }
}

void Clients::Stop() {
  stopping_ = true;
  threads_.clear();
  const std::lock_guard lock(mutex_);
  for (const std::string& sent : unique_) cluster_.oracle().CheckOrderedAtMostOnce(sent);
  for (const std::string& refused : out_of_order_) cluster_.oracle().CheckNeverRan(refused);
}

void Clients::SubmitNumbered(Random random, const std::string& client) {
  for (std::uint64_t sequence = 0; Rest(random);) {
    Submission submission;
    for (std::size_t count = 1 + random() % 4; count > 0; --count) {
      submission.transactions.Add(RandomTransaction(random, {client, ++sequence}));
    }
    Result<Acknowledgement> answer = Submit(random, submission);
    const auto is_pruned = [&] { return answer.status().code() == Code::kPruned; };
    while (!answer.ok() && !is_pruned() && Rest(random)) answer = Submit(random, submission);
    if (is_pruned()) continue;  // It has run, or else the next one will be out of order.
    if (!answer.ok()) return;
    for (const Receipt& receipt : answer->receipts) {
      if (receipt.outcome == Outcome::kOutOfOrder || receipt.outcome == Outcome::kDuplicate) {
        cluster_.oracle().Report("A6: client {} was told {} at sequence {}", client,
                                 OutcomeName(receipt.outcome), sequence);
      }
    }
    if (answer->receipts.front().version < answer->version) ++retried_;
  }
}

void Clients::SubmitSigned(Random random, const std::string& client) {
  for (std::uint64_t sequence = 0; Rest(random);) {
    ByteList batch;
    for (std::size_t count = 1 + random() % 4; count > 0; --count) {
      batch.Add(RandomSettlement(random, Sender{client, ++sequence}, cluster_.NowMs(),
                                 cluster_.genesis().rules.number));
    }
    // Somebody strips the cover, which must not use up the numbers.
    if (random() % 4 == 0) std::ignore = Submit(random, {batch});
    Submission submission;
    for (bool has_run = false; !has_run && Rest(random);) {
      if (submission.transactions.empty() || random() % 2 == 0) {
        const std::uint64_t expires = cluster_.NowMs() + random() % 2000;
        submission.transactions =
            WithCover(cluster_.genesis().LedgerHash(), batch, expires, RandomSigners(random));
      }
      const Result<Acknowledgement> answer = Submit(random, submission);
      has_run = answer.status().code() == Code::kPruned;
      if (!answer.ok()) continue;
      has_run = answer->receipts.front().outcome != Outcome::kExpired;
      signed_batches_ += has_run ? 1 : 0;
      for (const Receipt& receipt : std::span(answer->receipts).subspan(1)) {
        if (has_run ? UsesSequence(receipt.outcome) : receipt.outcome == Outcome::kUnsigned)
          continue;
        cluster_.oracle().Report("A6: client {} was told {} under a cover that was {}", client,
                                 OutcomeName(receipt.outcome),
                                 OutcomeName(answer->receipts.front().outcome));
      }
    }
  }
}

void Clients::SubmitWholeBlocks(Random random) {
  while (Rest(random) && Rest(random)) {
    const Result<Version> fresh = ReadOnce(random);
    if (!fresh.ok()) continue;
    Submission submission{.whole_block_after = *fresh};
    for (std::size_t count = random() % 3; count > 0; --count) {
      submission.transactions.Add(UniqueTransaction());
    }
    // Where history is pruned no node may be able to say, so the client gives up in the end.
    for (int attempt = 0; attempt < 20 && !Submit(random, submission).ok() && Rest(random);) {
      ++attempt;
    }
  }
}

void Clients::SubmitLookalikes(Random random) {
  while (Rest(random) && Rest(random)) {
    const Result<Version> fresh = ReadOnce(random);
    if (!fresh.ok()) continue;
    Submission submission{.whole_block_after = *fresh, .request = RequestId{random()}};
    submission.transactions.Add(EncodeTransaction({WriteRecords{{{"lookalike", ""}}, {}}}));
    // It asks again even after an answer, which must then be the same.
    for (int attempt = 0, answers = 0; attempt < 20 && answers < 2 && Rest(random); ++attempt) {
      const Result<Acknowledgement> answer = Submit(random, submission);
      if (!answer.ok()) continue;
      NoteSender(answer->version, submission.request);
      ++answers;
    }
  }
}

void Clients::NoteSender(Version version, RequestId request) {
  const std::lock_guard lock(mutex_);
  if (senders_.try_emplace(version, request).first->second != request ||
      versions_.try_emplace(request, version).first->second != version) {
    cluster_.oracle().Report("A6: version {} is not one request's only version", Number(version));
  }
}

void Clients::SubmitUnnumbered(Random random) {
  while (Rest(random)) {
    Submission submission;
    submission.transactions.Add(UniqueTransaction());
    std::ignore = Submit(random, submission);
  }
}

void Clients::SubmitMixed(Random random) {
  const std::string same = EncodeTransaction({WriteRecords{{{"mixed", ""}}, {}}});
  while (Rest(random) && Rest(random)) {
    // The number changes now and then, so that a node that prunes still holds its first use.
    const std::string client = fmt::format("mixed-{}", Number(cluster_.oracle().certified()) / 32);
    Submission submission{.request = RequestId{random()}};
    submission.transactions.Add(
        EncodeTransaction({WriteRecords{{}, {"absent"}}, Sender{client, 1}}));
    submission.transactions.Add(random() % 2 == 0 ? same : UniqueTransaction());
    const Result<Acknowledgement> answer = Submit(random, submission);
    if (!answer.ok()) continue;
    const std::lock_guard lock(mutex_);
    for (std::size_t i = 0; i < answer->receipts.size(); ++i) {
      const Receipt& receipt = answer->receipts[i];
      const bool is_own =
          answer->credits[i] == Credit::kThisCall || answer->credits[i] == Credit::kThisRequest;
      if (is_own && !mixed_places_.emplace(receipt.version, receipt.index).second) {
        cluster_.oracle().Report("A6: two requests were credited with index {} of version {}",
                                 receipt.index, Number(receipt.version));
      }
    }
  }
}

void Clients::SubmitOutOfTurn(Random random) {
  for (std::uint64_t round = 0; Rest(random) && Rest(random); ++round) {
    const std::string client = fmt::format("hasty-{}", round);
    Submission submission;
    for (const std::uint64_t sequence : {2, 1}) {
      submission.transactions.Add(RandomTransaction(random, {client, sequence}));
    }
    const Result<Acknowledgement> answer = Submit(random, submission);
    if (!answer.ok() || answer->receipts.front().outcome != Outcome::kOutOfOrder) continue;
    const std::lock_guard lock(mutex_);
    out_of_order_.emplace_back(submission.transactions[0]);
  }
}

void Clients::Read(Random random) {
  while (Rest(random)) std::ignore = ReadOnce(random);
}

Result<Acknowledgement> Clients::Submit(Random& random, const Submission& submission) {
  const std::shared_ptr<Replica> replica = cluster_.replica(AnyReplica(random));
  if (replica == nullptr) return Error(Code::kUnavailable, "the node is down");
  // An impatient client sends again while its first attempt is still under way.
  const Duration timeout = random() % 8 == 0 ? Duration(std::chrono::milliseconds(1)) : kTimeout;
  TF_ASSIGN(Acknowledgement acknowledgement, replica->Submit(submission, timeout));
  cluster_.oracle().CheckAcknowledged(submission, acknowledgement);
  ++acknowledged_;
  return acknowledgement;
}

Result<Version> Clients::ReadOnce(Random& random) {
  Oracle& oracle = cluster_.oracle();
  const NodeId node = AnyReplica(random);
  const std::shared_ptr<Replica> replica = cluster_.replica(node);
  if (replica == nullptr) return Error(Code::kUnavailable, "the node is down");

  const Version acknowledged = oracle.acknowledged();
  TF_ASSIGN(std::shared_ptr<const Snapshot> snapshot, replica->ReadFresh(kTimeout));
  const Version fresh = snapshot->header().version;
  if (fresh < acknowledged) {
    oracle.Report("A7: {} read version {} after version {} was acknowledged",
                  cluster_.genesis().Describe(node), Number(fresh), Number(acknowledged));
  }
  if (random() % 2 == 0) {
    TF_ASSIGN(snapshot, replica->ReadAt(Version{random() % (Number(fresh) + 1)}));
  }
  TF_TRY(oracle.CheckSnapshot(
      node, *snapshot,
      {"a/" + AccountName(random() % kAccounts), "r/" + RecordName(random() % kRecords)}));
  ++reads_;
  return fresh;
}

std::string Clients::UniqueTransaction() {
  const std::lock_guard lock(mutex_);
  const std::string value = std::to_string(unique_.size());
  return unique_.emplace_back(EncodeTransaction({WriteRecords{{{"unique", value}}, {}}}));
}

NodeId Clients::AnyReplica(Random& random) const {
  return cluster_.replicas()[random() % cluster_.replicas().size()];
}

bool Clients::Rest(Random& random) {
  cluster_.runtime().Sleep(Duration(random() % pause_.count()));
  return !stopping_;
}

}  // namespace tallyfold::sim
