#include "rpc/cards/roll.h"

#include <gmock/gmock.h>

#include "merkle/sha256.h"
#include "rpc/client/verifier.h"
#include "rpc/messages.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

SigningKey KeyOf(char label) { return SigningKey::Insecure(std::string(1, label)); }

std::vector<PublicKey> KeysOf(std::string_view labels) {
  std::vector<PublicKey> keys;
  for (const char label : labels) keys.push_back(KeyOf(label).public_key());
  return keys;
}

std::vector<Vote> VotesOf(std::string_view labels, std::string_view message) {
  std::vector<Vote> votes;
  for (const char label : labels) {
    votes.push_back({static_cast<NodeId>(votes.size()), KeyOf(label).Sign(message)});
  }
  return votes;
}

Member Entry(Role role, char label) {
  return {.role = role,
          .endpoint = {std::string(1, label), "listed:1"},
          .key = KeyOf(label).public_key(),
          .marked_to_submit = true,
          .signs_cards = true};
}

std::vector<std::string> NamesOf(const std::vector<Member>& members) {
  std::vector<std::string> names;
  for (const Endpoint& endpoint : EndpointsOf(members)) names.push_back(endpoint.name);
  return names;
}

// The founders are a and b, and the files list the follower f.
class RollTest : public testing::Test {
 protected:
  static Certificate Certify(const ValidatorSet& set, std::string_view signers,
                             std::uint64_t version) {
    const Header header{.ledger = set.ledger, .validators = set.hash, .version = Version{version}};
    return {header, Term{1}, VotesOf(signers, VoteMessage(header, Term{1}))};
  }

  // Epoch N ends at version 10(N+1).
  News HandOver(std::string_view from, std::string_view to) const {
    const MemberChain chain = book_.chain();
    Handover handover{{Next(chain.epoch()), KeysOf(to)},
                      Certify(chain.newest(), from, Number(chain.floor()) + 10)};
    handover.closings = VotesOf(from, ClosingMessage(handover.header(), handover.record));
    return {{EncodeHandover(handover)}};
  }

  Card CardOf(char label, const std::string& name, std::uint64_t last_serial = 0) const {
    return *SignOwnCard({book_.ledger(), KeyOf(label), last_serial, name}, "card:1", identity_);
  }

  static Code CodeFrom(Verifier& verifier, const Certificate& certificate) {
    v1::Confirmation confirmation;
    ToMessage(certificate.header, *confirmation.mutable_header());
    ToMessage(certificate, *confirmation.mutable_certificate());
    return verifier.Check(confirmation).status().code();
  }

  const Genesis genesis_{.ledger_id = "test", .validators = KeysOf("ab")};
  const TlsIdentity identity_ = *GenerateTlsIdentity("any");
  const std::vector<Member> entries_ = {Entry(Role::kValidator, 'a'), Entry(Role::kValidator, 'b'),
                                        Entry(Role::kFollower, 'f')};
  CardBook book_{genesis_.Founders(), entries_};
};

TEST_F(RollTest, ANewValidatorIsKnownByItsCardAndTakesNoOthersName) {
  EXPECT_FALSE(book_.Learn(CardOf('c', "early")));
  book_.Learn(HandOver("ab", "bcd"));
  book_.Learn(CardOf('c', "a"));
  book_.Learn(CardOf('d', "f"));
  const Roll roll = book_.CurrentRoll();
  EXPECT_THAT(NamesOf(roll.present), ElementsAre("b", "a", StartsWith("key."), "f"));
  EXPECT_THAT(NamesOf(roll.leavers), ElementsAre(StartsWith("key.")));
  EXPECT_EQ(roll.present[1].endpoint.address, "card:1");
}

TEST_F(RollTest, AValidatorKeepsTheNameThatItJoinedUnder) {
  book_.Learn(HandOver("ab", "acd"));
  const Card first = CardOf('c', "c");
  book_.Learn(News{.cards = {first, CardOf('d', "d")}});
  for (const char* name : {"d", "other", ""}) book_.Learn(CardOf('c', name, first.serial));
  EXPECT_THAT(NamesOf(book_.Members()), ElementsAre("a", "c", "d", "f"));
  EXPECT_TRUE(book_.Learn(CardOf('c', "c", first.serial)));
}

TEST_F(RollTest, ARetiredKeyIsNoFollowerAndSignsNoMoreCards) {
  book_.Learn(HandOver("ab", "abf"));
  const Card card = CardOf('f', "f");
  EXPECT_TRUE(book_.Learn(card));
  book_.Learn(HandOver("abf", "ab"));
  EXPECT_THAT(NamesOf(book_.Members()), ElementsAre("a", "b"));
  EXPECT_FALSE(book_.Learn(CardOf('f', "f", card.serial)));

  book_.List(entries_, entries_[2]);
  EXPECT_THAT(NamesOf(book_.Members()), ElementsAre("a", "b", "f"));
  EXPECT_FALSE(book_.Members()[2].PassesOnSubmissions());
}

TEST_F(RollTest, ARetiredValidatorIsNoGuestByAnOldListOfFollowers) {
  const Hash certificate = Sha256(identity_.certificate);
  book_.Learn(SignFollowersCard({book_.ledger(), KeyOf('a')}, std::string(certificate.view())));
  book_.Learn(CardOf('f', "f"));
  EXPECT_TRUE(book_.IntroductionOf(identity_.certificate));
  book_.Learn(HandOver("ab", "abf"));
  book_.Learn(HandOver("abf", "ab"));
  EXPECT_FALSE(book_.IntroductionOf(identity_.certificate));
}

TEST_F(RollTest, ASleeperLearnsEveryHandoverInBoundedAnswers) {
  for (int epoch = 0; epoch < 60; ++epoch) book_.Learn(HandOver("ab", "ab"));
  CardBook sleeper(genesis_.Founders(), entries_);
  sleeper.TakeAnswer(*book_.Answer(sleeper.Question({}, "")));
  EXPECT_LT(sleeper.epoch(), Epoch{60});
  sleeper.TakeAnswer(*book_.Answer(sleeper.Question({}, "")));
  EXPECT_EQ(sleeper.epoch(), Epoch{60});
}

TEST_F(RollTest, OnlyAQuorumHandsOver) {
  book_.Learn(HandOver("a", "c"));
  book_.Learn(HandOver("ac", "c"));
  EXPECT_EQ(book_.epoch(), Epoch{0});
}

TEST_F(RollTest, AClientThatHasSeenAHandoverTrustsRetiredKeysOnlyForItsHeader) {
  const auto book = std::make_shared<CardBook>(genesis_.Founders(), std::vector<Member>());
  Verifier verifier(genesis_, book);
  const auto by_founders = std::bind_front(Certify, genesis_.Founders(), "ab");
  EXPECT_EQ(CodeFrom(verifier, by_founders(11)), Code::kOk);
  book->Learn(HandOver("ab", "c"));
  EXPECT_EQ(CodeFrom(verifier, by_founders(11)), Code::kCorrupt);
  EXPECT_EQ(CodeFrom(verifier, by_founders(10)), Code::kOk);
  EXPECT_EQ(CodeFrom(verifier, by_founders(9)), Code::kUnavailable);
  EXPECT_EQ(CodeFrom(verifier, Certify(book->chain().newest(), "c", 11)), Code::kOk);

  Verifier of_saved_proofs(genesis_, book->chain());
  EXPECT_EQ(CodeFrom(of_saved_proofs, by_founders(9)), Code::kOk);
  EXPECT_EQ(CodeFrom(of_saved_proofs, by_founders(11)), Code::kCorrupt);
}

TEST_F(RollTest, NoFreshReadIsFromBeforeAKnownHandover) {
  Genesis genesis = genesis_;
  genesis.state.read = [](const Prefix& /*prefix*/) { return EntryList(); };
  v1::GetBatchReply reply;
  ToMessage(Header{.ledger = book_.ledger(),
                   .validators = genesis.ValidatorsHash(),
                   .accumulator_root = Frontier().Root()},
            *reply.mutable_confirmation()->mutable_header());
  const auto book = std::make_shared<CardBook>(genesis.Founders(), entries_);
  v1::GetBatchRequest request;
  EXPECT_OK(Verifier(genesis, book).Check(request, reply));
  book->Learn(HandOver("ab", "c"));
  EXPECT_EQ(Verifier(genesis, book).Check(request, reply).code(), Code::kUnavailable);
  request.set_version(0);
  EXPECT_OK(Verifier(genesis, book).Check(request, reply));
}

}  // namespace
}  // namespace tallyfold
