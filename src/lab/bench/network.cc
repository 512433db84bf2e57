#include "lab/bench/network.h"

#include <utility>

#include "base/check.h"
#include "protocol/warrant.h"

namespace tallyfold::bench {
namespace {

constexpr std::size_t kValidators = 120;
constexpr NodeId kSelf{0};

std::string LabelOf(std::size_t validator) { return fmt::format("bench validator {}", validator); }

}  // namespace

Network::Network(Runtime& runtime)
    : runtime_(runtime),
      stub_key_(SigningKey::Insecure("bench stub")),
      has_mail_(runtime.NewCondition()) {
  for (std::size_t i = 0; i < kValidators; ++i) {
    genesis_.validators.push_back(validators_.emplace_back(LabelOf(i)).public_key());
  }
  genesis_.stubs = {stub_key_.public_key()};
}

ReplicaOptions Network::MemberOptions() const {
  return {.genesis = genesis_, .self = kSelf, .key = SigningKey::Insecure(LabelOf(Number(kSelf)))};
}

void Network::Connect(Replica& replica, std::string ledger_id) {
  genesis_.ledger_id = std::move(ledger_id);
  replica_ = &replica;
  const std::lock_guard lock(mutex_);
  connected_ = true;
  thread_ = runtime_.Spawn("bench-network", [this] { Serve(); });
}

void Network::Disconnect() {
  {
    const std::lock_guard lock(mutex_);
    connected_ = false;
  }
  has_mail_->NotifyAll();
  thread_.reset();
}

void Network::StartOrdering(const ReplicaStatus& status) {
  const std::lock_guard lock(bulletin_mutex_);
  bulletin_ = {.stub = genesis_.Stub(0),
               .term = Next(status.term),
               .head = wire::IdOf(*status.committed),
               .certified = status.committed->version,
               .route = {kSelf},
               .ready = true};
  wire::Bulletin first = *bulletin_;
  first.warrant = MakeWarrant(genesis_, first.stub, first.term, EmptyPledges(genesis_),
                              [this](NodeId validator, std::string_view message) {
                                return validators_[Number(validator)].Sign(message);
                              });
  replica_->OnMessage(first.stub, wire::SignBulletin(first, stub_key_));
}

Network::Prepared Network::Prepare(const BlockPointer& block) {
  std::unique_lock lock(bulletin_mutex_);
  ++bulletin_->serial;
  wire::Bulletin bulletin = *bulletin_;
  lock.unlock();
  bulletin.head = wire::IdOf(*block);
  bulletin.block = block;
  return {bulletin.head, wire::Pack(wire::SignBulletin(bulletin, stub_key_))};
}

void Network::Order(Prepared block) {
  const std::lock_guard lock(bulletin_mutex_);
  bulletin_->head = block.head;
  replica_->OnMessage(bulletin_->stub, std::move(block.bulletin));
}

void Network::Send(NodeId to, std::shared_ptr<const std::string> message) {
  const std::lock_guard lock(mutex_);
  mail_.push_back({to, std::move(message)});
  has_mail_->NotifyOne();
}

Result<std::string> Network::Call(NodeId /*to*/, std::string_view /*request*/,
                                  Duration /*timeout*/) {
  return Error(Code::kUnavailable, "the benchmark's other validators hold no data");
}

void Network::Serve() {
  while (true) {
    std::unique_lock lock(mutex_);
    const bool woken = has_mail_->WaitUntil(lock, runtime_.Now() + Timing().heartbeat,
                                            [this] { return !connected_ || !mail_.empty(); });
    if (!connected_) return;
    const std::deque<Sent> batch = std::exchange(mail_, {});
    lock.unlock();
    if (woken) {
      Answer(batch);
    } else {
      Announce(std::nullopt);
    }
  }
}

void Network::Answer(const std::deque<Sent>& batch) {
  std::optional<wire::Ballot> newest;
  for (const auto& [to, bytes] : batch) {
    wire::Message message = *wire::Decode(genesis_, *bytes);
    if (const auto* ask = std::get_if<wire::Ask>(&message)) {
      replica_->OnMessage(to, wire::Encode(wire::Answer{.nonce = ask->nonce}));
    } else if (auto* inventory = std::get_if<wire::Inventory>(&message)) {
      // The others have the replica's own ledger, and whatever it holds.
      if (!std::exchange(inventory->is_answer, true))
        replica_->OnMessage(to, wire::Encode(message));
    } else if (auto* ballot = std::get_if<wire::Ballot>(&message);
               ballot && !ballot->votes.empty()) {
      newest = std::move(*ballot);
    }
  }
  if (newest) Announce(Certify(newest->votes.back(), newest->term));
}

Certificate Network::Certify(const wire::Ballot::Signed& vote, Term term) const {
  Certificate certificate{
      .header = vote.header, .term = term, .votes = std::vector<Vote>(genesis_.quorum())};
  const std::string message = VoteMessage(vote.header, term);
  for (std::size_t i = 0; i < certificate.votes.size(); ++i) {
    const NodeId validator = Genesis::Validator(i);
    certificate.votes[i] = {validator,
                            validator == kSelf ? vote.signature : validators_[i].Sign(message)};
  }
  return certificate;
}

void Network::Announce(const std::optional<Certificate>& certificate) {
  const std::lock_guard lock(bulletin_mutex_);
  if (!bulletin_) return;
  ++bulletin_->serial;
  if (certificate)
    bulletin_->certified = std::max(bulletin_->certified, certificate->header.version);
  // The others commit at once, so a version shows as soon as the replica's own marker is durable.
  bulletin_->acknowledged = bulletin_->certified;
  wire::Bulletin bulletin = *bulletin_;
  bulletin.certificate = certificate;
  replica_->OnMessage(bulletin.stub, wire::SignBulletin(bulletin, stub_key_));
}

}  // namespace tallyfold::bench
