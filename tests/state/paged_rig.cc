#include "state/paged_rig.h"

#include <chrono>
#include <set>

#include "base/check.h"
#include "disk/files.h"
#include "disk/memory_disk.h"
#include "merkle/sha256.h"
#include "stores/paged/paged_state.h"
#include "support/sim_runtime.h"

namespace tallyfold {
namespace {

const std::vector<std::string>& RigKeys() {
  static const std::vector<std::string> keys = [] {
    std::vector<std::string> all = CrowdedKeys(40, 9);
    for (int i = 0; i < 8; ++i) all.push_back(fmt::format("scattered {}", i));
    return all;
  }();
  return keys;
}

// Only the crowded shard logs enough for a checkpoint, and its cache cannot hold its buckets.
Layout RigLayout() {
  Layout layout{.open = OpenPagedState, .tuning = Tuning::Tiny(), .memory_bytes = 256 << 10};
  layout.tuning.replay_bytes = 256 << 10;
  return layout;
}

}  // namespace

std::vector<std::string> CrowdedKeys(std::size_t count, std::size_t zero_bits) {
  std::vector<std::string> keys;
  for (std::size_t i = 0; keys.size() < count; ++i) {
    std::string key = fmt::format("key {}", i);
    if (Sha256(key).top() >> (64 - zero_bits) == 0) keys.push_back(std::move(key));
  }
  return keys;
}

void PagedRig::Run(std::uint64_t seed, const std::function<void(PagedRig&)>& body) {
  const auto runtime = SimRuntime::Create({.seed = seed});
  runtime->Run([&] {
    PagedRig rig(*runtime, seed);
    ASSERT_OK(rig.driver.Load(rig.model.StateAt(Version{0})));
    body(rig);
  });
}

PagedRig::PagedRig(Runtime& runtime, std::uint64_t seed)
    : runtime(runtime),
      base_disk(NewMemoryDisk()),
      disk(NewFaultDisk(*base_disk, runtime,
                        {.seed = seed, .max_latency = std::chrono::microseconds(100)})),
      keys(RigKeys()),
      model(MakeGenesis()),
      driver(RigLayout(), *disk, runtime, "/state") {
  TF_CHECK(CreateDirectories(*disk, driver.directory()).ok());
}

std::string PagedRig::RandomValue() {
  const std::size_t size = random() % 4 == 0 ? 100 + random() % 300 : random() % 12;
  return std::string(size, static_cast<char>('a' + random() % 26));
}

KeyValues PagedRig::MakeGenesis() {
  KeyValues genesis{{"m/ledger", "tallyfold-dev"}};
  for (std::size_t i = 0; i < keys.size(); i += 3) genesis[keys[i]] = RandomValue();
  return genesis;
}

Status PagedRig::CommitNext() {
  if (driver.tip() == model.tip()) {
    TestBlock block;
    for (int i = 0; i < 6; ++i) {
      const std::string& key = keys[random() % keys.size()];
      const std::string value = RandomValue();
      block.AddTransaction(
          {random() % 5 == 0 ? tallyfold::Write{key} : tallyfold::Write{key, value}});
    }
    model.Apply(block);
  }
  TF_ASSIGN(const Hash root, driver.Apply(model.block(Next(driver.tip()))));
  EXPECT_EQ(root, model.header(driver.tip()).state_root);
  return driver.Commit(driver.tip());
}

void PagedRig::CommitBlocks(int count) {
  for (int i = 0; i < count; ++i) ASSERT_OK(CommitNext());
}

void PagedRig::CommitAndRebase() {
  ASSERT_NO_FATAL_FAILURE(CommitBlocks(16));
  ASSERT_OK(driver.Prune(Version{Number(model.tip()) - 4}));
  ASSERT_TRUE(Files("state_00/base_000000").empty());
}

void PagedRig::Restart() {
  driver.Close();
  disk->ClearFaults();
  if (disk->down()) disk->Restart();
  const Result<Hash> root = driver.Recover();
  ASSERT_OK(root);
  ASSERT_EQ(*root, model.header(driver.tip()).state_root);
  while (driver.tip() < model.tip()) ASSERT_OK(CommitNext());
}

void PagedRig::ExpectWhole() {
  const Version middle{(Number(driver.floor()) + Number(model.tip())) / 2};
  for (const Version version : std::set{driver.floor(), middle, model.tip()}) {
    ASSERT_NO_FATAL_FAILURE(ExpectVersion(driver.state(), model, version, driver.floor()));
  }
  ASSERT_OK(driver.state().Verify(model.tip()));
}

std::vector<std::string> PagedRig::Files(std::string_view part) const {
  std::vector<std::string> paths = *ListFiles(*base_disk, driver.directory());
  std::erase_if(paths, [&](const std::string& path) { return path.find(part) == path.npos; });
  return paths;
}

std::string PagedRig::Read(const std::string& path) const { return *ReadRawFile(*base_disk, path); }

void PagedRig::Write(const std::string& path, std::string_view bytes) const {
  TF_CHECK(WriteRawFile(*base_disk, path, bytes).ok());
}

PagedRig::Image PagedRig::Save(std::string_view part) const {
  Image image;
  for (const std::string& path : Files(part)) image[path] = Read(path);
  return image;
}

void PagedRig::Restore(const Image& image, std::string_view part) const {
  disk->CutPower();
  for (const std::string& path : Files(part)) TF_CHECK(base_disk->Remove(path).ok());
  for (const auto& [path, bytes] : image) Write(path, bytes);
  disk->Restart();
}

}  // namespace tallyfold
