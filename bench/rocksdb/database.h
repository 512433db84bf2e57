#pragma once

#include <rocksdb/db.h>
#include <rocksdb/sst_file_writer.h>

#include <atomic>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "stores/state.h"
#include "stores/store.h"

namespace tallyfold::rocks {

// Records in ascending order of key. The two lists run in parallel.
struct RecordList {
  ByteList keys;
  ByteList values;
};

// What one version writes to one database.
struct VersionWrites {
  Version version{};
  std::vector<RecordList> parts;
  // The keys that the version wrote, for a cut to find. Tree nodes are found by their version.
  std::vector<Hash> key_hashes;
  // The hash of this database's part of the tree, which the progress checksum chains.
  Hash digest;
};

// One RocksDB database as one of the 22 writers. A version is one atomic write batch that holds
// its progress marker (C1). Examine, Cut and the Open calls run alone, and the rest on any thread.
class Database final : public Store {
 public:
  Database(const StateOptions& state, std::string name, rocksdb::Options options);

  const std::string& name() const override { return name_; }
  Result<Found> Examine(const std::optional<Progress>& marked) override;
  Status Cut(const std::optional<Progress>& keep) override;
  Status Flush(Version version) override;
  Progress ProgressAt(Version version) const override;
  void Release(Version version) override;
  // Counts the tables, as of the last flush.
  std::uint64_t disk_bytes() const override { return table_bytes_; }

  // Opens the database if it is closed, and takes up its progress at `version`.
  Status OpenAt(Version version);
  // Opens the database, keeping its records, so that the next staged version is its first.
  Status OpenForLoad();

  void Stage(VersionWrites writes);

  // These see only what has been flushed. A missing key is corruption.
  Result<std::string> Get(std::string_view key) const;
  Result<std::vector<std::string>> MultiGet(const ByteList& keys) const;
  // A cursor that leaves the cache alone.
  std::unique_ptr<rocksdb::Iterator> NewScan() const;

  Status PutDurably(std::string_view key, std::string_view value);
  // Merges the many small files of a load.
  Status Compact();
  Status VerifyChecksums() const;

  // RocksDB's status as ours, naming this database.
  Status Check(const rocksdb::Status& status) const;

  // Ascending records that bypass the log and the memtable. One thread at a time may use it.
  class BulkFile {
   public:
    explicit BulkFile(Database& database);
    Status Add(std::string_view key, std::string_view value);
    // The records are durable and readable on return.
    Status Ingest();

   private:
    Database& database_;
    rocksdb::SstFileWriter writer_;
    std::string path_;  // Empty until the first record.
  };

 private:
  struct Staged {
    VersionWrites writes;
    Progress progress;
  };

  Status OpenReadOnly();
  Status OpenWritable();
  Status Erase();
  void CountTableBytes();
  Result<std::optional<Progress>> ReadProgress(Version version) const;
  Result<std::optional<Progress>> ReadLastProgress() const;
  // Adds the deletion of every later version to `batch`.
  Status UndoAfter(Version version, rocksdb::WriteBatch& batch) const;
  Status WriteStaged(std::span<const Staged> versions);
  Status WriteDurably(rocksdb::WriteBatch& batch);

  Disk& disk_;
  const std::string name_;
  const std::string directory_;
  const std::string identity_;
  const rocksdb::Options options_;
  const bool read_only_;

  std::unique_ptr<rocksdb::DB> db_;
  bool writable_ = false;
  std::atomic<std::uint64_t> bulk_files_ = 0;
  std::atomic<std::uint64_t> table_bytes_ = 0;

  mutable std::mutex mutex_;
  std::deque<Staged> staged_;             // Guarded by mutex_.
  std::map<Version, Progress> progress_;  // Guarded by mutex_.
  Status failure_;                        // Guarded by mutex_.
};

}  // namespace tallyfold::rocks
