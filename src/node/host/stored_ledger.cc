#include "node/host/stored_ledger.h"

#include <sys/socket.h>

#include <array>
#include <functional>
#include <utility>

#include "base/check.h"
#include "node/config/hold_list.h"
#include "node/host/console.h"
#include "node/host/process.h"
#include "protocol/handover_store.h"
#include "replica/stored_replica.h"
#include "rpc/calls/call_server.h"
#include "rpc/client/grpc_library.h"
#include "rpc/services/services.h"
#include "tallyfold/directory.h"

namespace tallyfold {
namespace {

// Nobody but this process can connect, so its one caller needs no real certificate.
Caller OwnCaller() {
  const ShownCertificate shown{.pem = "this process",
                               .validity = {.until = std::chrono::sys_seconds::max()}};
  const Membership alone{.members = {Member{.endpoint = {.certificate = shown.pem}}}};
  return AccessList(alone, NodeId{0}).Identify(shown);
}

class LocalNode {
 public:
  explicit LocalNode(std::uint64_t memory_bytes)
      : memory_bytes_(memory_bytes),
        headroom_(memory_bytes, *runtime_),
        calls_({.memory_bytes = memory_bytes}, *runtime_) {}

  // Gives the commit point.
  Result<Version> Open(const std::string& directory, const Network& network, OrphanHolds orphans) {
    TF_ASSIGN(const Genesis genesis, network.ToGenesis());
    TF_ASSIGN(const std::optional<Identity> identity, ReadIdentity(directory, *disk_));
    if (identity && (identity->ledger != genesis.LedgerHash() ||
                     identity->validators != genesis.ValidatorsHash())) {
      return Error(Code::kMismatch, "it belongs to another ledger than the genesis file's");
    }
    EngineOptions options{.directory = directory};
    TF_ASSIGN(options.memory_bytes, MemberEngineMemory(memory_bytes_, /*peers=*/0));
    options.threads = DefaultThreads(memory_bytes_);
    options.scrub_bytes_per_second = 0;
    TF_ASSIGN(std::unique_ptr<Engine> engine, Engine::OpenReadOnly(options, *disk_, *runtime_));
    TF_ASSIGN(MemberChain stored, ReadHandovers(*disk_, directory, genesis.Founders()));

    book_ = std::make_shared<CardBook>(genesis.Founders(), std::vector<Member>());
    book_->Adopt(network.cards->chain());
    book_->Adopt(std::move(stored));
    book_->SetOffline();
    TF_ASSIGN(replica_, NewStoredReplica(std::move(engine), book_->chain()));

    const ServiceContext context{
        .replica = replica_.get(),
        .memory_bytes = memory_bytes_,
        .block_limit = network.block_limit(),
        .headroom = &headroom_,
        .spill = [](std::string_view, std::size_t) { return Error(Code::kDenied, "no disk"); },
        .book = book_.get(),
        .orphans = std::move(orphans),
        .status = [] { return v1::NodeStatus(); },
        .ready = [] { return true; }};
    std::vector<std::unique_ptr<Service>> services;
    services.push_back(NewLedgerService(context));
    services.push_back(NewHealthService(context));
    calls_.Start(std::move(services));
    return replica_->pinned();
  }

  const std::shared_ptr<CardBook>& book() const { return book_; }

  int Connect() {
    std::array<int, 2> ends{};
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends.data()) != 0)
      return -1;
    calls_.Adopt(OwnCaller(), Socket(Descriptor(ends[0]), /*tls=*/nullptr));
    return ends[1];
  }

 private:
  const std::uint64_t memory_bytes_;
  const std::unique_ptr<Runtime> runtime_ = NewRealRuntime(NewLogSink(Severity::kWarning));
  const std::unique_ptr<Disk> disk_ = NewRealDisk();
  std::shared_ptr<CardBook> book_;
  std::unique_ptr<Replica> replica_;
  Headroom headroom_;
  CallServer calls_;
};

}  // namespace

Result<StoredLedger> OpenStoredLedger(const StoredLedgerOptions& options) {
  ConfigureGrpc();
  StoredLedger ledger;
  Network& network = ledger.target.network;
  TF_ASSIGN(network, LoadNetwork(options.genesis, {}));
  TF_ASSIGN(OrphanHolds orphans, options.lists_state ? FindOrphans(network) : OrphanHolds());
  const auto node = std::make_shared<LocalNode>(options.memory_bytes);
  const Result<Version> newest = node->Open(options.directory, network, std::move(orphans));
  TF_TRY(newest.status().During("reading " + options.directory));
  ledger.newest = *newest;

  ClientOptions& client = ledger.target.client;
  client.book = network.cards = node->book();
  client.nodes = {{.name = options.directory, .connect = [node] { return node->Connect(); }}};
  client.patience = Duration::zero();
  client.attempt_timeout = options.timeout;
  return ledger;
}

}  // namespace tallyfold
