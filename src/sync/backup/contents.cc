#include "sync/backup/contents.h"

#include <optional>
#include <utility>

#include "base/check.h"
#include "stores/ledger/zstd_contexts.h"

namespace tallyfold::backup {
namespace {

// A zstd frame follows it. Plain contents begin with a magic or a hash of their own.
constexpr std::string_view kCompressedMagic = "tallyfold-zstd-1";
// journal/decisions/backups-in-buckets.md has the sizes and rates of other levels.
constexpr int kLevel = 1;

}  // namespace

std::string Compressed(std::string contents) {
  if (contents.size() > kOrdinaryFileBytes) return contents;
  const auto room = std::make_unique_for_overwrite<char[]>(ZSTD_compressBound(contents.size()));
  const std::string_view frame = ZstdContexts().CompressInto(room.get(), contents, kLevel);
  if (kCompressedMagic.size() + frame.size() >= contents.size()) return contents;
  return std::string(kCompressedMagic).append(frame);
}

Result<std::string> Decompressed(std::string stored, std::string_view path) {
  if (!stored.starts_with(kCompressedMagic)) return stored;
  const std::string_view frame = std::string_view(stored).substr(kCompressedMagic.size());
  const std::uint64_t bytes = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (bytes <= kOrdinaryFileBytes) {
    const Result<std::unique_ptr<char[]>> plain = ZstdContexts().Decompress(frame, bytes);
    if (plain.ok()) return std::string(plain->get(), bytes);
  }
  return Error(Code::kCorrupt, "{} does not decompress", path);
}

Status Missing(std::string_view path) { return Error(Code::kCorrupt, "{} is missing", path); }

Status VisitContents(Store& store, const std::string& path, const PieceVisitor& visit) {
  bool is_first = true;
  std::optional<std::string> compressed;
  Status read = store.Read(path, [&](std::string_view piece, std::uint64_t file_bytes) {
    if (std::exchange(is_first, false) && piece.starts_with(kCompressedMagic) &&
        file_bytes <= kOrdinaryFileBytes + sizeof(std::uint64_t)) {
      compressed.emplace(piece);
    } else if (compressed) {
      compressed->append(piece);
    } else {
      visit(piece, file_bytes);
    }
  });
  if (read.code() == Code::kNotFound) return Missing(path);
  if (!read.ok() || !compressed) return read;
  TF_ASSIGN(const std::string contents, Decompressed(*std::move(compressed), path));
  visit(contents, contents.size());
  return {};
}

Result<std::string> ReadContents(Store& store, const std::string& path) {
  std::string contents;
  std::uint64_t most_bytes = kOrdinaryFileBytes;
  std::uint64_t found_bytes = 0;
  const auto keep = [&](std::string_view piece, std::uint64_t file_bytes) {
    found_bytes = file_bytes;
    if (file_bytes > most_bytes) return;
    contents.reserve(file_bytes);
    contents += piece;
  };
  TF_TRY(VisitContents(store, path, keep));
  if (found_bytes <= most_bytes) return contents;
  most_bytes = found_bytes;
  TF_TRY(VisitContents(store, path, keep));
  if (found_bytes > most_bytes) return Error(Code::kIo, "{} grew while it was read", path);
  return contents;
}

}  // namespace tallyfold::backup
