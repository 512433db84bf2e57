#include "cli/operator/reach.h"

#include <algorithm>
#include <memory>

#include "base/check.h"
#include "engine/directory/restore_record.h"
#include "node/config/member_setup.h"
#include "node/config/storage_checks.h"
#include "protocol/handover_store.h"
#include "replica/lifecycle/given_up.h"
#include "replica/side_files.h"
#include "replica/voting/permit.h"
#include "replica/voting/pin.h"
#include "replica/voting/vote_log.h"
#include "rpc/cards/courier.h"
#include "rpc/messages.h"
#include "tallyfold/directory.h"

namespace tallyfold {
namespace {

// A node's own fence may void a version of its own that the network's later one does not.
struct Fences {
  const MemberChain& chain;
  Fence network;
  Fence own;

  bool Voids(Version version, Term term) const {
    return network.Voids(version, term) || own.Voids(version, term);
  }
  bool Voids(const auto& certified) const {
    return chain.Voids(certified.header) || network.Voids(certified) || own.Voids(certified);
  }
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

// A fence counts only in its own epoch (M4).
Fence FenceIn(const MemberChain& chain, const Sighting& sighting) {
  if (Epoch{sighting.status.epoch()} != chain.epoch()) return {};
  const v1::Lineage& lineage = sighting.lineage;
  return {Term{lineage.fence_term()}, Version{lineage.fence_version()}};
}

Result<Reach> ReachOfAnswer(const MemberChain& chain, const Sighting& sighting,
                            const Fence& fence) {
  const v1::NodeStatus& status = sighting.status;
  if (status.name().empty()) return Error(Code::kUnavailable, "it does not answer");
  const v1::Lineage& lineage = sighting.lineage;
  const Fences fences{chain, fence, FenceIn(chain, sighting)};
  Reach reach{.term = Term{status.term()}};
  if (!fences.Voids(Version{status.certified()}, Term{lineage.certified_term()})) {
    reach.heard = Version{status.certified()};
    if (Epoch{status.epoch()} < chain.epoch()) reach.heard = std::min(reach.heard, chain.floor());
  }
  if (const auto noted = status.gauges().find("noted_version"); noted != status.gauges().end()) {
    reach.known = std::max(reach.known, Version{noted->second});
  }
  if (const auto pin = status.gauges().find("pin_version");
      pin != status.gauges().end() && sighting.member->role == Role::kValidator) {
    reach.pinned = Version{pin->second};
  }
  const std::string& phase = status.storage().phase();
  if (status.has_version()) {
    const Version version{status.version()};
    if (fences.Voids(version, Term{lineage.certificate().term()})) return reach;
    const Result<Header> header = FromMessage(status.header());
    if (header.ok() && chain.Voids(*header)) return reach;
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
  TF_ASSIGN(const Version reached, replica::SideFiles(disk, directory).Reached());
  TF_ASSIGN(const Version given_up, replica::SideFiles(disk, directory).GivenUp());
  reach.known = std::max({reach.known, reached, given_up});

  const Result<RestoreRecord> restore = replica::SideFiles(disk, directory).Restore();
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

// A damaged pin, or another key's, tells the node nothing either. One that is out of reach may.
Result<replica::Pin> PinOf(const Network& network, const Member& member, const NodeConfig& config) {
  if (!member.key || config.pin.empty()) return replica::Pin{};
  TF_ASSIGN(const Path path, FindPin(config, network));
  if (!Exists(path)) TF_TRY(CheckPinHasPlace(config));
  auto pin = replica::ReadPin(*NewRealDisk(), path, {.ledger_id = network.ledger_id}, *member.key);
  const Code code = pin.status().code();
  if (code == Code::kCorrupt || code == Code::kMismatch) return replica::Pin{};
  return pin;
}

Status NotePin(Disk& disk, const NodeConfig& config, const Network& network, const Member& member,
               const Fences& fences, const replica::FenceRecord& own, Reach& reach) {
  if (member.role != Role::kValidator) return {};
  TF_ASSIGN(const replica::Pin pin, PinOf(network, member, config));
  reach.term = std::max(reach.term, pin.term);
  if (pin.epoch < fences.chain.epoch()) return {};
  reach.pinned = fences.Voids(pin.version, pin.certified_in) ? Version{0} : pin.version;
  if (own.intended <= own.agreed || !own.intended.Voids(pin.version, pin.certified_in)) return {};
  TF_ASSIGN(const Path path, FindPin(config, network));
  const Result<std::uint64_t> mark = replica::MarkOfPin(disk, path);
  reach.outlived_going_back = !mark.ok() || *mark != own.pin_mark;
  return {};
}

Identity IdentityOf(const MemberChain& chain) {
  return {chain.founders().ledger, chain.founders().hash};
}

bool IsOfAnotherLedger(const MemberChain& chain, const Inspection& found) {
  return found.identity && *found.identity != IdentityOf(chain);
}

replica::FenceRecord StoredFences(Disk& disk, const NodeConfig& config, Epoch epoch) {
  const replica::SideFiles files(disk, config.data_dir);
  Result<replica::FenceRecord> record = files.Fences(SecondHaltDirectoryOf(config));
  if (!record.ok()) record = files.Fences();  // This user may not be allowed into the keys' folder.
  return record.ok() && record->epoch == epoch ? *record : replica::FenceRecord{};
}

Result<Reach> ReachOfStores(const EngineOptions& options, const Fences& fences, Disk& disk) {
  TF_ASSIGN(const Inspection found, InspectDirectory(options, disk, *NewRealRuntime()));
  if (IsOfAnotherLedger(fences.chain, found)) {
    return Error(Code::kMismatch, "{} holds another ledger", options.directory);
  }
  Reach reach;
  if (!found.committed) return reach;
  if (!fences.Voids(*found.committed)) reach.held = found.committed->header.version;
  reach.confirmed_in = TermOf(*found.committed);
  Note(reach, *found.committed, fences);
  return reach;
}

bool IsCertifiedBy(const ValidatorSet& set, const Committed& committed) {
  const Result<Confirmation> confirmation = DecodeConfirmation(committed.certificate);
  return confirmation.ok() && confirmation->certificate.header.validators == set.hash;
}

replica::FenceRecord FencesOfFiles(const MemberChain& chain, const Path& config_path) {
  const Result<NodeConfig> config = LoadNodeConfig(config_path);
  if (!config.ok() || config->data_dir.empty()) return {};
  const std::unique_ptr<Disk> disk = NewRealDisk();
  const Result<Inspection> found = InspectDirectory({config->data_dir}, *disk, *NewRealRuntime());
  if (found.ok() && IsOfAnotherLedger(chain, *found)) return {};
  replica::FenceRecord record = StoredFences(*disk, *config, chain.epoch());
  // A backup carries no fence.
  if (found.ok() && found->committed && IsCertifiedBy(chain.newest(), *found->committed)) {
    record.agreed = std::max(record.agreed, FenceOf(*found->committed));
  }
  return record;
}

// A follower may be anyone's, so only its certificate counts.
Fence FenceOfAnswer(const MemberChain& chain, const Sighting& sighting) {
  const v1::Lineage& lineage = sighting.lineage;
  const Fence fence =
      sighting.member->role == Role::kValidator ? FenceIn(chain, sighting) : Fence{};
  const Result<Certificate> certificate = FromMessage(lineage.certificate());
  if (!certificate.ok() || FenceOf(*certificate) <= fence) return fence;
  return CheckCertificate(chain.newest(), *certificate).ok() ? FenceOf(*certificate) : fence;
}

News HandoversInFiles(const Network& network, const Member& member, const Path& config_path) {
  const Result<NodeConfig> config = LoadNodeConfig(config_path);
  if (!config.ok() || config->data_dir.empty()) return {};
  const Result<StoredHandovers> stored =
      ReadStoredHandovers(*NewRealDisk(), config->data_dir, IdentityOf(network.cards->chain()));
  News news;
  if (stored.ok()) news.handovers = stored->encoded;
  if (const auto pin = PinOf(network, member, *config); pin.ok() && pin->handover) {
    news.handovers.push_back(EncodeHandover(*pin->handover));
  }
  return news;
}

}  // namespace

std::vector<Sighting> SurveyNewestEpoch(Network& network, const Locate& locate,
                                        const std::function<std::vector<Sighting>()>& survey) {
  CardBook& book = *network.cards;
  while (true) {
    // A backup has a later validator's key, but not its name or address.
    const auto has_no_card = [](const Member& member) { return member.endpoint.address.empty(); };
    if (std::ranges::any_of(book.Members(), has_no_card)) SeekNews(book);
    network.Learn();
    const Epoch surveyed = book.epoch();
    std::vector<Sighting> sightings = survey();
    Epoch claimed{};
    for (const Sighting& sighting : sightings) {
      claimed = std::max(claimed, Epoch{sighting.status.epoch()});
      if (const std::optional<Path> config_path = locate(*sighting.member)) {
        book.Learn(HandoversInFiles(network, *sighting.member, *config_path));
      }
    }
    if (claimed > book.epoch()) SeekNews(book, [&] { return book.epoch() >= claimed; });
    if (book.epoch() == surveyed) return sightings;
  }
}

Result<std::optional<Handover>> FindClosing(const Network& network, const Sighting& sighting,
                                            const std::optional<Path>& config_path) {
  const MemberChain chain = network.cards->chain();
  const auto counts = [&](const Handover& closing) {
    return CheckClosings(chain.newest(), closing, 1).ok();
  };
  if (sighting.member->role != Role::kValidator) return std::nullopt;
  const Result<Handover> told = DecodeHandover(sighting.lineage.closing());
  if (told.ok() && counts(*told)) return std::optional(*told);
  if (!config_path) return std::nullopt;
  TF_ASSIGN(const NodeConfig config, LoadNodeConfig(*config_path));
  TF_ASSIGN(const replica::Pin pin, PinOf(network, *sighting.member, config));
  if (pin.first_open_epoch() <= chain.epoch()) return std::nullopt;
  if (pin.closing && counts(*pin.closing)) return pin.closing;
  return Error(Code::kDenied,
               "its pin knows of epoch {}, and the handovers after epoch {} are missing",
               Number(pin.first_open_epoch()), Number(chain.epoch()));
}

Status CheckNotBelowHandover(Version floor, Version version) {
  if (version >= floor) return {};
  return Error(
      Code::kDenied,
      "the validators changed at version {}, and the ledger never goes back beyond a change: "
      "go on from that version or a later one",
      Number(floor));
}

Status CheckNotBelowClosing(const std::string& name, const Handover& closing, Version version) {
  if (version >= closing.version()) return {};
  return Error(Code::kDenied,
               "{} has closed the epoch for a change at version {}, and never goes back beyond it. "
               "Start it, so "
               "that the others can finish the change",
               name, Number(closing.version()));
}

Result<Reach> FindReach(const Network& network, const Sighting& sighting,
                        const std::optional<Path>& config_path, const Fence& fence) {
  const MemberChain chain = network.cards->chain();
  Result<Reach> reach = ReachOfAnswer(chain, sighting, fence);
  if (!config_path) return reach;
  TF_ASSIGN(const NodeConfig config, LoadNodeConfig(*config_path));
  TF_ASSIGN(const EngineOptions options, EngineOptionsOf(config));
  const std::unique_ptr<Disk> disk = NewRealDisk();
  Fences fences{.chain = chain, .network = fence};
  const replica::FenceRecord own = StoredFences(*disk, config, chain.epoch());
  if (own.intended <= own.agreed) fences.own = own.agreed;
  if (!reach.ok()) reach = ReachOfStores(options, fences, *disk);
  TF_TRY(reach.status());
  // Below the fence's version, a history that an earlier fence voided could pass for the ledger.
  if (fences.own == fence) reach->heard = std::max(reach->heard, fence.version);
  TF_TRY(NotePin(*disk, config, network, *sighting.member, fences, own, *reach));
  const Status read = ReadNotes(*disk, options.directory, chain.founders().ledger, fences, *reach);
  // A running node may replace its vote log under the reader, and tells its peers what that holds.
  if (sighting.status.name().empty()) TF_TRY(read);
  return reach;
}

replica::FenceRecord FindFences(const Network& network, const Sighting& sighting,
                                const std::optional<Path>& config_path) {
  const MemberChain chain = network.cards->chain();
  replica::FenceRecord record;
  if (config_path) record = FencesOfFiles(chain, *config_path);
  record.agreed = std::max(record.agreed, FenceOfAnswer(chain, sighting));
  return record;
}

}  // namespace tallyfold
