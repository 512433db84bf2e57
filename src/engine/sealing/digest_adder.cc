#include "engine/sealing/digest_adder.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "engine/repair/remake.h"
#include "sealed/merging.h"

namespace tallyfold {
namespace {

using sealed::ListedFile;

constexpr Duration kLeastRetryPause = std::chrono::minutes(1);
constexpr int kPausePerTry = 10;

}  // namespace

DigestAdder::DigestAdder(StoreSet& stores, const sealed::Workshop& workshop, Publisher& publisher,
                         Mender::RoomCheck has_room, Mender::Runner run)
    : site_(stores.site()),
      stores_(stores),
      workshop_(workshop),
      publisher_(publisher),
      has_room_(std::move(has_room)),
      run_(std::move(run)) {}

Result<ListedFile> DigestAdder::WithDigest(const TableProofs::Claim& claim, bool has_room) {
  TableProofs& proofs = stores_.sealed().table_proofs();
  // Reads below records that are lost wait for this, though the table can get no digest.
  if (const Version end = proofs.EndOfRecords(claim); claim.floor < end && end < claim.last)
    TF_TRY(proofs.Prove(workshop_, {claim.part, claim.table, claim.floor, end}));
  ListedFile file = claim.table;
  const auto opened = workshop_.Open<sealed::Table>(file);
  const auto digest = opened.ok() ? (*opened)->pieces().ReadDigest() : opened.status();
  if (IsSealedDamage(digest.status())) site_.lost_files.Suspect(file.identity);
  TF_ASSIGN(file.digest, digest);
  if (!file.digest) {
    // Reads need this proof, even if no copy can be made.
    TF_TRY(proofs.Prove(workshop_, claim));
    if (!has_room || IsOutOfReach(site_, file)) return file;
    TF_ASSIGN(file, sealed::Merge(workshop_, std::array{opened->get()}));
  }
  TF_TRY(proofs.ProveAs(workshop_, claim, file));
  return file;
}

Result<bool> DigestAdder::Step(const Part& part) {
  const sealed::Catalog catalog = Current().Part(part.id);
  const Time began = site_.runtime.Now();
  std::vector<ListedFile> tables;
  std::ranges::copy_if(catalog.files(), std::back_inserter(tables), [&](const ListedFile& file) {
    return NeedsProof(file, part.first) && !site_.lost_files.Has(file.identity) &&
           retry_at_[file.identity] <= began;
  });
  if (tables.empty()) return false;
  const auto end_of = [](const ListedFile& file) { return file.description.last; };
  const Version newest = end_of(std::ranges::max(tables, {}, end_of));
  std::erase_if(tables, [&](const ListedFile& file) { return end_of(file) != newest; });
  TF_ASSIGN(const bool has_room, has_room_(sealed::BytesOf(tables)));

  std::vector<std::pair<ListedFile, ListedFile>> vouched;
  const Status done = run_({}, [&]() -> Status {
    for (const ListedFile& table : tables) {
      const Result<ListedFile> file = WithDigest({catalog, table, part.first}, has_room);
      // Mending reports the files that are lost or away.
      if (IsSealedDamage(file.status()) || file.status().code() == Code::kUnavailable) continue;
      TF_TRY(file.status());
      if (file->digest) vouched.emplace_back(table, *file);
    }
    return {};
  });
  const Time now = site_.runtime.Now();
  for (const ListedFile& table : tables)
    retry_at_[table.identity] = now + kLeastRetryPause + kPausePerTry * (now - began);

  const sealed::Catalog current = Current();
  sealed::CatalogChange change;
  for (const auto& [table, file] : vouched) {
    if (!current.Lists(table)) continue;
    const ListedFile& listed = *current.CoverOf(table);
    if (file.identity == table.identity) {
      change.moved.emplace_back(listed).digest = file.digest;
    } else {
      change.added.push_back(Replacing(listed, file, Version{0}).added.front());
      change.retired.push_back(table.identity);
    }
  }
  if (!change.added.empty() || !change.moved.empty()) TF_TRY(publisher_.Publish(change));
  TF_TRY(done);
  return true;
}

}  // namespace tallyfold
