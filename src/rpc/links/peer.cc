#include "rpc/links/peer.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/check.h"
#include "base/coding.h"
#include "protocol/wire.h"

namespace tallyfold::links {
namespace {

using namespace std::chrono_literals;
using Kind = RecordHeader::Kind;

// A peer that refuses connections, or accepts and then closes them, must not make this node spin.
constexpr Duration kLeastDialGap = 250ms;
constexpr std::size_t kMostLinks = 4;
// Above what that many links can have.
constexpr std::size_t kMostAcceptedStrands = 160;
constexpr std::uint32_t kMostIncomingCalls = 64;
// A request only names what it asks for.
constexpr std::size_t kMaxRequestBytes = 64 << 10;
// A reply must bring this much within each timeout, so that a trickle cannot hold a call for ever.
constexpr std::size_t kLeastProgressBytes = 256 << 10;
// A reply crawls if it would need more than this many further timeouts.
constexpr std::size_t kMostTimeoutsToGo = 8;
constexpr int kMostCrawlersGivenUp = 2;
// Two replies with one version differ by no more than their proofs and certificates.
constexpr std::size_t kReplySlackBytes = 1 << 20;
// The clock may be set meanwhile.
constexpr auto kLongestBetweenDateChecks = 60s;

static_assert(wire::kMostPackedBytes <= kLargeMessageBytes);

Status Stopping() { return Error(Code::kUnavailable, "this node is stopping"); }
Status Unlisted() { return Error(Code::kUnavailable, "one end does not list the other"); }

// A failure travels as its code (1 byte) and its message.
std::string EncodeFailure(const Status& failure) {
  return static_cast<char>(failure.code()) + failure.message();
}

Status DecodeFailure(std::string_view bytes) {
  Reader reader(bytes);
  const auto code = static_cast<Code>(reader.ReadByte());
  // That the peer is stopping is no reason for this node to.
  const bool means_absence = code == Code::kOk || code == Code::kCancelled;
  return {means_absence ? Code::kUnavailable : code, std::string(reader.rest())};
}

// Strands that share a narrow path drift apart, so most of what comes may come early.
std::size_t BytesBetween(const PartialReply& before, const PartialReply& now) {
  const std::size_t gained = before.missing_bytes + now.early_bytes;
  return gained - std::min(gained, now.missing_bytes + before.early_bytes);
}

}  // namespace

void PeerContext::NoteDeparture(const std::shared_ptr<const std::string>& message) const {
  if (links.memory != nullptr && message->size() > kLargeMessageBytes) {
    links.memory->NoteDeparture(message);
  }
}

// Owns an accepted strand until it has said which link it belongs to.
class Peer::Greeter final : public Strand::Owner {
 public:
  explicit Greeter(Peer& peer) : peer_(peer) {}

  Status OnSecured(Strand& /*strand*/) override { return {}; }
  Status OnFrame(Strand& strand, FrameKind kind, std::string_view body) override {
    if (kind != FrameKind::kHello) return Error(Code::kCorrupt, "a greeting must come first");
    TF_ASSIGN(const Hello hello, Hello::Decode(body));
    return peer_.Greet(strand, hello);
  }

 private:
  Peer& peer_;
};

Peer::Peer(PeerContext& context, NodeId id, Endpoint endpoint)
    : context_(context),
      loop_(context.links.loop),
      id_(id),
      endpoint_(std::move(endpoint)),
      accepted_(kMostAcceptedStrands),
      incoming_calls_("calls from this member", kMostIncomingCalls) {}

void Peer::Update(Endpoint endpoint) {
  const Endpoint old = std::exchange(endpoint_, std::move(endpoint));
  if (old.certificate == endpoint_.certificate && old.welcome == endpoint_.welcome) return;
  untried_.clear();
  CloseLinks(Unlisted());
}

void Peer::Adopt(Socket socket) {
  if (disconnected_ || endpoint_.welcome == Welcome::kGone) return;
  // The door may have gone by the list before this one.
  if (socket.certificate().pem != endpoint_.certificate) return;
  accepted_.Admit(
      std::make_shared<Strand>(loop_, std::move(socket), std::make_shared<Greeter>(*this)));
}

Status Peer::Greet(Strand& strand, const Hello& hello) {
  if (hello.lane == Lane::kVotes) {
    return std::make_shared<Link>(context_.links, *this, hello.link_id)->Join(strand, hello.lane);
  }
  const auto link = std::ranges::find(links_, hello.link_id, &Link::id);
  if (link == links_.end()) return Error(Code::kUnavailable, "the strand's link has ended");
  return (*link)->Join(strand, hello.lane);
}

Status Peer::Recognize(const Socket& socket) const {
  if (endpoint_.welcome != Welcome::kListed) return Unlisted();
  const ShownCertificate certificate = socket.certificate();
  if (certificate.pem != endpoint_.certificate) {
    return Error(Code::kDenied, "another certificate answers there");
  }
  TF_TRY(certificate.validity.Check());
  if (socket.protocol() == kProtocol) return {};
  return Error(Code::kDenied, "{}", kOtherRelease);
}

Backlog::Message Peer::Admit(Backlog::Message message) {
  if (message->size() <= Backlog::kSmallBytes) return message;
  // No link that a quorum needs counts as slow, or the slower ones could keep it out for good.
  Duration usual{};
  if (endpoint_.validates) {
    usual = context_.backlog.NoteWait(
        id_, links_.empty() ? Duration::max() : links_.back()->LastLargeWait());
  }
  const bool is_behind =
      std::ranges::any_of(links_, [&](const auto& link) { return link->IsBehind(usual); });
  return context_.backlog.Admit(
      std::move(message),
      {.is_behind = is_behind, .can_wait = !endpoint_.validates && !endpoint_.is_stub});
}

void Peer::Send(Lane lane, std::shared_ptr<const std::string> message) {
  const std::size_t queued = links_.empty() ? waiting_bytes_ : links_.back()->queued_bytes(lane);
  if (lane != Lane::kVotes) message = Admit(std::move(message));
  if (message == nullptr || queued >= context_.queue_bytes || disconnected_) {
    ++traffic_.dropped_messages;
    return;
  }
  const bool is_packed = wire::IsDense(*message);
  Route(lane, {.body = std::move(message), .queued = loop_.Now(), .is_packed = is_packed});
}

std::future<Result<std::string>> Peer::Call(std::uint64_t id,
                                            std::shared_ptr<const std::string> request,
                                            Duration timeout) {
  std::future<Result<std::string>> answer = calls_[id].answer.get_future();
  if (disconnected_) {
    EndCall(id, Stopping());
    return answer;
  }
  const auto timeout_ms = static_cast<std::uint32_t>(
      std::clamp<std::int64_t>(timeout / 1ms, 1, std::numeric_limits<std::uint32_t>::max()));
  const Time now = loop_.Now();
  Route(Lane::kCalls, {{Kind::kRequest, id, timeout_ms}, std::move(request), now, now + timeout});
  return answer;
}

void Peer::OnTimeout(std::uint64_t id, Duration timeout) {
  const auto found = calls_.find(id);
  if (found == calls_.end()) return;
  PendingCall& call = found->second;
  const std::optional<PartialReply> now =
      call.link == nullptr ? std::nullopt : call.link->ArrivingReply();
  const std::optional<PartialReply> before = std::exchange(call.seen, now);
  if (now && now->heard + timeout > loop_.Now()) {
    const bool is_new = !before || (now->call_id == id && before->call_id != id);
    if (is_new) return;
    if (now->call_id == before->call_id) {
      const std::size_t progress = BytesBetween(*before, *now);
      if (progress >= kLeastProgressBytes) {
        if (now->call_id == id && now->missing_bytes > kMostTimeoutsToGo * progress) {
          OnCrawl(*call.link, now->missing_bytes);
        }
        return;
      }
    }
  }
  const Status late = Error(Code::kUnavailable, "no answer in time");
  // A large reply would go on filling memory after its call had given the room back.
  const Link* const filling = call.room ? call.link : nullptr;
  EndCall(id, late);
  CloseIfOpen(filling, late);
}

void Peer::CloseIfOpen(const Link* link, const Status& reason) {
  const auto open =
      std::ranges::find_if(links_, [&](const auto& one) { return one.get() == link; });
  if (open != links_.end()) (*open)->Close(reason);
}

void Peer::Shed(bool arrivals_too) {
  const Status reason = Error(Code::kUnavailable, "a slow link held memory that was needed");
  if (waiting_bytes_ > kLargeMessageBytes) GiveUpWaiting(reason);
  for (const std::shared_ptr<Link>& link : std::vector(links_)) {
    const bool brings_reply = std::ranges::any_of(calls_, [&](const auto& entry) {
      return entry.second.counted && entry.second.link == link.get();
    });
    if (brings_reply || link->HoldsLargeMessage(arrivals_too)) link->Close(reason);
  }
}

bool Peer::IsArriving() const {
  return std::ranges::any_of(links_, [](const auto& link) { return link->IsArriving(); });
}

void Peer::OnCrawl(const Link& link, std::size_t missing_bytes) {
  auto& crawlers = context_.crawlers;
  if (crawlers.count >= kMostCrawlersGivenUp) return;
  ++crawlers.count;
  crawlers.missing_bytes = std::max(crawlers.missing_bytes, missing_bytes);
  // Only the link's end stops the reply, which would take room from the next peer's.
  CloseIfOpen(&link, Error(Code::kUnavailable, "a reply came too slowly"));
}

void Peer::EndCall(std::uint64_t id, Result<std::string> result) {
  if (auto call = calls_.extract(id)) call.mapped().answer.set_value(std::move(result));
}

void Peer::EndCallsOn(const Link* link, const Status& reason) {
  for (auto next = calls_.begin(); next != calls_.end();) {
    const auto& [id, call] = *next++;
    if (call.link == link) EndCall(id, Status(Code::kUnavailable, reason.message()));
  }
}

void Peer::Route(Lane lane, OutgoingRecord record) {
  if (links_.empty()) {
    waiting_bytes_ += record.cost();
    waiting_.emplace_back(lane, std::move(record));
    return endpoint_.welcome == Welcome::kListed ? DialSoon() : GiveUpWaiting(Unlisted());
  }
  if (record.header.kind == Kind::kRequest) {
    const auto call = calls_.find(record.header.call_id);
    if (call == calls_.end()) return;
    call->second.link = links_.back().get();
  }
  traffic_.sent_bytes += record.body->size();
  links_.back()->Send(lane, std::move(record));
}

bool Peer::Wants(const RecordHeader& header, std::size_t bytes) {
  if (header.kind == Kind::kMessage) return bytes <= endpoint_.max_message_bytes;
  if (header.kind == Kind::kRequest) return bytes <= kMaxRequestBytes;
  const auto call = calls_.find(header.call_id);
  if (call == calls_.end() || std::exchange(call->second.answering, true)) return false;
  const Status admitted = AdmitReply(call->second, bytes);
  if (!admitted.ok()) EndCall(header.call_id, admitted);
  return admitted.ok();
}

bool Peer::IsVouchedFor(std::size_t reply_bytes) {
  std::map<NodeId, std::size_t>& offers = context_.largest_offers;
  if (offers.contains(id_)) offers[id_] = std::max(offers[id_], reply_bytes);
  const auto as_large = [&](const auto& offer) {
    return offer.second + kReplySlackBytes >= reply_bytes;
  };
  return std::cmp_greater(3 * std::ranges::count_if(offers, as_large), offers.size());
}

Status Peer::AdmitReply(PendingCall& call, std::size_t bytes) {
  if (bytes <= kLargeMessageBytes) return {};
  if (bytes > context_.max_reply_bytes && !IsVouchedFor(bytes)) {
    return Error(Code::kUnavailable, "its reply of {} bytes is too large for this node's memory",
                 bytes);
  }
  if (context_.receiver != nullptr && !context_.receiver->HasRoomForLargeMessage()) {
    return Error(Code::kOverloaded, "no room for the reply now");
  }
  TF_TRY(call.room.emplace(context_.replies).Take(bytes));
  if (context_.links.memory == nullptr) return {};
  call.counted = context_.links.memory->AdmitReply(bytes);
  return call.counted ? Status()
                      : Error(Code::kOverloaded, "a read holds the memory for the reply");
}

bool Peer::HasRoomForLargeMessage() const {
  return context_.receiver != nullptr && context_.receiver->HasRoomForLargeMessage();
}

void Peer::OnRecord(Link& link, const RecordHeader& header, std::string body) {
  traffic_.received_bytes += body.size();
  switch (header.kind) {
    case Kind::kMessage:
      if (context_.receiver == nullptr) return;
      return context_.receiver->OnMessage(id_,
                                          std::make_shared<const std::string>(std::move(body)));
    case Kind::kRequest:
      return Answer(link, header, std::move(body));
    case Kind::kReply:
      if (body.size() >= context_.crawlers.missing_bytes) context_.crawlers = {};
      return EndCall(header.call_id, std::move(body));
    case Kind::kFailure:
      return EndCall(header.call_id, DecodeFailure(body));
  }
}

void Peer::Answer(Link& link, const RecordHeader& header, std::string request) {
  // A call counts until its reply has left, so a peer that takes no replies cannot pile them up.
  struct Served {
    Turnstile::Pass pass;
    std::string bytes;
  };
  const auto served = std::make_shared<Served>(Served{Turnstile::Pass(incoming_calls_), {}});
  const auto reply = [this, served, id = header.call_id, link = link.weak_from_this(),
                      expiry = loop_.Now() + header.timeout_ms * 1ms](Result<std::string> result) {
    const Kind kind = result.ok() ? Kind::kReply : Kind::kFailure;
    served->bytes = result.ok() ? *std::move(result) : EncodeFailure(result.status());
    context_.NoteDeparture({served, &served->bytes});
    loop_.Post([this, served, id, link, expiry, kind] {
      const std::shared_ptr<Link> open = link.lock();
      if (!open) return;
      OutgoingRecord record{{kind, id}, Admit({served, &served->bytes}), loop_.Now(), expiry};
      if (record.body == nullptr) {
        served->bytes =
            EncodeFailure(Error(Code::kOverloaded, "slow links hold the memory for the reply"));
        record.header.kind = Kind::kFailure;
        record.body = {served, &served->bytes};
      }
      traffic_.sent_bytes += served->bytes.size();
      open->Send(Lane::kCalls, std::move(record));
    });
  };
  Receiver* const receiver = context_.receiver;
  Status started = served->pass.Take(1);
  if (!started.ok() && link.queued_bytes(Lane::kCalls) >= context_.queue_bytes) return;
  if (receiver == nullptr) started = Error(Code::kNotReady, "this node is starting");
  if (endpoint_.welcome != Welcome::kListed) started = Unlisted();
  if (started.ok()) {
    started = context_.threads->Run([this, receiver, reply, request = std::move(request)] {
      reply(receiver->OnCall(id_, request));
    });
  }
  if (!started.ok()) reply(started);
}

void Peer::DialSoon() {
  if (std::exchange(dialling_, true)) return;
  loop_.After(next_dial_ - std::min(next_dial_, loop_.Now()), [this] {
    next_dial_ = loop_.Now() + kLeastDialGap;
    if (disconnected_ || !links_.empty()) return DialNext({});
    const Status started = context_.threads->Run([this, address = endpoint_.address] {
      loop_.Post([this, addresses = Resolve(address)] {
        if (addresses.ok()) untried_.assign(addresses->rbegin(), addresses->rend());
        DialNext(addresses.status());
      });
    });
    if (!started.ok()) DialNext(started);
  });
}

void Peer::DialNext(const Status& last_failure) {
  if (disconnected_ || !links_.empty() || untried_.empty()) {
    dialling_ = false;
    untried_.clear();
    if (disconnected_ || !links_.empty()) return;
    const Status failure = last_failure.During(
        fmt::format("cannot reach {} at {}", endpoint_.name, endpoint_.address));
    if (std::exchange(traffic_.problem, last_failure.message()) != last_failure.message()) {
      context_.runtime.Log(Severity::kWarning, failure.message());
    }
    return GiveUpWaiting(failure);
  }
  const auto link = std::make_shared<Link>(context_.links, *this, context_.runtime.Random());
  const SocketAddress address = untried_.back();
  untried_.pop_back();
  attempt_ = link;
  link->Dial(address);
}

// Old messages would only delay a peer that comes back.
void Peer::GiveUpWaiting(const Status& reason) {
  traffic_.dropped_messages += std::exchange(waiting_, {}).size();
  waiting_bytes_ = 0;
  EndCallsOn(nullptr, reason);
}

void Peer::OnOpen(const std::shared_ptr<Link>& link) {
  links_.push_back(link);
  traffic_.problem.clear();
  if (link == attempt_) {
    attempt_.reset();
    DialNext({});
  }
  if (links_.size() > kMostLinks) {
    links_.front()->Close(Error(Code::kUnavailable, "newer links have taken this one's place"));
  }
  waiting_bytes_ = 0;
  for (auto& [lane, record] : std::exchange(waiting_, {})) Route(lane, std::move(record));
  if (!std::exchange(watches_dates_, true)) loop_.Post([this] { WatchDates(); });
}

// A link ends when the certificate that opened it does.
void Peer::WatchDates() {
  const Result<Validity> validity = ValidityOf(endpoint_.certificate);
  const Status dates = validity.ok() ? validity->Check() : validity.status();
  while (!dates.ok() && !links_.empty()) links_.back()->Close(dates);
  watches_dates_ = !links_.empty();
  if (!watches_dates_) return;
  const auto now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  loop_.After(std::clamp(validity->until - now, 1s, kLongestBetweenDateChecks),
              [this] { WatchDates(); });
}

void Peer::OnClosed(Link& link, const Status& reason) {
  if (&link == attempt_.get()) {
    attempt_.reset();
    return DialNext(reason);
  }
  std::erase_if(links_, [&](const auto& one) { return one.get() == &link; });
  EndCallsOn(&link, reason.During("the link ended"));
}

void Peer::Disconnect() {
  disconnected_ = true;
  CloseLinks(Stopping());
}

void Peer::CloseLinks(const Status& reason) {
  if (attempt_) attempt_->Close(reason);
  while (!links_.empty()) links_.back()->Close(reason);
  accepted_.CloseAll();
  GiveUpWaiting(reason);
}

void Peer::OnSent(std::size_t wire_bytes) {
  if (const std::int64_t now = loop_.Now().time_since_epoch() / 1s; now != second_) {
    traffic_.wire_bytes_per_second = now == second_ + 1 ? wire_bytes_in_second_ : 0;
    wire_bytes_in_second_ = 0;
    second_ = now;
  }
  wire_bytes_in_second_ += wire_bytes;
}

PeerTraffic Peer::Traffic() {
  OnSent(0);
  PeerTraffic traffic = traffic_;
  if (!links_.empty()) traffic.link = links_.back()->Measure();
  return traffic;
}

}  // namespace tallyfold::links
