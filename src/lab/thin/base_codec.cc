// A base is written in runs of sectors with parity, whose stream holds entries, each a key and a
// value with their lengths. What lies between the entries, such as the header of a chunk, stays
// literal.
//
//   piece   a count of data sectors, and then their strips. It is one group, whose parity is worked
//           out again. With a count of 0 it is literal bytes, for any write that is no run
//   strip   the checksums of a few sectors, a recipe for their part of the stream (bytes), and how
//           much of what that makes is of the strip before

#include <algorithm>

#include "base/check.h"
#include "base/coding.h"
#include "disk/parity.h"
#include "lab/thin/codec.h"
#include "stores/paged/format/files.h"

namespace tallyfold::thin {
namespace {

using parity::kSectorBytes;
using parity::kSectorPayloadBytes;

constexpr std::size_t kStripSectors = 4;
constexpr std::size_t kChecksumBytes = kSectorBytes - kSectorPayloadBytes;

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

// A generated entry, and where it lies in a stream.
struct Item {
  std::size_t begin = 0;
  std::size_t end = 0;
  Place place;
};

Result<std::vector<Item>> ItemsOf(std::string_view stream, Cursor& cursor) {
  std::vector<Item> items;
  const std::size_t end = WithoutFinalZeros(stream).size();
  for (std::size_t at = 0; at < end; ++at) {
    Reader reader(stream.substr(at));
    const std::string_view key = reader.ReadBytes();
    const std::string_view value = reader.ReadBytes();
    if (!reader.ok() || key.empty()) continue;
    TF_ASSIGN(const std::optional<Cursor::Found> found, cursor.Find(key));
    // The coding is canonical, so an equal key and value are equal bytes.
    if (!found || value != cursor.entries().ValueOf(found->number)) continue;
    items.push_back({at, stream.size() - reader.rest().size(), found->place});
    at = items.back().end - 1;
  }
  return items;
}

// Nothing unless the bytes are whole groups with the right parity.
std::optional<std::string> StreamOf(std::string_view bytes) {
  if (!parity::DataSectorsOf(bytes.size())) return std::nullopt;
  std::string stream;
  for (std::size_t at = 0; at < bytes.size(); at += parity::kGroupBytes) {
    const std::string_view group = bytes.substr(at, parity::kGroupBytes);
    std::string again(group);
    parity::SetParity(again);
    if (again != group) return std::nullopt;
    for (std::size_t i = 0; i < group.size() / kSectorBytes - parity::kParitySectors; ++i)
      stream += group.substr(i * kSectorBytes, kSectorPayloadBytes);
  }
  return stream;
}

void PutRecipe(std::string& out, std::string_view stream, std::span<const Item> items,
               std::size_t begin, std::size_t end) {
  auto item = std::ranges::upper_bound(items, begin, {}, &Item::end);
  const std::size_t start = item == items.end() ? begin : std::min(begin, item->begin);
  RecipeWriter recipe;
  std::size_t at = start;
  for (; item != items.end() && item->begin < end; at = item++->end) {
    recipe.AddLiteral(stream.substr(at, item->begin - at));
    recipe.AddEntry(item->place);
  }
  if (at < end) recipe.AddLiteral(WithoutFinalZeros(stream.substr(at, end - at)));
  PutBytes(out, recipe.Take());
  PutVarint(out, begin - start);
}

Result<std::vector<Piece>> Encode(std::string_view bytes, Cursor& cursor) {
  const std::optional<std::string> stream = StreamOf(bytes);
  if (!stream)
    return std::vector{Piece{bytes.size(), '\0' + std::string(WithoutFinalZeros(bytes))}};
  TF_ASSIGN(const std::vector<Item> items, ItemsOf(*stream, cursor));
  std::vector<Piece> pieces;
  for (std::size_t at = 0, begin = 0; at < bytes.size(); at += parity::kGroupBytes) {
    const std::string_view group = bytes.substr(at, parity::kGroupBytes);
    const std::size_t count = group.size() / kSectorBytes - parity::kParitySectors;
    std::string code;
    PutByte(code, count);
    for (std::size_t sector = 0; sector < count;) {
      std::size_t end = begin;
      for (const std::size_t stop = std::min(sector + kStripSectors, count); sector < stop;
           ++sector) {
        code += group.substr(sector * kSectorBytes + kSectorPayloadBytes, kChecksumBytes);
        end += kSectorPayloadBytes;
      }
      PutRecipe(code, *stream, items, begin, end);
      begin = end;
    }
    pieces.push_back({group.size(), std::move(code)});
  }
  return pieces;
}

Result<std::string> Decode(std::string_view code, Wanted wanted, Cursor& cursor) {
  Reader reader(code);
  const std::size_t count = reader.ReadByte();
  if (count == 0) return std::string(reader.rest());
  const bool needs_parity = wanted.end > count * kSectorBytes;
  if (needs_parity) wanted = {0, parity::RunBytes(count)};
  std::string group(RoundUp(wanted.end, kStripSectors * kSectorBytes), '\0');
  for (std::size_t first = 0; first < count && first * kSectorBytes < wanted.end;
       first += kStripSectors) {
    const std::size_t sectors = std::min(kStripSectors, count - first);
    const std::string_view checksums = reader.ReadRaw(sectors * kChecksumBytes);
    const std::string_view recipe = reader.ReadBytes();
    const std::uint64_t skipped = reader.ReadVarint();
    if (!reader.ok() || (first + sectors) * kSectorBytes <= wanted.begin) continue;
    TF_ASSIGN(std::string made, FollowRecipe(recipe, cursor, Spell));
    made.erase(0, skipped).resize(sectors * kSectorPayloadBytes);
    for (std::size_t i = 0; i < sectors; ++i) {
      char* const sector = &group[(first + i) * kSectorBytes];
      made.copy(sector, kSectorPayloadBytes, i * kSectorPayloadBytes);
      checksums.copy(sector + kSectorPayloadBytes, kChecksumBytes, i * kChecksumBytes);
    }
  }
  if (!reader.ok()) TF_TRY(reader.Finish("a group of sectors"));
  group.resize(wanted.end);
  if (needs_parity) parity::SetParity(group);
  return group;
}

}  // namespace

const Codec kBaseCodec{IsBase, Encode, Decode};

}  // namespace tallyfold::thin
