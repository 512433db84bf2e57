#include "sim/scenario.h"

#include <algorithm>
#include <utility>

#include "protocol/warrant.h"
#include "support/sim_runtime.h"

namespace tallyfold::sim {

void Scenario::Run(ClusterOptions options, const std::function<void(Scenario&)>& body) {
  const std::unique_ptr<SimRuntime> runtime = SimRuntime::Create({.seed = options.seed});
  runtime->Run([&] {
    const auto log = std::make_shared<std::string>();
    Scenario* running = nullptr;
    options.log = [log](Severity, std::string_view line) { log->append(line).append("\n"); };
    options.observer = [&running](NodeId from, NodeId to, const wire::Message& message) {
      running->Observe(from, to, message);
    };
    Scenario scenario(*runtime, options, log);
    running = &scenario;
    body(scenario);
    scenario.on_message = nullptr;
    scenario.Heal();
    scenario.StopAll(Ending::kPowerCut);
    EXPECT_OK(scenario.oracle().verdict());
    if (testing::Test::HasFailure()) ADD_FAILURE() << *log;
  });
}

void Scenario::Run(const std::function<void(Scenario&)>& body, std::uint64_t seed) {
  Run({.seed = seed, .stubs = 2, .followers = 1}, body);
}

void Scenario::Bring(const std::vector<NodeId>& members) {
  std::vector<NodeId> replicas;
  for (const NodeId member : members) {
    Start(member);
    if (!genesis().IsStub(member)) replicas.push_back(member);
  }
  AwaitServing(replicas);
}

void Scenario::BringAll() {
  StartAll();
  AwaitServing(replicas());
}

void Scenario::Await(const std::function<bool()>& done) { EXPECT_TRUE(WaitFor(kPatience, done)); }

void Scenario::AwaitServing(const std::vector<NodeId>& members, Version version) {
  EXPECT_TRUE(WaitFor(kPatience, [&] { return Serve(members, version); }))
      << "not all serve version " << Number(version);
}

void Scenario::AwaitState(NodeId member, ReplicaState state) {
  EXPECT_TRUE(WaitFor(kPatience, [&] { return StatusOf(member).state == state; }))
      << genesis().Describe(member) << " is not " << StateName(state);
}

void Scenario::Isolate(std::vector<NodeId> members) {
  network().SetFilter([members = std::move(members)](NodeId from, NodeId to, const wire::Message*) {
    return std::ranges::count(members, from) + std::ranges::count(members, to) == 0;
  });
}

void Scenario::Partition(std::set<NodeId> side) {
  network().SetFilter([side = std::move(side)](NodeId from, NodeId to, const wire::Message*) {
    return side.contains(from) == side.contains(to);
  });
}

Submission Scenario::NextPayment() {
  const std::string from = AccountName(sequence_ % kOpeningAccounts);
  const std::string to = AccountName(++sequence_ % kOpeningAccounts);
  Submission submission;
  submission.transactions.Add(
      EncodeTransaction({Transfer{from, to, 1}, Sender{"payer", sequence_}}));
  return submission;
}

Version Scenario::Pay(NodeId at) {
  const Submission payment = NextPayment();
  const Result<Acknowledgement> answer = replica(at)->Submit(payment, kPatience);
  EXPECT_OK(answer);
  if (!answer.ok()) return {};
  oracle().CheckAcknowledged(payment, *answer);
  EXPECT_EQ(answer->receipts.at(0).outcome, Outcome::kOk);
  return answer->version;
}

void Scenario::PayLater(NodeId at) {
  const Submission payment = NextPayment();
  replica(at)->Submit(payment, kPatience, [this, payment](const Result<Acknowledgement>& answer) {
    if (answer.ok()) oracle().CheckAcknowledged(payment, *answer);
  });
}

Version Scenario::Pay(NodeId at, std::size_t count) {
  for (; count > 1; --count) Pay(at);
  return Pay(at);
}

Version Scenario::CommittedAt(NodeId member) const {
  return StatusOf(member).committed.value_or(Header{}).version;
}

void Scenario::Claim(NodeId stub, Term term, const std::vector<NodeId>& validators) {
  const wire::Claim claim{
      .term = term, .nonce = ++serial_, .badge = wire::BadgeOf(genesis(), stub)};
  oracle().Observe(stub, claim);
  for (const NodeId validator : validators) network().Inject(stub, validator, wire::Encode(claim));
  Sleep(std::chrono::milliseconds(20));
}

BlockPointer Scenario::BlockAfter(const BlockPointer& parent, std::string_view record_key) {
  ByteList transactions;
  transactions.Add(EncodeTransaction({WriteRecords{{{record_key, "value"}}, {}}}));
  const wire::BlockId id = parent != nullptr ? wire::IdOf(*parent) : wire::BlockId{};
  return MakeBlock(Next(id.version), id.hash, std::move(transactions));
}

wire::Warrant Scenario::BlankWarrant(Term term) const {
  return MakeWarrant(genesis(), stubs().front(), term, EmptyPledges(genesis()),
                     [](NodeId signer, std::string_view text) { return KeyOf(signer).Sign(text); });
}

void Scenario::Announce(wire::Bulletin bulletin, const std::vector<NodeId>& members) {
  bulletin.stub = stubs().front();
  bulletin.serial = (std::uint64_t{1} << 32) + ++serial_;
  if (!bulletin.warrant) bulletin.warrant = BlankWarrant(bulletin.term);
  oracle().Observe(bulletin.stub, bulletin);
  for (const NodeId member : members) {
    bulletin.route = {member};
    network().Inject(bulletin.stub, member, wire::SignBulletin(bulletin, KeyOf(bulletin.stub)));
  }
  Sleep(std::chrono::milliseconds(40));
}

void Scenario::Order(Term term, const BlockPointer& block, const std::vector<NodeId>& members) {
  Announce({.term = term, .head = wire::IdOf(*block), .block = block}, members);
}

Certificate Scenario::VotesFor(const BlockPointer& block, Term term) const {
  Certificate certificate{.term = term};
  const auto found = votes_.find({block->hash, term});
  if (found == votes_.end()) return certificate;
  for (const auto& [validator, vote] : found->second) {
    certificate.header = vote.header;
    certificate.votes.push_back({validator, vote.signature});
  }
  return certificate;
}

void Scenario::Observe(NodeId from, NodeId to, const wire::Message& message) {
  if (const auto* ballot = std::get_if<wire::Ballot>(&message)) {
    for (const auto& vote : ballot->votes) votes_[{vote.header.block, ballot->term}][from] = vote;
  }
  if (on_message) on_message(from, to, message);
}

}  // namespace tallyfold::sim
