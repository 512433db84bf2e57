#include "node/config/member_setup.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <set>

#include "base/check.h"
#include "base/text.h"
#include "node/config/founding_note.h"
#include "node/config/new_ledger.h"
#include "node/config/storage_checks.h"
#include "node/host/member_table.h"
#include "node/host/process.h"
#include "settlement/scope.h"
#include "settlement/transaction.h"
#include "upgrade/imported_folder.h"

namespace tallyfold {
namespace {

bool SeesEverything(const Membership& membership, const std::string& certificate) {
  const auto shows_it = [&](const Member& member) {
    return member.endpoint.certificate == certificate;
  };
  return std::ranges::count(membership.readers, certificate) > 0 ||
         std::ranges::count(membership.admins, certificate) > 0 ||
         std::ranges::any_of(membership.members, shows_it);
}

Status LoadAccessLists(MemberSetup& setup) {
  const auto load = [&](const std::vector<Path>& paths, std::vector<std::string>& list) -> Status {
    for (const Path& path : paths) {
      TF_ASSIGN(const std::vector<std::string> more, LoadCertificates(path));
      list.insert(list.end(), more.begin(), more.end());
      setup.certificate_files[path] = more;
    }
    return {};
  };
  Membership& membership = setup.server.membership;
  membership.anyone_reads = setup.config.anyone_reads;
  TF_TRY(load(setup.config.submit_certificates, membership.submitters));
  TF_TRY(load(setup.config.admin_certificates, membership.admins));
  TF_TRY(load(setup.config.read_certificates, membership.readers));
  for (const auto& [path, prefixes] : setup.config.scoped_readers) {
    std::vector<std::string> certificates;
    TF_TRY(load({path}, certificates));
    const auto scope = std::make_shared<Scope>(Scope::Prefixes(prefixes.begin(), prefixes.end()));
    for (const std::string& certificate : std::set(certificates.begin(), certificates.end())) {
      if (SeesEverything(membership, certificate) ||
          !membership.scopes.emplace(certificate, scope).second) {
        return Error(Code::kInvalid,
                     "{} has a scope, so it may have no second one, and be no member, nor in "
                     "access.read or access.admin",
                     path.string());
      }
    }
  }
  return {};
}

// Retention frees whole segments, so one should hold about a window of the smallest versions. A
// node with much memory is likely to be busy, and keeps larger ones so that it seldom has to start
// one.
std::uint64_t SegmentBytesOf(const NodeConfig& config) {
  if (config.segment_bytes != 0) return config.segment_bytes;
  const std::uint64_t usual = Tuning().segment_bytes;
  const std::uint64_t window =
      std::min(std::min(config.retained_versions.value_or(usual), usual) * kPageBytes,
               config.retained_bytes.value_or(UINT64_MAX) / 64);
  return std::min(std::bit_floor(std::max(window, config.memory_bytes / 64)), usual);
}

Status LoadOwnKeys(MemberSetup& setup) {
  const NodeConfig& config = setup.config;
  const Member& member = setup.member();
  TF_ASSIGN(setup.server.peers.identity,
            LoadOwnIdentity(member, config.tls_certificate, config.tls_key));
  if (setup.server.peers.identity.certificate != member.endpoint.certificate) {
    return Error(Code::kMismatch,
                 "{} is not the certificate that the network lists for {}, which only "
                 "`tallyfold renew` changes",
                 config.tls_certificate.string(), config.name);
  }
  if (const MonitorOptions& monitor = config.monitor;
      !monitor.listen.empty() && !monitor.key.empty()) {
    TF_ASSIGN(const TlsIdentity shown, LoadTlsIdentity(monitor.certificate, monitor.key));
    setup.certificate_files[monitor.certificate] = {shown.certificate};
  }
  if (!member.key || (member.role == Role::kFollower && config.signing_key.empty())) return {};
  if (config.signing_key.empty()) {
    return Error(Code::kInvalid, "a {} needs keys.signing_key", RoleName(member.role));
  }
  TF_ASSIGN(setup.signing_key, LoadSigningKey(config.signing_key));
  if (setup.signing_key->public_key() != *member.key) {
    return Error(Code::kMismatch, "{} is not the key that the genesis lists for {}",
                 config.signing_key.string(), config.name);
  }
  return {};
}

// A message holds no more than the largest legal block and a few small ones. A validator takes no
// blocks from a follower's messages at all.
std::size_t MaxMessageBytes(Role from, Role to) {
  return from == Role::kFollower && to == Role::kValidator ? 1 << 20 : kMaxBlockBytes + (16 << 20);
}

}  // namespace

std::vector<Member> PeersIn(Roll roll, const Member& own) {
  const Role own_role =
      std::ranges::find_if(roll.present, std::bind_front(IsSameMember, own))->role;
  std::vector<Member> peers = std::move(roll.present);
  peers.insert(peers.end(), roll.leavers.begin(), roll.leavers.end());
  for (Member& peer : peers) {
    Endpoint& endpoint = peer.endpoint;
    endpoint.max_message_bytes = MaxMessageBytes(peer.role, own_role);
    endpoint.is_stub = peer.role == Role::kStub;
    if (endpoint.certificate.empty()) endpoint.welcome = Welcome::kGone;
    if (peer.role != Role::kValidator || endpoint.validates) continue;
    peer.role = Role::kFollower;
    peer.marked_to_submit = false;
  }
  return peers;
}

Result<MemberSetup> LoadMemberFiles(const Path& config_path, ListReading lists) {
  MemberSetup setup;
  TF_ASSIGN(setup.config, LoadNodeConfig(config_path));
  const NodeConfig& config = setup.config;
  TF_ASSIGN(setup.network, LoadMemberNetwork(config, lists));
  if (auto& file = setup.network.opening_file) file->SortIn(config.data_dir, config.memory_bytes);
  MemberTable table;
  table.Replace(setup.network.entries);
  Roll roll = setup.network.cards->CurrentRoll();
  // They are admitted only once the process has seen that they are still needed.
  roll.leavers.clear();
  table.Replace(PeersIn(std::move(roll), *setup.network.own));
  const std::vector<Member>& members = setup.server.membership.members = table.members();
  setup.self = table.NumberOf(*setup.network.own);
  TF_TRY(LoadOwnKeys(setup));
  setup.server.listen_address = config.grpc_address;
  setup.server.peers.members = EndpointsOf(members);
  setup.server.peers.backlog_bytes = config.memory_bytes / 4;
  setup.server.self = setup.self;
  TF_TRY(LoadAccessLists(setup));
  return setup;
}

Result<MemberSetup> LoadMemberSetup(const Path& config_path, Disk* disk) {
  TF_ASSIGN(MemberSetup setup, LoadMemberFiles(config_path, ListReading::kWhole));
  if (setup.member().role != Role::kStub) TF_TRY(CheckStorage(setup.config, setup.network, disk));
  // Only a change could have switched rules on.
  if (setup.config.retained_age && setup.network.opening.rules.number == 0 &&
      setup.network.cards->epoch() == Epoch{0}) {
    return Error(Code::kInvalid,
                 "storage.retain_age needs rules, and as far as {} knows the ledger has no time",
                 setup.config.name);
  }
  if (const auto note = FoundingNote::Of(setup)) {
    if (Status first = note->Check(); !first.ok() && WouldFoundLedger(setup)) return first;
  }
  return setup;
}

Result<std::uint64_t> EngineMemoryOf(const MemberSetup& setup) {
  const std::uint64_t connections = setup.member().role == Role::kValidator
                                        ? setup.network.members.size()
                                        : setup.network.Count(Role::kValidator);
  return MemberEngineMemory(setup.config.memory_bytes, connections,
                            setup.network.long_lists.held_bytes());
}

Result<BlockLimit> BlockLimitOf(const MemberSetup& setup) {
  const std::uint64_t own_bytes = setup.config.memory_bytes;
  const BlockLimit limit = setup.network.block_limit();
  if (own_bytes >= limit.least_memory_bytes()) return limit;
  if (!setup.network.least_memory_bytes) return BlockLimit(own_bytes);
  return Error(Code::kInvalid,
               "{} of memory is too little for this network's blocks: {} needs {} or more, which "
               "is least_memory in {}",
               FormatSize(own_bytes), setup.config.name, FormatSize(limit.least_memory_bytes()),
               setup.config.genesis.string());
}

Result<EngineOptions> EngineOptionsOf(const NodeConfig& config, Disk* disk) {
  TF_TRY(CheckStorage(config, disk));
  EngineOptions options = StorePlacesOf(config);
  TF_ASSIGN(options.memory_bytes, EngineMemory(config.memory_bytes));
  options.threads = config.threads.value_or(DefaultThreads(config.memory_bytes));
  options.retained_versions = config.retained_versions;
  options.hot_versions = config.hot_versions;
  options.retained_bytes = config.retained_bytes;
  options.tuning.segment_bytes = SegmentBytesOf(config);
  options.tuning.seal_interval_ms = config.seal_interval / std::chrono::milliseconds(1);
  options.scrub_bytes_per_second = config.scrub_bytes_per_second;
  if (NeedsImportedFolder(options, *NewRealDisk())) UseImportedFolder(options);
  return options;
}

}  // namespace tallyfold
