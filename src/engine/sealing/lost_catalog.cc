#include "engine/sealing/lost_catalog.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "base/check.h"
#include "engine/cold/cold_folder.h"

namespace tallyfold {
namespace {

using sealed::Kind;
using sealed::ListedFile;

class CatalogRebuilder {
 public:
  explicit CatalogRebuilder(StoreSet& stores) : stores_(stores) {
    headers_[marker_.version()] = HeaderHash(marker_.committed.header);
  }

  Result<sealed::Catalog> Run() {
    TF_TRY(Search(workshop_.records_folder));
    for (const std::string& folder : workshop_.table_folders) TF_TRY(Search(folder));
    TF_ASSIGN(const sealed::ColdFolder cold,
              FindColdFolder(*workshop_.cold_disk, stores_.site().options.cold_directory));
    if (!cold.path.empty()) TF_TRY(Search(cold.path, /*is_cold=*/true));
    // The records come first, and vouch for the rest.
    for (auto& [series, files] : found_) {
      TF_ASSIGN(std::vector<ListedFile> own, KeepOwn(std::move(files)));
      std::ranges::copy(Choose(std::move(own)), std::back_inserter(taken_));
    }
    return sealed::Catalog().With({.added = taken_, .cold = cold});
  }

 private:
  Status Search(const std::string& folder, bool is_cold = false) {
    Disk& disk = is_cold ? *workshop_.cold_disk : workshop_.disk;
    const Result<std::vector<std::string>> names = disk.List(folder);
    if (names.status().code() == Code::kNotFound) return {};
    TF_TRY(names.status());
    for (const std::string& name : *names) {
      const std::optional<sealed::Identity> identity = sealed::IdentityOf(name);
      if (!identity || name != NameOf(*identity)) continue;
      const auto sectors = sealed::SectorReader::Open(disk, {folder, *identity});
      if (IsSealedDamage(sectors.status())) continue;
      TF_TRY(sectors.status());
      ListedFile file{*identity, (*sectors)->description(), (*sectors)->file_bytes()};
      if (is_cold) file.cold_folder = folder;
      if (file.description.ledger == marker_.identity.ledger &&
          workshop_.AddressOf(file).folder == folder) {
        found_[{file.description.kind, file.description.shard}].push_back(file);
      }
    }
    return {};
  }

  Result<Hash> HeaderHashAt(Version version) {
    if (const auto known = headers_.find(version); known != headers_.end()) return known->second;
    for (const ListedFile& file : taken_) {
      if (file.description.kind != Kind::kRecords || !file.description.Holds(version)) continue;
      TF_ASSIGN(const auto records, workshop_.Open<sealed::Records>(file));
      TF_ASSIGN(const auto summary, sealed::RecordsCursor(*records).Summarise(version));
      return headers_[version] = HeaderHash(summary.end.header);
    }
    if (version < marker_.log_floor() || version > marker_.version()) {
      return Error(Code::kNotFound, "nothing holds version {}", Number(version));
    }
    TF_ASSIGN(const VersionSummary summary, stores_.ledger().Summary(version));
    return HeaderHash(summary.header);
  }

  // The files of a series that are of this history, those that end last first.
  Result<std::vector<ListedFile>> KeepOwn(std::vector<ListedFile> files) {
    std::ranges::stable_sort(files, std::greater(),
                             [](const ListedFile& file) { return file.description.last; });
    std::vector<ListedFile> own;
    for (const ListedFile& file : files) {
      const Result<Hash> header = HeaderHashAt(file.description.last);
      if (!IsSealedDamage(header.status())) TF_TRY(header.status());
      if (!header.ok() || *header != file.description.last_header) continue;
      headers_.emplace(Previous(file.description.first), file.description.parent_header);
      own.push_back(file);
    }
    return own;
  }

  // Where files overlap, it takes those that lead furthest back from the horizon with no gap.
  std::vector<ListedFile> Choose(std::vector<ListedFile> files) const {
    std::map<Version, Version> starts;  // Of the longest run that ends with each version.
    const auto start_of = [&](const sealed::Description& file) {
      const auto before = starts.find(Previous(file.first));
      return before == starts.end() ? file.first : before->second;
    };
    for (auto file = files.rbegin(); file != files.rend(); ++file) {
      const Version start = start_of(file->description);
      Version& best = starts.emplace(file->description.last, start).first->second;
      best = std::min(best, start);
    }
    const auto rank = [&, horizon = marker_.horizon()](const ListedFile& listed) {
      const sealed::Description& file = listed.description;
      const Version end = file.kind == Kind::kSnapshot ? file.last : std::min(file.last, horizon);
      return std::tuple(end, ~Number(start_of(file)), file.last, ~Number(file.first));
    };
    std::ranges::stable_sort(files, std::greater(), rank);
    std::vector<ListedFile> chosen;
    for (const ListedFile& file : files) {
      if (chosen.empty() || file.description.last < chosen.back().description.first) {
        chosen.push_back(file);
      }
    }
    return chosen;
  }

  StoreSet& stores_;
  const OverallMarker& marker_ = stores_.opened_at();
  const sealed::Workshop workshop_ = stores_.sealed().WorkshopOn(stores_.site().disk);
  std::map<std::pair<Kind, std::size_t>, std::vector<ListedFile>> found_;
  std::map<Version, Hash> headers_;
  std::vector<ListedFile> taken_;
};

}  // namespace

Result<sealed::Catalog> RebuildCatalog(StoreSet& stores) { return CatalogRebuilder(stores).Run(); }

}  // namespace tallyfold
