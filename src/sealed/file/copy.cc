#include "sealed/file/copy.h"

#include <algorithm>
#include <functional>

#include "base/check.h"

namespace tallyfold::sealed {
namespace {

constexpr std::uint64_t kStepBytes = kGroupDataSectors * kSectorPayloadBytes;

Status ReadUpTo(const SectorReader& file, std::uint64_t end,
                const std::function<Status(Extent, std::string_view)>& visit) {
  for (std::uint64_t offset = 0; offset < end; offset += kStepBytes) {
    const Extent extent{offset, std::min(kStepBytes, end - offset)};
    TF_ASSIGN(const std::string bytes, file.Read(extent));
    TF_TRY(visit(extent, bytes));
  }
  return {};
}

}  // namespace

Status CopyFile(const SectorReader& source, Disk& disk, const Address& address) {
  const Extent root = source.root();
  TF_ASSIGN(SectorWriter writer, SectorWriter::Create(disk, address));
  TF_TRY(ReadUpTo(source, root.offset,
                  [&](Extent, std::string_view bytes) { return writer.Append(bytes).status(); }));
  TF_ASSIGN(const std::string root_bytes, source.Read(root));
  TF_TRY(writer.Finish(root_bytes, source.description()));

  TF_ASSIGN(const auto copy, SectorReader::Open(disk, address));
  bool is_same = copy->description() == source.description() &&
                 copy->root().offset == root.offset && copy->root().length == root.length;
  TF_TRY(ReadUpTo(source, root.offset + root.length, [&](Extent extent, std::string_view bytes) {
    const Result<std::string> copied = copy->Read(extent);
    is_same = is_same && copied.ok() && *copied == bytes;
    return copied.status();
  }));
  if (is_same && copy->mended_count() == 0) return {};
  return Error(Code::kIo, "{} does not read back as it was written", copy->path());
}

}  // namespace tallyfold::sealed
