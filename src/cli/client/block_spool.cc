#include "cli/client/block_spool.h"

#include <utility>

#include "base/check.h"
#include "base/coding.h"
#include "cli/common/input.h"
#include "merkle/sha256.h"
#include "settlement/block_file.h"
#include "settlement/transaction.h"

namespace tallyfold {
namespace {

constexpr std::size_t kPieceBytes = 16 << 20;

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
  Sha256Stream hash_with_covers;
  for (;;) {
    const Result<std::optional<ByteList>> block = reader.Next();
    TF_TRY(block.status().During(path));
    if (!*block) break;
    // Canonical transactions say where they end, so no two lists of them have the same bytes.
    hash_with_covers.Add((*block)->bytes());
    for (std::size_t index = 0; index < (*block)->size(); ++index) {
      if (const std::string_view each = (**block)[index]; !IsCover(each)) hash.Add(each);
    }
    PutVarint(spool.last_piece_, reader.line_number());
    PutByteList(spool.last_piece_, **block);
    if (spool.last_piece_.size() >= kPieceBytes) {
      TF_ASSIGN(spool.spilled_.emplace_back(),
                spool.file_->Write(std::exchange(spool.last_piece_, {})));
    }
  }
  spool.hash_ = hash.Finish();
  spool.hash_with_covers_ = hash_with_covers.Finish();
  spool.file_hash_ = file_hash.Finish();
  return spool;
}

Status BlockSpool::ForEach(const Visitor& visit) {
  for (const ScratchFile::Piece& spilled : spilled_) {
    TF_ASSIGN(const std::string piece, file_->Read(spilled));
    TF_TRY(VisitPiece(piece, visit));
  }
  return VisitPiece(last_piece_, visit);
}

}  // namespace tallyfold
