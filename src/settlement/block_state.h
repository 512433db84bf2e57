#pragma once

// The values of a block's keys while the block runs.

#include <cstdint>
#include <map>
#include <memory_resource>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "settlement/execution.h"
#include "settlement/state_keys.h"

namespace tallyfold {

// Names some bytes that a BlockState holds. Accounts with no terms have equal names for equal
// bytes, and so have owners.
enum class Tail : std::uint32_t { kEmpty = 0 };

//   key        number                    tail
//   account    its balance               its standing and asset, as stored
//   client     its last sequence
//   hold       its amount                the rest, as stored
//   payment    its keep_until            the rest, as stored
//   supply     the supply                the scale
//   owner                                the owner, as stored
//   members, rules                       as stored
//   time       the time
//   record     which of the block's puts gave it
struct Cell {
  std::uint64_t number = 0;
  Tail tail = Tail::kEmpty;
  bool present = false;
  bool written = false;
  bool has_terms = false;  // Of an account, by HasTerms.
};

struct SlotCell {
  Slot slot = 0;
  Cell cell;
};

// One thread changes it. After that, any number may call its const methods.
class BlockState {
 public:
  explicit BlockState(const BlockPlan& plan) : plan_(plan), cells_(plan.keys.size()) {}

  // `values` are those of the plan's read_hashes, and must outlive this. Gives the rules, whose
  // cell is only written.
  Result<Rules> Load(std::span<const Value> values);

  const Cell& operator[](Slot slot) const { return cells_[slot]; }
  std::string_view BytesOf(Tail tail) const { return tails_[static_cast<std::size_t>(tail)]; }
  std::size_t put_count() const { return puts_.size(); }

  // Of a cell that is present. The asset lasts as long as this.
  AccountValue AccountIn(Slot slot) const;
  void SetAccount(Slot slot, const AccountValue& account);

  // Keeps the tail. It is not for an account with terms.
  void SetNumber(Slot slot, std::uint64_t number) {
    Replace(slot, {number, cells_[slot].tail, true, true});
  }
  void Set(Slot slot, std::uint64_t number, std::string_view tail) {
    Replace(slot, {number, Intern(tail), true, true});
  }
  // The same, and faster, for a tail that is never compared by its name.
  void SetUnshared(Slot slot, std::uint64_t number, std::string_view tail) {
    Replace(slot, {number, Name(Copy(tail)), true, true});
  }
  // The value must outlive this.
  void Put(Slot slot, std::string_view value) {
    SetNumber(slot, puts_.size());
    puts_.push_back(value);
  }
  void Delete(Slot slot) { Replace(slot, {.written = true}); }

  // Until Keep, which lists them with their keys' last values, Undo takes back the writes so far.
  void Begin() { is_tentative_ = true; }
  void Undo();
  void Keep(std::vector<SlotCell>& written);

  // Appends the stored form of a cell that is present.
  void AppendValue(std::string& out, Slot slot, const Cell& cell) const;
  // Lists each key that was written, with its last value. AttachRecords adds those of records.
  void CollectUpdates(Execution& execution) const;
  // `puts` are the stored values of the block's puts, or at least of those that were not replaced.
  void AttachRecords(std::span<const std::string_view> puts, std::span<Update> updates) const;

 private:
  void Replace(Slot slot, const Cell& cell) {
    if (is_tentative_) replaced_.push_back({slot, cells_[slot]});
    cells_[slot] = cell;
  }
  Tail Intern(std::string_view bytes);
  std::string_view Copy(std::string_view bytes);
  // For these two the bytes must outlive this.
  Tail InternLasting(std::string_view bytes);
  Tail Name(std::string_view bytes);
  Result<Cell> Decode(std::string_view key, const Value& stored);

  const BlockPlan& plan_;
  std::vector<Cell> cells_;
  std::pmr::monotonic_buffer_resource new_tails_;
  std::string scratch_;
  std::vector<std::string_view> tails_{1};
  std::map<std::string_view, Tail> tail_names_;
  std::vector<std::string_view> puts_;
  bool is_tentative_ = false;
  std::vector<SlotCell> replaced_;  // Since Begin.
};

}  // namespace tallyfold
