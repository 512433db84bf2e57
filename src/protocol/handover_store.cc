#include "protocol/handover_store.h"

#include <array>
#include <vector>

#include "base/check.h"
#include "disk/files.h"
#include "disk/side_file.h"
#include "engine/marker.h"

namespace tallyfold {
namespace {

constexpr std::uint8_t kFormat = 1;

std::array<SideFile, 2> CopiesIn(Disk& disk, const std::string& directory) {
  return {SideFile(disk, JoinPath(directory, "handovers.a"), kFormat),
          SideFile(disk, JoinPath(directory, "handovers.b"), kFormat)};
}

Result<std::vector<std::string>> ReadCopy(const SideFile& copy, const ValidatorSet& founders) {
  const Identity expected{founders.ledger, founders.hash};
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

Result<MemberChain> ReadHandovers(Disk& disk, const std::string& directory,
                                  const ValidatorSet& founders, WorkerPool* workers) {
  MemberChain chain(founders);
  Status damage;
  for (const SideFile& copy : CopiesIn(disk, directory)) {
    const Result<std::vector<std::string>> handovers = ReadCopy(copy, founders);
    if (handovers.status().code() == Code::kCorrupt) {
      damage = handovers.status();
      continue;
    }
    TF_TRY(handovers.status());
    TF_TRY(chain.AddEncoded(*handovers, workers).During(copy.path()));
  }
  if (chain.epoch() == Epoch{0}) TF_TRY(damage);
  return chain;
}

Status WriteHandovers(Disk& disk, const std::string& directory, const MemberChain& chain) {
  if (chain.epoch() == Epoch{0}) return {};
  std::string fields;
  PutHash(fields, chain.founders().ledger);
  PutHash(fields, chain.founders().hash);
  PutVarint(fields, Number(chain.epoch()));
  for (const std::string& handover : chain.EncodedAfter()) PutBytes(fields, handover);
  for (const SideFile& copy : CopiesIn(disk, directory)) {
    const Result<std::vector<std::string>> held = ReadCopy(copy, chain.founders());
    if (held.status().code() != Code::kCorrupt) TF_TRY(held.status());
    if (!held.ok() || held->size() < Number(chain.epoch())) TF_TRY(copy.Write(fields));
  }
  // An earlier run may have been killed before it synced a name.
  return disk.SyncDirectory(directory);
}

}  // namespace tallyfold
