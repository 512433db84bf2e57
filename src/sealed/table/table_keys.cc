#include "sealed/table/table_keys.h"

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "merkle/sha256_lanes.h"

namespace tallyfold::sealed {
namespace {

// Reading a piece and hashing its keys costs about as much as this many reads of a log.
constexpr std::size_t kLeastKeysPerPiece = 4;
// This bounds the memory of one round of reads.
constexpr std::size_t kPiecesPerRound = 32;

using Hashes = std::span<const Hash>;

// For each piece that is worth reading, the hashes whose last entry it would have.
Result<std::vector<Hashes>> ByPiece(PieceCursor& cursor, Hashes left) {
  std::vector<Hashes> groups;
  while (left.size() >= kLeastKeysPerPiece) {
    TF_ASSIGN(const bool has_piece, cursor.SeekAtOrBefore(left.front().view()));
    std::size_t count = 1;
    if (has_piece) {
      const bool is_small = cursor.stored_bytes() <= kLargePieceBytes;
      TF_ASSIGN(const bool has_next, cursor.Next());
      const auto end =
          has_next ? std::ranges::lower_bound(left.subspan(1), Reader(cursor.label()).ReadHash())
                   : left.end();
      count = end - left.begin();
      if (is_small && count >= kLeastKeysPerPiece) groups.push_back(left.first(count));
    }
    left = left.subspan(count);
  }
  return groups;
}

// The columns of keys come first, and the others are left as they are.
Result<ByteList> KeysOf(std::string_view piece, Compressor& compressor) {
  constexpr std::size_t kKeyColumns = kKeyDigits + 1;
  Reader reader(piece);
  for (std::size_t column = 0; column < kKeyColumns; ++column) {
    reader.ReadVarint();
    reader.ReadBytes();
  }
  piece.remove_suffix(reader.rest().size());
  if (PlainBytesOf(piece) > kLargePieceBytes) return ByteList();
  TF_ASSIGN(ColumnReader columns,
            ColumnReader::Open(piece, kKeyColumns, kLargePieceBytes, compressor));
  ByteList keys;
  ByteSink key;
  while (!columns[kKeyHeads].done() && columns[kKeyHeads].ok()) {
    key.Clear();
    keys.Add(columns.ReadKey().AppendTo(key));
  }
  TF_TRY(columns.Finish("the keys of a table"));
  return keys;
}

}  // namespace

Status FindKeys(const Table& table, Hashes key_hashes,
                const std::function<void(std::size_t, std::string_view)>& take) {
  PieceCursor cursor(table.pieces());
  TF_ASSIGN(const std::vector<Hashes> groups, ByPiece(cursor, key_hashes));
  std::vector<Hash> held;
  for (std::span<const Hashes> left = groups; !left.empty();) {
    const std::span<const Hashes> round = left.first(std::min(left.size(), kPiecesPerRound));
    left = left.subspan(round.size());
    std::vector<PieceCursor::Seek> seeks;
    seeks.reserve(round.size());
    for (const Hashes group : round) seeks.push_back({&cursor, std::string(group.front().view())});
    PieceCursor::Preload(seeks);
    for (const Hashes group : round) {
      TF_TRY(cursor.SeekAtOrBefore(group.front().view()).status());
      TF_ASSIGN(const std::string piece, cursor.Read());
      const Result<ByteList> keys = KeysOf(piece, table.compressor());
      TF_TRY(table.pieces().Blame(keys.status()));
      held.resize(keys->size());
      Sha256Many(*keys, held);
      std::size_t at = 0;
      for (const Hash& wanted : group) {
        while (at < held.size() && held[at] < wanted) ++at;
        if (at < held.size() && held[at] == wanted) take(&wanted - key_hashes.data(), (*keys)[at]);
      }
    }
  }
  return {};
}

}  // namespace tallyfold::sealed
