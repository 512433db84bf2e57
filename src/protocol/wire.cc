#include "protocol/wire.h"

#include <zstd.h>

#include <type_traits>
#include <utility>

#include "base/check.h"
#include "base/text.h"
#include "merkle/sha256.h"
#include "protocol/own_protocol.h"

namespace tallyfold::wire {
namespace {

// Each message lists its fields once, and a Writer or a Parser goes through the list.

template <typename T, typename Expected>
concept Is = std::is_same_v<std::remove_const_t<T>, Expected>;

// clang-format off
void Fields(auto& f, Is<BlockId> auto& m) { f(m.version, m.hash); }
void Fields(auto& f, Is<Fence> auto& m) { f(m.term, m.version); }
void Fields(auto& f, Is<Seat> auto& m) { f(m.number, m.boot); }
void Fields(auto& f, Is<Seating> auto& m) { f(m.validator, m.seat, m.displaced, m.progress); }
void Fields(auto& f, Is<Badge> auto& m) { f(m.key, m.identity); }
void Fields(auto& /*f*/, Is<Unlisted> auto& /*m*/) {}
void Fields(auto& f, Is<Seated> auto& m) { f(m.seating); }
void Fields(auto& f, Is<Committed> auto& m) { f(m.header, m.certificate); }
void Fields(auto& f, Is<Ballot::Signed> auto& m) { f(m.header, m.signature, m.held_us); }
void Fields(auto& f, Is<Ballot> auto& m) { f(m.term, m.committed, m.votes, m.certificate, m.seat, m.can_vote, m.clock_ms, m.followed, m.closed_for_healer); }
void Fields(auto& f, Is<Voted> auto& m) { f(m.term, m.block, m.parent, m.ends_epoch); }
void Fields(auto& f, Is<SecondRound> auto& m) { f(m.stub, m.epoch, m.term, m.roll); }
void SignedFields(auto& f, Is<Pledge> auto& m) { f(m.validator, m.ticket, m.base, m.certified_in, m.voted, m.fence, m.blank, m.founding, m.can_vote); }
void Fields(auto& f, Is<Pledge> auto& m) { SignedFields(f, m); f(m.signature); }
void Fields(auto& f, Is<Warrant> auto& m) { f(m.roll, m.pledges, m.returned); }
void Fields(auto& /*f*/, Is<WantWarrant> auto& /*m*/) {}
void Fields(auto& f, Is<Complaint> auto& m) { f(m.term, m.committed); }
void Fields(auto& f, Is<Ask> auto& m) { f(m.nonce, m.wants_evidence, m.own, m.of_unhealed_too, m.raise_to, m.seating, m.badge, m.seats_mark); }
void Fields(auto& f, Is<Claim> auto& m) { f(m.term, m.nonce, m.again, m.badge, m.roll); }
void Fields(auto& f, Is<Want> auto& m) { f(m.block, m.above, m.certificate_above); }
void Fields(auto& f, Is<Supply> auto& m) { f(m.blocks, m.certificate); }
void Fields(auto& /*f*/, Is<Subscribe> auto& /*m*/) {}
void Fields(auto& f, Is<Stream> auto& m) { f(m.term, m.id, m.first_unplaced); }
void Fields(auto& f, Is<Offer> auto& m) { f(m.stream, m.number, m.whole_block_after, m.transactions, m.request, m.era, m.keeps_time); }
void Fields(auto& f, Is<Recall> auto& m) { f(m.stream, m.offered_below); }
void Fields(auto& f, Is<Placements::Placement> auto& m) { f(m.number, m.block, m.first_index, m.shared, m.over_limit, m.era_ended, m.deferred, m.denied, m.refusal); }
void Fields(auto& f, Is<Appeal> auto& m) { f(m.term, m.is_stopping); }
void Fields(auto& f, Is<Pulse> auto& m) { f(m.process); }
void Fields(auto& f, Is<VersionRange> auto& m) { f(m.first, m.last); }
void Fields(auto& f, Is<Holding> auto& m) { f(m.versions, m.custody, m.serving, m.older, m.saw_given_up, m.awaits_repair); }
void Fields(auto& f, Is<Inventory::Rumour> auto& m) { f(m.replica, m.age_ms, m.holding); }
void Fields(auto& f, Is<Trace> auto& m) { f(m.version); }
void Fields(auto& f, Is<Traced> auto& m) { f(m.facts); }
void Fields(auto& f, Is<Probe> auto& m) { f(m.nonce, m.badge); }
void Fields(auto& f, Is<Echo> auto& m) { f(m.nonce); }
void Fields(auto& f, Is<Pace> auto& m) { f(m.round_trip_ms, m.lateness_us); }
void Fields(auto& f, Is<ShardLabel> auto& m) { f(m.term, m.serial, m.shards, m.bytes, m.root, m.stub, m.epoch); }
void Fields(auto& f, Is<Shard> auto& m) { f(m.label, m.signature, m.index, m.proof, m.bytes); }
void Fields(auto& /*f*/, Is<Knock> auto& /*m*/) {}
void Fields(auto& f, Is<Muster> auto& m) { f(m.nonce, m.badge, m.protocol); }
void Fields(auto& f, Is<Mustered> auto& m) { f(m.nonce, m.serves, m.can_vote, m.rules, m.seat, m.pin_failing, m.lacks_protocol); }
void Fields(auto& f, Is<Closing> auto& m) { f(m.closing); }
void Fields(auto& f, Is<Handovers> auto& m) { f(m.handovers); }
void Fields(auto& f, Is<WantTick> auto& m) { f(m.after_ms); }
void Fields(auto& f, Is<Objection> auto& m) { f(m.term, m.block, m.followed); }
void Fields(auto& f, Is<Backing> auto& m) { f(m.votes); }
// clang-format on
void Fields(auto& f, Is<Answer> auto& m) {
  f(m.nonce, m.term, m.live_stub, m.committed, m.evidence, m.boot, m.blank, m.voted, m.founding,
    m.certified_in, m.fence, m.seat, m.seatings, m.reached, m.can_vote, m.seat_came_late, m.logged,
    m.is_brisk, m.term_is_unused, m.pinned, m.stub_silence_ms);
}
void Fields(auto& f, Is<Grant> auto& m) {
  f(m.nonce, m.granted, m.term, m.certificate, m.voted, m.boot, m.blank, m.founding, m.fence,
    m.seat, m.seatings, m.confirmed, m.clock_ms, m.is_syncing, m.ticket, m.can_vote, m.signature);
}
void Fields(auto& f, Is<Inventory> auto& m) {
  f(m.is_answer, m.nonce, m.identity, m.opening, m.holding, m.rumours);
}
void Fields(auto& f, Is<Placements> auto& m) {
  f(m.term, m.stream_id, m.acknowledged, m.resend_from, m.placements);
}
// The stub signs these and its key. The signature follows, and then the block, which `head` binds.
// IsPrompt reads the first.
void Fields(auto& f, Is<Bulletin> auto& m) {
  f(m.prompt, m.term, m.serial, m.head, m.certified, m.acknowledged, m.fan_out, m.route,
    m.certificate, m.dissent, m.origins, m.fence, m.seatings, m.ready, m.holders, m.links_are_full,
    m.quorum_is_bare, m.warrant);
}

template <typename T>
concept Integer = std::is_enum_v<T> || std::is_unsigned_v<T>;

class Writer {
 public:
  explicit Writer(std::string& out) : out_(out) {}

  void operator()(const auto&... fields) { (Put(fields), ...); }

 private:
  void Put(const Hash& hash) { PutHash(out_, hash); }
  void Put(const Header& header) { PutHeader(out_, header); }
  void Put(const PublicKey& key) { out_ += key.view(); }
  void Put(const Signature& signature) { out_ += signature.view(); }
  void Put(const Certificate& certificate) { PutCertificate(out_, certificate); }
  void Put(const Handover& handover) { PutHandover(out_, handover); }
  void Put(const BlockPointer& block) { PutBlock(out_, *block); }
  void Put(const OriginFacts& facts) { PutOriginFacts(out_, facts); }
  void Put(const ByteList& list) { PutByteList(out_, list); }
  void Put(const std::string& bytes) { PutBytes(out_, bytes); }
  template <typename T>
  void Put(const std::optional<T>& value) {
    Put(value.has_value());
    if (value) Put(*value);
  }
  template <typename T>
  void Put(const std::vector<T>& items) {
    Put(items.size());
    for (const T& item : items) Put(item);
  }
  template <typename T>
  void Put(const T& value) {
    if constexpr (Integer<T>) {
      PutVarint(out_, static_cast<std::uint64_t>(value));
    } else {
      Fields(*this, value);
    }
  }

  std::string& out_;
};

class Parser {
 public:
  explicit Parser(Reader& reader) : reader_(reader) {}

  void operator()(auto&... fields) { (Read(fields), ...); }

 private:
  void Read(Hash& hash) { hash = reader_.ReadHash(); }
  void Read(Header& header) { header = ReadHeader(reader_); }
  void Read(PublicKey& key) { key.bytes = reader_.ReadHash().bytes; }
  void Read(Signature& signature) { signature = ReadSignature(reader_); }
  void Read(Certificate& certificate) { certificate = ReadCertificate(reader_); }
  void Read(Handover& handover) { handover = ReadHandover(reader_); }
  void Read(BlockPointer& block) { block = ReadBlock(reader_); }
  void Read(OriginFacts& facts) { facts = ReadOriginFacts(reader_); }
  void Read(ByteList& list) { list = reader_.ReadByteList(); }
  void Read(std::string& bytes) { bytes = reader_.ReadBytes(); }
  template <typename T>
  void Read(std::optional<T>& value) {
    if (reader_.ReadBool()) Read(value.emplace());
  }
  // It grows as items are read, so a false count allocates nothing.
  template <typename T>
  void Read(std::vector<T>& items) {
    const std::size_t count = reader_.ReadCount();
    while (items.size() < count && reader_.ok()) Read(items.emplace_back());
  }
  template <typename T>
  void Read(T& value) {
    if constexpr (Integer<T>) {
      const std::uint64_t number = reader_.ReadVarint();
      value = static_cast<T>(number);
      if (static_cast<std::uint64_t>(value) != number) reader_.Fail();
    } else {
      Fields(*this, value);
    }
  }

  Reader& reader_;
};

// A message's first byte is this plus its protocol, and the second is its index in Message.
// Its epoch follows, as a varint.
constexpr std::uint8_t kProtocolMark = 0x80;
constexpr std::uint8_t kBulletinKind = 0;
// This kind is followed by a whole bulletin's size, in 4 bytes, its epoch, and that bulletin in
// zstd.
constexpr std::uint8_t kPackedKind = 0xff;
constexpr std::size_t kPackedHeadBytes = 6;
// A smaller bulletin fits in one packet anyway.
constexpr std::size_t kLeastPackedBytes = 1400;
// The lowest level that has an entropy coder, which is what halves hex digits.
constexpr int kPackingLevel = 1;

template <std::size_t kKind = 0>
Message EmptyMessage(std::uint8_t kind) {
  if constexpr (kKind + 1 < std::variant_size_v<Message>) {
    if (kind != kKind) return EmptyMessage<kKind + 1>(kind);
  }
  return Message(std::in_place_index<kKind>);
}

std::string Opening(std::size_t kind) {
  std::string out;
  PutByte(out, kProtocolMark + OwnProtocol());
  PutByte(out, static_cast<std::uint8_t>(kind));
  return out;
}

Result<std::uint8_t> ReadKind(Reader& reader) {
  const std::uint8_t first = reader.ReadByte();
  if (reader.ok() && first != kProtocolMark + OwnProtocol()) {
    return Error(Code::kMismatch,
                 "it runs {} release, which speaks another protocol: upgrade every member",
                 first < kProtocolMark + OwnProtocol() ? "an earlier" : "a later");
  }
  const std::uint8_t kind = reader.ReadByte();
  if (kind >= std::variant_size_v<Message>) reader.Fail();
  return kind;
}

// The prefix keeps a bulletin's signature from passing for any other.
std::string BulletinMessage(std::string_view fields) {
  return std::string("tallyfold-bulletin-1").append(fields);
}

Status CheckBulletin(const PublicKey& key, const Bulletin& bulletin, std::string_view fields,
                     const Signature& signature) {
  if (!IsSignedBy(key, BulletinMessage(fields), signature)) {
    return Error(Code::kCorrupt, "a bulletin is not signed by a stub");
  }
  if (bulletin.block != nullptr && IdOf(*bulletin.block) != bulletin.head) {
    return Error(Code::kCorrupt, "a bulletin carries a block that it does not name");
  }
  return {};
}

Result<std::string> Unpack(std::string_view packed) {
  const std::size_t size = PlainSize(packed);
  Reader reader(packed.substr(kPackedHeadBytes));
  const Epoch epoch{reader.ReadVarint()};
  const std::string_view frame = reader.rest();
  if (size > kMostPackedBytes || frame.size() > ZSTD_compressBound(size)) {
    return Error(Code::kCorrupt, "a packed bulletin is too large");
  }
  std::string plain(size, '\0');
  if (ZSTD_decompress(plain.data(), size, frame.data(), frame.size()) != size ||
      !plain.starts_with(Opening(kBulletinKind)) || EpochOf(plain) != epoch) {
    return Error(Code::kCorrupt, "a packed bulletin is damaged");
  }
  return plain;
}

}  // namespace

Bytes Encode(const Message& message, Epoch epoch) {
  TF_CHECK(message.index() != kBulletinKind);
  std::string out = Opening(message.index());
  PutVarint(out, Number(epoch));
  std::visit(Writer(out), message);
  return std::make_shared<const std::string>(std::move(out));
}

Bytes SignBulletin(const Bulletin& bulletin, const SigningKey& stub_key, Epoch epoch) {
  std::string out = Opening(kBulletinKind);
  Writer write(out);
  write(epoch, bulletin, stub_key.public_key());
  write(stub_key.Sign(BulletinMessage(out)), bulletin.block != nullptr);
  if (bulletin.block != nullptr) write(bulletin.block);
  return std::make_shared<const std::string>(std::move(out));
}

Epoch EpochOf(std::string_view bytes) {
  Reader reader(bytes);
  reader.ReadRaw(IsPacked(bytes) ? kPackedHeadBytes : 2);
  return Epoch{reader.ReadVarint()};
}

std::string LabelMessage(const ShardLabel& label) {
  std::string out = "tallyfold-shards-1";
  Writer write(out);
  write(label);
  return out;
}

Hash HashOf(const Roll& roll) {
  std::string out;
  Writer write(out);
  write(roll);
  return Sha256(out);
}

std::string PledgeMessage(const SecondRound& round, const Pledge& pledge) {
  std::string out = "tallyfold-pledge-1";
  Writer write(out);
  write(round);
  SignedFields(write, pledge);
  return out;
}

Bytes Pack(Bytes bulletin) {
  const std::size_t size = bulletin->size();
  if (size < kLeastPackedBytes || size > kMostPackedBytes) return bulletin;
  std::string out = Opening(kPackedKind);
  PutFixed32(out, static_cast<std::uint32_t>(size));
  PutVarint(out, Number(EpochOf(*bulletin)));
  // What does not shrink is stored as it is, so that no link tries again.
  const std::size_t room = ZSTD_compressBound(size);
  const auto frame = std::make_unique_for_overwrite<char[]>(room);
  const std::size_t length =
      ZSTD_compress(frame.get(), room, bulletin->data(), size, kPackingLevel);
  if (ZSTD_isError(length) != 0) return bulletin;
  out.append(frame.get(), length);
  return std::make_shared<const std::string>(std::move(out));
}

bool IsPacked(std::string_view bytes) {
  return bytes.size() >= kPackedHeadBytes && bytes.starts_with(Opening(kPackedKind));
}

bool IsDense(std::string_view bytes) {
  return IsPacked(bytes) || bytes.starts_with(Opening(Message(Shard{}).index()));
}

std::size_t PlainSize(std::string_view bytes) {
  return IsPacked(bytes) ? Reader(bytes.substr(2)).ReadFixed32() : bytes.size();
}

bool IsPrompt(std::string_view bytes, bool is_for_validator) {
  Reader reader(bytes);
  const Result<std::uint8_t> kind = ReadKind(reader);
  reader.ReadVarint();
  if (!kind.ok() || !reader.ok()) return false;
  if (*kind == kBulletinKind) return is_for_validator && reader.ReadBool();
  return std::visit(
      []<typename Kind>(const Kind&) {
        return !(Is<Kind, Supply> || Is<Kind, Offer> || Is<Kind, Recall> || Is<Kind, Subscribe> ||
                 Is<Kind, Probe> || Is<Kind, Shard> || Is<Kind, Knock>);
      },
      EmptyMessage(*kind));
}

Result<Message> Decode(const Genesis& genesis, std::string_view bytes) {
  std::string plain;
  if (IsPacked(bytes)) {
    TF_ASSIGN(plain, Unpack(bytes));
    bytes = plain;
  }
  Reader reader(bytes);
  Parser read(reader);
  TF_ASSIGN(const std::uint8_t kind, ReadKind(reader));
  reader.ReadVarint();
  Message message = EmptyMessage(kind);
  std::visit(read, message);

  auto* const bulletin = std::get_if<Bulletin>(&message);
  if (bulletin == nullptr) {
    TF_TRY(reader.Finish("a member's message"));
    if (const auto* const shard = std::get_if<Shard>(&message);
        shard != nullptr && shard->label.epoch != EpochOf(bytes)) {
      return Error(Code::kCorrupt, "a shard is of another epoch than its label");
    }
    return message;
  }
  PublicKey key;
  read(key);
  const std::string_view fields = bytes.substr(0, bytes.size() - reader.rest().size());
  const Signature signature = ReadSignature(reader);
  if (reader.ReadBool()) read(bulletin->block);
  TF_TRY(reader.Finish("a bulletin"));
  TF_TRY(CheckBulletin(key, *bulletin, fields, signature));
  const std::optional<NodeId> stub = genesis.FindStub(key);
  if (!stub) {
    return Error(Code::kDenied,
                 "a stub orders with the key {}, which this member's genesis file does not list",
                 ToHex(key.view()));
  }
  bulletin->stub = *stub;
  return message;
}

}  // namespace tallyfold::wire
