#include "protocol/certificate.h"

#include "base/text.h"
#include "merkle/accumulator.h"
#include "merkle/ledger_leaves.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

SigningKey KeyOf(std::size_t index) { return SigningKey::Insecure(std::to_string(index)); }

Genesis GenesisOf(std::size_t validators) {
  Genesis genesis{.ledger_id = "test", .stubs = {KeyOf(validators).public_key()}};
  for (std::size_t i = 0; i < validators; ++i) genesis.validators.push_back(KeyOf(i).public_key());
  return genesis;
}

Header HeaderOf(const Genesis& genesis, std::uint64_t version) {
  return {genesis.LedgerHash(), genesis.ValidatorsHash(), Version{version}};
}

Certificate Sign(const Header& header, std::size_t votes) {
  Certificate certificate{header, Term{7}};
  for (std::size_t i = 0; i < votes; ++i) {
    certificate.votes.push_back(
        {Genesis::Validator(i), KeyOf(i).Sign(VoteMessage(header, certificate.term))});
  }
  return certificate;
}

TEST(Signing, MatchesRfc8032) {
  const SigningKey key = *SigningKey::FromSeed(
      *FromHex("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60"));
  EXPECT_EQ(ToHex(key.public_key().view()),
            "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a");
  EXPECT_EQ(ToHex(key.Sign("").view()).substr(0, 32), "e5564300c360ac729086e2cc806e828a");
  EXPECT_OK(PublicKey::FromBytes(key.public_key().view()));
  EXPECT_TRUE(HasCode(PublicKey::FromBytes(std::string(32, '\0')), Code::kInvalid));
  EXPECT_TRUE(HasCode(SigningKey::FromSeed("short"), Code::kInvalid));
  EXPECT_NE(SigningKey::Generate().public_key(), SigningKey::Generate().public_key());
}

TEST(Genesis, AnyTwoQuorumsShareMoreThanAThird) {
  Genesis genesis;
  for (std::size_t count = 1; count <= 130; ++count) {
    genesis.validators.resize(count);
    EXPECT_GT(3 * genesis.quorum(), 2 * count);
    EXPECT_LE(3 * (genesis.quorum() - 1), 2 * count);
    EXPECT_GE(2 * genesis.quorum() - count, genesis.over_a_third());
  }
}

TEST(Genesis, RefusesAKeyThatIsListedTwice) {
  Genesis genesis = GenesisOf(4);
  EXPECT_OK(CheckGenesis(genesis));
  genesis.validators[3] = genesis.validators[0];
  EXPECT_TRUE(HasCode(CheckGenesis(genesis), Code::kInvalid));
}

TEST(Certificate, NeedsAQuorumOfGoodVotesFromOneTerm) {
  const Genesis genesis = GenesisOf(120);
  const Certificate good = Sign(HeaderOf(genesis, 5), 81);
  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  WorkerPool workers(*runtime, "test", 4);
  // Half of the voters have one.
  const KeyTables tables(genesis.validators, 42 * KeyTables::kBytesPerTable);
  EXPECT_OK(CheckCertificate(genesis, good, &workers));
  EXPECT_OK(CheckCertificate(genesis, good, &workers, &tables));
  EXPECT_EQ(*DecodeCertificate(EncodeCertificate(good)), good);

  const std::vector<std::function<void(Certificate&)>> spoilers = {
      [](Certificate& c) { c.votes.pop_back(); },
      [](Certificate& c) { c.votes[80] = c.votes[79]; },
      [](Certificate& c) { c.votes[80].validator = NodeId{81}; },
      [](Certificate& c) { c.votes[40].signature.bytes[9] ^= 1; },
      [](Certificate& c) { c.term = Next(c.term); },
      [](Certificate& c) { c.header.state_root.bytes[0] ^= 1; },
      [](Certificate& c) {
        c.votes[80] = {NodeId{120}, KeyOf(120).Sign(VoteMessage(c.header, c.term))};
      },
      [](Certificate& c) { c = Sign({.validators = c.header.validators}, 81); },
  };
  for (const auto& spoil : spoilers) {
    Certificate bad = good;
    spoil(bad);
    EXPECT_TRUE(HasCode(CheckCertificate(genesis, bad, &workers), Code::kCorrupt));
    EXPECT_TRUE(HasCode(CheckCertificate(genesis, bad, &workers, &tables), Code::kCorrupt));
  }
}

TEST(Certificate, ALaterOneAndAPathConfirmAnEarlierHeader) {
  const Genesis genesis = GenesisOf(4);
  const Header first = HeaderOf(genesis, 0);
  Header second = HeaderOf(genesis, 1);
  second.accumulator_size = 1;
  Header third = HeaderOf(genesis, 2);
  third.accumulator_size = 2;
  third.accumulator_root =
      AccumulatorRoot(std::vector{HeaderLeafHash(first), HeaderLeafHash(second)});
  const Certificate certificate = Sign(third, 3);
  const std::string confirmation =
      EncodeConfirmation(certificate, std::vector{HeaderLeafHash(first)});

  EXPECT_OK(CheckCommitted(genesis, CommittedOf(certificate)));
  EXPECT_OK(CheckCommitted(genesis, {second, confirmation}));
  EXPECT_FALSE(CheckCommitted(genesis, {second, EncodeConfirmation(certificate)}).ok());
  EXPECT_FALSE(CheckCommitted(genesis, {first, ""}).ok());
  second.state_root.bytes[0] ^= 1;
  EXPECT_FALSE(CheckCommitted(genesis, {second, confirmation}).ok());
}

}  // namespace
}  // namespace tallyfold
