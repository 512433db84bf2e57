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
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sealed/file_series.h"
#include "tallyfold/status.h"

namespace tallyfold::sealed {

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

// Copies share their lists, so they cost nothing, and a change copies only the series that it
// alters in the middle. Any thread may call its const methods.
class Catalog {
 public:
  // kNewerFormat for a later release's, and kCorrupt for bytes that break the format or the rules.
  static Result<Catalog> Decode(std::string_view bytes);
  std::string Encode() const;
  // The same with only these as its listed files.
  std::string EncodeWith(std::vector<ListedFile> listed) const;
  // Joins a catalog that was decoded from such bytes to the files of an earlier one, but for those
  // that have been `removed` since. kCorrupt if they do not fit.
  Result<Catalog> Over(const Catalog& earlier, std::span<const Identity> removed) const;

  // The next catalog. kInvalid if it would break a rule, or lose a version that has not expired.
  Result<Catalog> With(const CatalogChange& change) const;

  std::uint64_t sequence() const { return sequence_; }
  const ColdFolder& cold() const { return cold_; }
  // In order of range, kind, shard and version.
  FileList listed() const { return listed_; }
  // The only files that may be deleted, once this catalog is durable. In order of retirement.
  std::span<const ListedFile> retired() const { return retired_; }

  // One older range's files as a catalog of their own, which may be empty. The live range's part
  // is the catalog itself. The result lasts as long as this does.
  const Catalog& Part(std::uint64_t range) const;
  // The listed file of the same range and series that holds this one's last version, or null.
  const ListedFile* CoverOf(const ListedFile& file) const;
  bool Lists(const ListedFile& file) const;
  // The listed files that have these identities.
  std::map<Identity, const ListedFile*> FindListed(const std::set<Identity>& identities) const;

  // The rest are of one part.

  FileList files() const;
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
    std::vector<FileList::Run> runs;  // With an empty one at the end.
    std::vector<ListedFile> retired;
  };

  // Takes its listed files from `before`, without those that are `removed` and with the `fresh`.
  // Returns the rule that this breaks, or nothing.
  std::optional<std::string_view> SetFiles(FileList before, std::vector<const ListedFile*> removed,
                                           std::vector<ListedFile> fresh,
                                           std::vector<ListedFile> retired);
  void Hold(std::vector<FileSeries> listed, std::vector<ListedFile> retired);
  // Only what involves one of the `fresh` files can be broken.
  std::optional<std::string_view> BrokenRule(std::span<const ListedFile> fresh) const;
  std::string EncodeLists(const auto& listed) const;
  bool Covers(const Description& file, Version expired_through) const;

  std::uint64_t sequence_ = 0;
  ColdFolder cold_;
  std::shared_ptr<const Files> files_;
  FileList listed_;  // These two are in files_.
  std::span<const ListedFile> retired_;
  std::uint64_t range_ = kLiveRange;
  std::map<std::uint64_t, std::shared_ptr<const Catalog>> parts_;
};

}  // namespace tallyfold::sealed
