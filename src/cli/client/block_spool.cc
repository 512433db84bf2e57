#include "cli/client/block_spool.h"

#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <system_error>

#include "base/check.h"
#include "base/coding.h"
#include "cli/common/input.h"
#include "merkle/sha256.h"
#include "settlement/block_file.h"

namespace tallyfold {
namespace {

constexpr std::size_t kPieceBytes = 16 << 20;

Status SpoolError() {
  return Error(errno == ENOSPC ? Code::kDiskFull : Code::kIo,
               "cannot keep a copy of the input in the temporary directory (TMPDIR): {}",
               std::generic_category().message(errno));
}

Status VisitPiece(std::string_view piece, const BlockSpool::Visitor& visit) {
  for (Reader reader(piece); !reader.done();) {
    const std::size_t line_number = reader.ReadVarint();
    const ByteList transactions = reader.ReadByteList();
    if (!reader.ok()) return reader.Finish("the copy of the input");
    TF_TRY(visit(transactions, line_number));
  }
  return {};
}

}  // namespace

Result<BlockSpool> BlockSpool::Read(const std::string& path, std::size_t max_line_keys) {
  Sha256Stream file_hash;
  const auto observe = [&](std::string_view bytes) { file_hash.Add(bytes); };
  TF_ASSIGN(const std::unique_ptr<std::istream> input, OpenInput(path, observe));
  BlockFileReader reader(*input, max_line_keys);
  BlockSpool spool;
  Sha256Stream hash;
  for (;;) {
    const Result<std::optional<ByteList>> block = reader.Next();
    TF_TRY(block.status().During(path));
    if (!*block) break;
    // Canonical transactions say where they end, so no two lists of them have the same bytes.
    hash.Add((*block)->bytes());
    PutVarint(spool.last_piece_, reader.line_number());
    PutByteList(spool.last_piece_, **block);
    if (spool.last_piece_.size() >= kPieceBytes) TF_TRY(spool.Spill());
  }
  spool.hash_ = hash.Finish();
  spool.file_hash_ = file_hash.Finish();
  return spool;
}

Status BlockSpool::Spill() {
  if (!file_) {
    std::error_code error;
    std::string name = std::filesystem::temp_directory_path(error) / "tallyfold-XXXXXX";
    const int descriptor = error ? -1 : mkstemp(name.data());
    if (descriptor < 0 || unlink(name.c_str()) != 0) return SpoolError();
    file_.reset(fdopen(descriptor, "w+b"));
  }
  const std::size_t bytes = last_piece_.size();
  if (!file_ || std::fwrite(&bytes, sizeof(bytes), 1, file_.get()) != 1 ||
      std::fwrite(last_piece_.data(), bytes, 1, file_.get()) != 1 ||
      std::fflush(file_.get()) != 0) {
    return SpoolError();
  }
  ++spilled_pieces_;
  std::string().swap(last_piece_);
  return {};
}

Status BlockSpool::ForEach(const Visitor& visit) {
  if (file_ && std::fseek(file_.get(), 0, SEEK_SET) != 0) return SpoolError();
  for (std::size_t left = spilled_pieces_; left > 0; --left) {
    std::size_t bytes = 0;
    if (std::fread(&bytes, sizeof(bytes), 1, file_.get()) != 1) return SpoolError();
    std::string piece(bytes, '\0');
    if (std::fread(piece.data(), bytes, 1, file_.get()) != 1) return SpoolError();
    TF_TRY(VisitPiece(piece, visit));
  }
  return VisitPiece(last_piece_, visit);
}

}  // namespace tallyfold
