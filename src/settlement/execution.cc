#include "settlement/execution.h"

#include <algorithm>
#include <array>
#include <limits>

#include "base/check.h"
#include "settlement/block_limit.h"
#include "settlement/state_keys.h"

namespace tallyfold {
namespace {

// A key's value as the block runs.
struct Cell {
  std::uint64_t number = 0;  // A balance, a sequence, or which of the block's puts gave a record.
  bool present = false;
  bool written = false;
};

// What running a transaction decided: all that its events and write set need.
struct Effect {
  Outcome outcome = Outcome::kOk;
  std::uint64_t from_balance = 0;
  std::uint64_t to_balance = 0;
};

std::size_t KeyCount(const Transaction& transaction) {
  const std::size_t client_keys = transaction.sender ? 1 : 0;
  if (std::holds_alternative<Transfer>(transaction.operation)) return client_keys + 2;
  if (std::holds_alternative<OpenAccount>(transaction.operation)) return client_keys + 1;
  const auto& write = std::get<WriteRecords>(transaction.operation);
  return client_keys + write.puts.size() + write.deletes.size();
}

std::string_view BytesOf(const std::uint64_t& big_endian) {
  return {reinterpret_cast<const char*>(&big_endian), sizeof(big_endian)};
}

// The settlement rules. This is the only part of a block's execution that runs on one thread.
class Ledger {
 public:
  explicit Ledger(const BlockPlan& plan) : plan_(plan), cells_(plan.keys.size()) {}

  Status Load(std::span<const Value> values) {
    TF_CHECK(values.size() == plan_.read_slots.size());
    for (std::size_t i = 0; i < values.size(); ++i) {
      TF_ASSIGN(const std::optional<std::uint64_t> number, DecodeNumber(values[i]));
      cells_[plan_.read_slots[i]] = {.number = number.value_or(0), .present = number.has_value()};
    }
    return {};
  }

  Effect Run(const Transaction& transaction, std::span<const Slot> slots) {
    if (transaction.sender) {
      const std::uint64_t last = cells_[slots[0]].number;
      if (transaction.sender->sequence <= last) return {Outcome::kDuplicate};
      if (transaction.sender->sequence != last + 1) return {Outcome::kOutOfOrder};
      Set(slots[0], last + 1);
      slots = slots.subspan(1);
    }
    return std::visit([&](const auto& operation) { return Run(operation, slots); },
                      transaction.operation);
  }

  // Lists each key that was written, with its last value. AttachRecords adds those of records.
  void CollectUpdates(Execution& execution) const {
    // The updates point into this, so it must never move.
    execution.big_endian_numbers.reserve(cells_.size());
    execution.updates.reserve(cells_.size());
    const bool has_records = plan_.read_slots.size() < cells_.size();
    for (Slot slot = 0; slot < cells_.size(); ++slot) {
      const Cell& cell = cells_[slot];
      if (!cell.written) continue;
      Update& update = execution.updates.emplace_back(plan_.key_hashes[slot], plan_.keys[slot]);
      if (!cell.present || (has_records && update.key.starts_with(kRecordPrefix))) continue;
      update.value =
          BytesOf(execution.big_endian_numbers.emplace_back(__builtin_bswap64(cell.number)));
    }
  }

  // `puts` are the stored values of the block's successful puts, in order.
  void AttachRecords(std::span<const std::string_view> puts, std::span<Update> updates) const {
    TF_CHECK(puts.size() == put_count_);
    if (puts.empty()) return;
    auto update = updates.begin();
    for (const Cell& cell : cells_) {
      if (!cell.written) continue;
      if (cell.present && !update->value) update->value = puts[cell.number];
      ++update;
    }
  }

 private:
  void Set(Slot slot, std::uint64_t number) {
    cells_[slot] = {.number = number, .present = true, .written = true};
  }

  Effect Run(const OpenAccount& open, std::span<const Slot> slots) {
    if (cells_[slots[0]].present) return {Outcome::kExists};
    Set(slots[0], open.balance);
    return {};
  }

  Effect Run(const Transfer& transfer, std::span<const Slot> slots) {
    const Cell& from = cells_[slots[0]];
    const Cell& to = cells_[slots[1]];
    if (slots[0] == slots[1] || transfer.amount == 0) return {Outcome::kInvalid};
    if (!from.present || !to.present) return {Outcome::kMissing};
    if (from.number < transfer.amount) return {Outcome::kShort};
    if (to.number > std::numeric_limits<std::uint64_t>::max() - transfer.amount) {
      return {Outcome::kOverflow};
    }
    Set(slots[0], from.number - transfer.amount);
    Set(slots[1], to.number + transfer.amount);
    return {.from_balance = from.number, .to_balance = to.number};
  }

  Effect Run(const WriteRecords& write, std::span<const Slot> slots) {
    sorted_slots_.assign(slots.begin(), slots.end());
    std::ranges::sort(sorted_slots_);
    if (std::ranges::adjacent_find(sorted_slots_) != sorted_slots_.end()) {
      return {Outcome::kInvalid};
    }
    for (const Slot slot : slots.first(write.puts.size())) Set(slot, put_count_++);
    for (const Slot slot : slots.subspan(write.puts.size())) cells_[slot] = {.written = true};
    return {};
  }

  const BlockPlan& plan_;
  std::vector<Cell> cells_;
  std::size_t put_count_ = 0;
  std::vector<Slot> sorted_slots_;
};

// Encodes the events and write sets of one part.
class Recorder {
 public:
  void Record(const BlockPlan::Part& part, std::span<const Effect> effects) {
    events.Reserve(effects.size(), part.keys.bytes().size());
    write_sets.Reserve(effects.size(), 2 * part.keys.bytes().size());
    keys_ = &part.keys;
    std::size_t first_key = 0;
    for (std::size_t i = 0; i < effects.size(); ++i) {
      next_key_ = first_key;
      Record(part.transactions[i], effects[i]);
      events.EndItem();
      write_sets.EndItem();
      first_key += KeyCount(part.transactions[i]);
    }
  }

  // Where a put's stored value lies in `write_sets`.
  struct Extent {
    std::size_t offset = 0;
    std::size_t length = 0;
  };

  ByteList events;
  ByteList write_sets;
  std::vector<Extent> puts;

 private:
  void Record(const Transaction& transaction, const Effect& effect) {
    if (!UsesSequence(effect.outcome)) return;
    if (transaction.sender) WriteNumber(transaction.sender->sequence);
    if (effect.outcome != Outcome::kOk) return;
    if (const auto* transfer = std::get_if<Transfer>(&transaction.operation)) {
      Emit({Event::Kind::kDebited, transfer->from, transfer->amount});
      WriteNumber(effect.from_balance);
      Emit({Event::Kind::kCredited, transfer->to, transfer->amount});
      WriteNumber(effect.to_balance);
    } else if (const auto* open = std::get_if<OpenAccount>(&transaction.operation)) {
      Emit({Event::Kind::kOpened, open->account, open->balance});
      WriteNumber(open->balance);
    } else {
      const auto& write = std::get<WriteRecords>(transaction.operation);
      for (const auto& [key, value] : write.puts) {
        Emit({Event::Kind::kPut, key});
        const std::string stored = EncodeRecord(value);
        WriteNextKey(stored);
        puts.push_back({write_sets.bytes().size() - stored.size(), stored.size()});
      }
      for (const std::string_view key : write.deletes) {
        Emit({Event::Kind::kDeleted, key});
        WriteNextKey(std::nullopt);
      }
    }
  }

  void Emit(const Event& event) { AppendEvent(events.buffer(), event); }
  void WriteNumber(std::uint64_t number) { WriteNextKey(BytesOf(__builtin_bswap64(number))); }
  void WriteNextKey(std::optional<std::string_view> value) {
    AppendWrite(write_sets.buffer(), (*keys_)[next_key_++], value);
  }

  const ByteList* keys_ = nullptr;
  std::size_t next_key_ = 0;
};

// Both lists of hashes are ascending. The steps have no branch to mispredict.
void Overlay(std::span<const Hash> written, std::span<const std::uint64_t> big_endian_numbers,
             std::span<const Hash> read, std::span<Value> values) {
  for (std::size_t from = 0, to = 0; from < written.size() && to < read.size();) {
    const std::uint64_t written_top = written[from].top();
    const std::uint64_t read_top = read[to].top();
    if (written_top != read_top) {
      from += written_top < read_top ? 1 : 0;
      to += written_top < read_top ? 0 : 1;
    } else if (written[from] == read[to]) {
      values[to++] = BytesOf(big_endian_numbers[from++]);
    } else {
      ++(written[from] < read[to] ? from : to);
    }
  }
}

// Empties the recorders as it goes, so that a large block is not held twice. Returns the values of
// their puts, which point into the execution.
std::vector<std::string_view> Join(std::vector<Recorder>& recorders, std::size_t transactions,
                                   Execution& execution) {
  std::size_t event_bytes = 0;
  std::size_t write_bytes = 0;
  for (const Recorder& recorder : recorders) {
    event_bytes += recorder.events.bytes().size();
    write_bytes += recorder.write_sets.bytes().size();
  }
  execution.events.Reserve(transactions, event_bytes);
  // Bytes that fit inside a string would move with the execution.
  execution.write_sets.Reserve(transactions, std::max(write_bytes, sizeof(std::string)));

  std::vector<std::string_view> puts;
  for (Recorder& waiting : recorders) {
    const Recorder recorder = std::move(waiting);
    const std::size_t start = execution.write_sets.bytes().size();
    execution.events.Append(recorder.events);
    execution.write_sets.Append(recorder.write_sets);
    for (const auto& [offset, length] : recorder.puts) {
      puts.push_back(execution.write_sets.bytes().substr(start + offset, length));
    }
  }
  return puts;
}

}  // namespace

Result<Execution> ExecuteBlock(const BlockPlan& plan, std::span<const Value> values,
                               WorkerPool& workers) {
  const std::size_t count = plan.block->transactions.size();
  Ledger ledger(plan);
  TF_TRY(ledger.Load(values));
  Execution execution;
  execution.outcomes.Reserve(count, count);
  std::vector<std::vector<Effect>> effects(plan.parts.size());
  for (std::size_t number = 0; number < plan.parts.size(); ++number) {
    std::span<const Slot> slots = plan.parts[number].slots;
    effects[number].reserve(plan.parts[number].transactions.size());
    for (const Transaction& transaction : plan.parts[number].transactions) {
      const std::size_t keys = KeyCount(transaction);
      effects[number].push_back(ledger.Run(transaction, slots.first(keys)));
      slots = slots.subspan(keys);
      PutByte(execution.outcomes.buffer(),
              static_cast<std::uint8_t>(effects[number].back().outcome));
      execution.outcomes.EndItem();
    }
  }

  std::vector<Recorder> recorders(plan.parts.size());
  const std::size_t tasks = plan.parts.size() + 1;
  workers.ForRanges(tasks, plan.parts.size() > 1 ? 1 : tasks,
                    [&](std::size_t begin, std::size_t end) {
                      for (std::size_t task = begin; task < end; ++task) {
                        if (task == 0) {
                          ledger.CollectUpdates(execution);
                        } else {
                          recorders[task - 1].Record(plan.parts[task - 1], effects[task - 1]);
                        }
                      }
                    });
  ledger.AttachRecords(Join(recorders, count, execution), execution.updates);
  return execution;
}

Result<std::unique_ptr<PendingBlock>> Executor::Execute(const BlockPlan& plan, Reads reads) {
  while (!recent_.empty() && recent_.front().version <= reads.version) recent_.pop_front();
  TF_CHECK(Number(reads.version) + recent_.size() + 1 == Number(plan.block->version));
  for (const Written& written : recent_) {
    Overlay(written.key_hashes, written.big_endian_numbers, plan.read_hashes, reads.values);
  }
  auto pending = std::make_unique<PendingBlock>();
  pending->block = plan.block;
  TF_ASSIGN(pending->execution, ExecuteBlock(plan, reads.values, workers_));
  Execution& execution = pending->execution;

  Written& written = recent_.emplace_back(plan.block->version);
  written.big_endian_numbers = execution.big_endian_numbers;
  written.key_hashes.reserve(written.big_endian_numbers.size());
  for (const Update& update : execution.updates) {
    if (!update.key.starts_with(kRecordPrefix)) written.key_hashes.push_back(update.key_hash);
  }
  TF_CHECK(written.key_hashes.size() == written.big_endian_numbers.size());

  pending->executed = {.block_hash = plan.block->hash,
                       .transactions = &plan.block->transactions,
                       .outcomes = &execution.outcomes,
                       .events = &execution.events,
                       .write_sets = &execution.write_sets,
                       .updates = std::move(execution.updates)};
  return pending;
}

bool MayNeedRoom(const Block& block) {
  constexpr std::size_t kSmallBlockBytes = 256 << 10;
  return block.transactions.bytes().size() > kSmallBlockBytes;
}

Status MakeRoomFor(Engine& engine, const Block& block) {
  return MayNeedRoom(block) ? engine.MakeRoom(CostOf(block.transactions).memory_bytes) : Status();
}

Result<std::vector<AppliedBlock>> PrepareBlocks(Engine& engine,
                                                std::span<const PendingBlock* const> pending,
                                                const std::function<void()>& on_room) {
  std::vector<const ExecutedBlock*> executed;
  executed.reserve(pending.size());
  for (const PendingBlock* one : pending) executed.push_back(&one->executed);
  TF_ASSIGN(const std::vector<Header> headers, engine.PrepareRun(executed, on_room));
  std::vector<AppliedBlock> applied;
  for (std::size_t i = 0; i < pending.size(); ++i) {
    TF_CHECK(headers[i].version == pending[i]->block->version);
    applied.push_back({pending[i]->block, headers[i], pending[i]->execution.outcomes});
  }
  return applied;
}

Result<AppliedBlock> ApplyBlock(Engine& engine, const BlockPlan& plan) {
  Reads reads{.version = Previous(plan.block->version)};
  TF_ASSIGN(reads.values, engine.ReadTip(plan.read_hashes));
  TF_ASSIGN(const std::unique_ptr<const PendingBlock> pending,
            Executor(engine.workers()).Execute(plan, std::move(reads)));
  TF_ASSIGN(std::vector<AppliedBlock> applied, PrepareBlocks(engine, std::array{pending.get()}));
  return std::move(applied.front());
}

}  // namespace tallyfold
