#include "lab/thin/thin_disk.h"

#include <algorithm>
#include <random>

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "disk/fault_disk.h"
#include "disk/files.h"
#include "disk/forwarding_disk.h"
#include "disk/memory_disk.h"
#include "engine/marker.h"
#include "lab/thin/key_index.h"
#include "merkle/sha256.h"
#include "stores/paged/checkpoint/page_files.h"
#include "stores/paged/format/entry.h"
#include "stores/paged/format/packing.h"
#include "stores/paged/history/base_writer.h"
#include "support/expect.h"

namespace tallyfold::thin {
namespace {

constexpr std::size_t kSector = 512;
constexpr const char* kIndex = "/index";

template <typename T>
T Must(Result<T> result) {
  if (!result.ok()) CheckFailed(__FILE__, __LINE__, result.status().ToString());
  return *std::move(result);
}

class Thin : public testing::Test {
 protected:
  void SetUp() override { ASSERT_OK(WriteIndex(kIndex, opening_)); }

  Status WriteIndex(const std::string& path, const OpeningState& opening) {
    WorkerPool workers(*runtime_, "index", 2);
    return KeyIndex::Write(*below_, path, opening, workers);
  }

  // Each call gives what a new process would have.
  Result<std::unique_ptr<Disk>> NewDisk(const std::string& index = kIndex) {
    return NewThinDisk(std::make_unique<ForwardingDisk>(*below_), index);
  }

  void FlipStoredBit(const std::string& path, std::size_t offset) {
    std::string bytes = Must(ReadRawFile(*below_, path));
    bytes.at(offset) ^= 1;
    ASSERT_OK(WriteRawFile(*below_, path, bytes));
  }

  const std::unique_ptr<Runtime> runtime_ = NewRealRuntime();
  const std::unique_ptr<Disk> below_ = NewMemoryDisk(kSector);
  OpeningState opening_{
      .generated_accounts = 500, .generated_records = 2500, .generated_names = {.digits = 16}};
};

TEST_F(Thin, AnIndexListsEachKeyOnceInOrderOfHash) {
  opening_.generated_records = 140'000;  // Enough for several groups.
  ASSERT_OK(WriteIndex(kIndex, opening_));
  const std::unique_ptr<KeyIndex> index = Must(KeyIndex::Open(*below_, kIndex));
  std::vector<Hash> hashes;
  for (std::uint64_t slot = 0; index->ReadSlot(slot).ok(); ++slot) {
    for (const std::uint32_t number : Must(index->ReadSlot(slot))) {
      std::string key;
      index->entries().AppendKey(key, number);
      ASSERT_EQ(index->entries().NumberOf(key), number);
      ASSERT_EQ(index->SlotOf(hashes.emplace_back(Sha256(key))), slot);
    }
  }
  EXPECT_EQ(hashes.size(), 140'500);
  EXPECT_EQ(std::ranges::adjacent_find(hashes, std::greater_equal()), hashes.end());
}

TEST_F(Thin, AnIndexOfNoKeysOrTooManyIsRefused) {
  EXPECT_TRUE(HasCode(WriteIndex("/other", {}), Code::kInvalid));
  opening_.generated_records = KeyIndex::kMostKeys;
  EXPECT_TRUE(HasCode(WriteIndex("/other", opening_), Code::kInvalid));
  EXPECT_TRUE(HasCode(NewDisk("/other"), Code::kNotFound));
}

TEST_F(Thin, ADamagedIndexIsRefused) {
  const std::string whole = Must(ReadRawFile(*below_, kIndex));
  FlipStoredBit(kIndex, kPageBytes + 100);
  EXPECT_TRUE(HasCode(Must(KeyIndex::Open(*below_, kIndex))->ReadSlot(0), Code::kCorrupt));
  FlipStoredBit(kIndex, 10);
  EXPECT_TRUE(HasCode(NewDisk(), Code::kCorrupt));
  for (const std::size_t kept : {std::size_t{0}, whole.size() - kPageBytes}) {
    ASSERT_OK(WriteRawFile(*below_, kIndex, whole.substr(0, kept)));
    EXPECT_TRUE(HasCode(NewDisk(), Code::kCorrupt));
  }
}

TEST_F(Thin, ADirectoryOpensOnlyAsItWasWritten) {
  const std::unique_ptr<Disk> disk = Must(NewDisk());
  const std::string marker = EncodeMarkerCopy({}, 1);
  for (const auto& [writer, directory] : {std::pair(&*disk, "/thin"), {&*below_, "/plain"}}) {
    ASSERT_OK(writer->CreateDirectory(directory));
    EXPECT_OK(CheckDirectory(*disk, directory));
    ASSERT_OK(WriteRawFile(*writer, JoinPath(directory, "marker.0"), marker));
  }
  EXPECT_EQ(Must(ReadRawFile(*disk, "/thin/marker.0")), marker);
  EXPECT_TRUE(Must(ReadIdentity("/thin", *disk)).has_value());
  EXPECT_TRUE(HasCode(ReadIdentity("/thin", *below_), Code::kNewerFormat));
  EXPECT_TRUE(HasCode(CheckDirectory(*disk, "/plain"), Code::kMismatch));
  ++opening_.generated_balance;
  ASSERT_OK(WriteIndex("/other", opening_));
  EXPECT_TRUE(HasCode(CheckDirectory(*Must(NewDisk("/other")), "/thin"), Code::kMismatch));
  EXPECT_TRUE(HasCode(disk->Rename("/thin/marker.0", "/thin/pages_000000"), Code::kInvalid));
}

// The parameter is the stem of a file's name.
class ThinFile : public Thin, public testing::WithParamInterface<std::string_view> {
 protected:
  // What the engine's own writers make of the whole genesis.
  std::string Generated() const {
    const GenesisState genesis = Must(MakeGenesisState("ledger", opening_));
    EntryList entries = Must(genesis.read(Prefix()));
    const std::unique_ptr<Disk> disk = NewMemoryDisk(kSector);
    const paged::FileFamily family(*disk, "/", std::string(GetParam()), "owner");
    if (GetParam() == paged::kBaseStem) {
      // Its place is all the hashes.
      const paged::BaseFolder folder({.disk = disk.get(), .directory = "/"});
      const std::shared_ptr file = Must(disk->Open(family.PathOf(0), OpenMode::kCreate));
      paged::BaseWriter writer(folder, {.place = {0, 0}}, file);
      TF_CHECK(writer.Append(Prefix(), entries, /*sync=*/false).ok());
    } else {
      std::vector<std::string> bodies(entries.size() / 40 + 1);
      for (std::size_t i = 0; i < entries.size(); ++i) {
        paged::PutEntry(bodies[i / 40], {}, entries.key_hashes[i], entries.keys[i],
                        entries.values[i], Sha256(entries.values[i]));
      }
      std::vector<paged::PageFiles::Page> pages;
      pages.reserve(bodies.size());
      for (std::string& body : bodies) {
        body = paged::PackBody(body);
        pages.push_back({0, body, /*packed=*/true});
      }
      Must(paged::PageFiles(family, {}).Write(pages));
    }
    return Must(ReadRawFile(*disk, family.PathOf(0)));
  }

  std::string Noise(std::size_t size_bytes) { return GeneratedValue(random_(), size_bytes); }
  std::size_t SectorsBelow(std::size_t bytes) {
    return RoundDown(random_() % (bytes + 1), kSector);
  }
  std::string Reread() { return Must(ReadRawFile(*Must(NewDisk()), path_)); }

  static Status Write(File& file, std::size_t offset, std::string_view bytes) {
    const AlignedBuffer buffer(bytes.size());
    bytes.copy(buffer.data(), bytes.size());
    return file.Write(offset, buffer.span());
  }

  static std::string Read(File& file, std::size_t offset, std::size_t length) {
    const AlignedBuffer buffer(length);
    std::ranges::fill(buffer.span(), 'x');
    return std::string(buffer.view().substr(0, Must(file.Read(offset, buffer.span()))));
  }

  const std::string path_ = fmt::format("/{}000000", GetParam());
  std::mt19937_64 random_{1};
};

INSTANTIATE_TEST_SUITE_P(Codecs, ThinFile, testing::Values(paged::kBaseStem, paged::kPagesStem),
                         [](const auto& test) { return std::string(test.param) + "file"; });

TEST_P(ThinFile, GeneratedEntriesTakeLittleSpace) {
  for (const std::size_t digits : {0, 16}) {
    opening_.generated_names.digits = digits;
    ASSERT_OK(WriteIndex(kIndex, opening_));
    ASSERT_OK(RemoveFile(*below_, path_));
    const std::string bytes = Generated();
    const std::unique_ptr<Disk> disk = Must(NewDisk());
    ASSERT_OK(Write(*Must(disk->Open(path_, OpenMode::kCreate)), 0, bytes));
    EXPECT_EQ(disk->counters().written_bytes, bytes.size());
    EXPECT_TRUE(Reread() == bytes);
    EXPECT_LT(Must(ReadRawFile(*below_, path_)).size(), 2 * 3000) << digits;
  }
}

TEST_P(ThinFile, EntriesOfAnotherGenesisReadBack) {
  --opening_.generated_balance;
  ++opening_.generated_record_bytes;
  opening_.generated_records *= 2;
  const std::string bytes = Generated();
  ASSERT_OK(WriteRawFile(*Must(NewDisk()), path_, bytes));
  EXPECT_TRUE(Reread() == bytes);
}

TEST_P(ThinFile, AChangeToAnyOneByteReadsBack) {
  const std::unique_ptr<Disk> disk = Must(NewDisk());
  const std::unique_ptr<File> file = Must(disk->Open(path_, OpenMode::kCreate));
  const std::string whole = Generated().substr(0, kPageBytes);
  for (std::size_t offset = 0; offset < whole.size(); ++offset) {
    std::string bytes = whole;
    bytes[offset] = static_cast<char>(bytes[offset] ^ 1 << random_() % 8);
    ASSERT_OK(Write(*file, 0, bytes));
    ASSERT_TRUE(Read(*file, 0, bytes.size()) == bytes) << offset;
  }
}

TEST_P(ThinFile, BehavesAsAPlainFile) {
  const std::string generated = Generated();
  std::string model;
  for (int life = 0; life < 8; ++life) {
    const std::unique_ptr<Disk> disk = Must(NewDisk());
    const std::unique_ptr<File> writer = Must(disk->Open(path_, OpenMode::kCreate));
    const std::unique_ptr<File> reader = Must(disk->Open(path_, OpenMode::kRead));
    for (int step = 0; step < 40; ++step) {
      const std::size_t length = kSector + SectorsBelow(40'000);
      const std::array choices{generated.substr(0, length), Noise(length), std::string(length, 0),
                               generated.substr(SectorsBelow(generated.size() - length), length)};
      if (const std::size_t choice = random_() % (choices.size() + 1); choice < choices.size()) {
        const std::size_t offset = SectorsBelow(model.size() + 5000);
        ASSERT_OK(Write(*writer, offset, choices[choice]));
        model.resize(std::max(model.size(), offset + length));
        model.replace(offset, length, choices[choice]);
      } else {
        model.resize(random_() % (model.size() * 3 / 2 + 1));
        ASSERT_OK(writer->Truncate(model.size()));
      }
      ASSERT_EQ(Must(reader->Size()), model.size());
      const std::size_t offset = SectorsBelow(model.size() + 1000);
      ASSERT_TRUE(Read(*reader, offset, length) ==
                  model.substr(std::min(offset, model.size()), length));
    }
    ASSERT_TRUE(Reread() == model);
  }
}

TEST_P(ThinFile, ATornWriteIsDroppedWhole) {
  const std::string first = Generated().substr(0, 2 * kPageBytes);
  const std::string second = Noise(8 * kPageBytes);  // It takes several records.
  ASSERT_OK(WriteRawFile(*Must(NewDisk()), path_, first));
  const std::size_t begin = Must(ReadRawFile(*below_, path_)).size();
  ASSERT_OK(Write(*Must(Must(NewDisk())->Open(path_, OpenMode::kWrite)), 0, second));
  const std::string stored = Must(ReadRawFile(*below_, path_));
  ASSERT_TRUE(Reread() == second);
  for (std::size_t kept = begin; kept + kSector < stored.size(); kept += 1 + random_() % 500) {
    ASSERT_OK(WriteRawFile(*below_, path_, stored.substr(0, kept)));
    ASSERT_TRUE(Reread() == first) << kept;
    const std::unique_ptr<Disk> disk = Must(NewDisk());
    ASSERT_OK(Write(*Must(disk->Open(path_, OpenMode::kWrite)), first.size(), first));
    ASSERT_TRUE(Reread() == first + first) << kept;
  }
}

TEST_P(ThinFile, DamageBeneathItIsReported) {
  ASSERT_OK(WriteRawFile(*Must(NewDisk()), path_, Generated()));
  const std::unique_ptr<Disk> disk = Must(NewDisk());
  const std::unique_ptr<File> file = Must(disk->Open(path_, OpenMode::kRead));
  for (std::size_t offset = 0; offset < 100; ++offset) {
    FlipStoredBit(path_, offset);
    EXPECT_TRUE(HasCode(Must(NewDisk())->Open(path_, OpenMode::kRead), Code::kCorrupt)) << offset;
    FlipStoredBit(path_, offset);
  }
  FlipStoredBit(path_, 100);
  EXPECT_TRUE(HasCode(file->Read(0, AlignedBuffer(kSector).span()), Code::kCorrupt));
}

TEST_P(ThinFile, IsReadInOneBatchWithPlainFiles) {
  const std::unique_ptr<Disk> disk = Must(NewDisk());
  const std::string bytes = Generated();
  ASSERT_OK(WriteRawFile(*disk, path_, bytes));
  ASSERT_OK(WriteRawFile(*disk, "/log", std::string(kSector, 'a')));
  const std::unique_ptr<File> thin = Must(disk->Open(path_, OpenMode::kRead));
  const std::unique_ptr<File> plain = Must(disk->Open("/log", OpenMode::kRead));
  const AlignedBuffer buffer(4 * kSector);
  const auto part = [&](std::size_t i) { return buffer.span().subspan(i * kSector, kSector); };
  std::vector<ReadRequest> requests{{thin.get(), kSector, part(0)},
                                    {plain.get(), 0, part(1)},
                                    {thin.get(), bytes.size(), part(2)},
                                    {plain.get(), kSector, part(3)}};
  EXPECT_TRUE(HasCode(disk->ReadMany(requests), Code::kCorrupt));
  for (std::size_t i = 0; i < requests.size(); ++i) EXPECT_EQ(requests[i].status.ok(), i < 2);
  EXPECT_EQ(buffer.view().substr(0, 2 * kSector),
            bytes.substr(kSector, kSector) + std::string(kSector, 'a'));
}

TEST_P(ThinFile, APowerCutAboveItKeepsWhatWasSynced) {
  const std::unique_ptr<Disk> disk = Must(NewDisk());
  const auto faulty = NewFaultDisk(*disk, *runtime_, {.survival = Survival::kNothing});
  const std::string bytes = Generated();
  const std::unique_ptr<File> file = Must(faulty->Open(path_, OpenMode::kCreate));
  ASSERT_OK(faulty->SyncDirectory("/"));
  ASSERT_OK(Write(*file, 0, bytes));
  ASSERT_OK(file->Sync());
  ASSERT_OK(Write(*file, bytes.size() - 2 * kPageBytes, Noise(4 * kPageBytes)));
  faulty->CutPower();
  EXPECT_TRUE(Reread() == bytes);
}

}  // namespace
}  // namespace tallyfold::thin
