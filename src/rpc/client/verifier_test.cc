#include "rpc/client/verifier.h"

#include "base/check.h"
#include "merkle/accumulator.h"
#include "merkle/ics23.h"
#include "rpc/messages.h"
#include "settlement/opening_state.h"
#include "settlement/state_keys.h"
#include "support/expect.h"
#include "support/model.h"

namespace tallyfold {
namespace {

constexpr std::uint64_t kVersions = 3;

Genesis MakeGenesis() {
  Genesis genesis{.ledger_id = "test", .state = *MakeGenesisState("test", {})};
  for (const char* label : {"0", "1", "2", "3"}) {
    genesis.validators.push_back(SigningKey::Insecure(label).public_key());
  }
  return genesis;
}

// Plays an honest node. Version V opens the accounts "V-0" and "V-1".
class VerifierTest : public testing::Test {
 protected:
  VerifierTest() {
    for (std::uint64_t version = 1; version <= kVersions; ++version) {
      TestBlock block;
      for (int index = 0; index < 2; ++index) {
        const std::string name = fmt::format("{}-{}", version, index);
        block.AddTransaction({{AccountKey(name), EncodeNumber(7)}},
                             EncodeTransaction({OpenAccount{name, 7}}), std::string(1, '\0'));
      }
      model_.Apply(block);
    }
  }

  std::vector<Hash> PathOf(std::uint64_t leaf, const Header& tree) const {
    return *ProveInclusion(leaf, tree.accumulator_size, [this](AccumulatorNode node) {
      return AccumulatorRoot(
          std::span(model_.leaf_hashes()).subspan(node.index << node.level, 1U << node.level));
    });
  }

  static void Sign(Certificate& certificate, const std::vector<int>& signers) {
    for (const int signer : signers) {
      const SigningKey key = SigningKey::Insecure(std::to_string(signer));
      certificate.votes.push_back(
          {Genesis::Validator(signer), key.Sign(VoteMessage(certificate.header, Term{1}))});
    }
  }

  v1::Confirmation Confirm(Version version, const std::vector<int>& signers = {0, 1, 3}) const {
    Certificate certificate{.header = model_.header(model_.tip()), .term = Term{1}};
    Sign(certificate, signers);
    v1::Confirmation confirmation;
    ToMessage(model_.header(version), *confirmation.mutable_header());
    ToMessage(certificate, *confirmation.mutable_certificate());
    if (version != model_.tip()) {
      ToMessage(PathOf(model_.header(version).accumulator_size, certificate.header),
                *confirmation.mutable_path());
    }
    return confirmation;
  }

  v1::GetBatchReply Answer(const v1::GetBatchRequest& request) const {
    const Version version{request.version()};
    v1::GetBatchReply reply;
    reply.set_version(request.version());
    *reply.mutable_confirmation() = Confirm(version);
    for (const v1::Key& key : request.keys()) {
      const std::string state_key = *StateKeyOf(key);
      v1::Entry& entry = *reply.add_entries();
      EXPECT_OK(ToEntry(key, model_.Get(version, state_key), entry));
      entry.set_proof(EncodeIcs23(state_key, model_.Prove(version, state_key)));
    }
    return reply;
  }

  v1::GetTransactionReply Answer(const v1::GetTransactionRequest& request) const {
    const Version version{request.version()};
    const BlockRecords& block = model_.block(version).records;
    const std::size_t index = request.index();
    const TransactionRecords records{block.transactions[index], block.outcomes[index],
                                     block.events[index], block.write_sets[index]};
    const Header& parent = model_.header(Previous(version));
    v1::GetTransactionReply reply;
    reply.set_version(request.version());
    reply.set_index(request.index());
    reply.set_transaction_count(2);
    EXPECT_OK(ToMessage(records, *reply.mutable_executed()));
    reply.set_leaf(TransactionLeaf(records));
    reply.set_leaf_index(parent.accumulator_size + 1 + index);
    ToMessage(PathOf(reply.leaf_index(), model_.header(version)), *reply.mutable_path());
    ToMessage(parent, *reply.mutable_parent());
    *reply.mutable_confirmation() = Confirm(version);
    return reply;
  }

  // A flipped bit may turn a field into an unknown one, which is harmless if it held a default.
  template <typename Request>
  void ExpectOnlyTheTrueAnswerPasses(const Request& request) const {
    const auto honest = Answer(request);
    EXPECT_OK(Verifier(genesis_).Check(request, honest));
    const std::string bytes = honest.SerializeAsString();
    for (std::size_t index = 0; index < bytes.size(); ++index) {
      std::string altered = bytes;
      altered[index] = static_cast<char>(altered[index] ^ 1);
      auto reply = honest;
      if (!reply.ParseFromString(altered)) continue;
      reply.DiscardUnknownFields();
      if (reply.SerializeAsString() == bytes) continue;
      EXPECT_FALSE(Verifier(genesis_).Check(request, reply).ok()) << "byte " << index;
    }
  }

  const Genesis genesis_ = MakeGenesis();
  Model model_{
      {{std::string(kLedgerKey), "test"}}, genesis_.LedgerHash(), genesis_.ValidatorsHash()};
};

v1::GetBatchRequest PresentAndAbsent(std::uint64_t version) {
  v1::GetBatchRequest request;
  request.set_version(version);
  request.add_keys()->set_account("1-0");
  request.add_keys()->set_record("absent");
  return request;
}

TEST_F(VerifierTest, NoByteOfAReadCanBeAltered) {
  ExpectOnlyTheTrueAnswerPasses(PresentAndAbsent(1));
  ExpectOnlyTheTrueAnswerPasses(PresentAndAbsent(kVersions));
}

TEST_F(VerifierTest, NoByteOfATransactionCanBeAltered) {
  v1::GetTransactionRequest request;
  request.set_version(2);
  request.set_index(1);
  ExpectOnlyTheTrueAnswerPasses(request);
}

TEST_F(VerifierTest, ATrueAnswerToAnotherQuestionFails) {
  Verifier verifier(genesis_);
  EXPECT_TRUE(
      HasCode(verifier.Check(PresentAndAbsent(2), Answer(PresentAndAbsent(1))), Code::kCorrupt));

  v1::GetTransactionRequest request;
  request.set_version(2);
  v1::GetTransactionReply reply = Answer(request);
  request.set_index(1);
  reply.set_index(1);
  EXPECT_TRUE(HasCode(verifier.Check(request, reply), Code::kCorrupt));
}

TEST_F(VerifierTest, OnlyAQuorumOfDifferentValidatorsCertifies) {
  for (const std::vector<int>& signers : {std::vector{0, 1}, {0, 1, 1}, {0, 1, 4}}) {
    EXPECT_TRUE(HasCode(Verifier(genesis_).Check(Confirm(model_.tip(), signers)), Code::kCorrupt));
  }
}

TEST_F(VerifierTest, ACertificateSpeaksOnlyForEarlierVersionsOfItsLedgerAndTheirValidators) {
  const auto check_under_version_2 = [&](Header included) {
    included.accumulator_size = 0;
    Certificate certificate{.header = model_.header(Version{2}), .term = Term{1}};
    certificate.header.accumulator_root = HeaderLeafHash(included);
    certificate.header.accumulator_size = 1;
    Sign(certificate, {0, 1, 2});
    v1::Confirmation confirmation;
    ToMessage(included, *confirmation.mutable_header());
    ToMessage(certificate, *confirmation.mutable_certificate());
    return Verifier(genesis_).Check(confirmation);
  };
  EXPECT_OK(check_under_version_2(model_.header(Version{1})));
  std::vector<Header> impossible(4, model_.header(Version{1}));
  impossible[0].version = Version{2};
  impossible[1].version = Version{9};
  impossible[2].ledger = Hash{};
  impossible[3].validators = Hash{};
  for (const Header& header : impossible) {
    EXPECT_TRUE(HasCode(check_under_version_2(header), Code::kCorrupt));
  }
}

TEST_F(VerifierTest, OnlyTheGenesisNeedsNoCertificate) {
  v1::Confirmation confirmation;
  ToMessage(model_.header(Version{0}), *confirmation.mutable_header());
  EXPECT_OK(Verifier(genesis_).Check(confirmation));

  ToMessage(model_.header(Version{1}), *confirmation.mutable_header());
  EXPECT_TRUE(HasCode(Verifier(genesis_).Check(confirmation), Code::kCorrupt));
  confirmation.mutable_header()->set_version(0);
  EXPECT_TRUE(HasCode(Verifier(genesis_).Check(confirmation), Code::kCorrupt));
}

}  // namespace
}  // namespace tallyfold
