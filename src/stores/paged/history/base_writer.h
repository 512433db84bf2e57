#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "stores/paged/history/base.h"

namespace tallyfold::paged {

// Appends chunks to one data file. For one thread at a time.
class BaseWriter {
 public:
  // Keeps the whole chunks that an earlier try left, if it synced each before starting the next.
  static Result<std::unique_ptr<BaseWriter>> Open(const BaseFolder& folder, const BaseName& name);

  BaseWriter(BaseFolder folder, const BaseName& name, std::shared_ptr<File> file);

  const BaseName& name() const { return name_; }
  std::vector<Prefix> chunks() const;
  bool Covers(const Prefix& prefix) const;
  // Takes those of the entries that are of the file's place, and replaces any chunks under
  // `prefix`. After an error the chunk is not recorded, and the next one is written over it.
  Status Append(const Prefix& prefix, const EntryList& entries, bool sync);
  // kCorrupt unless every sector of this recorded chunk is right on the disk, its parity included.
  Status ReadBack(const Prefix& prefix) const;
  // The file is then durable, but has no index.
  Result<std::shared_ptr<const BaseFile>> Finish(const BaseFile::Age& age);

 private:
  struct Written {
    Prefix prefix;
    BaseFile::StoredChunk stored;
    std::vector<BaseBlock> blocks;
  };

  parity::Run RunOf(const BaseFile::StoredChunk& chunk) const;
  Status Recover();
  Result<Written> ReadHeader(std::uint64_t offset, std::uint64_t file_bytes) const;
  Status Check(const BaseFile::StoredChunk& chunk) const;
  Status Secure(const BaseFile::StoredChunk& chunk, bool is_durable);
  Status MarkDurable(std::uint64_t end);
  Status DropUnrecorded();
  void Record(Written chunk);

  const BaseFolder folder_;
  const BaseName name_;
  const std::shared_ptr<File> file_;
  std::map<Prefix, Written> chunks_;
  std::uint64_t end_ = 0;
  bool unsynced_ = false;
  bool has_failed_ = false;  // The last Append may have left bytes behind.
};

// Writes all the files of a base at one version, from chunks in any order. The files share one
// serial and one depth, which suits the first chunk. For one thread at a time.
class BaseLoader {
 public:
  // Takes up the newest files, if they are of this version and have no index.
  static Result<BaseLoader> Open(const BaseFolder& folder, Version version);

  Version version() const { return version_; }
  bool Owns(const BaseName& name) const { return name.serial == serial_; }
  // Those that are durable.
  std::vector<Prefix> chunks() const;
  // Durable on return. It writes nothing that an earlier chunk covers.
  Status Append(const Prefix& prefix, const EntryList& entries);
  // Whether Append would leave some of the prefix out.
  bool CoversPartOf(const Prefix& prefix) const;
  // As BaseWriter's, for a chunk that Append has written whole.
  Status ReadBack(const Prefix& prefix) const;
  // The files have no indexes yet.
  Result<std::shared_ptr<const Base>> Finish();

 private:
  BaseLoader(BaseFolder folder, Version version) : folder_(std::move(folder)), version_(version) {}
  // The places of the files that a prefix has keys in.
  std::vector<Place> PlacesUnder(const Prefix& prefix) const;
  Result<BaseWriter*> WriterOf(const Place& place);

  BaseFolder folder_;
  Version version_;
  std::uint64_t serial_ = 0;
  std::optional<std::size_t> depth_;
  std::map<std::uint64_t, std::unique_ptr<BaseWriter>> writers_;  // By their places' bits.
};

// Durably writes the index of each file.
Status Publish(const Base& base);

}  // namespace tallyfold::paged
