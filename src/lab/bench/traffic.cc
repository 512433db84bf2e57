#include "lab/bench/traffic.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/text.h"
#include "merkle/verify.h"
#include "settlement/ledger_view.h"
#include "settlement/opening_state.h"
#include "settlement/state_keys.h"

namespace tallyfold::bench {
namespace {

constexpr std::size_t kClients = 256;
constexpr std::uint64_t kHotSamples = 128;
constexpr std::uint64_t kSpreadSamples = 2048;
constexpr std::uint64_t kSampleBytes = 4 << 20;
constexpr std::size_t kPartTransactions = 1000;
constexpr std::uint64_t kLargestAmount = 100;
constexpr std::uint64_t kSignedBatch = 250;
constexpr std::uint64_t kKeepMs = 86'400'000;

// It is both the registrar and the one owner.
SigningKey BankKey() { return SigningKey::Insecure("bench"); }

}  // namespace

Rules TrafficOptions::rules() const {
  if (signs()) return {work == Work::kSigned ? 1U : 2U, PrefixOwner{1, {OwnerKeyOf(BankKey())}}};
  return {.number = work == Work::kGroups ? 1U : 0U};
}

Traffic::Traffic(const TrafficOptions& options)
    : options_(options),
      picker_(options.keys, options.skew, options.drift_transactions),
      turn_(options.signs() ? kSignedBatch : 1),
      key_(BankKey()) {
  for (std::size_t i = 0; i < kClients; ++i)
    clients_.push_back(fmt::format("{}gate{:03}", options.names.prefix, i));
}

void Traffic::ChooseSample() {
  const auto sample = [this](std::uint64_t item) {
    if (sample_of_item_.emplace(item, sample_keys_.size()).second) {
      sample_keys_.push_back(KeyOf(item));
    }
  };
  const std::uint64_t most =
      std::min(options_.keys, 2 + kSampleBytes / (options_.record_bytes + 1));
  for (std::uint64_t rank = 0; rank < std::min(most, kHotSamples); ++rank) {
    sample(picker_.ItemOfRank(rank, earlier_));
  }
  const std::uint64_t spread = std::min(most, kSpreadSamples);
  for (std::uint64_t i = 0; i < spread; ++i) sample(i * (options_.keys / spread));
}

std::string Traffic::KeyOf(std::uint64_t item) const {
  return options_.uses_records() ? RecordKey(options_.names(item))
                                 : AccountKey(options_.names(item));
}

Status Traffic::Begin(const Snapshot& snapshot) {
  version_ = snapshot.header().version;
  parent_ = snapshot.header().block;
  ledger_ = snapshot.header().ledger;
  for (const std::string& client : clients_) {
    TF_ASSIGN(const std::uint64_t last, LastSequence(snapshot, client));
    first_sequences_.push_back(last + 1);
    earlier_ += last;
  }
  ChooseSample();
  TF_ASSIGN(sample_values_, ReadProved(snapshot, sample_keys_));
  return {};
}

BlockPointer Traffic::NextBlock(WorkerPool& workers) {
  version_ = Next(version_);
  const std::size_t count = options_.block_transactions;
  std::vector<Part> parts((count + kPartTransactions - 1) / kPartTransactions);
  workers.ForRanges(count, kPartTransactions, [&](std::size_t begin, std::size_t end) {
    // The version is in the seed, so a directory that is used again gets new traffic.
    std::mt19937_64 random(options_.seed * 0x9e3779b97f4a7c15 + (Number(version_) << 20) + begin);
    GeneratePart(generated_ + begin, generated_ + end, random, parts[begin / kPartTransactions]);
  });
  generated_ += count;

  ByteList transactions = Preamble();
  transactions.Reserve(count, parts.size() * (parts[0].transactions.bytes().size() + 256));
  for (Part& part : parts) {
    transactions.Append(part.transactions);
    for (Change& change : part.changes) {
      Value& value = sample_values_[change.sample];
      value = change.added ? EncodeNumber(**DecodeNumber(value) + *change.added)
                           : std::move(change.value);
    }
  }
  BlockPointer block = MakeBlock(version_, parent_, std::move(transactions));
  parent_ = block->hash;
  return block;
}

// These are not counted as transactions, and nor are covers.
ByteList Traffic::Preamble() const {
  ByteList preamble;
  if (options_.rules().number > 0) preamble.Add(EncodeTransaction({Tick{Number(version_)}}));
  if (!options_.signs() || version_ != Version{1}) return preamble;
  ByteList appointment;
  appointment.Add(
      EncodeTransaction({SetOwner{*PrefixOfName(kOwnedNames), *options_.rules().registrar},
                         Sender{"/registrar", 1}}));
  preamble.Append(WithCover(ledger_, appointment, UINT64_MAX, {&key_, 1}));
  return preamble;
}

void Traffic::GeneratePart(std::uint64_t first, std::uint64_t end, std::mt19937_64& random,
                           Part& part) const {
  const bool signs = options_.signs();
  ByteList covered;
  for (std::uint64_t number = first; number < end;) {
    Generate(number++, random, part);
    if (signs && (number == end || number % turn_ == 0)) {
      covered.Append(
          WithCover(ledger_, std::exchange(part.transactions, {}), UINT64_MAX, {&key_, 1}));
    }
  }
  if (signs) part.transactions = std::move(covered);
}

void Traffic::Generate(std::uint64_t number, std::mt19937_64& random, Part& part) const {
  const std::size_t client = number / turn_ % kClients;
  const Sender sender{clients_[client], first_sequences_[client] +
                                            number / turn_ / kClients * turn_ + number % turn_};
  const auto add = [&](auto operation) {
    AppendTransaction(part.transactions.buffer(), {std::move(operation), sender});
    part.transactions.EndItem();
  };
  const auto transfer = [&](std::array<std::string, 2>& names) {
    const auto [from, to] = picker_.PickPair(random, earlier_ + number);
    const auto amount = static_cast<std::int64_t>(1 + random() % kLargestAmount);
    Note(from, {.added = -amount}, part);
    Note(to, {.added = amount}, part);
    options_.names.Append(names[0], from);
    options_.names.Append(names[1], to);
    return Transfer{names[0], names[1], static_cast<std::uint64_t>(amount)};
  };
  std::array<std::string, 2> leg;
  if (options_.work == Work::kTransfers || options_.work == Work::kSigned) {
    add(transfer(leg));
  } else if (options_.work == Work::kPayments) {
    const std::string id = fmt::format("{}-{:020}", sender.client, sender.sequence);
    add(Payment{id, Number(version_) + kKeepMs, {{transfer(leg)}}});
  } else if (options_.work == Work::kGroups) {
    std::array<std::string, 2> other_leg;
    add(StepGroup{std::to_string(number), {{transfer(leg)}, {transfer(other_leg)}}});
  } else if (options_.work == Work::kOpens) {
    add(OpenAccount{fmt::format("{}/{}", sender.client, sender.sequence), kLargestAmount});
  } else {
    const std::uint64_t item = picker_.Pick(random, earlier_ + number);
    const std::string key = options_.names(item);
    if (options_.work == Work::kDeletes && random() % 2 == 0) {
      add(WriteRecords{.deletes = {key}});
      Note(item, {}, part);
    } else {
      const std::string value = GeneratedValue(random(), options_.record_bytes);
      add(WriteRecords{.puts = {{key, value}}});
      if (sample_of_item_.contains(item)) Note(item, {.value = EncodeRecord(value)}, part);
    }
  }
}

void Traffic::Note(std::uint64_t item, Change change, Part& part) const {
  const auto found = sample_of_item_.find(item);
  if (found == sample_of_item_.end()) return;
  change.sample = found->second;
  part.changes.push_back(std::move(change));
}

Status Traffic::Check(const Snapshot& snapshot) const {
  TF_CHECK(snapshot.header().version == version_);
  std::vector<std::string> keys = sample_keys_;
  std::vector<Value> expected = sample_values_;
  const std::uint64_t round = kClients * turn_;
  for (std::size_t client = 0; client < kClients && client * turn_ < generated_; ++client) {
    const std::uint64_t in_last_round =
        std::clamp(generated_ % round, client * turn_, (client + 1) * turn_) - client * turn_;
    const std::uint64_t last =
        first_sequences_[client] + generated_ / round * turn_ + in_last_round - 1;
    keys.push_back(ClientKey(clients_[client]));
    expected.emplace_back(EncodeNumber(last));
    if (options_.work != Work::kOpens) continue;
    keys.push_back(AccountKey(fmt::format("{}/{}", clients_[client], last)));
    expected.emplace_back(EncodeNumber(kLargestAmount));
  }
  TF_ASSIGN(const std::vector<Value> values, ReadProved(snapshot, keys));
  for (std::size_t i = 0; i < keys.size(); ++i) {
    if (values[i] == expected[i]) continue;
    return Error(Code::kMismatch, "{} has a wrong value at version {}", Quote(keys[i]),
                 Number(version_));
  }
  return {};
}

Status Traffic::ReadAll(const Snapshot& snapshot, WorkerPool& workers) const {
  const std::uint64_t batch = 1 + kSampleBytes / (options_.record_bytes + 256);
  return workers.TryEach((options_.keys + batch - 1) / batch, [&](std::size_t number) {
    std::vector<std::string> keys;
    const std::uint64_t end = std::min(options_.keys, (number + 1) * batch);
    for (std::uint64_t item = number * batch; item < end; ++item) keys.push_back(KeyOf(item));
    return snapshot.Get(std::vector<std::string_view>(keys.begin(), keys.end())).status();
  });
}

Result<std::vector<Value>> ReadProved(const Snapshot& snapshot, std::span<const std::string> keys) {
  constexpr std::size_t kBatchKeys = 64;
  std::vector<Value> values;
  while (!keys.empty()) {
    const auto batch = keys.first(std::min(keys.size(), kBatchKeys));
    const std::vector<std::string_view> views(batch.begin(), batch.end());
    TF_ASSIGN(const std::vector<StateProof> proofs, snapshot.Prove(views));
    for (std::size_t i = 0; i < views.size(); ++i) {
      TF_ASSIGN(values.emplace_back(),
                VerifyStateProof(snapshot.header().state_root, views[i], proofs[i]));
    }
    keys = keys.subspan(batch.size());
  }
  return values;
}

}  // namespace tallyfold::bench
