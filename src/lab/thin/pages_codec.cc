// A file of pages holds packed bodies, each followed by its seal and perhaps by zeros. A piece is
// one page, and its code is a tag, the seal, and a recipe for the body before packing. Bytes that
// are no page follow another tag as they are.

#include <algorithm>

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "base/coding.h"
#include "lab/thin/codec.h"
#include "merkle/sha256_lanes.h"
#include "stores/paged/format/entry.h"
#include "stores/paged/format/files.h"
#include "stores/paged/format/packing.h"

namespace tallyfold::thin {
namespace {

constexpr char kPageTag = 'p';
constexpr char kLiteralTag = 'l';
// A longer body stays literal. The limit also keeps noise from looking like a huge one.
constexpr std::size_t kLongestBodyBytes = 64 << 10;

bool IsPages(std::string_view name) { return name.starts_with(paged::kPagesStem); }

void Spell(const GeneratedEntries& entries, std::span<const std::uint32_t> numbers, ByteList& out) {
  ByteList keys;
  std::vector<std::string> values;
  values.reserve(numbers.size());
  for (const std::uint32_t number : numbers) {
    entries.AddKey(keys, number);
    values.push_back(entries.ValueOf(number));
  }
  std::vector<Hash> key_hashes(numbers.size());
  std::vector<Hash> value_hashes(numbers.size());
  Sha256Many(keys, key_hashes);
  Sha256Many(std::vector<std::string_view>(values.begin(), values.end()), value_hashes);
  for (std::size_t i = 0; i < numbers.size(); ++i) {
    paged::PutEntry(out.buffer(), {}, key_hashes[i], keys[i], values[i], value_hashes[i]);
    out.EndItem();
  }
}

Result<std::string> RecipeFor(std::span<const paged::EntryView> entries, Cursor& cursor) {
  std::vector<std::optional<Cursor::Found>> found(entries.size());
  std::vector<std::uint32_t> numbers;
  for (std::size_t i = 0; i < entries.size(); ++i) {
    // An entry with a chain has changed since genesis.
    if (!entries[i].chain.empty()) continue;
    TF_ASSIGN(found[i], cursor.Find(entries[i].key));
    if (found[i]) numbers.push_back(found[i]->number);
  }
  ByteList made;
  Spell(cursor.entries(), numbers, made);
  RecipeWriter recipe;
  for (std::size_t i = 0, next = 0; i < entries.size(); ++i) {
    if (found[i] && made[next++] == entries[i].encoded) {
      recipe.AddEntry(found[i]->place);
    } else {
      recipe.AddLiteral(entries[i].encoded);
    }
  }
  return recipe.Take();
}

// Gives nothing unless `bytes` start with a page.
Result<std::optional<Piece>> EncodePage(std::string_view bytes, Cursor& cursor,
                                        paged::Unpacker& unpacker) {
  Reader reader(bytes);
  std::string body;
  std::vector<paged::EntryView> entries;
  if (!unpacker.UnpackNext(reader, kLongestBodyBytes, body)) return std::nullopt;
  const std::string_view packed = bytes.substr(0, bytes.size() - reader.rest().size());
  const std::string_view seal = reader.ReadRaw(paged::FileFamily::kSealBytes);
  if (!reader.ok() || !paged::ViewEntries(body, entries) || paged::PackBody(body) != packed) {
    return std::nullopt;
  }
  TF_ASSIGN(const std::string recipe, RecipeFor(entries, cursor));
  const std::size_t end = bytes.find_first_not_of('\0', packed.size() + seal.size());
  return Piece{std::min(end, bytes.size()), kPageTag + std::string(seal) + recipe};
}

Result<std::vector<Piece>> Encode(std::string_view bytes, Cursor& cursor) {
  std::vector<Piece> pieces;
  paged::Unpacker unpacker;
  for (std::size_t at = 0; at < bytes.size(); at += pieces.back().size_bytes) {
    TF_ASSIGN(std::optional<Piece> page, EncodePage(bytes.substr(at), cursor, unpacker));
    // Pages often start at a boundary of 4 KiB, so that is where to look for the next.
    const std::string_view rest = bytes.substr(at, RoundUp(at + 1, kPageBytes) - at);
    pieces.push_back(page ? *std::move(page)
                          : Piece{rest.size(), kLiteralTag + std::string(WithoutFinalZeros(rest))});
  }
  return pieces;
}

Result<std::string> Decode(std::string_view code, Wanted /*wanted*/, Cursor& cursor) {
  Reader reader(code);
  if (reader.ReadByte() == kLiteralTag) return std::string(reader.rest());
  const std::string_view seal = reader.ReadRaw(paged::FileFamily::kSealBytes);
  TF_ASSIGN(const std::string body, FollowRecipe(reader.rest(), cursor, Spell));
  return paged::PackBody(body).append(seal);
}

}  // namespace

const Codec kPagesCodec{IsPages, Encode, Decode};

}  // namespace tallyfold::thin
