#include "orderer/hold_inquiry.h"

#include "settlement/transaction.h"
#include "support/expect.h"

namespace tallyfold::orderer {
namespace {

using enum Funding;

class NoLinks final : public Transport {
 public:
  void Send(NodeId /*to*/, std::shared_ptr<const std::string> /*message*/) override {}
  Result<std::string> Call(NodeId /*to*/, std::string_view /*request*/,
                           Duration /*timeout*/) override {
    return Error(Code::kUnavailable, "nobody answers");
  }
};

// What a stub without the opening file decides at once, and an hour later, if some of four
// validators give these answers.
using Verdicts = std::pair<std::optional<Code>, std::optional<Code>>;
Verdicts VerdictsAfter(const std::vector<Funding>& answers) {
  const auto runtime = NewRealRuntime();
  NoLinks links;
  OrdererOptions options{.genesis = {.stubs = {SigningKey::Insecure("stub").public_key()}},
                         .self = NodeId{4},
                         .orphans = {.is_whole = false}};
  for (const char* name : {"a", "b", "c", "d"})
    options.genesis.validators.push_back(SigningKey::Insecure(name).public_key());
  StubContext context(std::move(options), *runtime, links);
  ByteList transactions;
  transactions.Add(EncodeTransaction({VoidHold{{.id = "h", .from = "a", .to = "b"}}}));
  const Time began = runtime->Now();
  std::optional<HoldInquiry> inquiry = HoldInquiry::For(context, transactions);
  if (!inquiry) return {};
  for (std::size_t i = 0; i < 2 * answers.size(); ++i)
    inquiry->OnAnswer(Genesis::Validator(i / 2), {inquiry->nonce(), {answers[i / 2]}});
  const auto at = [&](Time now) {
    const std::optional<Status> verdict = inquiry->Drive(now);
    return verdict ? std::optional(verdict->code()) : std::nullopt;
  };
  return {at(began), at(began + std::chrono::hours(1))};
}

TEST(HoldInquiry, MoreThanAThirdClearAHold) {
  EXPECT_EQ(VerdictsAfter({kFunded, kFunded}), Verdicts(Code::kOk, Code::kOk));
  EXPECT_EQ(VerdictsAfter({kOrphan, kFunded, kFunded}), Verdicts(Code::kOk, Code::kOk));
}

TEST(HoldInquiry, OtherwiseOneBarsIt) {
  EXPECT_EQ(VerdictsAfter({kOrphan, kUnknown, kUnknown}), Verdicts(Code::kInvalid, Code::kInvalid));
  EXPECT_EQ(VerdictsAfter({kOrphan, kFunded, kUnknown}), Verdicts(std::nullopt, Code::kInvalid));
}

TEST(HoldInquiry, ASilentValidatorMayBeTheOneThatKnows) {
  EXPECT_EQ(VerdictsAfter({kUnknown, kUnknown, kUnknown}),
            Verdicts(std::nullopt, Code::kOverloaded));
  EXPECT_EQ(VerdictsAfter({kUnknown, kUnknown, kUnknown, kUnknown}),
            Verdicts(Code::kOk, Code::kOk));
  EXPECT_EQ(VerdictsAfter({kFunded, kUnknown, kUnknown}), Verdicts(std::nullopt, Code::kOk));
  EXPECT_EQ(VerdictsAfter({kFunded, kUnknown}), Verdicts(std::nullopt, Code::kOverloaded));
}

}  // namespace
}  // namespace tallyfold::orderer
