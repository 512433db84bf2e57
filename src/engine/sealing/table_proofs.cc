#include "engine/sealing/table_proofs.h"

#include <algorithm>

#include "base/check.h"
#include "engine/sealing/sealed_files.h"

namespace tallyfold {
namespace {

using sealed::Kind;
using sealed::ListedFile;

Version FirstAbove(const ListedFile& file, Version floor) {
  return std::max(file.description.first, Next(floor));
}

Status CheckListed(const sealed::SectorReader& sectors, const ListedFile& file) {
  if (sectors.description() == file.description) return {};
  return Error(Code::kCorrupt, "{} is not what the catalog lists", sectors.path())
      .At({.file = sectors.path()});
}

}  // namespace

bool NeedsProof(const ListedFile& file, Version floor) {
  return file.description.kind == Kind::kTable && !file.digest && file.description.last > floor;
}

bool TableProofs::IsProved(const Claim& claim) const {
  const std::lock_guard lock(mutex_);
  const auto found = expected_.find(claim.table.identity);
  return found != expected_.end() && found->second.is_met &&
         found->second.Covers(claim.floor, claim.last);
}

std::span<const ListedFile> TableProofs::RecordsFor(const Claim& claim) const {
  Version next = FirstAbove(claim.table, claim.floor);
  const ListedFile* const first = claim.part.Find(Kind::kRecords, 0, next);
  std::size_t count = 0;
  for (; next <= claim.table.description.last; ++count) {
    const ListedFile* const file = claim.part.Find(Kind::kRecords, 0, next);
    if (file == nullptr || lost_files_.Has(file->identity)) break;
    next = Next(file->description.last);
  }
  return {first, count};
}

Version TableProofs::EndOfRecords(const Claim& claim) const {
  const std::span<const ListedFile> records = RecordsFor(claim);
  return records.empty() ? claim.floor : records.back().description.last;
}

Result<TableProofs::Expected> TableProofs::ExpectedFor(const sealed::Workshop& workshop,
                                                       const Claim& claim) {
  {
    const std::lock_guard lock(mutex_);
    const auto found = expected_.find(claim.table.identity);
    if (found != expected_.end() && found->second.Covers(claim.floor, claim.last))
      return found->second;
  }
  const std::span<const ListedFile> records = RecordsFor(claim);
  if (records.empty() || records.back().description.last < claim.last) {
    return Error(
        Code::kCorrupt,
        "the changes of versions {} to {} cannot be checked, since records of them are lost",
        Number(FirstAbove(claim.table, claim.floor)), Number(claim.last));
  }
  const Version end = records.back().description.last;
  std::map<const ListedFile*, sealed::WriteSum> sums;
  for (const ListedFile& file : claim.part.files()) {
    const Version first = FirstAbove(file, claim.floor);
    if (NeedsProof(file, claim.floor) && records.front().description.first <= first && first <= end)
      sums.try_emplace(&file, workshop.runtime);
  }
  const auto add = [&](const sealed::Entry& entry) {
    const sealed::Position& at = entry.position;
    const auto sum = sums.find(claim.part.Find(Kind::kTable, ShardOf(at.key_hash), at.version));
    if (sum != sums.end() && at.version > claim.floor) sum->second.Add(entry);
  };
  const auto add_up = [&](const sealed::Slice& slice) -> Status {
    return sealed::ForEachEntry(slice.version, slice.first_index, slice.records.write_sets, add);
  };
  for (const ListedFile& file : records) {
    const Status read = [&]() -> Status {
      TF_ASSIGN(const auto opened, workshop.Open<sealed::Records>(file));
      TF_TRY(CheckListed(opened->sectors(), file));
      return opened->Prove(file.description.last_header, add_up);
    }();
    if (IsSealedDamage(read)) lost_files_.Suspect(file.identity);
    TF_TRY(read);
  }
  const std::lock_guard lock(mutex_);
  for (auto& [file, sum] : sums) {
    // What is kept then has no buffer of entries.
    sum.HashPending();
    const Expected found{sum, claim.floor, std::min(end, file->description.last)};
    Expected& known = expected_.try_emplace(file->identity, found).first->second;
    if (!known.Covers(found.after, found.last)) known = found;
  }
  return expected_.at(claim.table.identity);
}

Status TableProofs::Prove(const sealed::Workshop& workshop, const Claim& claim) {
  return IsProved(claim) ? Status() : ProveAs(workshop, claim, claim.table);
}

Status TableProofs::ProveAs(const sealed::Workshop& workshop, const Claim& claim,
                            const ListedFile& file) {
  TF_ASSIGN(Expected expected, ExpectedFor(workshop, claim));
  const auto opened = workshop.Open<sealed::Table>(file);
  Status proved = [&]() -> Status {
    TF_TRY(opened.status());
    TF_TRY(CheckListed((*opened)->sectors(), claim.table));
    return expected.sum.Prove(**opened, expected.after, expected.last);
  }();
  if (IsSealedDamage(proved)) {
    // The usual check finds bad sectors, and notices a file that is put back.
    const bool is_wrong = file.identity == claim.table.identity && opened.ok() &&
                          sealed::CheckSectors((*opened)->sectors()).ok();
    if (is_wrong) {
      lost_files_.Refute(claim.table, proved);
    } else {
      lost_files_.Suspect(claim.table.identity);
    }
  } else if (!proved.ok()) {
    return proved;
  }
  expected.is_met = proved.ok();
  const std::lock_guard lock(mutex_);
  expected_.at(claim.table.identity) = expected;
  return proved;
}

}  // namespace tallyfold
