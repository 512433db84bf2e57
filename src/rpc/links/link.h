#pragma once

// What joins two members, in both directions: three lanes, each on TCP connections of its own,
// which are called strands. So a vote never waits behind a block, nor a block behind a snapshot.
//
//   - The first strand is the votes' lane, which has no other. The other lanes get theirs when
//     either end first has something for them.
//   - One connection's rate falls with its round trip, and unless it has BBR, with loss too. So a
//     lane that backs up on a long path gets more strands, and what is not packed is compressed.
//   - BBR paces a lane that never fills its path at about the rate that it has carried, which
//     delays every message. So only the calls' lane has it before it has backed up or lost much.
//   - Only the end that dialled opens strands, since it may be behind a firewall. The other asks.
//   - A proxy, or a reader that waits for another strand, may keep one strand's window shut for
//     long. So only a whole lane that takes nothing counts as stuck.
//   - On a thin path any one strand may get nothing through for seconds. So the path counts as cut
//     only if no packet comes on any strand, and a lane that is slow gets no more strands.
//   - A strand that breaks takes pieces with it, so it ends the whole link.
//   - A proxy may acknowledge bytes and pass none on. So an end that is sent something says
//     something back, if only an empty piece, and one that gets no such answer ends the link.
//   - It may do that to only some strands. So the votes' strand tells how many pieces the other
//     lanes have sent, and an end that waits too long for one of those ends the link too. It also
//     tells how many have come, since a slow proxy takes bytes only in rare bursts.

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "rpc/links/lane.h"
#include "rpc/links/strand.h"
#include "rpc/memory/link_memory.h"

namespace tallyfold::links {

// How a link's failure begins if the other end will not have this member's certificate.
inline constexpr std::string_view kRefused = "it refuses this node";

enum class Lane : std::uint8_t { kVotes, kBlocks, kCalls };

struct Hello {
  static Result<Hello> Decode(std::string_view body);

  std::uint64_t link_id = 0;
  Lane lane = Lane::kVotes;
};

struct LinkFacts {
  std::size_t connections = 0;
  Duration round_trip{};
  std::uint64_t backlog_bytes = 0;  // Queued, or sent and not yet acknowledged.
  bool has_bbr = false;
};

// A reply that has arrived in part.
struct PartialReply {
  std::uint64_t call_id = 0;
  std::size_t missing_bytes = 0;
  std::size_t early_bytes = 0;  // They have come, but wait for a piece on a slower strand.
  Time heard;                   // When its last piece came.
};

// Only the loop's thread may call it.
class Link final : public Strand::Owner, public std::enable_shared_from_this<Link> {
 public:
  // The member at the far end, as this one sees it.
  class Peer {
   public:
    virtual ~Peer() = default;

    // Whether a socket that was dialled has reached this very member.
    virtual Status Recognize(const Socket& socket) const = 0;
    virtual void OnOpen(const std::shared_ptr<Link>& link) = 0;
    // Comes as each record begins to arrive.
    virtual bool Wants(const RecordHeader& header, std::size_t bytes) = 0;
    // Comes with each piece of a large message.
    virtual bool HasRoomForLargeMessage() const = 0;
    virtual void OnRecord(Link& link, const RecordHeader& header, std::string body) = 0;
    virtual void OnSent(std::size_t wire_bytes) = 0;
    // Comes once, whether or not the link had opened.
    virtual void OnClosed(Link& link, const Status& reason) = 0;
  };

  // What all the links of one member share.
  struct Shared {
    IoLoop& loop;
    TlsContext tls;
    std::size_t max_record_bytes = 0;
    Turnstile* arriving = nullptr;  // Room for large messages. It outlives every link.
    LinkMemory* memory = nullptr;   // If set, it counts them, and outlives every link too.
    // Validators all send to each other, and a full uplink backs up every one of those lanes.
    std::size_t most_block_strands = SIZE_MAX;
    PieceCodec codec;
  };

  Link(Shared& shared, Peer& peer, std::uint64_t id);

  // A link begins with one of these two, and Join also takes its later strands.
  void Dial(const SocketAddress& address);
  Status Join(Strand& strand, Lane lane);

  void Send(Lane lane, OutgoingRecord record);
  void Close(const Status& reason);

  std::uint64_t id() const { return id_; }
  std::size_t queued_bytes(Lane lane) const { return lanes_[Index(lane)].writer.queued_bytes(); }
  LinkFacts Measure() const;
  std::optional<PartialReply> ArrivingReply() const;
  // Whether the blocks' lane is in the middle of a message, and has not paused for long.
  bool IsArriving() const;
  // Whether anything has waited to leave for longer than a burst takes, or the last large message
  // took far longer than `usual`. The next would then stay here after the other links let go of it.
  bool IsBehind(Duration usual) const;
  Duration LastLargeWait() const;
  bool HoldsLargeMessage(bool count_arrivals) const;

 private:
  struct LaneState {
    LaneReader reader;
    LaneWriter writer;
    std::vector<std::shared_ptr<Strand>> strands;
    std::vector<std::shared_ptr<Strand>> joining;  // Dialled, and not yet welcome.
    // Those that are left unread, by the number of the early piece that each brought last.
    std::map<std::uint64_t, std::shared_ptr<Strand>> paused;
    std::size_t wanted_strands = 0;
    std::size_t turn = 0;  // Spreads pieces over the strands.
    SocketFacts path;
    Time measured;
    Time heard;  // When its last piece came.
    std::uint64_t received_packets = 0;
    bool watched = false;
    bool wants_bbr = false;
    std::uint64_t taken_bytes = 0;     // What the other end has acknowledged.
    std::optional<Time> taken_at;      // When that last rose. Empty while nothing waits for it.
    std::shared_ptr<void> arrival;     // Counts the large message that is arriving.
    std::optional<Time> unread_since;  // Set while that message waits for room.
    std::uint64_t told_pieces = 0;     // How many this end has said that it sent.
    std::uint64_t due_pieces = 0;      // How many the other end has said so of.
    std::uint64_t told_arrivals = 0;   // How many this end has said that it got.
    std::uint64_t arrived_pieces = 0;  // How many the other end has said so of.
    // When it began to back up or was last widened, and what had been acknowledged by then.
    std::optional<std::pair<Time, std::uint64_t>> backed_up;
    int overdue_ticks = 0;  // Since a byte came that may be of the next one.
    std::map<const Strand*, std::uint64_t> last_numbers;  // Of the piece that each brought last.
  };

  static std::size_t Index(Lane lane) { return static_cast<std::size_t>(lane); }

  Status OnSecured(Strand& strand) override;
  Status OnFrame(Strand& strand, FrameKind kind, std::string_view body) override;
  void OnHeard(Strand& strand) override;
  bool Produce(Strand& strand, std::string& output) override;
  void OnClosed(Strand& strand, const Status& reason) override;

  LaneReader NewReader() const;
  Lane LaneOf(const Strand& strand) const;
  void Enlist(Strand& strand, Lane lane);
  void TakeUpBbr(Lane lane);
  void Tune(Strand& strand, Lane lane);
  Status OnPiece(Strand& strand, LaneState& state, std::string_view piece);
  void CountArrival(LaneState& state);
  void LookForRoomSoon(LaneState& state);
  void WatchArrival(LaneState& state);
  Time PauseEnds(const LaneState& state) const;
  Duration Patience() const;
  void WatchPath();
  void OnPathTick();
  void WatchSilence();
  void OnSilenceTick();
  void TellPieces();
  Status OnTally(std::string_view body);
  Status OnWiden(std::string_view body);
  bool IsFar(LaneState& state);
  bool CarriesEnoughToWiden(LaneState& state);
  void Widen(Lane lane, std::size_t strands);
  Status DialStrands(Lane lane);
  void ReviewSoon();
  void Review();

  Shared& shared_;
  Peer& peer_;
  const std::uint64_t id_;
  std::optional<SocketAddress> address_;  // Set at the end that dialled.
  std::array<LaneState, 3> lanes_;        // Indexed by Lane.
  bool has_bbr_ = false;
  bool review_due_ = false;
  bool owes_answer_ = false;
  // Empty unless something was sent since the other end was last heard. Counting ticks leaves out
  // any time for which this process was stopped.
  std::optional<int> silent_ticks_;
  bool watches_silence_ = false;
  bool watches_path_ = false;
  std::uint64_t received_packets_ = 0;
  Duration round_trip_{};  // The longest of any strand.
  int unanswered_ticks_ = 0;
  Time sender_heard_;  // When any strand last brought data, if only a part of a piece.
  bool closed_ = false;
};

}  // namespace tallyfold::links
