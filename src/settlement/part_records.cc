#include "settlement/part_records.h"

#include <algorithm>
#include <utility>

#include "settlement/mentions.h"

namespace tallyfold {
namespace {

using Kind = Event::Kind;

class Recorder {
 public:
  Recorder(const BlockPlan& plan, const BlockState& state, const ByteList& keys,
           PartEffects& effects)
      : plan_(plan), state_(state), keys_(keys), written_(effects.written), holds_(effects.holds) {
    records_.events.Reserve(effects.effects.size(), keys.bytes().size());
    records_.write_sets.Reserve(effects.effects.size(), 2 * keys.bytes().size());
  }

  void Add(const Transaction& transaction, const PartEffects::Effect& effect) {
    const std::size_t end_key = next_key_ + KeyCount(transaction);
    if (transaction.sender && UsesSequence(effect.verdict.outcome))
      WriteNumber(transaction.sender->sequence);
    if (effect.verdict.outcome == Outcome::kOk) EmitAll(transaction);
    if (effect.verdict.outcome == Outcome::kOk || effect.written > 0) WriteAll(transaction, effect);
    records_.events.EndItem();
    records_.write_sets.EndItem();
    next_key_ = end_key;
  }

  PartRecords Finish() { return std::move(records_); }

 private:
  void EmitAll(const Transaction& transaction) {
    std::visit([this](const auto& operation) { EmitFor(operation); }, transaction.operation);
  }

  template <typename T>
  void EmitFor(const T& operation) {
    if constexpr (OneOf<T, Transfer>) {
      Emit({Kind::kDebited, operation.from, operation.amount});
      Emit({Kind::kCredited, operation.to, operation.amount});
    } else if constexpr (OneOf<T, OpenAccount, OpenAsset>) {
      Emit({Kind::kOpened, operation.account, operation.balance});
    } else if constexpr (OneOf<T, WriteRecords>) {
      for (const auto& put : operation.puts) Emit({Kind::kPut, put.key});
      for (const std::string_view key : operation.deletes) Emit({Kind::kDeleted, key});
    } else if constexpr (OneOf<T, PlaceHold>) {
      Emit({Kind::kDebited, operation.from, operation.amount});
      Emit({Kind::kHeld, operation.id, operation.amount});
      if (TakeHold().is_counted) Emit({Kind::kCredited, operation.to, 0});
    } else if constexpr (OneOf<T, PostHold>) {
      EmitRelease(operation, operation.amount);
    } else if constexpr (OneOf<T, VoidHold>) {
      EmitRelease(operation, 0);
    } else if constexpr (OneOf<T, SetOwner>) {
      Emit({Kind::kOwned, operation.prefix});
    } else if constexpr (OneOf<T, ChangeMembers>) {
      Emit({Kind::kChanged, "members", Number(operation.change->record.epoch)});
    } else if constexpr (OneOf<T, ForgetPayment>) {
      Emit({Kind::kForgotten, operation.id});
    } else if constexpr (OneOf<T, SetTerms>) {
      Emit({Kind::kTermsSet, operation.account});
    } else if constexpr (OneOf<T, CloseAccount>) {
      Emit({Kind::kClosed, operation.account});
    } else if constexpr (OneOf<T, DeclareAsset>) {
      Emit({Kind::kDeclared, operation.asset});
    } else if constexpr (OneOf<T, Mint>) {
      Emit({Kind::kMinted, operation.asset, operation.amount});
      Emit({Kind::kCredited, operation.to, operation.amount});
    } else if constexpr (OneOf<T, Burn>) {
      Emit({Kind::kDebited, operation.from, operation.amount});
      Emit({Kind::kBurned, operation.asset, operation.amount});
    } else if constexpr (OneOf<T, StepGroup, Payment>) {
      for (const Transaction& step : operation.steps) EmitAll(step);
    }
  }

  // A counted hold writes both of its accounts, and each account that is written has an event.
  void EmitRelease(const HoldName& name, std::uint64_t paid) {
    const HoldValue hold = TakeHold();
    Emit({Kind::kReleased, name.id, hold.amount});
    if (paid > 0 || hold.is_counted) Emit({Kind::kCredited, name.to, paid});
    if (paid < hold.amount || hold.is_counted)
      Emit({Kind::kCredited, name.from, hold.amount - paid});
  }

  HoldValue TakeHold() { return std::exchange(holds_, holds_.subspan(1)).front(); }

  void Emit(const Event& event) { AppendEvent(records_.events.buffer(), event); }

  // An open, a transfer or a write lists its keys in its own order.
  void WriteAll(const Transaction& transaction, const PartEffects::Effect& effect) {
    if (std::holds_alternative<Transfer>(transaction.operation)) {
      WriteNumber(effect.first, effect.first_tail);
      WriteNumber(effect.second, effect.second_tail);
    } else if (const auto* open = std::get_if<OpenAccount>(&transaction.operation)) {
      WriteNumber(open->balance);
    } else if (const auto* write = std::get_if<WriteRecords>(&transaction.operation)) {
      for (std::size_t i = 0; i < write->puts.size(); ++i) {
        WritePut(keys_[next_key_++], effect.first + i, EncodeRecord(write->puts[i].value));
      }
      for (std::size_t i = 0; i < write->deletes.size(); ++i)
        Write(keys_[next_key_++], std::nullopt);
    } else {
      WriteAscending(written_.first(effect.written));
      written_ = written_.subspan(effect.written);
    }
  }

  void WriteAscending(std::span<SlotCell> written) {
    std::ranges::sort(written, {}, [this](const SlotCell& one) { return plan_.keys[one.slot]; });
    const auto repeats = std::ranges::unique(written, {}, &SlotCell::slot);
    for (const auto& [slot, cell] : written.first(written.size() - repeats.size())) {
      const std::string_view key = plan_.keys[slot];
      if (!cell.present) {
        Write(key, std::nullopt);
        continue;
      }
      value_.clear();
      state_.AppendValue(value_, slot, cell);
      key.starts_with(kRecordPrefix) ? WritePut(key, cell.number, value_) : Write(key, value_);
    }
  }

  void WriteNumber(std::uint64_t number, Tail tail = Tail::kEmpty) {
    const std::uint64_t big_endian = __builtin_bswap64(number);
    std::string_view stored(reinterpret_cast<const char*>(&big_endian), sizeof(big_endian));
    if (tail != Tail::kEmpty) stored = value_.assign(stored).append(state_.BytesOf(tail));
    Write(keys_[next_key_++], stored);
  }

  void WritePut(std::string_view key, std::size_t number, std::string_view stored) {
    Write(key, stored);
    records_.puts.push_back(
        {number, records_.write_sets.bytes().size() - stored.size(), stored.size()});
  }

  void Write(std::string_view key, std::optional<std::string_view> value) {
    AppendWrite(records_.write_sets.buffer(), key, value);
  }

  const BlockPlan& plan_;
  const BlockState& state_;
  const ByteList& keys_;
  std::size_t next_key_ = 0;
  std::span<SlotCell> written_;  // These two hold what is still to come.
  std::span<const HoldValue> holds_;
  std::string value_;
  PartRecords records_;
};

}  // namespace

PartRecords RecordPart(const BlockPlan& plan, const BlockState& state, const BlockPlan::Part& part,
                       PartEffects effects) {
  Recorder recorder(plan, state, part.keys, effects);
  for (std::size_t i = 0; i < part.transactions.size(); ++i) {
    recorder.Add(part.transactions[i], effects.effects[i]);
  }
  return recorder.Finish();
}

}  // namespace tallyfold
