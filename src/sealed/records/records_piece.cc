#include "sealed/records/records_piece.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <limits>
#include <utility>

#include "base/check.h"
#include "base/write_set.h"
#include "sealed/file/lanes.h"

namespace tallyfold::sealed {
namespace {

enum Column : std::size_t { kHashes = kSharedColumns, kSlices, kWrites, kCuts, kColumns };

// What counts towards a piece's plain bytes, beside the records themselves.
constexpr std::size_t kTransactionBytes = 4;
constexpr std::size_t kLeastWriteBytes = 2;
constexpr std::size_t kVersionBytes = kHeaderBytes + kShardCount * sizeof(Hash);
// The most that the columns hold beside the records: a boundary, and the last version's end.
constexpr std::size_t kFixedColumnBytes = 8 << 10;

// What a decoder holds for a write beside its key and value: two lengths, and the key's number.
constexpr std::size_t kBytesPerWrite = 16;

// Tiny transactions would take many times their piece in the queue.
constexpr std::size_t kMostQueued = 2048;

// A shorter name costs less than a reference to it.
constexpr std::size_t kLeastNameBytes = 4;
// How far ahead a name is sought, beyond the length of the value that was written before it.
constexpr std::size_t kSearchBytes = 128;

// A key is listed once, and all but a few are of three bytes or more.
std::size_t MostKeys(std::size_t limit_bytes) {
  constexpr std::size_t kShortKeys = 1 + (1 << 8) + (1 << 16);
  const std::size_t write_bytes = std::min(limit_bytes, kRecordsPieceBytes + kMaxRecordBytes);
  return kShortKeys + write_bytes / (kLeastWriteBytes + 3);
}

std::string_view NameIn(std::string_view key) { return key.substr(key.find('/') + 1); }

// Where a name first lies in a text, or npos. A name has at least two bytes.
std::size_t FindName(std::string_view text, std::string_view name) {
  constexpr std::size_t kLanes = sizeof(ByteLanes);
  constexpr std::size_t kMostFalseStarts = 8;
  const std::size_t starts = text.size() - name.size() + 1;
  std::size_t at = 0;
  // Few places begin and end as the name does, unless the text repeats itself.
  for (std::size_t tried = 0; at < starts && tried < kMostFalseStarts;) {
    if (at + kLanes <= starts) {
      const std::size_t lane = FirstTrue(
          (LoadLanes(&text[at]) == static_cast<std::uint8_t>(name.front())) &
          (LoadLanes(&text[at + name.size() - 1]) == static_cast<std::uint8_t>(name.back())));
      at += lane;
      if (lane == kLanes) continue;
    } else if (text[at] != name.front() || text[at + name.size() - 1] != name.back()) {
      ++at;
      continue;
    }
    if (text.substr(at, name.size()) == name) return at;
    ++at;
    ++tried;
  }
  if (at == starts) return std::string_view::npos;
  // Unlike string_view::find, this is not quadratic on such text.
  const void* const found = memmem(&text[at], text.size() - at, name.data(), name.size());
  return found == nullptr ? std::string_view::npos : static_cast<const char*>(found) - text.data();
}

void PutChangedRoots(std::string& out, const ShardRoots& before, const ShardRoots& after,
                     const std::optional<Hash>& validators = std::nullopt) {
  std::uint64_t changed = validators ? std::uint64_t{1} << kShardCount : 0;
  std::string roots;
  if (validators) PutHash(roots, *validators);
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    if (after[shard] == before[shard]) continue;
    changed |= std::uint64_t{1} << shard;
    PutByte(roots, static_cast<std::uint8_t>(after[shard].shape));
    if (!after[shard].empty()) PutHash(roots, after[shard].hash);
  }
  PutVarint(out, changed);
  out += roots;
}

void ReadChangedRoots(Reader& reader, ShardRoots& roots,
                      std::optional<Hash>* validators = nullptr) {
  const std::uint64_t changed = reader.ReadVarint();
  if (changed >> kShardCount == 1 && validators != nullptr) {
    *validators = reader.ReadHash();
  } else if (changed >> kShardCount != 0) {
    reader.Fail();
  }
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    if ((changed >> shard & 1) == 0) continue;
    roots[shard] = {.shape = Subtree::Shape{reader.ReadByte()}};
    if (roots[shard].shape > Subtree::Shape::kInner) reader.Fail();
    if (!roots[shard].empty()) roots[shard].hash = reader.ReadHash();
  }
}

Result<Boundary> ReadBoundary(Reader& reader) {
  Boundary start;
  TF_ASSIGN(start.header, DecodeHeader(reader.ReadRaw(kHeaderBytes)));
  const std::uint64_t index = reader.ReadVarint();
  // These leave room for all that a piece can add.
  constexpr std::uint64_t kMostIndex = std::numeric_limits<std::int32_t>::max();
  constexpr std::uint64_t kMostCount = std::uint64_t{1} << 62;
  if (index > kMostIndex || start.header.accumulator_size > kMostCount ||
      Number(start.header.version) > kMostCount) {
    return Error(Code::kCorrupt, "a piece of records starts beyond any history");
  }
  const std::uint64_t size = start.header.accumulator_size + (index == 0 ? 0 : 1 + index);
  std::vector<Hash> peaks(std::popcount(size));
  for (Hash& peak : peaks) peak = reader.ReadHash();
  TF_ASSIGN(start.frontier, Frontier::FromPeaks(size, std::move(peaks)));
  ReadChangedRoots(reader, start.shard_roots);
  return start;
}

Status LacksMemory() { return Error(Code::kOverloaded, "a piece of records needs more memory"); }

enum class Transactions : std::uint8_t { kRead, kSkip };

class Decoder {
 public:
  // `memory_bytes` is for what it builds from the columns.
  Decoder(ColumnReader columns, std::size_t limit_bytes, std::uint64_t memory_bytes = UINT64_MAX)
      : columns_(std::move(columns)), limit_bytes_(limit_bytes), memory_bytes_(memory_bytes) {}

  Result<RecordsPiece> ReadAll(Transactions transactions) {
    RecordsPiece piece;
    TF_ASSIGN(piece.start, ReadBoundary(columns_[kHashes]));
    ShardRoots roots = piece.start.shard_roots;
    Version version = piece.start.version();
    auto index = static_cast<std::uint32_t>(piece.start.index());
    Reader& slices = columns_[kSlices];
    do {
      const std::uint64_t word = slices.ReadVarint();
      const bool ends = word % 2 == 1;
      if (!ends && (word == 0 || !slices.done())) Fail();
      if (plain_bytes_ >= kRecordsPieceBytes) Fail();
      Slice& slice = piece.slices.emplace_back(Slice{version, std::exchange(index, 0)});
      const std::uint64_t count = transactions == Transactions::kRead ? word / 2 : 0;
      for (std::uint64_t i = 0; i < count && ok(); ++i) ReadTransaction(&slice.records);
      if (!ends) break;
      const Hash block = columns_[kHashes].ReadHash();
      std::optional<Hash> validators;
      ReadChangedRoots(columns_[kHashes], roots, &validators);
      slice.end = {block, roots, validators};
      Spend(kVersionBytes);
      version = Next(version);
    } while (!slices.done());
    if (!Fits()) return LacksMemory();
    if (transactions == Transactions::kSkip && columns_.ok()) return piece;
    TF_TRY(columns_.Finish("a piece of records"));
    return piece;
  }

  Result<BlockRecords> ReadOne(Version version, std::uint32_t index) {
    TF_ASSIGN(const Boundary start, ReadBoundary(columns_[kHashes]));
    Version at = start.version();
    std::uint64_t next = start.index();
    BlockRecords records;
    for (; ok() && !columns_[kSlices].done(); at = Next(at), next = 0) {
      if (plain_bytes_ >= kRecordsPieceBytes) Fail();
      const std::uint64_t end = next + columns_[kSlices].ReadVarint() / 2;
      for (; next < end && ok(); ++next) {
        const bool is_wanted = at == version && next == index;
        ReadTransaction(is_wanted ? &records : nullptr);
        if (is_wanted && columns_.ok()) return records;
      }
      plain_bytes_ += kVersionBytes;
    }
    return Error(columns_.ok() ? Code::kNotFound : Code::kCorrupt,
                 "a piece of records does not give transaction {} of version {}", index,
                 Number(version));
  }

 private:
  struct Key {
    PackedKey packed;
    LastNumber last;
    bool is_unpacked = false;
    std::uint32_t begin = 0;  // These are in unpacked_.
    std::uint32_t name = 0;
    std::uint32_t end = 0;
  };

  static constexpr std::size_t kBytesPerKey = sizeof(Key);

  bool ok() { return columns_[kSlices].ok(); }
  void Fail() { columns_[kSlices].Fail(); }
  // A reference is short and may stand for much, so what is produced is counted as it grows.
  void Spend(std::size_t bytes) {
    plain_bytes_ += bytes;
    if (plain_bytes_ > limit_bytes_) Fail();
  }

  // A buffer is held twice while it grows.
  bool Fits() const { return taken_bytes_ + largest_buffer_bytes_ <= memory_bytes_; }
  bool MayGrow(std::size_t buffer_bytes, std::size_t more_bytes) {
    taken_bytes_ += more_bytes;
    largest_buffer_bytes_ = std::max(largest_buffer_bytes_, buffer_bytes + more_bytes);
    if (!Fits()) Fail();
    return Fits();
  }

  // With null for their output, these three only move past what they would read.
  void ReadTransaction(BlockRecords* out) {
    if (plain_bytes_ >= kRecordsPieceBytes) return Fail();
    Spend(kTransactionBytes);
    written_.clear();
    const std::uint64_t count = columns_[kWrites].ReadVarint();
    if (count == 0) ReadText(out != nullptr ? &out->write_sets : nullptr);
    for (std::uint64_t i = 1; i < count && ok(); ++i) ReadWrite(out);
    if (count > 0 && out != nullptr) out->write_sets.EndItem();
    for (const auto list :
         {&BlockRecords::transactions, &BlockRecords::outcomes, &BlockRecords::events}) {
      ReadText(out != nullptr ? &(out->*list) : nullptr);
    }
  }

  void ReadWrite(BlockRecords* out) {
    std::uint64_t number = columns_[kWrites].ReadVarint();
    if (number > keys_.size() || !columns_[kWrites].ok()) return Fail();
    if (number == 0) {
      if (keys_.size() == MostKeys(limit_bytes_)) return Fail();
      if (!MayGrow(keys_.size() * kBytesPerKey, kBytesPerKey)) return;
      keys_.push_back({columns_.ReadKey()});
      number = keys_.size();
    }
    Key& key = keys_[number - 1];
    const std::optional<std::string_view> value = columns_.ReadValue(key.last);
    if (out == nullptr) {
      written_.emplace_back();
      return Spend(kLeastWriteBytes);
    }
    if (!key.is_unpacked) {
      if (!MayGrow(unpacked_.size(), key.packed.size())) return;
      key.is_unpacked = true;
      key.begin = unpacked_.size();
      const std::string_view name = NameIn(key.packed.AppendTo(unpacked_));
      key.end = unpacked_.size();
      key.name = key.end - name.size();
    }
    std::string& write_set = out->write_sets.buffer();
    const std::size_t before = write_set.size();
    const std::string_view whole_key = unpacked_.view().substr(key.begin, key.end - key.begin);
    if (!MayGrow(before, kBytesPerWrite + whole_key.size() + value.value_or("").size())) return;
    written_.push_back(number - 1);
    AppendWrite(write_set, whole_key, value);
    Spend(write_set.size() - before);
  }

  void ReadText(ByteList* out) {
    const auto append = [&](std::string_view bytes) {
      if (MayGrow(out->bytes().size(), bytes.size())) out->buffer() += bytes;
      Spend(bytes.size());
    };
    for (std::size_t passed = 0; ok();) {
      const std::string_view literal = columns_[kLiterals].ReadRaw(columns_[kCuts].ReadVarint());
      if (out != nullptr && !literal.empty()) append(literal);
      const std::uint64_t step = columns_[kCuts].ReadVarint();
      if (step == 0) break;
      if (step > written_.size() - passed) return Fail();
      passed += step;
      if (out == nullptr) continue;
      const Key& key = keys_[written_[passed - 1]];
      append(unpacked_.view().substr(key.name, key.end - key.name));
    }
    if (out != nullptr) out->EndItem();
  }

  ColumnReader columns_;
  const std::size_t limit_bytes_;
  const std::uint64_t memory_bytes_;
  std::uint64_t taken_bytes_ = 0;
  std::size_t largest_buffer_bytes_ = 0;
  std::size_t plain_bytes_ = 0;
  std::vector<Key> keys_;
  ByteSink unpacked_;
  std::vector<std::uint32_t> written_;  // In keys_, the keys of the transaction at hand.
};

Result<Decoder> DecoderOf(std::string_view piece, Compressor& compressor, std::size_t limit_bytes) {
  // No write or transaction takes three times its plain bytes in the columns.
  const std::size_t column_bytes = 3 * limit_bytes + kFixedColumnBytes;
  TF_ASSIGN(ColumnReader columns, ColumnReader::Open(piece, kColumns, column_bytes, compressor));
  return Decoder(std::move(columns), limit_bytes);
}

}  // namespace

RecordsPieceEncoder::RecordsPieceEncoder(const Boundary& start)
    : columns_(kColumns), shard_roots_(start.shard_roots) {
  std::string out = EncodeHeader(start.header);
  PutVarint(out, start.index());
  for (const Hash& peak : start.frontier.peaks()) PutHash(out, peak);
  PutChangedRoots(out, {}, start.shard_roots);
  columns_[kHashes].Append(out);
}

void RecordsPieceEncoder::Add(const TransactionRecords& transaction) {
  Queue(transaction);
  EncodeQueued();
}

void RecordsPieceEncoder::Queue(const TransactionRecords& transaction) {
  TF_CHECK(plain_bytes_ < kRecordsPieceBytes);
  if (queued_.size() == kMostQueued) EncodeQueued();
  queued_.push_back(transaction);
  plain_bytes_ += kTransactionBytes + transaction.transaction.size() + transaction.outcome.size() +
                  transaction.events.size() + transaction.write_set.size();
}

void RecordsPieceEncoder::EncodeQueued() {
  for (const TransactionRecords& transaction : queued_) Encode(transaction);
  queued_.clear();
}

void RecordsPieceEncoder::Encode(const TransactionRecords& transaction) {
  // The coding is canonical, so writes that parse give the same bytes again.
  Reader reader(transaction.write_set);
  writes_.clear();
  while (!reader.done()) writes_.push_back(ReadWrite(reader));
  if (!reader.ok()) writes_.clear();
  columns_[kWrites].AppendVarint(reader.ok() ? writes_.size() + 1 : 0);
  if (!reader.ok()) PutText(transaction.write_set, {});
  for (const Write& write : writes_) {
    const std::size_t number = keys_.NumberOf(write.key);
    const bool is_new = number == last_numbers_.size();
    columns_[kWrites].AppendVarint(is_new ? 0 : number + 1);
    if (is_new) {
      columns_.PutKey(write.key);
      last_numbers_.emplace_back();
    }
    columns_.PutValue(write.value, last_numbers_[number]);
  }
  for (const std::string_view text :
       {transaction.transaction, transaction.outcome, transaction.events}) {
    PutText(text, writes_);
  }
  ++slice_size_;
}

void RecordsPieceEncoder::PutText(std::string_view text, std::span<const Write> writes) {
  const auto put_literal = [this](std::string_view literal, std::size_t step) {
    columns_[kLiterals].Append(literal);
    columns_[kCuts].AppendVarint(literal.size());
    columns_[kCuts].AppendVarint(step);
  };
  std::size_t passed = 0;
  for (std::size_t i = 0; i < writes.size() && text.size() >= kLeastNameBytes; ++i) {
    const std::string_view name = NameIn(writes[i].key);
    if (name.size() < kLeastNameBytes || name.size() > text.size()) continue;
    const std::size_t value_bytes = i == 0 ? 0 : writes[i - 1].value.value_or("").size();
    const std::string_view near = text.substr(0, value_bytes + kSearchBytes + name.size());
    const std::size_t offset = FindName(near, name);
    if (offset == std::string_view::npos) continue;
    put_literal(text.substr(0, offset), i + 1 - passed);
    passed = i + 1;
    text.remove_prefix(offset + name.size());
  }
  put_literal(text, 0);
}

void RecordsPieceEncoder::EndVersion(const VersionEnd& end) {
  TF_CHECK(queued_.empty() && (slice_size_ > 0 || plain_bytes_ < kRecordsPieceBytes));
  columns_[kSlices].AppendVarint(2 * std::exchange(slice_size_, 0) + 1);
  std::string hashes(end.block.view());
  PutChangedRoots(hashes, shard_roots_, end.shard_roots, end.validators);
  columns_[kHashes].Append(hashes);
  shard_roots_ = end.shard_roots;
  plain_bytes_ += kVersionBytes;
}

std::string RecordsPieceEncoder::Finish(Compressor& compressor) {
  TF_CHECK(queued_.empty() && plain_bytes_ > 0);
  if (slice_size_ > 0) columns_[kSlices].AppendVarint(2 * slice_size_);
  return columns_.Finish(compressor);
}

Result<RecordsPiece> RecordsPiece::Decode(std::string_view piece, Compressor& compressor,
                                          std::size_t limit_bytes) {
  TF_ASSIGN(Decoder decoder, DecoderOf(piece, compressor, limit_bytes));
  return decoder.ReadAll(Transactions::kRead);
}

Result<RecordsPiece> RecordsPiece::DecodeEnds(std::string_view piece, Compressor& compressor,
                                              std::size_t limit_bytes) {
  TF_ASSIGN(Decoder decoder, DecoderOf(piece, compressor, limit_bytes));
  return decoder.ReadAll(Transactions::kSkip);
}

Result<RecordsPiece> RecordsPiece::DecodeWithin(std::string_view piece, Compressor& compressor,
                                                std::uint64_t memory_bytes) {
  const std::uint64_t column_bytes = PlainBytesOf(piece);
  if (piece.size() > memory_bytes || column_bytes > memory_bytes - piece.size()) {
    return LacksMemory();
  }
  TF_ASSIGN(ColumnReader columns, ColumnReader::Open(piece, kColumns, column_bytes, compressor));
  memory_bytes -= piece.size() + column_bytes;
  return Decoder(std::move(columns), kMaxRecordsPieceBytes, memory_bytes)
      .ReadAll(Transactions::kRead);
}

Result<BlockRecords> RecordsPiece::DecodeOne(std::string_view piece, Version version,
                                             std::uint32_t index, Compressor& compressor,
                                             std::size_t limit_bytes) {
  TF_ASSIGN(Decoder decoder, DecoderOf(piece, compressor, limit_bytes));
  return decoder.ReadOne(version, index);
}

}  // namespace tallyfold::sealed
