#pragma once

// The catalog says which sealed files count, and which may be deleted. It is a plain value with
// pure functions: storing it, and publishing its hash in the overall marker, is the engine's job.
//
//   catalog = "TFCATLOG", format (fixed32, now 1), sequence (fixed64), listed files, retired files,
//             notes
//   files   = a varint count, and for each its identity, description, size (varint) and notes
//   notes   = for each a tag (varint, not zero) and its bytes; then a zero
//
// Notes hold what only this node knows. A file's tag 1 is its span of the log, as two varints, and
// its empty tag 2 says that it is cold. Its tag 3 is its range, as a varint, and a byte that says
// whether that is set aside. Its tag 4 is a certificate, or a table's digest. The catalog's tag 2
// is the cold folder: its path, and its moves and the last of them as varints. An unknown tag is
// kNewerFormat.
//
// The catalog has one part for the live range, and one for each older range, which stands alone.
// A part's files of one kind and shard form a series. These rules hold in every catalog:
//
//   - No two listed files of a series share a version. A range between two of them is a gap.
//   - All files are of one ledger, and a part's files that meet or end at one version name one
//     header.
//   - No identity appears twice.

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sealed/file/description.h"
#include "tallyfold/status.h"

namespace tallyfold::sealed {

inline constexpr std::uint64_t kLiveRange = 0;

struct ListedFile {
  Identity identity;
  Description description;
  std::uint64_t file_bytes = 0;
  LogSpan log_span;         // Only for a table.
  std::string cold_folder;  // The catalog's, if the file lies there and not with its store.
  std::uint64_t range = kLiveRange;
  bool is_set_aside = false;  // Its range is not known to be of this history, and is never read.
  std::string
      certificate;  // Of its last version, if it ended the records when they were set aside.
  std::optional<Hash> digest;  // Of a table (file/pieces.h), unless release 0.4.0 wrote it.

  bool is_cold() const { return !cold_folder.empty(); }
  friend bool operator==(const ListedFile&, const ListedFile&) = default;
};

// See engine/cold/cold_folder.h.
struct ColdFolder {
  std::string path;  // Empty if there is none.
  std::uint64_t moves = 0;
  std::uint64_t last_move = 0;

  friend bool operator==(const ColdFolder&, const ColdFolder&) = default;
};

struct CatalogChange {
  std::vector<ListedFile> added;  // Each has been read back and proved.
  // Listed files that are no longer needed. The files that stay must cover each one's versions.
  std::vector<Identity> retired;
  // Retention's licence: versions up to this one need no cover. For tables it is not the floor, but
  // the version of the shard's base, since a key's last write may lie far below the floor.
  Version expired_through{};
  // Listed files that are retired with no cover. The licence is that the logs hold every retained
  // version of theirs, or that they are marks. Only the engine's GivingUp grants it.
  std::vector<Identity> given_up;
  // Retired files whose removal is durable, or that this change lists again.
  std::vector<Identity> deleted;
  std::optional<ColdFolder> cold;
  // Listed files, as they are to be listed in another range.
  std::vector<ListedFile> moved;
};

// Copies share their lists, so they cost nothing. Any thread may call its const methods.
class Catalog {
 public:
  // kNewerFormat for a later release's, and kCorrupt for bytes that break the format or the rules.
  static Result<Catalog> Decode(std::string_view bytes);
  std::string Encode() const;

  // The next catalog. kInvalid if it would break a rule, or lose a version that has not expired.
  Result<Catalog> With(const CatalogChange& change) const;

  std::uint64_t sequence() const { return sequence_; }
  const ColdFolder& cold() const { return cold_; }
  // In order of range, kind, shard and version.
  std::span<const ListedFile> listed() const { return listed_; }
  // The only files that may be deleted, once this catalog is durable. In order of retirement.
  std::span<const ListedFile> retired() const { return retired_; }

  // One older range's files as a catalog of their own, which may be empty. The live range's part
  // is the catalog itself. The result lasts as long as this does.
  const Catalog& Part(std::uint64_t range) const;
  // The listed file of the same range and series that holds this one's last version, or null.
  const ListedFile* CoverOf(const ListedFile& file) const;
  bool Lists(const ListedFile& file) const;

  // The rest are of one part.

  std::span<const ListedFile> files() const;
  // Oldest first.
  std::span<const ListedFile> Series(Kind kind, std::size_t shard = 0) const;
  // Null in a gap, and beyond either end.
  const ListedFile* Find(Kind kind, std::size_t shard, Version version) const;
  // The newest at or before the version, or null.
  const ListedFile* SnapshotAt(std::size_t shard, Version version) const;
  // The newest version that the records and every shard's tables have all reached.
  std::optional<Version> sealed_point() const;

  bool operator==(const Catalog& other) const;

 private:
  struct Files {
    std::vector<ListedFile> listed;
    std::vector<ListedFile> retired;
  };

  // The rule that is broken, or nothing. Only what involves one of the `fresh` files can be.
  std::optional<std::string_view> BrokenRule(std::span<const ListedFile> fresh) const;
  void SetFiles(Files files);
  bool Covers(const Description& file, Version expired_through) const;

  std::uint64_t sequence_ = 0;
  ColdFolder cold_;
  std::shared_ptr<const Files> files_;
  std::span<const ListedFile> listed_;  // These two are in files_.
  std::span<const ListedFile> retired_;
  std::uint64_t range_ = kLiveRange;
  std::map<std::uint64_t, std::shared_ptr<const Catalog>> parts_;
};

}  // namespace tallyfold::sealed
