#include "sync/fixture.h"

#include <utility>

#include "base/check.h"
#include "disk/memory_disk.h"
#include "merkle/ledger_leaves.h"
#include "merkle/verify.h"
#include "settlement/execution.h"
#include "settlement/state_keys.h"
#include "support/sim_runtime.h"
#include "sync/history_fetch.h"
#include "sync/history_replay.h"
#include "tallyfold/directory.h"

namespace tallyfold {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

constexpr NodeId kClient{7};
constexpr std::size_t kHotAccounts = 4;
constexpr std::size_t kRecords = 12;

std::string AccountName(std::size_t index) { return fmt::format("account-{}", index); }

KeyValues OpeningAccounts(std::size_t accounts) {
  KeyValues state = {{std::string(kLedgerKey), "test"}};
  for (std::size_t i = 0; i < accounts; ++i) state[AccountKey(AccountName(i))] = EncodeNumber(1000);
  return state;
}

Result<Header> CommitBlock(Engine& engine, ByteList transactions) {
  const Header parent = engine.committed()->header;
  const BlockPointer block = MakeBlock(Next(parent.version), parent.block, std::move(transactions));
  TF_ASSIGN(const BlockPlan plan, PlanBlock(block, engine));
  TF_ASSIGN(const AppliedBlock applied, ApplyBlock(engine, plan));
  TF_TRY(engine.Commit(applied.header, TestCertificate(applied.header)));
  return applied.header;
}

Status CompareAt(const Engine& engine, const Model& model, Version version) {
  TF_ASSIGN(const auto snapshot, engine.ReadAt(version));
  if (snapshot->header() != model.header(version)) return Error(Code::kMismatch, "wrong header");
  TF_ASSIGN(const BlockRecords records, snapshot->Records());
  if (records != model.block(version).records) return Error(Code::kMismatch, "wrong records");

  const std::vector<std::string> names = model.Keys();
  const std::vector<std::string_view> keys(names.begin(), names.end());
  // An old value costs Get as much as a proof, so that reads only the keys that are proved.
  TF_ASSIGN(const std::vector<Value> values, snapshot->Peek(keys));
  for (std::size_t i = 0; i < keys.size(); ++i) {
    if (values[i] != model.Get(version, keys[i])) {
      return Error(Code::kMismatch, "wrong value of {}", keys[i]);
    }
  }

  const std::vector<std::string_view> proved = {keys[Number(version) % keys.size()], "absent"};
  TF_ASSIGN(const std::vector<StateProof> proofs, snapshot->Prove(proved));
  TF_ASSIGN(const std::vector<Value> checked, snapshot->Get(proved));
  for (std::size_t i = 0; i < proved.size(); ++i) {
    TF_ASSIGN(const Value value,
              VerifyStateProof(snapshot->header().state_root, proved[i], proofs[i]));
    if (value != model.Get(version, proved[i])) return Error(Code::kMismatch, "wrong proof");
    if (checked[i] != value) return Error(Code::kMismatch, "wrong checked value");
  }
  return {};
}

}  // namespace

void Simulate(std::uint64_t seed, const std::function<void(Runtime&)>& body) {
  const auto runtime = SimRuntime::Create({.seed = seed, .time_limit = std::chrono::hours(1000)});
  runtime->Run([&] { body(*runtime); });
}

bool Eventually(Runtime& runtime, const std::function<bool()>& done) {
  const Time deadline = runtime.Now() + std::chrono::minutes(1);
  while (!done()) {
    if (runtime.Now() >= deadline) return false;
    runtime.Sleep(milliseconds(50));
  }
  return true;
}

EngineOptions SmallEngineOptions() {
  return {.directory = "/data",
          .ledger = ModelSha256("test"),
          .validators = ModelSha256("validators"),
          .memory_bytes = 8 << 20,
          .threads = 2,
          .scrub_bytes_per_second = 0,
          .tuning = Tuning::Tiny()};
}

SyncOptions SmallSyncOptions() { return {.requests = 3, .piece_bytes = 1024}; }

TestNode::TestNode(Runtime& runtime, std::uint64_t seed, EngineOptions options)
    : runtime_(runtime),
      options_(std::move(options)),
      memory_(NewMemoryDisk()),
      disk_(NewFaultDisk(*memory_, runtime,
                         {.seed = seed,
                          .max_latency = microseconds(200),
                          .observe = std::bind_front(&TestNode::Observe, this)})) {}

void TestNode::Stall(std::string path, Duration delay) {
  stalled_path_ = std::move(path);
  stall_ = delay;
}

void TestNode::Observe(Operations operation, const std::string& path) {
  if (stall_ == Duration::zero() || operation == Operations::kRead) return;
  if (path.find(stalled_path_) != std::string::npos) runtime_.Sleep(stall_);
}

Status TestNode::Open() {
  Close();
  TF_ASSIGN(engine_, Engine::Open(options_, *disk_, runtime_));
  return {};
}

Status TestNode::Recover() {
  disk_->ClearFaults();
  if (engine_ && !disk_->down()) {
    Status aborted = engine_->Abort();
    return engine_->phase() == Phase::kDamaged ? Status() : aborted;
  }
  Close();
  if (disk_->down()) disk_->Restart();
  return Open();
}

Status TestNode::PowerCycle() {
  disk_->CutPower();
  return Recover();
}

ServingLedger::ServingLedger(Runtime& runtime, LedgerShape shape)
    : shape_(std::move(shape)),
      random_(shape_.seed),
      opening_(OpeningAccounts(shape_.accounts)),
      genesis_{.read = [this](const Prefix& prefix) { return ModelEntries(opening_, prefix); }},
      model_(opening_, shape_.engine.ledger, shape_.engine.validators),
      node_(runtime, shape_.seed, shape_.engine) {
  TF_CHECK(node_.Open().ok());
  TF_CHECK(*node_.engine().Initialize(genesis_) == newest());
  server_ = std::make_unique<SyncServer>(node_.engine(), runtime, shape_.server);
  Grow(shape_.versions);
}

ByteList ServingLedger::RandomTransactions() {
  ByteList transactions;
  if (shape_.accounts == 0) return transactions;
  for (std::size_t left = random_() % 12; left > 0; --left) {
    const std::string hot = AccountName(random_() % kHotAccounts);
    const std::string any = AccountName(random_() % (shape_.accounts + 5));
    const std::string record = fmt::format("record-{}", random_() % kRecords);
    const std::string value(random_() % 300, static_cast<char>(random_()));
    const std::array<Transaction, 5> choices = {{
        {Transfer{.from = hot, .to = any, .amount = random_() % 20}},
        {Transfer{.from = any, .to = hot, .amount = random_() % 20}},
        {OpenAccount{.account = any, .balance = 5}},
        {WriteRecords{.puts = {{.key = record, .value = value}}}},
        {WriteRecords{.deletes = {record}}},
    }};
    transactions.Add(EncodeTransaction(choices[random_() % choices.size()]));
  }
  return transactions;
}

void ServingLedger::Grow(std::size_t versions) {
  for (std::size_t i = 0; i < versions; ++i) Commit(RandomTransactions());
}

void ServingLedger::Commit(ByteList transactions) {
  const Header header = *CommitBlock(node_.engine(), std::move(transactions));
  TestBlock block{header.block, *(*node_.engine().ReadAt(header.version))->Records()};
  if (const Value record = model_.Get(model_.tip(), kMembersKey))
    block.validators = ModelSha256(*record);
  TF_CHECK(model_.Apply(block) == header);
}

Status ServingLedger::Feed(Engine& engine, Version last) const {
  while (engine.committed()->header.version < last) {
    const Version next = Next(engine.committed()->header.version);
    TF_ASSIGN(const Header header, CommitBlock(engine, model_.block(next).records.transactions));
    if (header != model_.header(next)) return Error(Code::kMismatch, "the history has forked");
  }
  return {};
}

std::unique_ptr<Source> ServingLedger::Connect(Interceptor intercept) {
  const Forward forward = [this](const wire::Request& request) {
    Result<std::string> reply = server_->OnCall(kClient, wire::Encode(request));
    if (reply.ok() && std::holds_alternative<ChunkRequest>(request)) chunk_bytes_ += reply->size();
    return reply;
  };
  return NewRemoteSource(
      "peer", [this, forward, intercept = std::move(intercept)](std::string_view bytes, Duration) {
        // Answers come back in a seeded order.
        node_.runtime().Sleep(microseconds(node_.runtime().Random() % 2000));
        const wire::Request request = *wire::DecodeRequest(bytes);
        return intercept ? intercept(request, forward) : forward(request);
      });
}

Sources ServingLedger::Peers(std::size_t count, const Interceptor& intercept) {
  Sources sources;
  while (sources.size() < count) sources.push_back(Connect(intercept));
  return sources;
}

Engine::RestoreTarget ServingLedger::TargetAt(Version version) {
  const Header& header = model_.header(version);
  return {.committed = {.header = header, .certificate = TestCertificate(header)},
          .frontier = *(*node_.engine().ReadAt(version))->Frontier()};
}

std::string TestCertificate(const Header& header) {
  if (header.version == Version{0}) return {};
  return std::string(HeaderHash(header).view());
}

Status CheckTestCertificate(const Committed& committed) {
  if (committed.certificate == TestCertificate(committed.header)) return {};
  return Error(Code::kCorrupt, "the certificate is forged");
}

SnapshotSyncOptions TestSnapshotOptions() { return {.check_certificate = CheckTestCertificate}; }

Status SyncUpTo(TestNode& node, Sources sources, const Header& anchor, const SyncOptions& options) {
  SyncSession session(node.runtime(), std::move(sources), options);
  Engine& engine = node.engine();
  if (engine.phase() != Phase::kLive) TF_TRY(SyncSnapshot(session, engine, TestSnapshotOptions()));
  const HistoryRange range{.after = engine.committed()->header.version, .anchor = anchor};
  TF_TRY(FetchHistory(session, range, [&](const HistoryBatch& batch) {
    return ReplayHistory(
        engine, batch.versions,
        {ExecuteRun, node.options().memory_bytes,
         [](const HistoryVersion& version) { return TestCertificate(version.header); }});
  }));
  session.ReleaseLease();
  return {};
}

testing::AssertionResult MatchesAt(const Engine& engine, const Model& model, Version version) {
  return HasCode(CompareAt(engine, model, version), Code::kOk) << " at version " << Number(version);
}

testing::AssertionResult HoldsFrom(TestNode& node, const Model& model, Version floor) {
  const Engine& engine = node.engine();
  if (engine.floor() != floor || engine.committed()->header.version != model.tip()) {
    return testing::AssertionFailure()
           << "the engine holds other versions, from " << testing::PrintToString(engine.floor());
  }
  if (floor > Version{0} && !HasCode(engine.ReadAt(Previous(floor)), Code::kPruned)) {
    return testing::AssertionFailure() << "a version below the floor is not refused as pruned";
  }
  for (Version version = floor; version <= model.tip(); version = Next(version)) {
    if (auto matches = MatchesAt(engine, model, version); !matches) return matches;
  }
  node.Close();
  const Status verified = VerifyDirectory(node.options(), node.disk(), node.runtime()).status();
  return HasCode(verified.ok() ? node.Open() : verified, Code::kOk);
}

}  // namespace tallyfold
