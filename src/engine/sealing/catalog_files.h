#pragma once

// The stored catalog: DIR/catalog-HASH.0 and DIR/catalog-HASH.1, where HASH is the first 16 digits
// of the SHA-256 of its encoding. The overall marker holds the whole hash. A new catalog never
// overwrites an old one, so whichever marker a crash leaves finds its own.
//
// A long list is not written again for each change. It lies in a base, which is named and copied in
// the same way, and the marker's catalog only amends that:
//
//   base      = "TFCATBAS", a catalog
//   amendment = "TFCATAMD", the base's hash, a varint count and the identities of its files that
//               have gone or changed, and a catalog that lists only the files that it lacks

#include <cstddef>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "sealed/catalog.h"
#include "tallyfold/disk.h"

namespace tallyfold {

bool IsCatalogFileName(std::string_view name);

// From either copy. kCorrupt means that both are missing or wrong, and any other error may pass.
Result<sealed::Catalog> ReadCatalog(Disk& disk, const std::string& directory, const Hash& hash);
struct FoundCatalog {
  sealed::Catalog catalog;
  Hash hash;
};
// For a directory with no marker: the latest that is whole, or else an empty one.
Result<FoundCatalog> ReadNewestCatalog(Disk& disk, const std::string& directory);
// Makes both copies durable, with no base, and gives the hash for the marker.
Result<Hash> WriteCatalog(Disk& disk, const std::string& directory, const sealed::Catalog& catalog);
// Both copies of the marker must durably hold `kept`, which needs no other base than this.
Status RemoveOtherCatalogs(Disk& disk, const std::string& directory, const Hash& kept,
                           const Hash& base = {});

// Stores one catalog after another. For one thread.
class CatalogStore {
 public:
  // A shorter list takes under 400 KB, and gets no base.
  static constexpr std::size_t kLeastBaseFiles = 2048;

  struct Stored {
    Hash hash;
    std::optional<Hash> base;  // All zeros if it has none, and empty if that is not yet known.
    // Set if the next catalog can amend the same base.
    std::optional<std::uint64_t> sequence;
    std::string cold_path;
    std::set<sealed::Identity> removed;
    std::map<sealed::Identity, sealed::ListedFile> added;
  };

  CatalogStore(Disk& disk, std::string directory, const Hash& published);

  // Makes all that `next` needs durable. The change led to it from the published catalog.
  Result<Stored> Write(const sealed::Catalog& next, const sealed::CatalogChange& change) const;
  // Both copies of the marker durably hold its hash.
  void OnPublished(Stored stored) { published_ = std::move(stored); }

  // Writes again any copy of the published catalog, or of its base, that is wrong. False if nothing
  // gives those bytes: the next catalog then gets a new base, and should be written at once.
  Result<bool> Mend(const sealed::Catalog& published);
  // Does nothing until one of the last two calls has shown what the published catalog needs.
  Status RemoveOthers() const;

 private:
  Disk& disk_;
  const std::string directory_;
  Stored published_;
};

}  // namespace tallyfold
