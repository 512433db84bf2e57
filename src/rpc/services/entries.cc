#include "rpc/services/entries.h"

#include <algorithm>
#include <mutex>
#include <string>

#include "base/check.h"
#include "base/coding.h"
#include "rpc/messages.h"
#include "rpc/services/answers.h"
#include "rpc/services/caller.h"
#include "rpc/services/statement.h"
#include "settlement/ledger_view.h"
#include "settlement/state_keys.h"

namespace tallyfold {
namespace {

constexpr std::size_t kMostThreads = 8;

TransactionRecords RecordsOf(const Snapshot::KeyWrite& write) {
  const StoredTransaction& stored = write.records;
  return {stored.transaction, stored.outcome, stored.events, stored.write_set};
}

Status NarrowToTimes(const Engine& engine, Version newest, const v1::GetEntriesRequest& request,
                     Snapshot::WritesQuery& query) {
  if (request.has_to_time()) {
    TF_ASSIGN(const Version last, VersionAtTime(engine, newest, request.to_time()));
    if (!request.has_before() || last < Version{request.before().version()})
      query.before = {last, UINT32_MAX};
  }
  if (request.from_time() == 0) return {};
  const Result<Version> earlier = VersionAtTime(engine, newest, request.from_time() - 1);
  if (earlier.ok()) query.since = std::max(query.since, Next(*earlier));
  return earlier.status().code() == Code::kNotFound ? Status() : earlier.status();
}

Result<Snapshot::WritesPage> ReadPage(const Engine& engine, const Snapshot& snapshot,
                                      const v1::GetEntriesRequest& request,
                                      ReadRoom::Claim& claim) {
  const Budget::Clock::time_point began_at = Budget::Clock::now();
  const Duration allowed = std::min(kLongPage, TimeLeft(claim.call()) / 4);
  Snapshot::WritesQuery query{.since = Version{request.since()},
                              .limit = request.limit() == 0 ? kDefaultChanges : request.limit(),
                              .limit_bytes = kPartBytes,
                              .threads = std::min(2 * claim.widest_look(), kMostThreads)};
  if (request.has_before()) {
    query.before = {Version{request.before().version()}, request.before().index()};
  }
  TF_TRY(NarrowToTimes(engine, snapshot.header().version, request, query));
  std::mutex mutex;  // Guards the claim.
  query.should_end = [&] {
    const std::lock_guard lock(mutex);
    const Duration taken = Budget::Clock::now() - began_at;
    return taken >= allowed || (taken >= kFairTurn && claim.OthersWaitToLook()) ||
           !CheckCaller(claim.call()).ok();
  };
  query.make_room = [&](std::uint64_t bytes) { return claim.Work(kPartBytes + bytes); };
  const std::string key = AccountKey(request.account());
  TF_ASSIGN(Snapshot::WritesPage page, snapshot.Writes(key, query));

  // Accounts are never deleted, so one has no history before it was opened.
  if (!page.versions.empty()) {
    TF_ASSIGN(const AccountEntries oldest,
              EntriesOf(request.account(), RecordsOf(page.versions.back().writes.back())));
    if (!oldest.balance_before) page.first = query.since;
  } else if (page.first > query.since) {
    const std::string_view view = key;
    TF_ASSIGN(const std::vector<Value> held, snapshot.Get({&view, 1}));
    if (!held[0]) {
      page.first = query.since;
    } else if (query.before == Snapshot::Place{*page.first, 0}) {
      return Error(Code::kPruned, "this node holds no transactions before version {}",
                   Number(*page.first));
    }
  }
  return page;
}

std::size_t BytesOf(const Snapshot::WritesPage& page) {
  std::size_t bytes = page.between.size() * sizeof(Hash);
  for (const Snapshot::VersionWrites& version : page.versions) {
    bytes += sizeof(version);
    for (const Snapshot::KeyWrite& write : version.writes) {
      bytes += sizeof(write) + write.records.transaction.size() + write.records.events.size() +
               write.records.write_set.size();
    }
  }
  return bytes;
}

void AddLeaves(const Snapshot::WritesPage& page, v1::GetEntriesReply& reply) {
  for (const Snapshot::VersionWrites& version : page.versions) {
    v1::GetEntriesReply::VersionLeaves& added = *reply.add_versions();
    added.set_header(EncodeHeader(version.header));
    added.set_parent(EncodeHeader(version.parent));
    for (const Snapshot::KeyWrite& write : version.writes) {
      added.add_indexes(write.index);
      added.add_leaves(TransactionLeaf(RecordsOf(write)));
    }
  }
  for (const Hash& hash : page.between) PutHash(*reply.mutable_between(), hash);
}

Status AddEntries(std::string_view account, const Snapshot::WritesPage& page,
                  v1::GetEntriesReply& reply) {
  for (const Snapshot::VersionWrites& version : page.versions) {
    for (const Snapshot::KeyWrite& write : version.writes) {
      TF_ASSIGN(const AccountEntries derived, EntriesOf(account, RecordsOf(write)));
      for (const AccountEntry& entry : derived.entries) {
        ToMessage(entry, version.header.version, write.index, *reply.add_entries());
      }
    }
  }
  return {};
}

Status AddTimes(const Engine& engine, const Snapshot& newest, const ServerCall& call,
                v1::GetEntriesReply& reply) {
  Version version = newest.header().version;
  TF_ASSIGN(std::uint64_t time, TimeAtVersion(engine, version));
  for (v1::AccountEntry& entry : *reply.mutable_entries()) {
    // Time never falls, so no earlier version has one if this has none.
    if (time > 0 && Version{entry.version()} != version) {
      TF_TRY(CheckCaller(call));
      version = Version{entry.version()};
      TF_ASSIGN(time, TimeAtVersion(engine, version));
    }
    if (time > 0) entry.set_time(time);
  }
  return {};
}

}  // namespace

Status AnswerEntries(const Engine& engine, const Snapshot& snapshot,
                     const v1::GetEntriesRequest& request, ReadRoom::Claim& claim,
                     v1::GetEntriesReply& reply) {
  TF_TRY(CheckName("account", request.account()));
  if (request.limit() > kMaxStatementLimit) {
    return Error(Code::kInvalid, "a page holds at most {} transactions", kMaxStatementLimit);
  }
  Snapshot::WritesPage page;
  TF_TRY(claim.Look(1, [&]() -> Status {
    TF_ASSIGN(page, ReadPage(engine, snapshot, request, claim));
    return {};
  }));
  // It is held as it was read, as a message, and encoded.
  TF_TRY(claim.Add(3 * BytesOf(page)));
  if (page.first) {
    reply.set_first_version(Number(*page.first));
  } else {
    reply.mutable_next()->set_version(Number(page.versions.back().header.version));
    reply.mutable_next()->set_index(page.versions.back().writes.back().index);
  }
  if (!request.prove()) {
    TF_TRY(AddEntries(request.account(), page, reply));
    return claim.Look(1, [&] { return AddTimes(engine, snapshot, claim.call(), reply); });
  }
  PutHash(*reply.mutable_header_hash(), HeaderHash(snapshot.header()));
  AddLeaves(page, reply);
  return {};
}

}  // namespace tallyfold
