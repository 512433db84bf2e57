#include "protocol/wire.h"

#include <gmock/gmock.h>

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
  const Holding holding{VersionRange{Version{1}, Version{3}}, Custody::kPrunes, true};
  const Badge badge = BadgeOf(genesis_, genesis_.Stub(0));
  const std::vector<Message> messages = {
      Ballot{Term{2}, Version{3}, {{certificate_.header}}, certificate_},
      Ask{1, true, certificate_.header, true, Term{3}, {}, badge},
      Answer{1,
             Term{2},
             stub_key_.public_key(),
             Version{3},
             CommittedOf(certificate_),
             BootId{7},
             true,
             {{Term{2}, IdOf(*block)}}},
      Claim{Term{3}, 9, true, badge},
      Grant{9, true, Term{3}, certificate_, {{Term{2}, IdOf(*block)}}, BootId{7}, true},
      Want{IdOf(*block), Version{1}, Version{2}},
      Supply{{block}, certificate_},
      Subscribe{},
      Offer{stream, 6, Version{3}, transactions_, RequestId{8}},
      Recall{stream},
      Placements{Term{2}, 77, Version{3}, 6, {{5, IdOf(*block), 1, true}}},
      Appeal{Term{2}},
      Inventory{true, 1, {}, Hash{}, holding, {{{2, 1500, holding}}}},
      Trace{Version{4}},
      Traced{{{{Term{2}, Version{4}, Term{1}, {{0, RequestId{8}}}}}, {{Term{2}, Version{4}}}}},
      Probe{5, badge},
      Echo{5},
      Pace{80},
      Seated{{NodeId{1}, {4, BootId{7}}, BootId{6}}},
      Unlisted{},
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

}  // namespace
}  // namespace tallyfold::wire
