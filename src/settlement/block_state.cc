#include "settlement/block_state.h"

#include "base/check.h"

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
  const bool is_account = key.starts_with(kAccountPrefix);
  if (is_account) {
    TF_TRY(DecodeAccount(*stored).status());
  } else if (key.starts_with(kHoldPrefix)) {
    TF_TRY(DecodeHold(*stored).status());
  } else if (key.starts_with(kPaymentPrefix)) {
    TF_TRY(DecodePayment(*stored).status());
  } else if (key.starts_with(kSupplyPrefix)) {
    TF_TRY(DecodeSupply(*stored).status());
  } else {
    TF_TRY(DecodeNumber(stored).status());
  }
  Reader reader(*stored);
  Cell cell{.number = reader.ReadFixed64(), .present = true};
  cell.has_terms = is_account && HasTerms(reader.rest());
  cell.tail = is_account && !cell.has_terms ? InternLasting(reader.rest()) : Name(reader.rest());
  return cell;
}

AccountValue BlockState::AccountIn(Slot slot) const {
  AccountValue account{cells_[slot].number};
  Reader reader(BytesOf(cells_[slot].tail));
  ReadAccountTail(reader, account);
  return account;
}

void BlockState::SetAccount(Slot slot, const AccountValue& account) {
  scratch_.clear();
  AppendAccountTail(scratch_, account);
  Cell cell{account.balance, cells_[slot].tail, true, true, HasTerms(scratch_)};
  if (scratch_ != BytesOf(cell.tail)) {
    cell.tail = cell.has_terms ? Name(Copy(scratch_)) : Intern(scratch_);
  }
  Replace(slot, cell);
}

Tail BlockState::Intern(std::string_view bytes) {
  if (bytes.empty()) return Tail::kEmpty;
  if (const auto known = tail_names_.find(bytes); known != tail_names_.end()) return known->second;
  return InternLasting(Copy(bytes));
}

std::string_view BlockState::Copy(std::string_view bytes) {
  auto* const copy = static_cast<char*>(new_tails_.allocate(bytes.size(), 1));
  std::ranges::copy(bytes, copy);
  return {copy, bytes.size()};
}

Tail BlockState::InternLasting(std::string_view bytes) {
  if (bytes.empty()) return Tail::kEmpty;
  const auto [named, is_new] = tail_names_.try_emplace(bytes);
  if (is_new) named->second = Name(bytes);
  return named->second;
}

Tail BlockState::Name(std::string_view bytes) {
  tails_.push_back(bytes);
  return static_cast<Tail>(tails_.size() - 1);
}

void BlockState::Undo() {
  for (; !replaced_.empty(); replaced_.pop_back())
    cells_[replaced_.back().slot] = replaced_.back().cell;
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
  if (tails_.size() > 1) {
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
