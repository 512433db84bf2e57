// Edits a log's files, mending the sectors' checksums when told to, so that the decoders behind
// them are reached. Whatever is then read without an error must be what was written.

#include <string>
#include <vector>

#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"
#include "disk/memory_disk.h"
#include "log/format.h"
#include "log/log.h"

namespace tallyfold {
namespace {

constexpr std::uint64_t kVersions = 12;

std::string PayloadOf(Version version) {
  return std::string(Number(version) * 211, static_cast<char>('a' + Number(version)));
}

// A sector's checksum is a hash of its bytes, XORed with what binds it to its place.
void Edit(std::string& file, std::size_t offset, std::string_view patch, bool mend) {
  constexpr std::size_t kChecked = logs::kSectorBytes - sizeof(std::uint64_t);
  const std::size_t start = offset - offset % logs::kSectorBytes;
  std::string sector = file.substr(start, logs::kSectorBytes);
  const std::uint64_t binding = Reader(std::string_view(sector).substr(kChecked)).ReadFixed64() ^
                                Checksum({sector.data(), kChecked});
  patch.copy(&sector[offset - start], start + logs::kSectorBytes - offset);
  if (mend) {
    sector.resize(kChecked);
    PutFixed64(sector, Checksum(sector) ^ binding);
  }
  file.replace(start, sector.size(), sector);
}

void Exercise(Log& log, const Progress& end) {
  if (!log.Examine(end, Version{0}).ok()) return;
  for (Version version{}; version <= end.version; version = Next(version)) {
    const Result<Frame> frame = log.ReadVersion(version);
    TF_CHECK(!frame.ok() || frame->payload == PayloadOf(version));
    static_cast<void>(log.Read(Number(version) * 1000, 1500));
  }
  LogScanner scanner(log, 0);
  for (auto frame = scanner.Next(); frame.ok() && *frame; frame = scanner.Next()) {
    TF_CHECK((*frame)->payload == PayloadOf((*frame)->info.version()));
  }
  if (const auto damaged = log.Scrub(0, end.end_position)->damaged_position) {
    const std::optional<Progress> before = log.Surround(*damaged)->before;
    const Version version = before ? Next(before->version) : Version{0};
    static_cast<void>(log.Rewrite(before, version, PayloadOf(version)));
  }
  static_cast<void>(log.FindEnd(std::nullopt));
}

}  // namespace
}  // namespace tallyfold

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tallyfold;
  const std::unique_ptr<Disk> disk = NewMemoryDisk();
  Log log(*disk, {.directory = "/log", .store = "events", .segment_bytes = kPageBytes});
  TF_CHECK(log.Cut(std::nullopt).ok());
  for (Version version{}; Number(version) < kVersions; version = Next(version)) {
    log.Stage(version, PayloadOf(version));
  }
  const Progress end = *log.tip();
  TF_CHECK(log.Flush(end.version).ok());

  const std::vector<std::string> paths = *ListFiles(*disk, "/log");
  for (Reader edits({reinterpret_cast<const char*>(data), size}); !edits.done();) {
    const std::string& path = paths[edits.ReadByte() % paths.size()];
    const std::uint32_t offset = edits.ReadFixed32();
    const std::uint8_t how = edits.ReadByte();
    const Result<std::string> stored = ReadRawFile(*disk, path);
    if (!stored.ok() || stored->empty()) continue;
    std::string bytes = *stored;
    if (how == 0xfe)
      bytes.resize(offset % (bytes.size() / logs::kSectorBytes) * logs::kSectorBytes);
    if (how < 0xfe) Edit(bytes, offset % bytes.size(), edits.ReadRaw(how / 2 % 16), how % 2 == 0);
    TF_CHECK((how == 0xff ? disk->Remove(path) : WriteRawFile(*disk, path, bytes)).ok());
  }
  Exercise(log, end);
  return 0;
}
