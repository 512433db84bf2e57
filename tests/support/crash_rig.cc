#include "support/crash_rig.h"

#include "base/check.h"
#include "disk/files.h"
#include "disk/forwarding_disk.h"
#include "disk/memory_disk.h"
#include "engine/marker.h"
#include "log/log.h"
#include "stores/paged/paged_state.h"
#include "support/expect.h"
#include "support/model_checks.h"
#include "tallyfold/directory.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

// An engine logs an error only when it finds damage.
class ErrorWatcher final : public Runtime {
 public:
  ErrorWatcher(Runtime& runtime, bool allowed) : runtime_(runtime), allowed_(allowed) {}

  Time Now() override { return runtime_.Now(); }
  void Sleep(Duration duration) override { runtime_.Sleep(duration); }
  std::unique_ptr<Thread> Spawn(std::string_view name, std::function<void()> body) override {
    return runtime_.Spawn(name, std::move(body));
  }
  std::unique_ptr<Condition> NewCondition() override { return runtime_.NewCondition(); }
  std::uint64_t Random() override { return runtime_.Random(); }
  void Log(Severity severity, std::string_view message) override {
    EXPECT_TRUE(allowed_ || severity != Severity::kError) << message;
    runtime_.Log(severity, message);
  }

 private:
  Runtime& runtime_;
  const bool allowed_;
};

class TwoVolumes final : public ForwardingDisk {
 public:
  TwoVolumes(Disk& below, std::string folder) : ForwardingDisk(below), folder_(std::move(folder)) {}

  Result<PathFacts> Stat(const std::string& path) override {
    Result<PathFacts> facts = below().Stat(path);
    if (facts.ok() && path == folder_) ++facts->id.device;
    return facts;
  }

 private:
  const std::string folder_;
};

HistoryOptions Seeded(HistoryOptions history, std::uint64_t seed) {
  history.seed = seed;
  return history;
}

EngineOptions SmallEngine(const RigOptions& rig) {
  EngineOptions options;
  options.directory = CrashRig::kDirectory;
  options.ledger = ModelSha256(rig.history.ledger_id);
  options.validators = ModelSha256("validators");
  options.memory_bytes = 32 << 20;
  options.threads = 3;
  options.retained_versions = rig.retained_versions;
  options.scrub_bytes_per_second = 0;
  options.tuning = Tuning::Tiny();
  if (rig.cuts_logs) {
    options.tuning.seal_interval_ms = 4'000;
    options.tuning.logged_versions = 0;
  }
  options.open_state = OpenPagedState;
  return options;
}

// Where each of the 22 logs ends. A chained checksum covers every payload before it.
std::vector<std::optional<Progress>> ScanLogs(Disk& files, const EngineOptions& options) {
  std::vector<std::optional<Progress>> ends;
  const OverallMarker marker = *MarkerFiles::Read(files, options.directory)->found();
  for (const std::string& store : StoreNames()) {
    const auto outside = options.store_directories.find(store);
    const std::string& parent =
        outside == options.store_directories.end() ? options.directory : outside->second;
    Log log(files, {.directory = JoinPath(parent, store),
                    .ledger = options.ledger,
                    .store = store,
                    .horizon = marker.HorizonOf(store)});
    const Result<std::optional<Progress>> end = log.FindEnd(log.horizon().before());
    EXPECT_OK(end);
    ends.push_back(end.ok() ? *end : std::nullopt);
    EXPECT_EQ(log.Examine(ends.back())->excess_bytes, 0) << store;
  }
  return ends;
}

DiskImage LogsOf(DiskImage image) {
  std::erase_if(image, [](const auto& file) { return !file.first.ends_with(".log"); });
  return image;
}

}  // namespace

CrashRig::CrashRig(SimRuntime& runtime, RigOptions options)
    : runtime_(runtime),
      engine_runtime_(std::make_unique<ErrorWatcher>(runtime, options.damages_files)),
      options_(std::move(options)),
      files_(NewMemoryDisk(options_.sector_bytes)),
      volumes_(std::make_unique<TwoVolumes>(*files_, options_.own_volume)),
      disk_(NewFaultDisk(*volumes_, runtime,
                         {.seed = options_.seed,
                          .max_latency = 200us,
                          .survival = options_.survival,
                          .observe =
                              [this](Operations operation, const std::string& path) {
                                if (operation == Operations::kWrite && !disk_->down() &&
                                    path.starts_with(JoinPath(kDirectory, "marker"))) {
                                  marker_begun_ = std::max(marker_begun_, committing_);
                                }
                                if (observe) observe(operation, path);
                              }})),
      engine_options_(SmallEngine(options_)),
      history_(Seeded(options_.history, options_.seed)),
      model_(history_.genesis(), engine_options_.ledger, engine_options_.validators) {}

CrashRig::~CrashRig() { Kill(); }

void CrashRig::Run(const RigOptions& options, const std::function<void(CrashRig&)>& body) {
  const auto runtime = SimRuntime::Create({.seed = options.seed});
  runtime->Run([&] {
    CrashRig rig(*runtime, options);
    body(rig);
    rig.observe = nullptr;
  });
}

DiskImage CrashRig::Image(const std::string& path) const {
  DiskImage image;
  const Result<std::vector<std::string>> paths = ListFiles(*files_, path);
  for (const std::string& file : *paths) image[file] = *ReadRawFile(*files_, file);
  return image;
}

Status CrashRig::Open() {
  TF_CHECK(!engine_);
  TF_ASSIGN(engine_, Engine::Open(engine_options_, *disk_, *engine_runtime_));
  return {};
}

void CrashRig::SetGenesis(const KeyValues& genesis) {
  model_ = Model(genesis, engine_options_.ledger, engine_options_.validators);
}

Status CrashRig::Initialize() {
  const KeyValues genesis = model_.StateAt(Version{0});
  committing_ = Version{0};
  TF_ASSIGN(const Header header, engine_->Initialize({.read = [&](const Prefix& prefix) {
    return ModelEntries(genesis, prefix);
  }}));
  EXPECT_EQ(header, model_.header(Version{0}));
  acknowledged_ = Version{0};
  return {};
}

Status CrashRig::Boot(std::size_t versions) {
  TF_TRY(Open());
  TF_TRY(Initialize());
  return CommitBlocks(versions);
}

Status CrashRig::Prepare(const TestBlock& block) {
  const Header expected = model_.Apply(block);
  TF_ASSIGN(const Header header, engine_->Prepare(block.Executed()));
  EXPECT_EQ(header, expected);
  return {};
}

Status CrashRig::Commit(Version version) {
  committing_ = version;
  const Header header = model_.header(version);
  // A certificate of several sectors lets a marker tear.
  TF_TRY(engine_->Commit(header, std::string(5000, static_cast<char>(Number(version)))));
  acknowledged_ = version;
  return {};
}

Status CrashRig::Commit(const TestBlock& block) {
  TF_TRY(Prepare(block));
  return Commit(model_.tip());
}

Status CrashRig::CommitBlocks(std::size_t count) {
  for (std::size_t i = 0; i < count; ++i) TF_TRY(Commit(NextBlock()));
  return {};
}

void CrashRig::Settle() {
  for (std::uint64_t seen = 0; seen != disk_->tally().changes + 1;) {
    seen = disk_->tally().changes + 1;
    runtime_.Sleep(10s);
  }
}

void CrashRig::CutPower() {
  disk_->CutPower();
  Kill();
}

void CrashRig::Kill() {
  disk_->Kill();
  engine_.reset();
  disk_->Restart();
}

void CrashRig::Stop() {
  Settle();
  engine_.reset();
  CutPower();
}

void CrashRig::Expect(const Model& source, Version version, bool acknowledged) {
  model_ = source;
  Rewind(version);
  committing_ = marker_begun_ = version;
  if (acknowledged) acknowledged_ = version;
}

void CrashRig::Rewind(Version version) {
  if (model_.tip() == version) return;
  Model rewound(model_.StateAt(Version{0}), engine_options_.ledger, engine_options_.validators);
  while (rewound.tip() < version) rewound.Apply(model_.block(Next(rewound.tip())));
  model_ = std::move(rewound);
}

Status CrashRig::Recover() {
  if (disk_->down()) Kill();
  committing_.reset();
  TF_TRY(engine_ ? engine_->Abort() : Open());

  for (const StoreRecovery& store : engine_->recovery_report().stores) {
    EXPECT_TRUE(options_.damages_files || store.damage.empty())
        << store.name << " " << store.damage;
  }
  const bool live = engine_->phase() == Phase::kLive;
  const CommitPoint found = live ? CommitPoint(engine_->committed()->header.version) : std::nullopt;
  if (found < acknowledged_ || found > marker_begun_) {
    ADD_FAILURE() << "recovered to " << testing::PrintToString(found) << ", outside "
                  << testing::PrintToString(acknowledged_) << " to "
                  << testing::PrintToString(marker_begun_);
    return Error(Code::kInternal, "the commit point is out of bounds");
  }
  acknowledged_ = marker_begun_ = found;
  Rewind(found.value_or(Version{0}));
  return {};
}

void CrashRig::RecoverAndCheck() {
  if (!disk_->down()) disk_->ClearFaults();
  // Each order shows what the other hides. Another block meets what the recovery left in memory,
  // but its syncs would make up for any that the recovery left out.
  const bool again_first = disk_->tally().changes % 2 == 0;
  ASSERT_OK(Recover());
  if (again_first) {
    ASSERT_NO_FATAL_FAILURE(CheckRecoveringAgain());
  }
  CheckContents();
  ASSERT_NO_FATAL_FAILURE(CheckAnotherBlock());
  if (!again_first) {
    ASSERT_NO_FATAL_FAILURE(CheckRecoveringAgain());
  }
  CheckContents();
}

void CrashRig::CheckRecoveringAgain() {
  DiskImage logs = LogsOf(Image());
  CutPower();
  const DiskImage left = LogsOf(Image());
  // Pruning goes on by itself, and so does dropping what lies below the horizons.
  if (options_.retained_versions || options_.cuts_logs) {
    std::erase_if(logs, [&](const auto& file) { return !left.contains(file.first); });
  }
  EXPECT_TRUE(left == logs) << "a log changed in a power cut after recovery";
  ASSERT_OK(Recover());
  if (engine_->phase() == Phase::kRestoring) return;
  for (const StoreRecovery& store : engine_->recovery_report().stores) {
    EXPECT_EQ(store.cut_bytes + store.repaired_versions, 0) << store.name;
  }
}

void CrashRig::CheckAnotherBlock() {
  if (engine_->phase() == Phase::kRestoring) {
    ASSERT_OK(engine_->Discard());
  }
  if (!acknowledged_) {
    ASSERT_OK(Initialize());
  }
  ASSERT_OK(CommitBlocks(1));
  const auto snapshot = engine_->ReadAt(model_.tip());
  ASSERT_OK(snapshot);
  ExpectSnapshotMatches(**snapshot, model_);
}

void CrashRig::CheckContents() {
  if (!acknowledged_) {
    EXPECT_FALSE(engine_->ReadAt(Version{0}).ok());
    if (engine_->phase() == Phase::kEmpty) {
      EXPECT_TRUE(LogsOf(Image()).empty());
    }
    return;
  }
  // A version that is pruned while it is being read is refused.
  if (options_.retained_versions) Settle();
  ExpectEngineMatches(*engine_, model_);
  Settle();
  EXPECT_OK(VerifyDirectory(engine_options_, *files_, runtime_));
  if (engine_->floor() == Version{0} && !options_.retained_versions) CheckLogs();
}

// The crash points of one sweep end in the same few histories, so their twins are remembered.
void CrashRig::CheckLogs() {
  static std::map<std::pair<std::string, std::size_t>, std::vector<std::optional<Progress>>> twins;
  auto& expected = twins[{EncodeHeader(model_.header(model_.tip())), options_.sector_bytes}];
  if (expected.empty()) {
    CrashRig twin(runtime_, options_);
    twin.engine_options().ledger = engine_options_.ledger;
    twin.engine_options().tuning.seal_interval_ms = UINT32_MAX;
    twin.engine_options().tuning.bucket_keys = engine_options_.tuning.bucket_keys;
    twin.SetGenesis(model_.StateAt(Version{0}));
    ASSERT_OK(twin.Boot());
    while (twin.model().tip() < model_.tip()) {
      ASSERT_OK(twin.Commit(model_.block(Next(twin.model().tip()))));
    }
    expected = ScanLogs(twin.files(), twin.engine_options());
  }
  const std::vector<std::optional<Progress>> ends = ScanLogs(*files_, engine_options_);
  for (std::size_t i = 0; i < kStoreCount; ++i) {
    EXPECT_TRUE(ends[i] && ends[i]->version == model_.tip() && ends[i] == expected[i])
        << StoreNames()[i] << " differs from a node that never failed";
  }
}

}  // namespace tallyfold
