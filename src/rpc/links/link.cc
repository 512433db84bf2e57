#include "rpc/links/link.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/check.h"
#include "base/coding.h"
#include "base/text.h"

namespace tallyfold::links {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMostStrands = 16;
// On a shorter path one connection keeps up, and compressing would be the slower part.
constexpr Duration kFarRoundTrip = 4ms;
// The least round trip takes minutes to show that a path has become longer. The smoothed one shows
// it at once, but reaches several milliseconds on any busy machine.
constexpr Duration kSlowRoundTrip = 30ms;
constexpr Duration kReviewInterval = 50ms;
constexpr Duration kLongestHandshake = 30s;
// How long a large message keeps its room while nothing more of it comes.
constexpr Duration kLongestPause = 2s;
// How long all of a lane's strands may keep their windows shut, and how often that is looked at.
constexpr Duration kLongestRefusal = 10s;
constexpr Duration kPathTick = 500ms;
// How long a lane is left unread while its large message waits for room. The sender bears that.
constexpr Duration kLongestUnread = kLongestRefusal - 2s;
// An answer is due within one tick. The wait for it outlasts a lane that is left unread.
constexpr Duration kSilenceTick = 1s;
// Both waits are longer by this many round trips, in which TCP sends a packet three more times.
constexpr int kRoundTripsToResend = 16;
// A lane is widened only while each strand carries a piece within this time, and not on a few
// packets.
constexpr Duration kLongestPiece = 500ms;
constexpr double kLeastPiecesTimed = 0.4;
// A strand that can send no more must leave the next piece to the others.
constexpr int kMostUnsentBytes = 8 << 10;
// Beyond this, strands that are ahead wait in their sockets for the one that is behind.
constexpr std::size_t kMostHeldBytes = 2 << 20;

bool Holds(const std::vector<std::shared_ptr<Strand>>& strands, const Strand& strand) {
  return std::ranges::any_of(strands, [&](const auto& one) { return one.get() == &strand; });
}

bool Remove(std::vector<std::shared_ptr<Strand>>& strands, const Strand& strand) {
  return std::erase_if(strands, [&](const auto& one) { return one.get() == &strand; }) > 0;
}

bool Changes(std::uint64_t& count, std::uint64_t value) {
  return std::exchange(count, value) != value;
}

// Their counts together, and the longest of their round trips.
SocketFacts MeasureAll(const std::vector<std::shared_ptr<Strand>>& strands) {
  SocketFacts all;
  for (const auto& strand : strands) {
    const SocketFacts one = strand->socket().Measure();
    all.round_trip = std::max(all.round_trip, one.round_trip);
    all.unacknowledged_bytes += one.unacknowledged_bytes;
    all.acknowledged_bytes += one.acknowledged_bytes;
    all.awaits_acknowledgement |= one.awaits_acknowledgement;
    all.received_packets += one.received_packets;
    all.received_data_packets += one.received_data_packets;
  }
  return all;
}

// A quiet connection's smoothed round trip includes up to 40 ms for which the other end holds its
// acknowledgements back. Only an excess beyond that says something of the path.
Duration RoundTripToShow(const SocketFacts& path) {
  return path.round_trip > path.least_round_trip + 40ms
             ? path.round_trip
             : std::min(path.round_trip, path.least_round_trip);
}

// Beyond one packet in 250, a window that shrinks with each loss no longer holds a message.
bool LosesMuch(const SocketFacts& path) {
  return path.resent_packets > 2 + path.sent_packets / 250;
}

Lane ReadLane(Reader& reader) {
  const auto lane = static_cast<Lane>(reader.ReadByte());
  if (lane > Lane::kCalls) reader.Fail();
  return lane;
}

}  // namespace

Result<Hello> Hello::Decode(std::string_view body) {
  Reader reader(body);
  const Hello hello{reader.ReadFixed64(), ReadLane(reader)};
  TF_TRY(reader.Finish("a link's greeting"));
  return hello;
}

Link::Link(Shared& shared, Peer& peer, std::uint64_t id)
    : shared_(shared), peer_(peer), id_(id), lanes_{{{NewReader()}, {NewReader()}, {NewReader()}}} {
  lanes_[Index(Lane::kVotes)].wanted_strands = 1;
  lanes_[Index(Lane::kCalls)].wants_bbr = true;
}

LaneReader Link::NewReader() const {
  return LaneReader(shared_.max_record_bytes, shared_.arriving,
                    std::bind_front(&Peer::Wants, &peer_));
}

void Link::Dial(const SocketAddress& address) {
  address_ = address;
  if (const Status status = DialStrands(Lane::kVotes); !status.ok()) Close(status);
}

Status Link::DialStrands(Lane lane) {
  LaneState& state = lanes_[Index(lane)];
  while (state.strands.size() + state.joining.size() < state.wanted_strands) {
    TF_ASSIGN(Socket socket, Socket::Dial(*address_, shared_.tls));
    const auto strand =
        std::make_shared<Strand>(shared_.loop, std::move(socket), shared_from_this());
    if (lane == Lane::kVotes) strand->HurryHandshake();
    state.joining.push_back(strand);
    strand->Start();
    shared_.loop.After(kLongestHandshake,
                       [link = weak_from_this(), lane, late = std::weak_ptr(strand)] {
                         const std::shared_ptr<Link> self = link.lock();
                         const std::shared_ptr<Strand> strand = late.lock();
                         if (self && strand && Holds(self->lanes_[Index(lane)].joining, *strand)) {
                           strand->Close(Error(Code::kUnavailable, "the handshake took too long"));
                         }
                       });
  }
  return {};
}

Status Link::OnSecured(Strand& strand) {
  TF_TRY(peer_.Recognize(strand.socket()));
  std::string hello;
  PutFixed64(hello, id_);
  PutByte(hello, static_cast<std::uint8_t>(LaneOf(strand)));
  strand.Send(FrameKind::kHello, hello);
  return {};
}

Status Link::Join(Strand& strand, Lane lane) {
  if (address_ || lanes_[Index(lane)].strands.size() >= (lane == Lane::kVotes ? 1 : kMostStrands)) {
    return Error(Code::kCorrupt, "the lane has all its strands");
  }
  strand.PassTo(shared_from_this());
  strand.Send(FrameKind::kWelcome, {});
  Enlist(strand, lane);
  return {};
}

void Link::Enlist(Strand& strand, Lane lane) {
  // Asked any earlier, the choice would give way to one that the route makes.
  Tune(strand, lane);
  LaneState& state = lanes_[Index(lane)];
  state.strands.push_back(std::static_pointer_cast<Strand>(strand.shared_from_this()));
  state.wanted_strands = std::max(state.wanted_strands, state.strands.size());
  strand.Flush();
  if (lane == Lane::kVotes) peer_.OnOpen(shared_from_this());
}

void Link::TakeUpBbr(Lane lane) {
  LaneState& state = lanes_[Index(lane)];
  if (std::exchange(state.wants_bbr, true)) return;
  for (const auto& strand : state.strands) Tune(*strand, lane);
}

void Link::Tune(Strand& strand, Lane lane) {
  const bool has_bbr = lanes_[Index(lane)].wants_bbr && strand.socket().AskForBbr();
  has_bbr_ = has_bbr_ || has_bbr;
  if (lane != Lane::kVotes) strand.socket().LimitUnsent(has_bbr ? 0 : kMostUnsentBytes);
}

Lane Link::LaneOf(const Strand& strand) const {
  const auto* const state = std::ranges::find_if(lanes_, [&](const LaneState& one) {
    return Holds(one.strands, strand) || Holds(one.joining, strand);
  });
  TF_CHECK(state != lanes_.end());
  return static_cast<Lane>(state - lanes_.begin());
}

Status Link::OnFrame(Strand& strand, FrameKind kind, std::string_view body) {
  const Lane lane = LaneOf(strand);
  LaneState& state = lanes_[Index(lane)];
  if (Holds(state.joining, strand)) {
    if (kind != FrameKind::kWelcome) {
      return Error(Code::kDenied, "{}: {}", kRefused, Escape(body.substr(0, 200)));
    }
    Remove(state.joining, strand);
    Enlist(strand, lane);
    return {};
  }
  if (kind == FrameKind::kPiece) return OnPiece(strand, state, body);
  if (kind == FrameKind::kTally) return OnTally(body);
  if (kind == FrameKind::kWiden && address_) return OnWiden(body);
  return Error(Code::kCorrupt, "a frame is of an unexpected kind");
}

// Each strand brings its own pieces in order. So one that has brought an early piece does not hold
// the piece that is missing, and can safely be left unread until that piece has had its turn.
Status Link::OnPiece(Strand& strand, LaneState& state, std::string_view piece) {
  const auto deliver = [this, &state](const RecordHeader& header, std::string body) {
    peer_.OnRecord(*this, header, std::move(body));
    state.arrival.reset();
  };
  TF_ASSIGN(const bool in_order, state.reader.Add(piece, shared_.codec, deliver));
  if (IsEmptyPiece(piece) && &state == &lanes_[Index(Lane::kVotes)] && in_order) return {};
  owes_answer_ = true;
  WatchSilence();
  WatchPath();
  state.heard = shared_.loop.Now();
  CountArrival(state);
  WatchArrival(state);
  const LaneReader& reader = state.reader;
  state.last_numbers[&strand] = reader.last_number();
  if (in_order) {
    const bool has_room = reader.held_bytes() <= kMostHeldBytes;
    while (!state.unread_since && !state.paused.empty() &&
           (has_room || state.paused.begin()->first < reader.next_number())) {
      state.paused.extract(state.paused.begin()).mapped()->SetReading(true);
    }
  } else if (reader.held_bytes() > 8 * kMostHeldBytes) {
    return Error(Code::kUnavailable, "one connection has fallen too far behind the others");
  } else if (reader.held_bytes() > kMostHeldBytes) {
    strand.SetReading(false);
    std::erase_if(state.paused, [&](const auto& entry) { return entry.second.get() == &strand; });
    state.paused[reader.last_number()] =
        std::static_pointer_cast<Strand>(strand.shared_from_this());
  }
  return {};
}

// A large message that finds no room waits in its sender's queue, which is far cheaper than having
// it sent again. One that loses its room halfway holds too much to wait.
void Link::CountArrival(LaneState& state) {
  LaneReader& reader = state.reader;
  const Time now = shared_.loop.Now();
  if (reader.holds_room() && !peer_.HasRoomForLargeMessage()) {
    if (state.arrival) reader.GiveUpRoom();
  } else if (reader.holds_room() && !state.arrival) {
    state.arrival = shared_.memory != nullptr ? shared_.memory->AdmitArrival(reader.missing_bytes())
                                              : std::make_shared<bool>();
  }
  if (state.unread_since && now > *state.unread_since + kLongestUnread) reader.GiveUpRoom();
  if (!reader.holds_room()) state.arrival.reset();

  const bool waits = reader.holds_room() && !state.arrival;
  if (waits == state.unread_since.has_value()) return;
  state.unread_since = waits ? std::optional(now) : std::nullopt;
  state.paused.clear();
  for (const auto& strand : state.strands) strand->SetReading(!waits);
  if (waits) LookForRoomSoon(state);
}

void Link::LookForRoomSoon(LaneState& state) {
  shared_.loop.After(kReviewInterval, [link = weak_from_this(), &state] {
    const std::shared_ptr<Link> self = link.lock();
    if (!self || self->closed_ || !state.unread_since) return;
    state.heard = self->shared_.loop.Now();
    self->CountArrival(state);
    if (state.unread_since) self->LookForRoomSoon(state);
  });
}

// A sender that freezes, or whose machine dies, leaves its link open. Its half of a message must
// not keep everyone else's out.
void Link::WatchArrival(LaneState& state) {
  if (!state.reader.holds_room() || state.watched) return;
  const Duration left = PauseEnds(state) - shared_.loop.Now();
  if (left <= Duration{}) {
    state.arrival.reset();
    return state.reader.GiveUpRoom();
  }
  state.watched = true;
  shared_.loop.After(left, [link = weak_from_this(), &state] {
    if (const std::shared_ptr<Link> self = link.lock()) {
      state.watched = false;
      self->WatchArrival(state);
    }
  });
}

Time Link::PauseEnds(const LaneState& state) const {
  return std::max(state.heard, sender_heard_) + kLongestPause;
}

Duration Link::Patience() const { return kLongestRefusal + kRoundTripsToResend * round_trip_; }

void Link::WatchPath() {
  if (std::exchange(watches_path_, true)) return;
  shared_.loop.After(kPathTick, [link = weak_from_this()] {
    const std::shared_ptr<Link> self = link.lock();
    if (self && !self->closed_) self->OnPathTick();
  });
}

void Link::OnPathTick() {
  watches_path_ = false;
  const Time now = shared_.loop.Now();
  std::uint64_t packets = 0;
  Duration round_trip{};
  bool awaits = false;
  for (LaneState& state : lanes_) {
    const SocketFacts lane = MeasureAll(state.strands);
    packets += lane.received_packets;
    awaits = awaits || lane.awaits_acknowledgement;
    round_trip = std::max(round_trip, lane.round_trip);
    if (Changes(state.received_packets, lane.received_data_packets)) sender_heard_ = now;
    if (lane.unacknowledged_bytes > 0 || state.reader.partial()) WatchPath();

    if (lane.unacknowledged_bytes == 0) state.taken_at.reset();
    if (!state.taken_at) continue;
    if (Changes(state.taken_bytes, lane.acknowledged_bytes)) state.taken_at = now;
    if (now >= *state.taken_at + Patience()) {
      return Close(Error(Code::kUnavailable, "the other end takes nothing"));
    }
  }
  round_trip_ = round_trip;
  unanswered_ticks_ = Changes(received_packets_, packets) || !awaits ? 0 : unanswered_ticks_ + 1;
  if (unanswered_ticks_ >= (kLongestUnanswered + 2 * round_trip_) / kPathTick) {
    Close(Error(Code::kUnavailable, "nothing that it sends is acknowledged"));
  }
}

void Link::OnHeard(Strand& strand) {
  const Lane lane = LaneOf(strand);
  // Answers come on that lane, and the others may pass while it is silenced.
  if (lane == Lane::kVotes) return silent_ticks_.reset();
  LaneState& state = lanes_[Index(lane)];
  const auto last = state.last_numbers.find(&strand);
  if (last == state.last_numbers.end() || last->second < state.reader.next_number()) {
    state.overdue_ticks = 0;
  }
  owes_answer_ = true;
  WatchSilence();
}

void Link::WatchSilence() {
  if (std::exchange(watches_silence_, true)) return;
  shared_.loop.After(kSilenceTick, [link = weak_from_this()] {
    const std::shared_ptr<Link> self = link.lock();
    if (self && !self->closed_) self->OnSilenceTick();
  });
}

void Link::OnSilenceTick() {
  watches_silence_ = false;
  const auto most_ticks = Patience() / kSilenceTick;
  if (silent_ticks_ && ++*silent_ticks_ > most_ticks) {
    return Close(Error(Code::kUnavailable, "the other end has fallen silent"));
  }
  if (silent_ticks_) WatchSilence();
  for (LaneState& state : lanes_) {
    if (state.due_pieces <= state.reader.next_number()) continue;
    state.overdue_ticks = state.unread_since ? 0 : state.overdue_ticks + 1;
    if (state.overdue_ticks >= most_ticks) {
      return Close(Error(Code::kUnavailable, "one of its connections has fallen silent"));
    }
    WatchSilence();
  }
  TellPieces();
  LaneState& votes = lanes_[Index(Lane::kVotes)];
  if (!std::exchange(owes_answer_, false) || votes.strands.empty()) return;
  const std::shared_ptr<Strand> strand = votes.strands.front();
  strand->Send(FrameKind::kPiece, votes.writer.EmptyPiece());
}

void Link::TellPieces() {
  std::string tally;
  bool is_news = false;
  for (const Lane lane : {Lane::kBlocks, Lane::kCalls}) {
    LaneState& state = lanes_[Index(lane)];
    is_news |= Changes(state.told_pieces, state.writer.pieces());
    is_news |= Changes(state.told_arrivals, state.reader.arrivals());
    PutVarint(tally, state.told_pieces);
    PutVarint(tally, state.told_arrivals);
  }
  const LaneState& votes = lanes_[Index(Lane::kVotes)];
  if (!is_news || votes.strands.empty()) return;
  const std::shared_ptr<Strand> strand = votes.strands.front();
  strand->Send(FrameKind::kTally, tally);
}

Status Link::OnTally(std::string_view body) {
  Reader reader(body);
  for (const Lane lane : {Lane::kBlocks, Lane::kCalls}) {
    LaneState& state = lanes_[Index(lane)];
    state.due_pieces = reader.ReadVarint();
    const std::uint64_t arrived =
        std::clamp(reader.ReadVarint(), state.arrived_pieces, state.writer.pieces());
    if (Changes(state.arrived_pieces, arrived) && state.taken_at)
      state.taken_at = shared_.loop.Now();
  }
  WatchSilence();
  return reader.Finish("a tally of pieces");
}

Status Link::OnWiden(std::string_view body) {
  Reader reader(body);
  const Lane lane = ReadLane(reader);
  const std::size_t strands = reader.ReadByte();
  TF_TRY(reader.Finish("a request for strands"));
  Widen(lane, strands);
  return {};
}

void Link::Send(Lane lane, OutgoingRecord record) {
  if (closed_) return;
  LaneState& state = lanes_[Index(lane)];
  state.writer.Add(std::move(record));
  Widen(lane, 1);
  ++state.turn;
  for (std::size_t index = 0; index < state.strands.size(); ++index) {
    state.strands[(state.turn + index) % state.strands.size()]->Flush();
  }
}

bool Link::Produce(Strand& strand, std::string& output) {
  const Lane lane = LaneOf(strand);
  LaneState& state = lanes_[Index(lane)];
  if (state.writer.empty() || Holds(state.joining, strand)) return false;
  const bool compress = lane != Lane::kVotes && IsFar(state);
  const std::string piece =
      state.writer.NextPiece(shared_.loop.Now(), compress ? &shared_.codec : nullptr);
  if (!piece.empty()) {
    PutFrame(output, FrameKind::kPiece, piece);
    if (lane == Lane::kVotes) owes_answer_ = false;
    silent_ticks_ = silent_ticks_.value_or(0);
    WatchSilence();
  }
  peer_.OnSent(piece.size());
  if (compress) ReviewSoon();
  if (lane != Lane::kVotes && !state.taken_at) state.taken_at = shared_.loop.Now();
  WatchPath();
  return !state.writer.empty();
}

bool Link::IsFar(LaneState& state) {
  if (const Time now = shared_.loop.Now(); now > state.measured + kReviewInterval) {
    state.path = state.strands.front()->socket().Measure();
    state.measured = now;
  }
  return state.path.least_round_trip >= kFarRoundTrip || state.path.round_trip >= kSlowRoundTrip;
}

// On a thin path more strands would only take turns, lose each other's packets and delay the votes.
bool Link::CarriesEnoughToWiden(LaneState& state) {
  const std::pair now(shared_.loop.Now(), MeasureAll(state.strands).acknowledged_bytes);
  const auto [since, bytes_before] = state.backed_up.value_or(now);
  const std::chrono::duration<double> taken = now.first - since;
  const double pieces_each = static_cast<double>(now.second - bytes_before) /
                             static_cast<double>(kMaxPieceBytes * state.strands.size());
  const bool is_enough = pieces_each > std::max(taken / kLongestPiece, kLeastPiecesTimed);
  if (!state.backed_up || is_enough || taken > 2 * kLongestPiece) state.backed_up = now;
  return is_enough;
}

void Link::Widen(Lane lane, std::size_t strands) {
  LaneState& state = lanes_[Index(lane)];
  strands = std::min(strands, kMostStrands);
  if (lane == Lane::kVotes || strands <= state.wanted_strands) return;
  state.wanted_strands = strands;
  if (address_) {
    if (!DialStrands(lane).ok()) ReviewSoon();
    return;
  }
  std::string request;
  PutByte(request, static_cast<std::uint8_t>(lane));
  PutByte(request, static_cast<std::uint8_t>(strands));
  lanes_[Index(Lane::kVotes)].strands.front()->Send(FrameKind::kWiden, request);
}

void Link::ReviewSoon() {
  if (std::exchange(review_due_, true)) return;
  shared_.loop.After(kReviewInterval, [self = shared_from_this()] { self->Review(); });
}

void Link::Review() {
  review_due_ = false;
  if (closed_) return;
  for (const Lane lane : {Lane::kBlocks, Lane::kCalls}) {
    LaneState& state = lanes_[Index(lane)];
    if (state.writer.empty()) state.backed_up.reset();
    if (LosesMuch(state.path)) TakeUpBbr(lane);
    if (state.strands.size() < state.wanted_strands) {
      if (address_ && !DialStrands(lane).ok()) ReviewSoon();
    } else if (!state.writer.empty() && IsFar(state) &&
               shared_.loop.Now() - state.writer.oldest() > state.path.round_trip / 2) {
      TakeUpBbr(lane);
      // Each step takes a handshake, and without BBR most of the steps will be needed.
      const std::size_t wider = (has_bbr_ ? 2 : 4) * state.strands.size();
      if (CarriesEnoughToWiden(state))
        Widen(lane, lane == Lane::kBlocks ? std::min(wider, shared_.most_block_strands) : wider);
    }
    if (!state.writer.empty()) ReviewSoon();
  }
}

void Link::OnClosed(Strand& strand, const Status& reason) {
  if (closed_) return;
  const Lane lane = LaneOf(strand);
  if (lane != Lane::kVotes && Remove(lanes_[Index(lane)].joining, strand)) return ReviewSoon();
  Close(reason);
}

void Link::Close(const Status& reason) {
  if (std::exchange(closed_, true)) return;
  const std::shared_ptr<Link> self = shared_from_this();
  for (LaneState& state : lanes_) {
    state.paused.clear();
    for (const auto& strand : std::exchange(state.strands, {})) strand->Close(reason);
    for (const auto& strand : std::exchange(state.joining, {})) strand->Close(reason);
  }
  peer_.OnClosed(*this, reason);
}

bool Link::IsArriving() const {
  const LaneState& state = lanes_[Index(Lane::kBlocks)];
  return (state.reader.partial() || state.reader.held_bytes() > 0) &&
         shared_.loop.Now() < PauseEnds(state);
}

bool Link::IsBehind(Duration usual) const {
  constexpr Duration kLongestBurst = 250ms;
  if (LastLargeWait() > kLongestPause && LastLargeWait() / 2 > usual) return true;
  return std::ranges::any_of(lanes_, [&](const LaneState& state) {
    return !state.writer.empty() && shared_.loop.Now() > state.writer.oldest() + kLongestBurst;
  });
}

Duration Link::LastLargeWait() const {
  return std::max(lanes_[Index(Lane::kBlocks)].writer.last_large_wait(),
                  lanes_[Index(Lane::kCalls)].writer.last_large_wait());
}

bool Link::HoldsLargeMessage(bool count_arrivals) const {
  return std::ranges::any_of(lanes_, [&](const LaneState& state) {
    return state.writer.HoldsLargeRecord() || (count_arrivals && state.arrival);
  });
}

std::optional<PartialReply> Link::ArrivingReply() const {
  const LaneState& state = lanes_[Index(Lane::kCalls)];
  const std::optional<RecordHeader>& header = state.reader.partial();
  if (!header || header->kind != RecordHeader::Kind::kReply) return std::nullopt;
  return PartialReply{header->call_id, state.reader.missing_bytes(), state.reader.held_bytes(),
                      state.heard};
}

LinkFacts Link::Measure() const {
  LinkFacts facts{.round_trip = Duration::max(), .has_bbr = has_bbr_};
  for (const LaneState& state : lanes_) {
    facts.backlog_bytes += state.writer.queued_bytes();
    for (const auto& strand : state.strands) {
      const SocketFacts path = strand->socket().Measure();
      ++facts.connections;
      facts.backlog_bytes += path.unacknowledged_bytes;
      facts.round_trip = std::min(facts.round_trip, RoundTripToShow(path));
    }
  }
  return facts;
}

}  // namespace tallyfold::links
