#include "settlement/block_state.h"

#include "base/check.h"
#include "settlement/state_keys.h"

namespace tallyfold {
namespace {

bool HasNoNumber(std::string_view key) {
  return key.starts_with(kOwnerPrefix) || key == kMembersKey || key == kRulesKey;
}

}  // namespace

Result<Rules> BlockState::Load(std::span<const Value> values) {
  TF_CHECK(values.size() == plan_.read_slots.size());
  Rules rules;
  if (plan_.parts.empty()) return rules;
  const Slot rules_slot = plan_.parts[0].slots[plan_.parts[0].first_shared_key];
  for (std::size_t i = 0; i < values.size(); ++i) {
    const Slot slot = plan_.read_slots[i];
    if (!values[i]) continue;
    if (slot == rules_slot) {
      TF_ASSIGN(rules, DecodeRules(values[i]));
    } else if (values[i]->size() == sizeof(std::uint64_t)) {
      cells_[slot] = {.number = Reader(*values[i]).ReadFixed64(), .present = true};
    } else if (const Result<Cell> cell = Decode(plan_.keys[slot], values[i]); cell.ok()) {
      cells_[slot] = *cell;
    } else {
      // A value of later rules is no damage.
      const auto place = std::ranges::lower_bound(plan_.read_slots, rules_slot);
      TF_TRY(DecodeRules(values[place - plan_.read_slots.begin()]).status());
      return cell.status();
    }
  }
  return rules;
}

Result<Cell> BlockState::Decode(std::string_view key, const Value& stored) {
  if (HasNoNumber(key)) {
    TF_TRY(key == kMembersKey ? DecodeMemberRecord(*stored).status()
                              : DecodeOwner(*stored).status());
    return Cell{.tail = InternLasting(*stored), .present = true};
  }
  if (key.starts_with(kHoldPrefix)) {
    TF_TRY(DecodeHold(*stored).status());
  } else if (key.starts_with(kAccountPrefix)) {
    TF_TRY(DecodeAccount(*stored).status());
  } else {
    TF_TRY(DecodeNumber(stored).status());
  }
  Reader reader(*stored);
  return Cell{
      .number = reader.ReadFixed64(), .tail = InternLasting(reader.rest()), .present = true};
}

Tail BlockState::Intern(std::string_view bytes) {
  if (bytes.empty()) return Tail::kEmpty;
  if (const auto known = tail_names_.find(bytes); known != tail_names_.end()) return known->second;
  return InternLasting(new_tails_.emplace_back(bytes));
}

Tail BlockState::InternLasting(std::string_view bytes) {
  if (bytes.empty()) return Tail::kEmpty;
  const auto [named, is_new] = tail_names_.try_emplace(bytes, static_cast<Tail>(tails_.size()));
  if (is_new) tails_.push_back(bytes);
  return named->second;
}

void BlockState::Undo() {
  for (; !replaced_.empty(); replaced_.pop_back())
    cells_[replaced_.back().slot] = replaced_.back().cell;
  is_tentative_ = false;
}

void BlockState::Keep(std::vector<SlotCell>& written) {
  for (const SlotCell& old : replaced_) written.push_back({old.slot, cells_[old.slot]});
  replaced_.clear();
  is_tentative_ = false;
}

void BlockState::AppendValue(std::string& out, Slot slot, const Cell& cell) const {
  // Looking at a key misses the cache, which most blocks can do without.
  if (!puts_.empty() && plan_.keys[slot].starts_with(kRecordPrefix)) {
    out += EncodeRecord(puts_[cell.number]);
  } else if (cell.tail == Tail::kEmpty) {
    PutFixed64(out, cell.number);
  } else {
    if (!HasNoNumber(plan_.keys[slot])) PutFixed64(out, cell.number);
    out += BytesOf(cell.tail);
  }
}

void BlockState::CollectUpdates(Execution& execution) const {
  // The updates point into the values, so those must never move, nor fit inside a string.
  std::size_t bytes = sizeof(std::string) + cells_.size() * sizeof(std::uint64_t);
  if (!tail_names_.empty()) {
    for (const Cell& cell : cells_) bytes += cell.written ? BytesOf(cell.tail).size() : 0;
  }
  ByteList& values = execution.values;
  values.Reserve(plan_.read_slots.size(), bytes);
  execution.updates.reserve(cells_.size());
  const bool has_records = plan_.read_slots.size() < cells_.size();
  for (Slot slot = 0; slot < cells_.size(); ++slot) {
    const Cell& cell = cells_[slot];
    if (!cell.written) continue;
    Update& update = execution.updates.emplace_back(plan_.key_hashes[slot], plan_.keys[slot]);
    if (has_records && update.key.starts_with(kRecordPrefix)) continue;
    if (cell.present) AppendValue(values.buffer(), slot, cell);
    values.EndItem();
    if (cell.present) update.value = values[values.size() - 1];
  }
}

void BlockState::AttachRecords(std::span<const std::string_view> puts,
                               std::span<Update> updates) const {
  TF_CHECK(puts.size() == puts_.size());
  if (puts.empty()) return;
  auto update = updates.begin();
  for (const Cell& cell : cells_) {
    if (!cell.written) continue;
    if (cell.present && !update->value) {
      TF_CHECK(!puts[cell.number].empty());
      update->value = puts[cell.number];
    }
    ++update;
  }
}

}  // namespace tallyfold
