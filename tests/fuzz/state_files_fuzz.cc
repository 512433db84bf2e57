// The decoders of the paged state, on bytes whose checksums are taken to have passed.

#include <string>
#include <string_view>

#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"
#include "disk/memory_disk.h"
#include "stores/paged/checkpoint/checkpoints.h"
#include "stores/paged/format/crown.h"
#include "stores/paged/format/delta.h"
#include "stores/paged/format/record.h"
#include "stores/paged/history/base_writer.h"
#include "stores/paged/tree/bucket.h"

namespace tallyfold::paged {
namespace {

void FuzzFrame(std::string_view bytes) {
  const Frame frame{.info = {.progress = {Version{1}}, .position = 1 << 20},
                    .payload = std::string(bytes)};
  (void)DecodeFrame(frame, [](const Record& record) {
    TF_CHECK(record.links.newest() < record.position);
    if (record.kind == Record::Kind::kSplit) (void)PlacesOf(record.place, record.outline);
  });
}

void FuzzBucket(Reader& reader) {
  const std::string_view outline = reader.ReadBytes();
  const BucketBody body{Place::OfShard(0), reader.rest()};
  const auto buckets = MakeBuckets({&body, 1});
  if (!buckets.ok()) return;
  TF_CHECK(buckets->front().bucket->body() == body.bytes);
  (void)SplitBucket(*buckets->front().bucket, body.place, outline);
  const BucketBody amended{body.place, body.bytes, /*delta=*/outline.substr(0, UINT16_MAX)};
  (void)MakeBuckets({&amended, 1});
}

void FuzzCheckpoint(const FileFamily& files, std::string_view bytes) {
  TF_CHECK(files.WriteWhole(0, std::string(bytes)).ok());
  PageFiles pages({files.disk(), "/", "pages_", ""}, {});
  const PageFiles::Page page{kRootNode, {}};
  TF_CHECK(pages.Write({&page, 1}).ok());
  Tree tree(Place::OfShard(0), pages, {.memory_bytes = 1 << 20});
  (void)Checkpoints(files, tree, {}).Restore();
}

// The bytes are the index of either format, and the stream of a chunk.
void FuzzBase(const BaseFolder& folder, std::string_view bytes) {
  using Kind = BaseFolder::Kind;
  std::string index;
  PutBytes(index, bytes);
  const BaseName name{.serial = 1};
  for (const auto& [kind, stream] :
       {std::pair(Kind::kIndex, index), {Kind::kData, std::string(bytes) + '.'}}) {
    const AlignedBuffer run = parity::EncodeRun(folder.IdentityOf(kind, name, 0), stream);
    TF_CHECK(WriteRawFile(folder.disk(), folder.PathOf(kind, name), run.view()).ok());
  }
  TF_CHECK(folder.EarlierFamily(Kind::kIndex).WriteWhole(0, std::string(bytes)).ok());
  TF_CHECK(WriteRawFile(folder.disk(), folder.PathOf(Kind::kData, {}), bytes).ok());
  for (const BaseName& one : {BaseName{}, name}) {
    if (const auto file = BaseFile::Open(folder, one); file.ok() && (*file)->ReadIndex().ok()) {
      BlockList::Range blocks{0, (*file)->blocks().size()};
      (void)(*file)->Read(blocks, 1 << 20);
    }
  }
  TF_CHECK(BaseWriter::Open(folder, name).ok());
}

}  // namespace
}  // namespace tallyfold::paged

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tallyfold;
  using namespace tallyfold::paged;
  Reader reader({reinterpret_cast<const char*>(data), size});
  const auto disk = NewMemoryDisk();
  switch (reader.ReadByte() % 5) {
    case 0:
      FuzzFrame(reader.rest());
      break;
    case 1:
      FuzzBucket(reader);
      break;
    case 2:
      FuzzCheckpoint({*disk, "/", "tree_", ""}, reader.rest());
      break;
    case 3:
      FuzzBase(BaseFolder({.disk = disk.get(), .directory = "/"}), reader.rest());
      break;
    default:
      (void)Crown::Decode(reader.rest());
  }
  return 0;
}
