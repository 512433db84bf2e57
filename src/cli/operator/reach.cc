#include "cli/operator/reach.h"

#include <algorithm>
#include <memory>

#include "base/check.h"
#include "engine/directory/restore_record.h"
#include "node/config/member_setup.h"
#include "replica/lifecycle/given_up.h"
#include "replica/voting/permit.h"
#include "replica/voting/pin.h"
#include "replica/voting/vote_log.h"
#include "rpc/messages.h"
#include "tallyfold/directory.h"

namespace tallyfold {
namespace {

// A node's own fence may void a version of its own that the network's later one does not.
struct Fences {
  Fence network;
  Fence own;

  bool Voids(const auto&... what) const { return network.Voids(what...) || own.Voids(what...); }
};

// A node that stopped partway through a catch-up holds the certificate of a later version.
void Note(Reach& reach, const Committed& committed, const Fences& fences) {
  reach.term = std::max({reach.term, TermOf(committed), fences.network.term});
  if (fences.Voids(committed)) return;
  reach.known = std::max(reach.known, committed.header.version);
  const Result<Confirmation> confirmation = DecodeConfirmation(committed.certificate);
  // Version 0 has none.
  if (!confirmation.ok() || fences.Voids(confirmation->certificate)) return;
  reach.heard = std::max(reach.heard, confirmation->certificate.header.version);
}

Fence FenceIn(const v1::Lineage& lineage) {
  return {Term{lineage.fence_term()}, Version{lineage.fence_version()}};
}

Result<Reach> ReachOfAnswer(const Sighting& sighting, const Fence& fence) {
  const v1::NodeStatus& status = sighting.status;
  if (status.name().empty()) return Error(Code::kUnavailable, "it does not answer");
  const v1::Lineage& lineage = sighting.lineage;
  const Fences fences{fence, FenceIn(lineage)};
  Reach reach{.term = Term{status.term()}};
  if (!fences.Voids(Version{status.certified()}, Term{lineage.certified_term()})) {
    reach.heard = Version{status.certified()};
  }
  if (const auto noted = status.gauges().find("noted_version"); noted != status.gauges().end()) {
    reach.known = std::max(reach.known, Version{noted->second});
  }
  const std::string& phase = status.storage().phase();
  if (status.has_version()) {
    const Version version{status.version()};
    if (fences.Voids(version, Term{lineage.certificate().term()})) return reach;
    reach.held = version;
    reach.confirmed_in = Term{lineage.certificate().term()};
    reach.known = std::max(reach.known, version);
    // One whose own permit goes back no longer reports this as certified, but still passes it on.
    const Result<Certificate> marked = FromMessage(lineage.certificate());
    if (marked.ok() && !fences.Voids(*marked)) {
      reach.heard = std::max(reach.heard, marked->header.version);
    }
  } else if (phase != PhaseName(Phase::kEmpty) && phase != PhaseName(Phase::kRestoring)) {
    return Error(Code::kUnavailable, "it is {}, and has not opened its data", status.state());
  }
  return reach;
}

// What the node keeps beside its stores, which outlasts a resync or a restore.
Status ReadNotes(Disk& disk, const std::string& directory, const Hash& ledger, const Fences& fences,
                 Reach& reach) {
  TF_ASSIGN(const replica::VoteRecord votes,
            replica::VoteLog(disk, directory, ledger).Recover(Version{UINT64_MAX}));
  if (votes.committed) Note(reach, *votes.committed, fences);
  reach.term = std::max(reach.term, votes.term);
  TF_ASSIGN(const Version reached, replica::ReadReached(disk, directory));
  TF_ASSIGN(const Version given_up, replica::ReadGivenUp(disk, directory));
  reach.known = std::max({reach.known, reached, given_up});

  const Result<RestoreRecord> restore = ReadRestoreRecord(disk, directory);
  if (restore.status().code() == Code::kNotFound) return {};
  // A validator that has had no part in the new era holds nothing that counts beyond the fence.
  if (restore.status().code() == Code::kCorrupt && !votes.blank &&
      votes.term < fences.network.term) {
    reach.known = std::max(reach.known, fences.network.version);
    return {};
  }
  TF_TRY(restore.status());
  reach.known = std::max(reach.known, restore->target.value_or(restore->snapshot.version));
  return {};
}

// The node makes nothing of a pin that it cannot read either.
void NotePin(Disk& disk, const NodeConfig& config, const Genesis& genesis, const Member& member,
             const Fences& fences, const replica::FenceRecord& own, Reach& reach) {
  if (member.role != Role::kValidator) return;
  const auto index = std::ranges::find(genesis.validators, member.key) - genesis.validators.begin();
  const Result<replica::Pin> pin =
      replica::ReadPin(disk, config.pin, genesis, genesis.validators[index]);
  if (!pin.ok()) return;
  reach.term = std::max(reach.term, pin->term);
  if (!fences.Voids(pin->version, pin->certified_in)) reach.pinned = pin->version;
  if (own.intended <= own.agreed || !own.intended.Voids(pin->version, pin->certified_in)) return;
  const Result<std::uint64_t> mark = replica::MarkOfPin(disk, config.pin);
  reach.outlived_going_back = !mark.ok() || *mark != own.pin_mark;
}

bool IsOfAnotherLedger(const Genesis& genesis, const Inspection& found) {
  return found.identity &&
         *found.identity != Identity{genesis.LedgerHash(), genesis.ValidatorsHash()};
}

Result<Reach> ReachOfStores(const Genesis& genesis, const EngineOptions& options,
                            const Fences& fences, Disk& disk) {
  TF_ASSIGN(const Inspection found, InspectDirectory(options, disk, *NewRealRuntime()));
  if (IsOfAnotherLedger(genesis, found)) {
    return Error(Code::kMismatch, "{} holds another ledger", options.directory);
  }
  Reach reach;
  if (!found.committed) return reach;
  if (!fences.Voids(*found.committed)) reach.held = found.committed->header.version;
  reach.confirmed_in = TermOf(*found.committed);
  Note(reach, *found.committed, fences);
  return reach;
}

replica::FenceRecord FencesOfFiles(const Genesis& genesis, const Path& config_path) {
  const Result<NodeConfig> config = LoadNodeConfig(config_path);
  if (!config.ok() || config->data_dir.empty()) return {};
  const std::unique_ptr<Disk> disk = NewRealDisk();
  const Result<Inspection> found = InspectDirectory({config->data_dir}, *disk, *NewRealRuntime());
  if (found.ok() && IsOfAnotherLedger(genesis, *found)) return {};
  const Result<replica::FenceRecord> read = replica::ReadFence(*disk, config->data_dir);
  replica::FenceRecord record = read.ok() ? *read : replica::FenceRecord{};
  // A backup carries no fence.
  if (found.ok() && found->committed) {
    record.agreed = std::max(record.agreed, FenceOf(*found->committed));
  }
  return record;
}

// A follower may be anyone's, so only its certificate counts.
Fence FenceOfAnswer(const Genesis& genesis, const Sighting& sighting) {
  const v1::Lineage& lineage = sighting.lineage;
  const Fence fence = sighting.member->role == Role::kValidator ? FenceIn(lineage) : Fence{};
  const Result<Certificate> certificate = FromMessage(lineage.certificate());
  if (!certificate.ok() || FenceOf(*certificate) <= fence) return fence;
  return CheckCertificate(genesis, *certificate).ok() ? FenceOf(*certificate) : fence;
}

}  // namespace

Result<Reach> FindReach(const Genesis& genesis, const Sighting& sighting,
                        const std::optional<Path>& config_path, const Fence& fence) {
  Result<Reach> reach = ReachOfAnswer(sighting, fence);
  if (!config_path) return reach;
  TF_ASSIGN(const NodeConfig config, LoadNodeConfig(*config_path));
  TF_ASSIGN(const EngineOptions options, EngineOptionsOf(config));
  const std::unique_ptr<Disk> disk = NewRealDisk();
  Fences fences{.network = fence};
  const Result<replica::FenceRecord> own = replica::ReadFence(*disk, options.directory);
  if (own.ok() && own->intended <= own->agreed) fences.own = own->agreed;
  if (!reach.ok()) reach = ReachOfStores(genesis, options, fences, *disk);
  TF_TRY(reach.status());
  // Below the fence's version, a history that an earlier fence voided could pass for the ledger.
  if (fences.own == fence) reach->heard = std::max(reach->heard, fence.version);
  NotePin(*disk, config, genesis, *sighting.member, fences,
          own.ok() ? *own : replica::FenceRecord{}, *reach);
  const Status read = ReadNotes(*disk, options.directory, genesis.LedgerHash(), fences, *reach);
  // A running node may replace its vote log under the reader, and tells its peers what that holds.
  if (sighting.status.name().empty()) TF_TRY(read);
  return reach;
}

replica::FenceRecord FindFences(const Genesis& genesis, const Sighting& sighting,
                                const std::optional<Path>& config_path) {
  replica::FenceRecord record;
  if (config_path) record = FencesOfFiles(genesis, *config_path);
  record.agreed = std::max(record.agreed, FenceOfAnswer(genesis, sighting));
  return record;
}

}  // namespace tallyfold
