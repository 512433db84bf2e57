#pragma once

// What members say to each other through Transport::Send. Any message may be lost, repeated or
// overtaken, so each is safe to act on twice, and whoever needs an answer asks again.
//
//   stub -> all, by relays   Bulletin    a block, a certificate, or only a sign of life
//   stub -> all, by holders  Shard       a part of a bulletin with a block (shards.h)
//   validator -> any of them Knock       nothing: it opens the lane that shards will take
//   validator -> stub        Ballot      votes, and how far it has got
//   anyone -> validator      Ask         answered by Answer: its term and commit point (A5, A7, A8)
//   validator -> stub        Ask         the same: its term, once it knows a healer's seat (A16)
//   stub -> validator        Claim       answered by Grant: a new term (A3)
//   replica -> anyone        WantWarrant answered by the first bulletin of a term (A15)
//   replica -> every stub    Complaint   the stub that it hears orders nothing
//   anyone -> anyone         Want        answered by Supply: recent blocks that went astray
//   follower -> replica      Subscribe   for the bulletins that the replica gets
//   replica -> stub          Offer       answered by Placements: transactions to order
//   replica -> stub          Recall      answered by Placements, again
//   stub -> standby          Appeal      it is deaf, slow or stopping, so another should order
//   stub -> every other      Pulse       its process runs
//   stub -> validator        Probe       answered by Echo: it times the way that blocks take
//   standby -> stub          Pace        how long its probes take
//   replica -> replica       Inventory   answered by another: whose ledger it has, and how much
//   replica -> validator     Trace       answered by Traced: whose requests a version holds
//   validator -> stub        Trace       the same, for a block whose bulletin it missed
//   validator, stub -> same  Seated      which process now speaks for a validator (A12)
//   validator -> stub        Unlisted    in place of any answer, to a stub that it does not list
//   stub -> replica          Muster      answered by Mustered: whether it could validate (M2.1)
//   replica -> stub          WantTick    a reader waits for ledger time. A validator passes it on
//   validator -> every stub  Objection   answered by Backing: it refuses a block (A14)
//   validator -> any of them Closing     it has closed the epoch (M3)
//   anyone -> anyone         Handovers   those that the receiver lacks, or none, to ask for them
//
// Every message opens with the protocol's number and the sender's epoch. Members of different
// protocols do not work together, and only Handovers counts in another epoch (M4.1).
// A member drops a message of a kind that it does not know, so new kinds go at the end of
// Message.

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "protocol/certificate.h"
#include "protocol/fence.h"
#include "protocol/holdings.h"
#include "protocol/members.h"
#include "protocol/origins.h"
#include "settlement/block.h"

namespace tallyfold::wire {

// A transport must carry messages of this size, which the largest legal block stays under.
inline constexpr std::size_t kMaxMessageBytes = std::size_t{256} << 20;

// Names a block, and through its parents every block before it. Version 0 has the zero hash.
struct BlockId {
  Version version{};
  Hash hash;

  friend auto operator<=>(const BlockId&, const BlockId&) = default;
};
inline BlockId IdOf(const Block& block) { return {block.version, block.hash}; }
inline BlockId IdOf(const Header& header) { return {header.version, header.block}; }
inline BlockId ParentOf(const Block& block) { return {Previous(block.version), block.parent}; }

// Drawn at random by each process, and again if it loses its vote log. It is never stored, so two
// answers under one boot id show that nothing was forgotten between them (A8).
enum class BootId : std::uint64_t {};

// A process's claim to speak for its validator. The higher one prevails (A12).
struct Seat {
  std::uint64_t number = 0;
  BootId boot{};

  friend auto operator<=>(const Seat&, const Seat&) = default;
};

struct Seating {
  NodeId validator{};
  Seat seat;
  BootId displaced{};  // That of the one before it, as far as its process knew.
  // A sum of term and commit point that over a third had reached. Only a later seat can show more.
  std::uint64_t progress = 0;
};

// Who a stub says that it is, in each of its questions (A3). Its link shows who sent that.
struct Badge {
  PublicKey key;
  Hash identity;  // Of its genesis.

  friend bool operator==(const Badge&, const Badge&) = default;
};
inline Badge BadgeOf(const Genesis& genesis, NodeId stub) {
  return {genesis.KeyOf(stub), genesis.Identity()};
}

// A block in a validator's vote log.
struct Voted {
  Term term{};
  BlockId block;
  Hash parent;
  bool ends_epoch = false;  // It is a valid change.
};

// Nobody can tell a validator's ticket for a term until that has durably granted it.
enum class Ticket : std::uint64_t {};
// Those of a stub's first round, by validator.
using Roll = std::vector<Ticket>;
Hash HashOf(const Roll& roll);

// What a validator signs of its second grant. The fields are as in that.
struct Pledge {
  NodeId validator{};
  Ticket ticket{};
  BlockId base;  // What its certificate confirms.
  Term certified_in{};
  std::vector<Voted> voted;
  Fence fence;
  bool blank = false;
  bool founding = false;
  bool can_vote = false;
  Signature signature;
};
// What a pledge is for.
struct SecondRound {
  Badge stub;
  Epoch epoch{};
  Term term{};
  Hash roll;
};
std::string PledgeMessage(const SecondRound& round, const Pledge& pledge);

// Shows that a stub has won a term, and what that inherits (warrant.h).
struct Warrant {
  Roll roll;
  std::vector<Pledge> pledges;
  std::optional<Certificate> returned;  // One beyond the pledges, which the term begins from (A11).
};

// Signed by the stub, so anyone can pass it on.
struct Bulletin {
  NodeId stub{};  // It travels as the signer's key, which each receiver finds in its own list.
  Term term{};
  std::uint64_t serial = 0;  // Rises with each bulletin of a term, from 1.
  BlockId head;              // The term orders this block and all its ancestors.
  Version certified{};       // The stub has a certificate for this version.
  Version acknowledged{};    // A quorum holds this version's marker durably (A6).
  // The stub sends to the first `fan_out` validators of the route, and the one at position P
  // passes it to the `fan_out` that start at (P + 1) * fan_out. With no route it is a reminder,
  // sent straight to a validator that seems to have missed something. With a `fan_out` of 0 it
  // travels in shards.
  std::uint32_t fan_out = 1;
  std::vector<NodeId> route;
  std::optional<Certificate> certificate;
  // Where votes disagree, each header that more than a third have signed (A4).
  std::vector<Certificate> dissent;
  BlockPointer block;   // The head block, or null.
  OriginFacts origins;  // Of that block.
  Fence fence;
  std::vector<Seating> seatings;  // Only in a term's first.
  // A quorum that can vote has reported lately, and the stub has every block that it inherited.
  bool ready = false;
  // In a reminder, where there are relays: validators that are up and hold `head`.
  std::vector<NodeId> holders;
  // Blocks queue on their way, so replicas keep a shorter backlog.
  bool links_are_full = false;
  // Many validators have just gone, so the ledger waits for the slowest of the rest.
  bool quorum_is_bare = false;
  // It takes the votes' lane, so as not to wait behind the shards that a relay has yet to send.
  bool prompt = false;
  std::optional<Warrant> warrant;  // Only in a term's first.

  bool is_coded() const { return fan_out == 0; }
  bool is_reminder() const { return route.empty() && !is_coded(); }
};

// How many validators at the front of a route pass bulletins on to others.
inline std::size_t RelayCount(std::size_t validators, std::size_t fan_out) {
  return validators == 0 || fan_out == 0 ? 0 : (validators - 1) / fan_out;
}

struct Ballot {
  struct Signed {
    Header header;
    Signature signature;        // Over VoteMessage(header, term).
    std::uint64_t held_us = 0;  // Since the block reached the validator.
  };
  Term term{};            // The validator refuses anything older.
  CommitPoint committed;  // Its durable marker, if it may report that in this term (A6).
  std::vector<Signed> votes;
  std::optional<Certificate> certificate;  // One that the stub seems to lack.
  std::optional<Seat> seat;
  bool can_vote = true;        // False while it heals, recovers or cannot write.
  std::uint64_t clock_ms = 0;  // Since 1970, for the stub's ticks.
  Version followed{};  // It has this term's blocks up to here, though it may not have voted yet.
  bool closed_for_healer = false;  // It is at `term` for a healer's sake, and not a stub's (A8).
};

struct Ask {
  std::uint64_t nonce = 0;
  // A node that is starting asks for the evidence of any commit point other than its own.
  bool wants_evidence = false;
  std::optional<Header> own;
  // Only a validator that has healed answers, unless the asker is a healer or a stub (A8).
  bool of_unhealed_too = false;
  // A healer's second round. The answer waits until the validator's term is at least this, and
  // lists its vote log.
  std::optional<Term> raise_to;
  std::optional<Seating> seating;  // The healer's, in that round or as it rejoins (A16).
  std::optional<Badge> badge;      // If a stub asks.
  // From a reader. A validator that knows other seats lists them (A12).
  std::optional<std::uint64_t> seats_mark;
};

struct Answer {
  std::uint64_t nonce = 0;
  Term term{};
  std::optional<PublicKey> live_stub;  // One that it has heard from lately.
  CommitPoint committed;
  std::optional<Committed> evidence;
  BootId boot{};
  bool blank = false;        // Its disk is, under A9.
  std::vector<Voted> voted;  // In a second round: its vote log above `committed`, ascending.
  bool founding = false;     // It is blank, and has been told that the ledger is new.
  Term certified_in{};       // The term of the certificate of `committed`.
  Fence fence;
  std::optional<Seat> seat;
  std::vector<Seating> seatings;  // All, or in a healer's first round only its own.
  Version reached{};     // By backups that it was restored from, and has no certificate of.
  bool can_vote = true;  // As in a ballot.
  // It granted a term that this second round leaves open, before it had heard of the seat (A12).
  bool seat_came_late = false;
  Version logged{};       // The highest that it has committed or has in its vote log (A16).
  bool is_brisk = false;  // It commits so often that a healer can wait for the ledger.
  // Its term is still the one that it entered the epoch with, which stands for term 0 (M5).
  bool term_is_unused = false;
  CommitPoint pinned;  // How much of `committed` its pin holds, if it has reported no more (A7).
  std::uint64_t stub_silence_ms = 0;  // Since it last heard from `live_stub`.
};

struct Claim {
  Term term{};
  std::uint64_t nonce = 0;
  bool again = false;  // It asks whether the term that was granted is still the validator's.
  Badge badge;
  Hash roll;  // Of the first grants, when it asks again.
};

struct Grant {
  using Voted = wire::Voted;
  std::uint64_t nonce = 0;
  bool granted = false;
  Term term{};                             // The validator's, after the claim.
  std::optional<Certificate> certificate;  // Of its commit point, or of a later version.
  std::vector<Voted> voted;                // Its vote log above that, ascending.
  BootId boot{};
  bool blank = false;
  bool founding = false;
  Fence fence;
  std::optional<Seat> seat;
  std::vector<Seating> seatings;
  // In place of the certificate, if that is of a later version which was given up (A11).
  std::optional<Committed> confirmed;
  std::uint64_t clock_ms = 0;  // As in a ballot, if it is granted.
  bool is_syncing = false;     // It is neither granted nor refused yet, since the disk is slow.
  Ticket ticket{};
  bool can_vote = false;               // As in a ballot.
  std::optional<Signature> signature;  // Of a second grant's pledge.
};

// Whether its sender holds a version that was given up, so that it counts in no quorum (A11). The
// sender's own fence may show that where a later one does not.
inline bool IsGivenUp(const Answer& answer, const Fence& fence) {
  const Version version = answer.committed.value_or(Version{0});
  return fence.Voids(version, answer.certified_in) ||
         answer.fence.Voids(version, answer.certified_in);
}
inline bool IsGivenUp(const Grant& grant, const Fence& fence) {
  if (grant.confirmed) return fence.Voids(*grant.confirmed);
  return grant.certificate &&
         (fence.Voids(*grant.certificate) || grant.fence.Voids(*grant.certificate));
}

struct Want {
  // This block and its ancestors above `above`, if the version is above that.
  BlockId block;
  Version above{};
  // And the newest certificate, if it is for a version above this.
  std::optional<Version> certificate_above;
};

struct Supply {
  std::vector<BlockPointer> blocks;  // The wanted one first, then each one's parent.
  std::optional<Certificate> certificate;
};

struct Subscribe {};

// A replica numbers its offers from 0 in each term, and the stub orders each once, in that order.
struct Stream {
  Term term{};
  std::uint64_t id = 0;
  std::uint64_t first_unplaced = 0;  // The replica knows where all earlier offers went.
};

struct Offer {
  Stream stream;
  std::uint64_t number = 0;
  // Asks for a block of its own, unless this request made one that follows this version.
  std::optional<Version> whole_block_after;
  ByteList transactions;
  RequestId request{};
  std::optional<std::uint64_t> era;  // The last in which it may be ordered.
  bool keeps_time = false;  // The sender's state has settlement rules, so blocks need ticks.
};

struct Recall {
  Stream stream;
  std::uint64_t offered_below = 0;  // Later offers are behind the recall, and so are not missing.
};

struct Placements {
  struct Placement {
    std::uint64_t number = 0;
    // Version 0 refuses a whole block, because the stub cannot tell whether it is a retry.
    BlockId block;
    std::uint32_t first_index = 0;
    bool shared = false;      // An earlier offer took this place.
    bool over_limit = false;  // It is refused for good, since it costs more than a block may.
    bool era_ended = false;   // It is refused for good, since its era is an earlier one.
    bool deferred = false;    // The epoch is ending, so it must be offered in the next.
    bool denied = false;      // The stub does not let this member pass on submissions.
    std::string refusal;      // If it is refused for a change or a hold, why.
  };
  Term term{};
  std::uint64_t stream_id = 0;
  Version acknowledged{};
  // In answer to a recall: the first offer that has gone missing, if any.
  std::optional<std::uint64_t> resend_from;
  std::vector<Placement> placements;
};

struct Appeal {
  Term term{};
  bool is_stopping = false;  // Only the one that is to follow it is told.
};

struct Pulse {
  std::uint64_t process = 0;  // Drawn at its start.
};

struct Inventory {
  // What the sender has heard of another member.
  struct Rumour {
    std::uint32_t replica = 0;  // As Genesis::TagOf gives it.
    std::uint64_t age_ms = 0;
    Holding holding;
  };
  bool is_answer = false;
  std::uint64_t nonce = 0;      // An answer repeats its question's.
  Hash identity;                // Of the ledger id and the validators in the sender's genesis.
  std::optional<Hash> opening;  // Its state root, for as long as its commit point is version 0.
  Holding holding;
  std::optional<std::vector<Rumour>> rumours;  // An answer has them if its question did.
};

struct Trace {
  Version version{};
};

struct Traced {
  OriginFacts facts;
};

struct Probe {
  std::uint64_t nonce = 0;
  Badge badge;
};

struct Echo {
  std::uint64_t nonce = 0;
};

struct Pace {
  std::uint32_t round_trip_ms = 0;  // To a quorum, as the standby expects it to be if it orders.
  std::uint32_t lateness_us = 0;    // How long it usually waits for a processor.
};

struct Seated {
  Seating seating;
};

struct Unlisted {};

// What all the shards of one bulletin share. Older bulletins' labels sort first.
struct ShardLabel {
  Term term{};
  std::uint64_t serial = 0;
  std::uint8_t shards = 0;
  std::uint32_t bytes = 0;  // Of the bulletin.
  Hash root;                // Of an accumulator of the shards.
  PublicKey stub;
  Epoch epoch{};  // Decode holds the message's to it.

  friend auto operator<=>(const ShardLabel&, const ShardLabel&) = default;
};
// What the stub signs.
std::string LabelMessage(const ShardLabel& label);

struct Shard {
  ShardLabel label;
  Signature signature;
  std::uint8_t index = 0;
  std::vector<Hash> proof;
  std::string bytes;
};

struct Knock {};

struct Muster {
  std::uint64_t nonce = 0;
  Badge badge;
  std::uint64_t protocol = 0;  // That of the change.
};

struct Mustered {
  std::uint64_t nonce = 0;
  CommitPoint serves;  // Its commit point, if it is serving.
  bool can_vote = false;
  std::uint64_t rules = 0;  // The newest that its release has.
  std::optional<Seat> seat;
  bool pin_failing = false;  // It could neither close nor enter.
  bool lacks_protocol = false;
};

struct Closing {
  Handover closing;
};

struct Handovers {
  std::vector<Handover> handovers;
};

struct WantTick {
  std::uint64_t after_ms = 0;
};

struct Objection {
  Term term{};  // The one that ordered the block.
  BlockId block;
  Version followed{};  // It has that term's blocks up to here.
};

// Votes for such a block or a later one, of so many that no quorum is without them.
struct Backing {
  Certificate votes;
};

struct WantWarrant {};

struct Complaint {
  Term term{};
  Version committed{};
};

using Message =
    std::variant<Bulletin, Ballot, Ask, Answer, Claim, Grant, Want, Supply, Subscribe, Offer,
                 Recall, Placements, Appeal, Inventory, Trace, Traced, Probe, Echo, Pace, Seated,
                 Unlisted, Shard, Knock, Muster, Mustered, Closing, Handovers, WantTick, Objection,
                 Backing, Pulse, WantWarrant, Complaint>;
using Bytes = std::shared_ptr<const std::string>;

// For every message but a bulletin.
Bytes Encode(const Message& message, Epoch epoch = {});
Bytes SignBulletin(const Bulletin& bulletin, const SigningKey& stub_key, Epoch epoch = {});
// Of a message that Decode accepts.
Epoch EpochOf(std::string_view bytes);

// No block limit is below this, and links take a message of this size without finding room for it.
// A larger one is never packed, so that its size on a link shows the memory that it needs.
inline constexpr std::size_t kMostPackedBytes = std::size_t{4} << 20;

// Compresses a signed bulletin, which relays then pass on as it is. One that is tiny or too large
// comes back unchanged.
Bytes Pack(Bytes bulletin);
bool IsPacked(std::string_view bytes);
// Whether compressing it again would be in vain.
bool IsDense(std::string_view bytes);
// The size of a message before it was packed, if it was. Decode holds it to that.
std::size_t PlainSize(std::string_view bytes);

// Whether an encoded message is small, and may overtake those that carry blocks.
// A follower gets its blocks in bulletins, and would ask for any that another bulletin overtook.
bool IsPrompt(std::string_view bytes, bool is_for_validator = false);

// Checks the encoding, and that a bulletin is signed by its stub and carries the block it names.
// A message of another protocol is kMismatch, which says what its sender runs. A bulletin of a stub
// that the genesis does not list is kDenied.
// Shards, and the certificates and votes inside a message, are not checked.
Result<Message> Decode(const Genesis& genesis, std::string_view bytes);

}  // namespace tallyfold::wire
