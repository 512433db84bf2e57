// A base holds blocks of entries, each a key and a value with their lengths. What lies between the
// entries, such as seals and the headers of chunks, stays literal. A piece's code is a recipe.

#include "base/check.h"
#include "base/coding.h"
#include "lab/thin/codec.h"
#include "stores/paged/format/files.h"

namespace tallyfold::thin {
namespace {

// A piece ends at the first literal byte after this many, which is usually its block's seal.
constexpr std::size_t kPieceBytes = 12 << 10;

bool IsBase(std::string_view name) {
  return name.starts_with(paged::kBaseStem) && !name.starts_with(paged::kBaseIndexStem);
}

void Spell(const GeneratedEntries& entries, std::span<const std::uint32_t> numbers, ByteList& out) {
  std::string key;
  for (const std::uint32_t number : numbers) {
    key.clear();
    entries.AppendKey(key, number);
    PutBytes(out.buffer(), key);
    PutBytes(out.buffer(), entries.ValueOf(number));
    out.EndItem();
  }
}

// Adds the generated entry that `bytes` start with, and gives its length, or zero if there is none.
Result<std::size_t> AddEntry(std::string_view bytes, Cursor& cursor, RecipeWriter& recipe) {
  Reader reader(bytes);
  const std::string_view key = reader.ReadBytes();
  const std::string_view value = reader.ReadBytes();
  if (!reader.ok() || key.empty()) return 0;
  TF_ASSIGN(const std::optional<Cursor::Found> found, cursor.Find(key));
  // The coding is canonical, so an equal key and value are equal bytes.
  if (!found || value != cursor.entries().ValueOf(found->number)) return 0;
  recipe.AddEntry(found->place);
  return bytes.size() - reader.rest().size();
}

Result<std::vector<Piece>> Encode(std::string_view bytes, Cursor& cursor) {
  std::vector<Piece> pieces;
  RecipeWriter recipe;
  const std::size_t end = WithoutFinalZeros(bytes).size();
  std::size_t begin = 0;
  for (std::size_t at = 0; at < end;) {
    TF_ASSIGN(const std::size_t length, AddEntry(bytes.substr(at), cursor, recipe));
    at += length;
    if (length > 0) continue;
    if (at - begin >= kPieceBytes) {
      pieces.push_back({at - begin, recipe.Take()});
      begin = at;
    }
    recipe.AddLiteral(bytes.substr(at++, 1));
  }
  if (begin < bytes.size()) pieces.push_back({bytes.size() - begin, recipe.Take()});
  return pieces;
}

Result<std::string> Decode(std::string_view code, Cursor& cursor) {
  return FollowRecipe(code, cursor, Spell);
}

}  // namespace

const Codec kBaseCodec{IsBase, Encode, Decode};

}  // namespace tallyfold::thin
