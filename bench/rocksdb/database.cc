#include "bench/rocksdb/database.h"

#include <limits>
#include <utility>

#include "base/check.h"
#include "base/coding.h"
#include "bench/rocksdb/format.h"
#include "disk/files.h"
#include "merkle/sha256.h"

namespace tallyfold::rocks {
namespace {

constexpr Version kLastVersion{std::numeric_limits<std::uint64_t>::max() >> 8};

struct ProgressRecord {
  Progress progress;
  std::vector<Hash> key_hashes;
};

std::string EncodeProgress(const Progress& progress, std::span<const Hash> key_hashes) {
  std::string bytes;
  PutVarint(bytes, Number(progress.version));
  PutVarint(bytes, progress.end_position);
  PutFixed64(bytes, progress.checksum);
  PutVarint(bytes, key_hashes.size());
  for (const Hash& key_hash : key_hashes) PutHash(bytes, key_hash);
  return bytes;
}

Result<ProgressRecord> DecodeProgress(std::string_view bytes) {
  Reader reader(bytes);
  ProgressRecord record{.progress = {.version = Version{reader.ReadVarint()},
                                     .end_position = reader.ReadVarint(),
                                     .checksum = reader.ReadFixed64()}};
  record.key_hashes.resize(reader.ReadCount(sizeof(Hash)));
  for (Hash& key_hash : record.key_hashes) key_hash = reader.ReadHash();
  TF_TRY(reader.Finish("a progress marker"));
  return record;
}

// A database has no byte positions, so its position counts the bytes of its records.
Progress Advance(const Progress& before, const VersionWrites& writes) {
  Progress after{.version = writes.version, .end_position = before.end_position};
  for (const RecordList& part : writes.parts) {
    after.end_position += part.keys.bytes().size() + part.values.bytes().size();
  }
  after.checksum = Sha256(EncodeProgress(before, {&writes.digest, 1})).top();
  return after;
}

}  // namespace

Database::Database(const StateOptions& state, std::string name, rocksdb::Options options)
    : disk_(*state.disk),
      name_(std::move(name)),
      directory_(state.directory_of(name_)),
      identity_(std::string(state.ledger.view()) + name_),
      options_(std::move(options)),
      read_only_(state.read_only) {}

Status Database::Check(const rocksdb::Status& status) const {
  if (status.ok()) return {};
  Code code = Code::kIo;
  if (status.IsNoSpace()) code = Code::kDiskFull;
  if (status.IsCorruption() || status.IsNotFound() || status.IsPathNotFound()) {
    code = Code::kCorrupt;
  }
  return Error(code, "{} in {}: {}", name_, directory_, status.ToString());
}

Status Database::OpenReadOnly() {
  if (db_) return {};
  TF_TRY(disk_.Open(directory_ + "/CURRENT", OpenMode::kRead).status());
  rocksdb::Options options = options_;
  options.create_if_missing = false;
  rocksdb::DB* db = nullptr;
  TF_TRY(Check(rocksdb::DB::OpenForReadOnly(options, directory_, &db)));
  db_.reset(db);
  return {};
}

Status Database::OpenWritable() {
  TF_CHECK(!read_only_);
  if (writable_) return {};
  db_.reset();
  TF_TRY(CreateDirectories(disk_, directory_));
  rocksdb::DB* db = nullptr;
  TF_TRY(Check(rocksdb::DB::Open(options_, directory_, &db)));
  db_.reset(db);
  writable_ = true;
  return {};
}

Result<std::optional<Progress>> Database::ReadProgress(Version version) const {
  std::string bytes;
  const rocksdb::Status read = db_->Get({}, ProgressKey(version), &bytes);
  if (read.IsNotFound()) return std::nullopt;
  TF_TRY(Check(read));
  TF_ASSIGN(const ProgressRecord record, DecodeProgress(bytes));
  return record.progress;
}

Result<std::optional<Progress>> Database::ReadLastProgress() const {
  const auto scan = NewScan();
  scan->SeekForPrev(ProgressKey(kLastVersion));
  TF_TRY(Check(scan->status()));
  if (!scan->Valid() || !IsProgressKey(scan->key().ToStringView())) return std::nullopt;
  TF_ASSIGN(const ProgressRecord record, DecodeProgress(scan->value().ToStringView()));
  return record.progress;
}

Result<Store::Found> Database::Examine(const std::optional<Progress>& marked) {
  const Status opened = OpenReadOnly();
  if (opened.code() == Code::kNotFound) {
    return Found{.standing = marked ? Standing::kBehind : Standing::kAtMarker};
  }
  if (opened.code() == Code::kCorrupt) {
    return Found{.standing = marked ? Standing::kDamaged : Standing::kAhead};
  }
  TF_TRY(opened);
  const Result<std::string> identity = Get(kIdentityKey);
  if (identity.ok() && *identity != identity_) return Found{.standing = Standing::kForeign};

  Found found;
  TF_ASSIGN(found.whole, ReadLastProgress());
  if (!marked) {
    found.standing = identity.ok() ? Standing::kAhead : Standing::kAtMarker;
    found.excess_bytes = found.whole ? found.whole->end_position : 0;
  } else if (!found.whole || found.whole->version < marked->version) {
    found.standing = Standing::kBehind;
  } else {
    TF_ASSIGN(const std::optional<Progress> stored, ReadProgress(marked->version));
    if (stored != marked) return Found{.standing = Standing::kDamaged};
    found.standing = found.whole == marked ? Standing::kAtMarker : Standing::kAhead;
    found.excess_bytes = found.whole->end_position - marked->end_position;
  }
  return found;
}

Status Database::Erase() {
  db_.reset();
  writable_ = false;
  const auto names = disk_.List(directory_);
  if (names.status().code() == Code::kNotFound) return {};
  TF_TRY(names.status());
  // CURRENT must go before the files that it leads to.
  const Status removed = disk_.Remove(directory_ + "/CURRENT");
  if (removed.code() != Code::kNotFound) TF_TRY(removed);
  TF_TRY(disk_.SyncDirectory(directory_));
  for (const std::string& name : *names) {
    if (name != "CURRENT") TF_TRY(disk_.Remove(directory_ + "/" + name));
  }
  return disk_.SyncDirectory(directory_);
}

Status Database::UndoAfter(Version version, rocksdb::WriteBatch& batch) const {
  const std::string end = ProgressKey(kLastVersion);
  const auto scan = NewScan();
  scan->Seek(ProgressKey(version) + '\0');
  for (; scan->Valid() && scan->key().compare(end) <= 0; scan->Next()) {
    TF_TRY(Check(batch.Delete(scan->key())));
    if (!IsProgressKey(scan->key().ToStringView())) continue;
    TF_ASSIGN(const ProgressRecord record, DecodeProgress(scan->value().ToStringView()));
    for (const Hash& key_hash : record.key_hashes) {
      TF_TRY(Check(batch.Delete(RecordKey(RecordId::Entry(key_hash, record.progress.version)))));
    }
  }
  return Check(scan->status());
}

Status Database::Cut(const std::optional<Progress>& keep) {
  TF_CHECK(!read_only_);
  {
    const std::lock_guard lock(mutex_);
    staged_.clear();
    progress_.clear();
    if (keep) progress_[keep->version] = *keep;
  }
  if (!keep) return Erase();
  TF_TRY(OpenWritable());
  rocksdb::WriteBatch batch;
  TF_TRY(UndoAfter(keep->version, batch));
  return batch.Count() == 0 ? Status() : WriteDurably(batch);
}

void Database::CountTableBytes() {
  std::uint64_t bytes = 0;
  if (db_->GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &bytes)) table_bytes_ = bytes;
}

Status Database::OpenAt(Version version) {
  TF_TRY(read_only_ ? OpenReadOnly() : OpenWritable());
  CountTableBytes();
  TF_ASSIGN(const std::optional<Progress> progress, ReadProgress(version));
  if (!progress) return Error(Code::kCorrupt, "{} lacks version {}", name_, Number(version));
  const std::lock_guard lock(mutex_);
  progress_ = {{version, *progress}};
  return {};
}

Status Database::OpenForLoad() {
  TF_TRY(OpenWritable());
  TF_TRY(PutDurably(kIdentityKey, identity_));
  const std::lock_guard lock(mutex_);
  staged_.clear();
  progress_.clear();
  return {};
}

void Database::Stage(VersionWrites writes) {
  const std::lock_guard lock(mutex_);
  const Progress before = progress_.empty() ? Progress() : progress_.rbegin()->second;
  TF_CHECK(progress_.empty() || writes.version == Next(before.version));
  const Progress after = Advance(before, writes);
  progress_[after.version] = after;
  staged_.push_back({std::move(writes), after});
}

Status Database::Flush(Version version) {
  std::vector<Staged> versions;
  {
    const std::lock_guard lock(mutex_);
    TF_TRY(failure_);
    for (; !staged_.empty() && staged_.front().progress.version <= version; staged_.pop_front()) {
      versions.push_back(std::move(staged_.front()));
    }
  }
  if (versions.empty()) return {};
  const Status written = WriteStaged(versions);
  CountTableBytes();
  const std::lock_guard lock(mutex_);
  failure_ = written.During(fmt::format("writing version {}", Number(version)));
  return failure_;
}

Status Database::WriteStaged(std::span<const Staged> versions) {
  for (const auto& [writes, progress] : versions) {
    const std::string marker = EncodeProgress(progress, writes.key_hashes);
    std::size_t batch_bytes = marker.size() + 64;
    for (const RecordList& part : writes.parts) {
      batch_bytes += part.keys.bytes().size() + part.values.bytes().size() + 6 * part.keys.size();
    }
    rocksdb::WriteBatch batch(batch_bytes);
    for (const RecordList& part : writes.parts) {
      for (std::size_t i = 0; i < part.keys.size(); ++i) {
        TF_TRY(Check(batch.Put(part.keys[i], part.values[i])));
      }
    }
    TF_TRY(Check(batch.Put(ProgressKey(progress.version), marker)));
    // One sync covers a backlog of versions.
    const bool last = progress == versions.back().progress;
    TF_TRY(last ? WriteDurably(batch) : Check(db_->Write({}, &batch)));
  }
  return {};
}

Status Database::WriteDurably(rocksdb::WriteBatch& batch) {
  rocksdb::WriteOptions options;
  options.sync = true;
  return Check(db_->Write(options, &batch));
}

Status Database::PutDurably(std::string_view key, std::string_view value) {
  rocksdb::WriteBatch batch;
  TF_TRY(Check(batch.Put(key, value)));
  return WriteDurably(batch);
}

Progress Database::ProgressAt(Version version) const {
  const std::lock_guard lock(mutex_);
  const auto found = progress_.find(version);
  TF_CHECK(found != progress_.end());
  return found->second;
}

void Database::Release(Version version) {
  const std::lock_guard lock(mutex_);
  progress_.erase(progress_.begin(), progress_.lower_bound(version));
}

Result<std::string> Database::Get(std::string_view key) const {
  std::string value;
  TF_TRY(Check(db_->Get({}, key, &value)));
  return value;
}

Result<std::vector<std::string>> Database::MultiGet(const ByteList& keys) const {
  const std::size_t count = keys.size();
  std::vector<rocksdb::Slice> slices(count);
  for (std::size_t i = 0; i < count; ++i) slices[i] = keys[i];
  std::vector<rocksdb::PinnableSlice> found(count);
  std::vector<rocksdb::Status> statuses(count);
  db_->MultiGet({}, db_->DefaultColumnFamily(), count, slices.data(), found.data(),
                statuses.data());
  std::vector<std::string> values(count);
  for (std::size_t i = 0; i < count; ++i) {
    TF_TRY(Check(statuses[i]));
    values[i] = found[i].ToString();
  }
  return values;
}

std::unique_ptr<rocksdb::Iterator> Database::NewScan() const {
  rocksdb::ReadOptions options;
  options.fill_cache = false;
  return std::unique_ptr<rocksdb::Iterator>(db_->NewIterator(options));
}

Status Database::Compact() {
  rocksdb::CompactRangeOptions options;
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
  return Check(db_->CompactRange(options, nullptr, nullptr));
}

Status Database::VerifyChecksums() const { return Check(db_->VerifyChecksum()); }

Database::BulkFile::BulkFile(Database& database)
    : database_(database), writer_(rocksdb::EnvOptions(database.options_), database.options_) {}

Status Database::BulkFile::Add(std::string_view key, std::string_view value) {
  if (path_.empty()) {
    path_ = fmt::format("{}/bulk-{}", database_.directory_, database_.bulk_files_++);
    // A file that a crash left here may be linked into the database, and must not be overwritten.
    const Status removed = database_.disk_.Remove(path_);
    if (removed.code() != Code::kNotFound) TF_TRY(removed);
    TF_TRY(database_.Check(writer_.Open(path_)));
  }
  return database_.Check(writer_.Put(key, value));
}

Status Database::BulkFile::Ingest() {
  if (path_.empty()) return {};
  TF_TRY(database_.Check(writer_.Finish()));
  rocksdb::IngestExternalFileOptions options;
  options.move_files = true;
  options.write_global_seqno = false;
  options.snapshot_consistency = false;
  return database_.Check(database_.db_->IngestExternalFile({path_}, options));
}

}  // namespace tallyfold::rocks
