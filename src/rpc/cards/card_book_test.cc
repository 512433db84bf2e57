#include "rpc/cards/card_book.h"

#include <gtest/gtest.h>

#include "merkle/sha256.h"

namespace tallyfold {
namespace {

class CardBookTest : public testing::Test {
 protected:
  static SigningKey KeyOf(int member) { return SigningKey::Insecure(std::to_string(member)); }

  // The last is a follower.
  static std::vector<Member> MembersOf(int count) {
    std::vector<Member> members(count);
    for (int i = 0; i < count; ++i) {
      members[i] = {.endpoint = {std::to_string(i), "listed:1"},
                    .key = KeyOf(i).public_key(),
                    .signs_cards = true};
    }
    members.back().role = Role::kFollower;
    return members;
  }

  ValidatorSet FoundersOf(int count) const {
    std::vector<PublicKey> keys(count - 1);
    for (int i = 0; i + 1 < count; ++i) keys[i] = KeyOf(i).public_key();
    return FoundingSet(ledger_, keys);
  }

  Card CardOf(int member, const std::string& address, std::uint64_t last_serial = 0) const {
    return *SignOwnCard({ledger_, KeyOf(member), last_serial}, address, identity_);
  }

  const Hash ledger_ = Sha256("ledger");
  const TlsIdentity identity_ = *GenerateTlsIdentity("renewed");
  CardBook book_{FoundersOf(3), MembersOf(3)};
};

TEST_F(CardBookTest, KeepsTheHighestSerialEvenWhileItsMemberIsUnlisted) {
  const Card older = CardOf(0, "older:1");
  book_.Learn(CardOf(0, "newer:1", older.serial));
  book_.List({});
  book_.List(MembersOf(3));
  book_.Learn(older);
  EXPECT_EQ(book_.Members()[0].endpoint.address, "newer:1");
  EXPECT_EQ(book_.Members()[0].endpoint.certificate, identity_.certificate);
  EXPECT_EQ(book_.Members()[1].endpoint.address, "listed:1");
}

TEST_F(CardBookTest, IgnoresOtherLedgersUnlistedKeysAndEveryFlippedByte) {
  book_.Learn(*SignOwnCard({Sha256("another"), KeyOf(0)}, "there:1", identity_));
  book_.Learn(CardOf(7, "there:1"));
  const std::string bytes = CardOf(0, "there:1").Encode();
  for (std::size_t i = 0; i < bytes.size(); ++i) {
    std::string flipped = bytes;
    flipped[i] ^= 1;
    if (const Result<Card> card = Card::Decode(flipped); card.ok()) book_.Learn(*card);
    EXPECT_FALSE(Card::Decode(bytes.substr(0, i)).ok());
  }
  EXPECT_EQ(book_.changes(), 0);
}

TEST_F(CardBookTest, NoMemberClaimsACertificateWhoseKeyItLacks) {
  const TlsIdentity claimed{GenerateTlsIdentity("other")->certificate, identity_.private_key};
  book_.Learn(*SignOwnCard({ledger_, KeyOf(2)}, "there:1", claimed));
  EXPECT_EQ(book_.changes(), 0);
}

TEST_F(CardBookTest, IgnoresWhatNoEntryCouldHold) {
  for (const char* address : {"two\nlines:1", "\xff:1"}) book_.Learn(CardOf(2, address));
  book_.Learn(CardOf(2, std::string(300, 'a') + ":1"));
  const TlsIdentity two{identity_.certificate + GenerateTlsIdentity("other")->certificate,
                        identity_.private_key};
  book_.Learn(*SignOwnCard({ledger_, KeyOf(2)}, "there:1", two));
  EXPECT_EQ(book_.changes(), 0);
}

TEST_F(CardBookTest, OnlyAValidatorsLatestListIntroducesAFollower) {
  const std::string hash(Sha256("guest").view());
  book_.Learn(SignFollowersCard({ledger_, KeyOf(2)}, hash));
  EXPECT_FALSE(book_.IntroductionOf("guest"));
  const Card listing = SignFollowersCard({ledger_, KeyOf(0)}, hash);
  book_.Learn(listing);
  EXPECT_TRUE(book_.IntroductionOf("guest"));
  EXPECT_FALSE(book_.IntroductionOf("stranger"));
  book_.Learn(SignFollowersCard({ledger_, KeyOf(0), listing.serial}, ""));
  book_.Learn(listing);
  EXPECT_FALSE(book_.IntroductionOf("guest"));
}

TEST_F(CardBookTest, AnEmptyBookLearnsOfEveryoneInBoundedAnswers) {
  CardBook full(FoundersOf(120), MembersOf(120));
  CardBook empty(FoundersOf(120), MembersOf(120));
  for (int i = 0; i < 120; ++i) full.Learn(CardOf(i, "there:1"));
  for (int round = 0; round < 5; ++round) {
    const std::string answer = *full.Answer(empty.Question({}, "100"));
    EXPECT_LE(answer.size(), 32 << 10);
    empty.TakeAnswer(answer);
    EXPECT_EQ(empty.Members()[100].endpoint.address, "there:1");
  }
  EXPECT_EQ(empty.changes(), 120);
  EXPECT_EQ(*full.Answer(empty.Question({}, "")), "");
}

TEST_F(CardBookTest, RefusesAMalformedQuestion) {
  const std::string question = book_.Question(std::vector{CardOf(0, "there:1")}, "");
  EXPECT_FALSE(book_.Answer(question.substr(0, 100)).ok());
  EXPECT_FALSE(book_.Answer(question + "x").ok());
  EXPECT_FALSE(book_.Answer("\x03" + question.substr(1)).ok());
}

}  // namespace
}  // namespace tallyfold
