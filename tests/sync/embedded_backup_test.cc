// Backups of a program whose transactions, block hashes and certificates are its own.

#include <gmock/gmock.h>

#include "base/check.h"
#include "disk/files.h"
#include "sync/fixture.h"
#include "tallyfold/backup.h"
#include "tallyfold/verify.h"

namespace tallyfold {
namespace {

Backups BackupsOn(TestNode& node) {
  return {.disk = &node.disk(),
          .runtime = &node.runtime(),
          .directory = "/backups",
          .check_certificate = CheckTestCertificate};
}

// Each version sets one of three keys, and deletes the next.
Status Grow(TestNode& node, int versions) {
  if (!node.engine().committed()) {
    TF_TRY(node.engine().Initialize(GenesisOf({{"name", "test"}})).status());
  }
  for (int i = 0; i < versions; ++i) {
    const std::uint64_t number = Number(node.engine().committed()->header.version) + 1;
    BlockBuilder builder;
    builder.Put(fmt::format("key {}", number % 3), std::to_string(number));
    builder.Delete(fmt::format("key {}", (number + 1) % 3));
    builder.AddTransaction("no settlement", "done", "an event");
    TF_ASSIGN(const Header header, node.engine().Prepare(builder.Build(HashOf("any hash"))));
    TF_TRY(node.engine().Commit(header, TestCertificate(header)));
  }
  return {};
}

// Leaves a snapshot of version 2, and the records up to version 6.
Status BackUpTwice(TestNode& node) {
  TF_TRY(node.Open());
  for (const int versions : {2, 4}) {
    TF_TRY(Grow(node, versions));
    TF_TRY(CreateBackup(BackupsOn(node), node.engine()).status());
  }
  return {};
}

void ExpectSameAt(Engine& first, Engine& second, Version version) {
  EXPECT_EQ(second.committed()->header, *first.HeaderAt(version));
  const std::vector<std::string_view> keys = {"key 0", "key 1", "key 2", "name"};
  EXPECT_EQ(*(*second.ReadAt(version))->Get(keys), *(*first.ReadAt(version))->Get(keys));
  EXPECT_EQ(*(*second.ReadAt(version))->Records(), *(*first.ReadAt(version))->Records());
}

TEST(EmbeddedBackup, RestoresEveryVersionWithoutExecutingIt) {
  Simulate(1, [&](Runtime& runtime) {
    TestNode first(runtime, 1);
    ASSERT_OK(BackUpTwice(first));
    EXPECT_EQ(VerifyBackups(BackupsOn(first))->back().oldest, Version{2});
    for (Version version{2}; version <= Version{6}; version = Next(version)) {
      TestNode second(runtime, 2);
      ASSERT_OK(CopyAll(first.disk(), "/backups", second.disk(), "/backups"));
      const RestoreOptions options{.engine = second.options(), .version = version};
      ASSERT_OK(RestoreBackup(BackupsOn(second), options));
      EXPECT_TRUE(HasCode(RestoreBackup(BackupsOn(second), options), Code::kExists));
      ASSERT_OK(second.PowerCycle());
      ExpectSameAt(first.engine(), second.engine(), version);
      ASSERT_OK(Grow(second, 1));
    }
  });
}

TEST(EmbeddedBackup, NothingIsWrittenWhereAUrlIsGivenForAFolder) {
  Simulate(1, [&](Runtime& runtime) {
    const std::string url = "s3://ledger/north";
    TestNode node(runtime, 1);
    ASSERT_OK(BackUpTwice(node));
    const std::vector<std::string> before = *node.disk().List("/");
    Backups far = BackupsOn(node);
    far.directory = url;
    EngineOptions other = node.options();
    other.directory = "/other";
    EXPECT_TRUE(HasCode(CreateBackup(far, node.engine()), Code::kInvalid));
    EXPECT_TRUE(HasCode(ListBackups(far), Code::kInvalid));
    EXPECT_TRUE(HasCode(VerifyBackups(far), Code::kInvalid));
    EXPECT_TRUE(HasCode(RestoreBackup(far, {.engine = other}), Code::kInvalid));

    std::vector<EngineOptions> mistakes(3, other);
    mistakes[0].directory = url;
    mistakes[1].cold_directory = url;
    mistakes[2].store_directories["events"] = url;
    for (const EngineOptions& options : mistakes) {
      EXPECT_TRUE(HasCode(Engine::Open(options, node.disk(), runtime), Code::kInvalid));
      EXPECT_TRUE(HasCode(RestoreBackup(BackupsOn(node), {.engine = options}), Code::kInvalid));
    }
    EXPECT_EQ(*node.disk().List("/"), before);
  });
}

TEST(EmbeddedBackup, WaitsForAFloorThatIsAboutToMove) {
  Simulate(1, [&](Runtime& runtime) {
    TestNode node(runtime, 1);
    node.options().retained_versions = 2;
    node.Stall("/data/marker", std::chrono::milliseconds(50));
    ASSERT_OK(node.Open());
    ASSERT_OK(Grow(node, 1));
    const auto floor_is_claimed = [&] {
      const auto oldest = node.engine().ReadAt(*node.engine().floor());
      return oldest.ok() && (*oldest)->Lease().status().code() == Code::kPruned;
    };
    for (int versions = 0; !floor_is_claimed(); ++versions) {
      ASSERT_LT(versions, 100);
      ASSERT_OK(Grow(node, 1));
      runtime.Sleep(std::chrono::milliseconds(10));
    }
    EXPECT_OK(CreateBackup(BackupsOn(node), node.engine()));
  });
}

TEST(EmbeddedBackup, TrustsOnlyWhatTheCallersCheckAccepts) {
  Simulate(1, [&](Runtime& runtime) {
    TestNode node(runtime, 1);
    ASSERT_OK(BackUpTwice(node));
    const RestoreOptions options{.engine = {.directory = "/copy"}};
    Backups backups = BackupsOn(node);
    backups.check_certificate = nullptr;
    EXPECT_TRUE(HasCode(RestoreBackup(backups, options), Code::kInvalid));
    backups.check_certificate = [](const Committed&) { return Status(Code::kDenied, "unsigned"); };
    EXPECT_TRUE(HasCode(CreateBackup(backups, node.engine()), Code::kDenied));
    EXPECT_TRUE(HasCode(VerifyBackups(backups), Code::kDenied));
    EXPECT_TRUE(HasCode(RestoreBackup(backups, options), Code::kDenied));
    EXPECT_TRUE(ListFiles(node.disk(), "/copy")->empty());
  });
}

TEST(EmbeddedBackup, AlteredRecordsAreRefusedThoughTheirChecksumHolds) {
  Simulate(1, [&](Runtime& runtime) {
    TestNode node(runtime, 1);
    ASSERT_OK(BackUpTwice(node));
    const std::string path =
        ListFiles(node.disk(), "/backups/" + ListBackups(BackupsOn(node))->back().name)->front();
    std::string bytes = *ReadCheckedFile(node.disk(), path);
    bytes[bytes.find("an event")] = 'A';
    ASSERT_OK(WriteCheckedFile(node.disk(), path, bytes));
    EXPECT_THAT(VerifyBackups(BackupsOn(node)).status().message(), testing::HasSubstr(path));
    EXPECT_TRUE(HasCode(RestoreBackup(BackupsOn(node), {.engine = {.directory = "/copy"}}),
                        Code::kCorrupt));
  });
}

TEST(Embedding, AWriteAfterTheLastTransactionIsRefusedAndHarmsNothing) {
  Simulate(1, [&](Runtime& runtime) {
    TestNode node(runtime, 1);
    ASSERT_OK(node.Open());
    ASSERT_OK(Grow(node, 1));
    BlockBuilder builder;
    builder.AddTransaction("first");
    builder.Put("late", "value");
    EXPECT_TRUE(HasCode(node.engine().Prepare(builder.Build({})), Code::kInvalid));
    builder.AddTransaction("second");
    EXPECT_EQ(node.engine().Prepare(builder.Build({}))->version, Version{2});
  });
}

TEST(Embedding, AChunkIsCheckedAgainstItsHeader) {
  Simulate(1, [&](Runtime& runtime) {
    TestNode node(runtime, 1);
    ASSERT_OK(node.Open());
    ASSERT_OK(Grow(node, 2));
    const auto snapshot = *node.engine().ReadAt(Version{2});
    Chunk chunk = **snapshot->Export(Prefix::Of(HashOf("name"), kShardBits), 1 << 20);
    EXPECT_OK(VerifyChunk(snapshot->header(), chunk));
    EXPECT_TRUE(HasCode(VerifyChunk(*node.engine().HeaderAt(Version{1}), chunk), Code::kCorrupt));
    chunk.entries = {};
    EXPECT_TRUE(HasCode(VerifyChunk(snapshot->header(), chunk), Code::kCorrupt));
  });
}

}  // namespace
}  // namespace tallyfold
