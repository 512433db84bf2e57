#include "lab/thin/recipe.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/coding.h"
#include "merkle/sha256.h"

namespace tallyfold::thin {

Status Cursor::Load(std::uint64_t slot) {
  if (slot_ == slot) return {};
  TF_ASSIGN(numbers_, index_.ReadSlot(slot));
  slot_ = slot;
  return {};
}

Result<std::optional<Cursor::Found>> Cursor::Find(std::string_view key) {
  next_key_.clear();
  if (next_ < numbers_.size()) entries().AppendKey(next_key_, numbers_[next_]);
  if (next_key_.empty() || key != next_key_) {
    const std::optional<std::uint64_t> number = entries().NumberOf(key);
    if (!number) return std::nullopt;
    TF_TRY(Load(index_.SlotOf(Sha256(key))));
    next_ = std::ranges::find(numbers_, *number) - numbers_.begin();
    if (next_ == numbers_.size()) return std::nullopt;
  }
  const Found found{{*slot_, next_}, numbers_[next_]};
  ++next_;
  return found;
}

Result<std::span<const std::uint32_t>> Cursor::Numbers(Place first, std::uint64_t count) {
  TF_TRY(Load(first.slot));
  if (first.position > numbers_.size() || count > numbers_.size() - first.position) {
    return Error(Code::kCorrupt, "a recipe names keys that {} lacks", index_.path());
  }
  return std::span<const std::uint32_t>(numbers_).subspan(first.position, count);
}

void RecipeWriter::AddLiteral(std::string_view bytes) {
  if (count_ > 0 && !bytes.empty()) EndStep();
  literal_ += bytes;
}

void RecipeWriter::AddEntry(Place place) {
  if (count_ > 0 && place != Place{first_.slot, first_.position + count_}) EndStep();
  if (count_++ == 0) first_ = place;
}

std::string RecipeWriter::Take() {
  if (count_ > 0 || !literal_.empty()) EndStep();
  return std::exchange(steps_, {});
}

void RecipeWriter::EndStep() {
  PutBytes(steps_, literal_);
  PutVarint(steps_, count_);
  if (count_ > 0) PutVarint(steps_, first_.slot * KeyIndex::kSlotKeys + first_.position);
  literal_.clear();
  count_ = 0;
}

Result<std::string> FollowRecipe(std::string_view recipe, Cursor& cursor, Spelling spell) {
  ByteList made;
  Reader reader(recipe);
  while (!reader.done()) {
    made.Add(reader.ReadBytes());
    const std::uint64_t count = reader.ReadVarint();
    if (count == 0) continue;
    const std::uint64_t first = reader.ReadVarint();
    const Place place{first / KeyIndex::kSlotKeys, first % KeyIndex::kSlotKeys};
    TF_ASSIGN(const std::span<const std::uint32_t> numbers, cursor.Numbers(place, count));
    spell(cursor.entries(), numbers, made);
  }
  TF_TRY(reader.Finish("a recipe"));
  return std::move(made.buffer());
}

}  // namespace tallyfold::thin
