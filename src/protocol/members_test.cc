#include "protocol/members.h"

#include <gmock/gmock.h>

#include <fstream>
#include <sstream>

#include "base/text.h"
#include "disk/files.h"
#include "disk/memory_disk.h"
#include "merkle/sha256.h"
#include "protocol/cover_signing.h"
#include "protocol/handover_store.h"
#include "settlement/block_run.h"
#include "settlement/ledger_id.h"
#include "settlement/ledger_view.h"
#include "settlement/state_keys.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

using Trust = MemberChain::Trust;

// Each letter is a validator.
SigningKey KeyOf(char letter) { return SigningKey::Insecure({&letter, 1}); }

std::vector<PublicKey> ListOf(std::string_view letters) {
  std::vector<PublicKey> keys;
  for (const char letter : letters) keys.push_back(KeyOf(letter).public_key());
  return keys;
}

std::vector<Vote> VotesBy(const ValidatorSet& set, std::string_view letters,
                          std::string_view message) {
  std::vector<Vote> votes;
  for (const char letter : letters) {
    votes.push_back({Genesis::Validator(*set.PlaceOf(KeyOf(letter).public_key())),
                     KeyOf(letter).Sign(message)});
  }
  return votes;
}

Certificate Certify(const ValidatorSet& set, std::string_view letters, const Header& header) {
  return {header, Term{1}, VotesBy(set, letters, VoteMessage(header, Term{1}))};
}

Handover HandOver(const ValidatorSet& set, std::string_view letters, const Header& header,
                  const MemberRecord& record) {
  return {record, Certify(set, letters, header),
          VotesBy(set, letters, ClosingMessage(header, record))};
}

class MembersTest : public testing::Test {
 protected:
  MembersTest() {
    Reopen();
    EXPECT_OK(engine_->Initialize(GenesisOf({{"m/ledger", std::string(kSharedLedgerId)}})));
  }

  void Reopen() {
    engine_.reset();
    engine_ = *Engine::Open({.directory = "/data",
                             .ledger = founders_.ledger,
                             .validators = founders_.hash,
                             .memory_bytes = 8 << 20,
                             .threads = 1,
                             .tuning = Tuning::Tiny()},
                            *disk_, *runtime_);
  }

  SignedChange ChangeTo(std::string_view list, std::string_view signers,
                        const Rules& rules = {}) const {
    SignedChange change{{Next(chain_.epoch()), ListOf(list), rules}};
    for (const char letter : signers) SignChange(chain_.newest(), KeyOf(letter), change);
    return change;
  }

  // Commits the blocks as one run, and gives the outcome of the last one's first transaction.
  Outcome Run(const std::vector<std::vector<std::string>>& lists) {
    std::vector<BlockPointer> blocks;
    for (const auto& list : lists) {
      ByteList transactions;
      for (const std::string& bytes : list) transactions.Add(bytes);
      blocks.push_back(MakeBlock(Version{Number(tip().version) + blocks.size() + 1},
                                 blocks.empty() ? tip().block : blocks.back()->hash, transactions));
    }
    EXPECT_OK(engine_->Commit(ExecuteRun(*engine_, blocks)->back(), ""));
    return *DecodeOutcome(Newest()->RecordsOf(0)->outcome);
  }
  Outcome Run(const SignedChange& change) { return Run({{EncodeChange(change)}}); }

  void Enter(const SignedChange& change, std::string_view closers) {
    ASSERT_EQ(Run(change), Outcome::kOk);
    ASSERT_OK(chain_.Add(HandOver(chain_.newest(), closers, tip(), change.record)));
  }

  Header tip() const { return engine_->committed()->header; }
  std::shared_ptr<const Snapshot> Newest() const { return *engine_->ReadAt(tip().version); }

  const std::unique_ptr<Runtime> runtime_ = NewRealRuntime();
  const std::unique_ptr<Disk> disk_ = NewMemoryDisk();
  const ValidatorSet founders_ = FoundingSet(Sha256(kSharedLedgerId), ListOf("abcd"));
  const Rules owned_{1, PrefixOwner{1, {OwnerKeyOf(KeyOf('R'))}}};
  const std::string mint_ = EncodeTransaction({OpenAccount{"A/x", 5}});
  MemberChain chain_{founders_};
  std::unique_ptr<Engine> engine_;
};

TEST_F(MembersTest, StubsAndExecutionRefuseTheSameChanges) {
  const auto expect_refused = [&](const SignedChange& change, const std::string& reason) {
    EXPECT_THAT(CheckChange(chain_.newest(), change).message(), testing::HasSubstr(reason));
    const Hash before = tip().state_root;
    EXPECT_EQ(Run(change), Outcome::kInvalid) << reason;
    EXPECT_EQ(tip().state_root, before);
    EXPECT_EQ(tip().validators, chain_.newest().hash);
  };
  // Execution finds the founders by their hash, and any later list in the state.
  for (int epoch = 0; epoch < 2; ++epoch) {
    const SignedChange good = ChangeTo("abce", "abce");
    const auto edited = [&](const auto& edit) {
      SignedChange change = good;
      edit(change);
      return change;
    };
    expect_refused(ChangeTo("abce", "abe"), "2 of the 4 present");
    expect_refused(ChangeTo("cd", "abc"), "1 of the 2 new");
    expect_refused(ChangeTo("abce", "abcd"), "has not signed");
    expect_refused(ChangeTo("abc", "abcz"), "is not a validator's");
    expect_refused(ChangeTo("abca", "abc"), "twice");
    expect_refused(ChangeTo("", "abc"), "lists 0 validators");
    expect_refused(ChangeTo("abc", "abc", {0, owned_.registrar}), "a registrar needs");
    expect_refused(edited([](auto& c) { c.record.epoch = Epoch{7}; }), "is for epoch 7");
    expect_refused(edited([](auto& c) { c.record.rules.number = 1; }), "is forged");
    expect_refused(edited([](auto& c) { c.record.validators[3] = {}; }), "not an Ed25519");
    expect_refused(edited([](auto& c) { c.signatures[2] = c.signatures[1]; }), "is there twice");
    expect_refused(edited([](auto& c) { c.previous.pop_back(); }), "not the present list");
    SignedChange usurped{{Next(chain_.epoch()), ListOf("z")}};
    SignChange(FoundingSet(founders_.ledger, ListOf("z")), KeyOf('z'), usurped);
    expect_refused(usurped, "not the present list");
    EXPECT_EQ(Run({{EncodeChange(good), mint_}}), Outcome::kInvalid);

    const SignedChange done = ChangeTo("abcd", "abc");
    Enter(done, "abc");
    expect_refused(done, "the next epoch is");
  }
  Enter(ChangeTo("abcd", "abc", owned_), "abc");
  expect_refused(ChangeTo("abcd", "abc"), "lowers");
  expect_refused(ChangeTo("abcd", "abc", {1}), "drops the registrar");
}

TEST_F(MembersTest, TheNextVersionFollowsTheRecordWithinOneRunAndAfterARestart) {
  const SignedChange change = ChangeTo("abce", "abce", owned_);
  EXPECT_EQ(Run({{EncodeChange(change)}, {}, {mint_}}), Outcome::kUnauthorized);
  Reopen();
  EXPECT_EQ(Run({{}, {EncodeTransaction({Tick{1}})}}), Outcome::kOk);
  EXPECT_EQ(*MembersAt(*Newest()), change.record);
  EXPECT_EQ(*RulesAt(*Newest()), owned_);
  for (std::uint64_t version = 0; version <= 5; ++version) {
    EXPECT_EQ(engine_->HeaderAt(Version{version})->validators,
              version <= 1 ? founders_.hash : Sha256(EncodeMemberRecord(change.record)));
  }
}

TEST_F(MembersTest, LaterRulesAreNotSubmittedAndStopWhoeverLacksThem) {
  const SignedChange change = ChangeTo("abcd", "abc", {kNewestRules + 1});
  ByteList transactions;
  transactions.Add(EncodeChange(change));
  EXPECT_TRUE(HasCode(CheckSubmitted(transactions, /*as_block=*/false), Code::kInvalid));
  EXPECT_EQ(Run(change), Outcome::kOk);
  const BlockPointer next = MakeBlock(Version{2}, tip().block, transactions);
  EXPECT_TRUE(HasCode(ExecuteRun(*engine_, {&next, 1}), Code::kNewerFormat));
}

TEST_F(MembersTest, OnlyAQuorumOfClosingsOpensAnEpoch) {
  const SignedChange change = ChangeTo("abce", "abce");
  Run(change);
  const Handover good = HandOver(founders_, "abc", tip(), change.record);
  const auto add_edited = [&](const auto& edit) {
    Handover handover = good;
    edit(handover);
    return chain_.Add(handover).code();
  };
  EXPECT_EQ(add_edited([](auto& h) { h.closings.pop_back(); }), Code::kCorrupt);
  EXPECT_EQ(add_edited([](auto& h) { h.closings[2] = h.closings[1]; }), Code::kCorrupt);
  EXPECT_EQ(add_edited([](auto& h) { h.closings = h.certificate.votes; }), Code::kCorrupt);
  EXPECT_EQ(add_edited([](auto& h) { h.certificate.votes.pop_back(); }), Code::kCorrupt);
  EXPECT_EQ(add_edited([](auto& h) { h.record.validators = ListOf("z"); }), Code::kCorrupt);
  EXPECT_EQ(add_edited([](auto& h) { h.record.epoch = Epoch{0}; }), Code::kCorrupt);
  EXPECT_EQ(add_edited([](auto& h) { h.record.epoch = Epoch{2}; }), Code::kNotReady);
  EXPECT_EQ(chain_.epoch(), Epoch{0});

  ASSERT_OK(chain_.Add(good));
  EXPECT_OK(chain_.Add(HandOver(founders_, "bcd", tip(), change.record)));
  EXPECT_TRUE(HasCode(chain_.Add(HandOver(founders_, "bcd", tip(), {Epoch{1}, ListOf("z")})),
                      Code::kMismatch));
  EXPECT_EQ(chain_.HandoverInto(chain_.epoch()), good);
}

TEST_F(MembersTest, RetiredKeysCertifyNothingNew) {
  Run({{mint_}});
  Enter(ChangeTo("e", "abce"), "abc");
  Run({{mint_}});
  const auto accepts = [&](const ValidatorSet& set, Header header, Trust trust) {
    header.validators = set.hash;
    return chain_.Check(Certify(set, set == founders_ ? "abc" : "e", header), trust).ok();
  };
  const Header before = *engine_->HeaderAt(Version{1});
  const Header last = *engine_->HeaderAt(Version{2});
  Header rival = last;
  rival.block = {};
  for (const Trust trust : {Trust::kNewest, Trust::kRetiredToo}) {
    EXPECT_EQ(accepts(founders_, before, trust), trust == Trust::kRetiredToo);
    EXPECT_TRUE(accepts(founders_, last, trust));
    EXPECT_FALSE(accepts(founders_, rival, trust));
    EXPECT_FALSE(accepts(founders_, tip(), trust));
    EXPECT_FALSE(accepts(chain_.newest(), last, trust));
    EXPECT_TRUE(accepts(chain_.newest(), tip(), trust));
  }
}

TEST_F(MembersTest, TheLargestHandoverKeepsItsBound) {
  Handover handover{{Epoch{UINT64_MAX},
                     std::vector<PublicKey>(kMaxValidators),
                     {0, PrefixOwner{UINT64_MAX, std::vector<OwnerKey>(kMaxOwnerKeys)}}}};
  handover.record.SetPackedNumbers(UINT64_MAX);
  for (std::size_t i = 0; i < kMaxValidators; ++i)
    handover.closings.push_back({Genesis::Validator(i)});
  handover.certificate.votes = handover.closings;
  EXPECT_LE(EncodeHandover(handover).size(), kMaxHandoverBytes);
  EXPECT_EQ(*DecodeHandover(EncodeHandover(handover)), handover);
  handover.record.validators.emplace_back();
  EXPECT_TRUE(HasCode(DecodeHandover(EncodeHandover(handover)), Code::kCorrupt));
}

TEST_F(MembersTest, TheStoreNeverShrinksAndMendsEitherCopy) {
  const auto read = [&] { return ReadHandovers(*disk_, "/data", founders_); };
  EXPECT_EQ(read()->epoch(), Epoch{0});
  Enter(ChangeTo("e", "abce"), "abc");
  const MemberChain shorter = chain_;
  Enter(ChangeTo("f", "ef"), "e");
  ASSERT_OK(WriteHandovers(*disk_, "/data", chain_));
  ASSERT_OK(WriteHandovers(*disk_, "/data", shorter));
  ASSERT_OK(engine_->Discard());
  const std::array paths = {"/data/handovers.a", "/data/handovers.b"};
  for (const char* const path : paths) {
    ASSERT_OK(WriteRawFile(*disk_, path, "damage"));
    EXPECT_EQ(read()->newest(), chain_.newest());
    ASSERT_OK(WriteHandovers(*disk_, "/data", *read()));
  }
  EXPECT_TRUE(HasCode(ReadHandovers(*disk_, "/data", FoundingSet(founders_.ledger, ListOf("z"))),
                      Code::kMismatch));
  for (const char* const path : paths) ASSERT_OK(WriteRawFile(*disk_, path, "damage"));
  EXPECT_TRUE(HasCode(read(), Code::kCorrupt));
}

TEST_F(MembersTest, GivesThePublishedVectors) {
  std::string text;
  const auto add = [&](const SignedChange& change, std::string_view closers) {
    const std::string message = ChangeMessage(chain_.newest(), change.record);
    Enter(change, closers);
    text += fmt::format(R"({{"epoch":{},"record":"{}","validators":"{}","message":"{}",)"
                        R"("change":"{}","closing":"{}","handover":"{}"}}{})",
                        Number(chain_.epoch()), ToHex(EncodeMemberRecord(change.record)),
                        ToHex(chain_.newest().hash), ToHex(message), ToHex(EncodeChange(change)),
                        ToHex(ClosingMessage(tip(), change.record)),
                        ToHex(chain_.EncodedAfter().back()), '\n');
  };
  add(ChangeTo("abce", "abce"), "abd");
  add(ChangeTo("eb", "ecb", owned_), "bce");
  std::ostringstream published;
  published << std::ifstream(TALLYFOLD_SOURCES "/conformance/member_vectors.jsonl").rdbuf();
  if (text == published.str()) return;
  const std::string path = testing::TempDir() + "member_vectors.jsonl";
  std::ofstream(path) << text;
  ADD_FAILURE() << "conformance/member_vectors.jsonl differs from " << path;
}

}  // namespace
}  // namespace tallyfold
