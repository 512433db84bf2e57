#include "protocol/wire.h"

#include <gmock/gmock.h>
#include <zstd.h>

#include <algorithm>
#include <random>

#include "base/text.h"
#include "support/expect.h"

namespace tallyfold::wire {
namespace {

class Wire : public testing::Test {
 protected:
  Wire() { transactions_.Add("transaction"); }

  const SigningKey stub_key_ = SigningKey::Insecure("stub");
  const Genesis genesis_{
      "test", {SigningKey::Insecure("a").public_key()}, {stub_key_.public_key()}};
  const Certificate certificate_{{.version = Version{3}}, Term{2}, {{}}};
  ByteList transactions_;
};

TEST_F(Wire, EveryMessageDecodesToItselfAndNoPartOfOneDoes) {
  const BlockPointer block = MakeBlock(Version{4}, {}, transactions_);
  const Stream stream{Term{2}, 77, 5};
  const Holding holding{
      VersionRange{Version{1}, Version{3}}, Custody::kPrunes, true, {VersionRange{}}};
  const Badge badge = BadgeOf(genesis_, genesis_.Stub(0));
  const std::vector<Message> messages = {
      Ballot{Term{2}, Version{3}, {{certificate_.header}}, certificate_},
      Ask{1, true, certificate_.header, true, Term{3}, {}, badge, 8},
      Answer{1,
             Term{2},
             stub_key_.public_key(),
             Version{3},
             CommittedOf(certificate_),
             BootId{7},
             true,
             {{Term{2}, IdOf(*block)}}},
      Claim{Term{3}, 9, true, badge},
      Grant{9,
            true,
            Term{3},
            certificate_,
            {{Term{2}, IdOf(*block)}},
            BootId{7},
            true,
            false,
            {},
            {},
            {},
            CommittedOf(certificate_)},
      Want{IdOf(*block), Version{1}, Version{2}},
      Supply{{block}, certificate_},
      Subscribe{},
      Offer{stream, 6, Version{3}, transactions_, RequestId{8}},
      Recall{stream, 9},
      Placements{Term{2}, 77, Version{3}, 6, {{5, IdOf(*block), 1, true}}},
      Appeal{Term{2}, true},
      Pulse{7},
      Inventory{true, 1, {}, Hash{}, holding, {{{2, 1500, holding}}}},
      Trace{Version{4}},
      Traced{{{{Term{2}, Version{4}, Term{1}, {{0, RequestId{8}}}}}, {{Term{2}, Version{4}}}}},
      Probe{5, badge},
      Echo{5},
      Pace{80},
      Seated{{NodeId{1}, {4, BootId{7}}, BootId{6}, 3}},
      Unlisted{},
      Shard{{Term{2}, 9, 6, 10}, {}, 4, {Hash{}}, "shard"},
      Knock{},
      WantTick{9},
      Objection{Term{2}, IdOf(*block), Version{5}},
      Backing{certificate_},
      WantWarrant{},
      Complaint{Term{2}, Version{3}},
      Muster{5, badge},
      Mustered{5, Version{3}, true, 1, Seat{4, BootId{7}}},
      Closing{{{Epoch{1}, genesis_.validators}, certificate_, certificate_.votes}},
      Handovers{{{{Epoch{1}, genesis_.validators}, certificate_, certificate_.votes}}},
  };
  ASSERT_EQ(messages.size() + 1, std::variant_size_v<Message>);
  for (const Message& message : messages) {
    const std::string bytes = *Encode(message);
    const Result<Message> decoded = Decode(genesis_, bytes);
    ASSERT_OK(decoded);
    EXPECT_EQ(*Encode(*decoded), bytes);
    EXPECT_FALSE(Decode(genesis_, bytes + '\0').ok());
    for (std::size_t size = 0; size < bytes.size(); ++size) {
      EXPECT_FALSE(Decode(genesis_, bytes.substr(0, size)).ok());
    }
  }
}

TEST_F(Wire, AnotherReleaseIsNamed) {
  using namespace std::string_view_literals;
  // Messages of 0.2.0 and of 0.3.2.
  for (const std::string_view bytes : {"\2\1\0\0"sv, "\x83\x08"sv}) {
    const Status refusal = Decode(genesis_, bytes).status();
    EXPECT_EQ(refusal.code(), Code::kMismatch);
    EXPECT_THAT(refusal.message(), testing::HasSubstr("an earlier release"));
  }

  std::string later = *Encode(Subscribe{});
  ++later[0];
  EXPECT_THAT(Decode(genesis_, later).status().message(), testing::HasSubstr("a later release"));
}

TEST_F(Wire, OnlyWhatCarriesNoTransactionsAndKeepsNoOrderIsPrompt) {
  EXPECT_TRUE(IsPrompt(*Encode(Ballot{})));
  EXPECT_FALSE(IsPrompt(*Encode(Offer{})));
  EXPECT_FALSE(IsPrompt(*SignBulletin({}, stub_key_)));
  EXPECT_FALSE(IsPrompt(""));
}

TEST_F(Wire, ABulletinNamesItsStubByKey) {
  const std::string bytes = *SignBulletin({.stub = genesis_.Stub(0)}, stub_key_);
  Genesis other = genesis_;
  other.stubs.insert(other.stubs.begin(), SigningKey::Insecure("retired").public_key());
  EXPECT_EQ(std::get<Bulletin>(*Decode(other, bytes)).stub, other.Stub(1));
  other.stubs.pop_back();
  EXPECT_EQ(Decode(other, bytes).status().code(), Code::kDenied);
}

TEST_F(Wire, NoByteOfABulletinCanBeChanged) {
  const BlockPointer block = MakeBlock(Version{4}, {}, transactions_);
  const Bulletin bulletin{.stub = genesis_.Stub(0),
                          .term = Term{2},
                          .head = IdOf(*block),
                          .route = {NodeId{0}},
                          .certificate = certificate_,
                          .block = block};
  const std::string bytes = *SignBulletin(bulletin, stub_key_);
  EXPECT_EQ(std::get<Bulletin>(*Decode(genesis_, bytes)).block->transactions, transactions_);
  for (std::size_t i = 0; i < bytes.size(); ++i) {
    std::string changed = bytes;
    changed[i] ^= 1;
    EXPECT_FALSE(Decode(genesis_, changed).ok()) << "byte " << i;
  }
}

class Packing : public Wire {
 protected:
  static std::string RandomBytes(std::size_t size) {
    std::string bytes(size, 0);
    std::ranges::generate(bytes, [random = std::mt19937(1)]() mutable { return random(); });
    return bytes;
  }
  Bytes BulletinOf(std::string_view transaction) const {
    ByteList transactions;
    transactions.Add(transaction);
    const BlockPointer block = MakeBlock(Version{4}, {}, transactions);
    return SignBulletin({.head = IdOf(*block), .block = block}, stub_key_);
  }
  // Packs anything, and claims any size for it.
  std::string Forge(std::string_view plain, std::size_t claimed_bytes) const {
    std::string forged = Pack(BulletinOf(std::string(2'000, 'x')))->substr(0, 2);
    PutFixed32(forged, static_cast<std::uint32_t>(claimed_bytes));
    PutVarint(forged, 0);
    std::string frame(ZSTD_compressBound(plain.size()), 0);
    frame.resize(ZSTD_compress(frame.data(), frame.size(), plain.data(), plain.size(), 1));
    return forged + frame;
  }
};

TEST_F(Packing, HexDigitsShrinkByHalfAndNoiseHardlyGrows) {
  const std::string noise = RandomBytes(100'000);
  for (const std::string& transaction : {noise, ToHex(noise)}) {
    const Bytes plain = BulletinOf(transaction);
    const Bytes packed = Pack(plain);
    EXPECT_TRUE(IsPacked(*packed));
    EXPECT_FALSE(IsPrompt(*packed));
    EXPECT_EQ(PlainSize(*packed), plain->size());
    EXPECT_LT(packed->size(), transaction == noise ? plain->size() + 32 : 105'000);
    EXPECT_EQ(std::get<Bulletin>(*Decode(genesis_, *packed)).block->transactions[0], transaction);
  }
}

TEST_F(Packing, TinyAndLargeBulletinsStayAsTheyAre) {
  for (const std::size_t size : {std::size_t{100}, kMostPackedBytes}) {
    const Bytes plain = BulletinOf(std::string(size, 'x'));
    EXPECT_EQ(Pack(plain), plain);
    EXPECT_EQ(PlainSize(*plain), plain->size());
  }
  EXPECT_LE(kMostPackedBytes, BlockLimit(/*least_memory_bytes=*/48 << 20).most_bytes());
}

TEST_F(Packing, DamageNeverGivesAnotherBulletin) {
  const Bytes plain = BulletinOf(ToHex(RandomBytes(1'000)));
  const std::string packed = *Pack(plain);
  for (std::size_t i = 0; i < packed.size(); ++i) {
    EXPECT_FALSE(Decode(genesis_, packed.substr(0, i)).ok());
    std::string changed = packed;
    changed[i] ^= 1;
    // A frame has bits that mean nothing.
    if (const Result<Message> decoded = Decode(genesis_, changed); decoded.ok()) {
      EXPECT_EQ(*SignBulletin(std::get<Bulletin>(*decoded), stub_key_), *plain);
    }
  }
}

TEST_F(Packing, OnlyABulletinOfTheClaimedSizeAndWithinTheBoundIsTaken) {
  const std::string plain = *BulletinOf(std::string(2'000, 'x'));
  const std::string large = *BulletinOf(std::string(kMostPackedBytes, 'x'));
  const std::string packed = Forge(plain, plain.size());
  const std::string other = *Encode(Subscribe{});
  std::string padded = packed;
  PutFixed32(padded, ZSTD_MAGIC_SKIPPABLE_START);
  PutFixed32(padded, 1 << 20);
  padded.append(1 << 20, 'x');

  EXPECT_OK(Decode(genesis_, packed));
  for (const std::string& forged :
       {Forge(plain, plain.size() - 1), Forge(plain, plain.size() + 1), Forge(plain, UINT32_MAX),
        Forge(large, large.size()), Forge(large, kMostPackedBytes), Forge(packed, packed.size()),
        Forge(other, other.size()), padded}) {
    EXPECT_EQ(Decode(genesis_, forged).status().code(), Code::kCorrupt);
  }
}

}  // namespace
}  // namespace tallyfold::wire
