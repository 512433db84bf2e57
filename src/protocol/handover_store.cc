#include "protocol/handover_store.h"

#include <algorithm>
#include <array>
#include <vector>

#include "base/check.h"
#include "disk/files.h"
#include "disk/side_file.h"

namespace tallyfold {
namespace {

constexpr std::uint8_t kFormat = 1;

std::array<SideFile, 2> CopiesIn(Disk& disk, const std::string& directory) {
  return {SideFile(disk, JoinPath(directory, "handovers.a"), kFormat),
          SideFile(disk, JoinPath(directory, "handovers.b"), kFormat)};
}

Result<std::vector<std::string>> ReadCopy(const SideFile& copy, const Identity& expected) {
  Identity found = expected;
  std::vector<std::string> handovers;
  TF_TRY(copy.Read([&](Reader& reader, std::uint8_t /*format*/) {
               found = {reader.ReadHash(), reader.ReadHash()};
               handovers.resize(reader.ReadCount(kHeaderBytes));
               for (std::string& handover : handovers) handover = reader.ReadBytes();
             })
             .status());
  if (found != expected)
    return Error(Code::kMismatch, "{} belongs to another genesis", copy.path());
  return handovers;
}

}  // namespace

Result<StoredHandovers> ReadStoredHandovers(Disk& disk, const std::string& directory,
                                            const Identity& identity) {
  StoredHandovers stored;
  for (const SideFile& copy : CopiesIn(disk, directory)) {
    Result<std::vector<std::string>> held = ReadCopy(copy, identity);
    if (held.status().code() != Code::kCorrupt) TF_TRY(held.status());
    if (!held.ok()) {
      stored.damage = held.status();
    } else if (held->size() > stored.encoded.size()) {
      stored.encoded = *std::move(held);
    }
  }
  return stored;
}

Status WriteHandovers(Disk& disk, const std::string& directory, const Identity& identity,
                      const std::vector<std::string>& encoded) {
  if (encoded.empty()) return {};
  std::string fields;
  PutHash(fields, identity.ledger);
  PutHash(fields, identity.validators);
  PutVarint(fields, encoded.size());
  for (const std::string& handover : encoded) PutBytes(fields, handover);
  for (const SideFile& copy : CopiesIn(disk, directory)) {
    const Result<std::vector<std::string>> held = ReadCopy(copy, identity);
    if (held.status().code() != Code::kCorrupt) TF_TRY(held.status());
    if (!held.ok() || (held->size() <= encoded.size() && *held != encoded))
      TF_TRY(copy.Write(fields));
  }
  // An earlier run may have been killed before it synced a name.
  return disk.SyncDirectory(directory);
}

bool LeadTo(const Hash& founders, std::span<const std::string> handovers, const Header& header) {
  return header.validators == founders || std::ranges::any_of(handovers, [&](const auto& bytes) {
           const Result<Handover> handover = DecodeHandover(bytes);
           return handover.ok() && SetOf(header.ledger, handover->record).hash == header.validators;
         });
}

Result<MemberChain> ReadHandovers(Disk& disk, const std::string& directory,
                                  const ValidatorSet& founders, WorkerPool* workers) {
  TF_ASSIGN(const StoredHandovers stored,
            ReadStoredHandovers(disk, directory, {founders.ledger, founders.hash}));
  if (stored.encoded.empty()) TF_TRY(stored.damage);
  MemberChain chain(founders);
  TF_TRY(chain.AddEncoded(stored.encoded, workers).During(directory));
  return chain;
}

Status WriteHandovers(Disk& disk, const std::string& directory, const MemberChain& chain) {
  const ValidatorSet& founders = chain.founders();
  return WriteHandovers(disk, directory, {founders.ledger, founders.hash}, chain.EncodedAfter());
}

}  // namespace tallyfold
