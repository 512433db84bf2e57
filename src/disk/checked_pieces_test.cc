#include "disk/checked_pieces.h"

#include <gtest/gtest.h>

#include "disk/files.h"
#include "disk/memory_disk.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

std::string Pattern(std::size_t size) {
  std::string bytes(size, 0);
  for (std::size_t i = 0; i < size; ++i) bytes[i] = static_cast<char>(i * i % 251);
  return bytes;
}

// Recovery checks in pieces what was written whole. Any difference would pass for damage.
TEST(CheckedPieces, ARunningChecksumIsThatOfTheWholeHoweverItIsCut) {
  const std::string pattern = Pattern(9000);
  for (std::size_t size = 0; size <= pattern.size(); ++size) {
    const std::string_view bytes = std::string_view(pattern).substr(0, size);
    for (const std::uint64_t seed : {std::uint64_t{0}, Checksum(bytes)}) {
      for (const std::size_t step : {61, 256, 488, 4072}) {
        RunningChecksum sum(seed);
        for (std::size_t at = 0; at < size; at += step) sum.Add(bytes.substr(at, step));
        sum.Add({});
        ASSERT_EQ(sum.value(), Checksum(bytes, seed)) << size << " bytes by " << step;
      }
    }
  }
}

TEST(CheckedPieces, AFileReadsWholeUnlessItIsCutShort) {
  const std::unique_ptr<Disk> disk = NewMemoryDisk();
  ASSERT_OK(CreateDirectories(*disk, "/d"));
  std::string found;
  const auto read = [&] {
    found.clear();
    return ReadCheckedPieces(**disk->Open("/d/f", OpenMode::kRead),
                             [&](std::string_view piece) { found += piece; });
  };
  for (const std::size_t size : {0, 1, (1 << 20) - 8, (1 << 20) - 7, 2 << 20}) {
    const std::string contents = Pattern(size);
    ASSERT_OK(WriteCheckedFile(*disk, "/d/f", contents));
    ASSERT_OK(read());
    EXPECT_TRUE(found == contents) << size;

    const std::string raw = *ReadRawFile(*disk, "/d/f");
    for (const std::size_t kept : {std::size_t{0}, raw.size() - 1}) {
      ASSERT_OK(WriteRawFile(*disk, "/d/f", raw.substr(0, kept)));
      EXPECT_TRUE(HasCode(read(), Code::kCorrupt)) << kept << " of " << raw.size();
    }
  }
}

}  // namespace
}  // namespace tallyfold
