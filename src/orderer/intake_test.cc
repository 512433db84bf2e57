#include "orderer/intake.h"

#include <array>

#include "protocol/era.h"
#include "settlement/transaction.h"
#include "support/expect.h"

namespace tallyfold::orderer {
namespace {

class LastMessage final : public Transport {
 public:
  void Send(NodeId /*to*/, std::shared_ptr<const std::string> message) override {
    bytes = *message;
  }
  Result<std::string> Call(NodeId /*to*/, std::string_view /*request*/,
                           Duration /*timeout*/) override {
    return Error(Code::kUnavailable, "nobody answers");
  }

  std::string bytes;
};

TEST(Intake, AsksForNoOfferAgainWhileItIsFull) {
  const auto runtime = NewRealRuntime();
  LastMessage sent;
  OrdererOptions options{.genesis = {.stubs = {SigningKey::Insecure("stub").public_key()}}};
  options.queue_bytes = 1;
  StubContext context(std::move(options), *runtime, sent);
  Intake intake(context, Term{1});
  const wire::Stream stream{.term = Term{1}};
  const auto resend_from = [&] {
    intake.OnRecall(NodeId{1}, {stream, 1});
    return std::get<wire::Placements>(*wire::Decode(context.genesis, sent.bytes)).resend_from;
  };

  wire::Offer offer{.stream = stream};
  AppendTransaction(offer.transactions.buffer(), {.operation = OpenAccount{"a", 1}});
  offer.transactions.EndItem();
  intake.OnOffer(NodeId{0}, std::move(offer));
  EXPECT_EQ(resend_from(), std::nullopt);
  intake.Cut({});
  EXPECT_EQ(resend_from(), 0);
}

TEST(Intake, AsksOnlyForWhatIsMissingAndOneStreamForEachBlock) {
  const auto runtime = NewRealRuntime();
  LastMessage sent;
  StubContext context({.genesis = {.stubs = {SigningKey::Insecure("stub").public_key()}},
                       .block_transactions = 1,
                       .queue_bytes = 4096},
                      *runtime, sent);
  Intake intake(context, Term{1});
  wire::Offer offer{.stream = {.term = Term{1}}};
  offer.transactions.Add(EncodeTransaction({OpenAccount{"a", 1}}));
  constexpr std::uint32_t kStreams = 100;
  for (std::uint32_t i = 0; i < kStreams; ++i) intake.OnOffer(NodeId{i}, offer);
  intake.Cut({});
  int asked = 0;
  for (std::uint32_t i = 0; i < kStreams; ++i) {
    intake.OnRecall(NodeId{i}, {offer.stream, 1});
    if (std::get<wire::Placements>(*wire::Decode(context.genesis, sent.bytes)).resend_from) ++asked;
  }
  EXPECT_EQ(asked, 1);
}

TEST(Intake, RefusesOnlyAnOfferOfAnEarlierEra) {
  const auto runtime = NewRealRuntime();
  LastMessage sent;
  StubContext context({.genesis = {.stubs = {SigningKey::Insecure("stub").public_key()}}}, *runtime,
                      sent);
  const Term term = NextEra(NextEra(Term{1}));
  Intake intake(context, term);
  wire::Offer offer{.stream = {.term = term}};
  AppendTransaction(offer.transactions.buffer(), {.operation = OpenAccount{"a", 1}});
  offer.transactions.EndItem();
  for (const auto era : std::to_array<std::optional<std::uint64_t>>({std::nullopt, 0, 1, 2, 3})) {
    offer.era = era;
    intake.OnOffer(NodeId{0}, offer);
    ++offer.number;
  }
  EXPECT_EQ(intake.transactions(), 3);
  intake.Report(Version{0});
  const auto told = std::get<wire::Placements>(*wire::Decode(context.genesis, sent.bytes));
  ASSERT_EQ(told.placements.size(), 2);
  for (std::size_t i = 0; i < 2; ++i) {
    EXPECT_EQ(told.placements[i].number, i + 1);
    EXPECT_TRUE(told.placements[i].era_ended);
  }
}

TEST(Intake, TicksBeforeWhatCanExpireThoughNoOfferAsksForIt) {
  const auto runtime = NewRealRuntime();
  LastMessage sent;
  const PublicKey key = SigningKey::Insecure("stub").public_key();
  StubContext context({.genesis = {.validators = {key}, .stubs = {key}}, .self = NodeId{1}},
                      *runtime, sent);
  Intake intake(context, Term{1});
  std::uint64_t number = 0;
  for (const Transaction& transaction :
       {Transaction{OpenAccount{"a", 1}}, Transaction{PostHold{{"h", "a", "b"}, 1}}}) {
    wire::Offer offer{.stream = {.term = Term{1}}, .number = number++};
    offer.transactions.Add(EncodeTransaction(transaction));
    intake.OnOffer(NodeId{0}, std::move(offer));
  }
  ASSERT_EQ(intake.Cut({}).block->transactions.size(), 1);
  const BlockPointer second = intake.Cut({}).block;
  ASSERT_EQ(second->transactions.size(), 2);
  EXPECT_TRUE(IsTick(second->transactions[0]));
}

}  // namespace
}  // namespace tallyfold::orderer
