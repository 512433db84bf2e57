#include "orderer/originals.h"

#include <gtest/gtest.h>

#include "settlement/transaction.h"

namespace tallyfold::orderer {
namespace {

using Senders = std::vector<std::optional<Sender>>;

wire::Offer OfferOf(const Senders& senders, std::uint64_t amount = 1) {
  wire::Offer offer;
  for (const std::optional<Sender>& sender : senders) {
    offer.transactions.Add(EncodeTransaction({Transfer{"a", "b", amount}, sender}));
  }
  return offer;
}

std::shared_ptr<Original> Add(Originals& originals, wire::Offer offer) {
  auto original = std::make_shared<Original>(Original{std::move(offer)});
  originals.Add(original);
  return original;
}

TEST(Originals, ARetryIsTheSameBytesUntilTheOriginalIsRemoved) {
  Originals originals;
  const Senders senders = {Sender{"ann", 1}, Sender{"ann", 2}};
  const auto original = Add(originals, OfferOf(senders));
  Add(originals, OfferOf({Sender{"ann", 3}}));
  Add(originals, OfferOf({Sender{"bob", 1}}));
  EXPECT_EQ(originals.Find(OfferOf(senders)), original);
  EXPECT_EQ(originals.Find(OfferOf(senders, 2)), nullptr);
  EXPECT_EQ(originals.Find(OfferOf({Sender{"ann", 2}})), nullptr);
  originals.Remove(*original);
  EXPECT_EQ(originals.Find(OfferOf(senders)), nullptr);
}

TEST(Originals, ALargeOneThatABlockHoldsIsRecognisedWithoutItsBytes) {
  Senders senders;
  for (std::uint64_t number = 1; number < 200'000; ++number)
    senders.emplace_back(Sender{"ann", number});
  Originals originals;
  const auto original = Add(originals, OfferOf(senders));
  Originals::Shrink(*original);
  EXPECT_TRUE(original->offer.transactions.empty());
  EXPECT_EQ(originals.Find(OfferOf(senders)), original);
  EXPECT_EQ(originals.Find(OfferOf(senders, 2)), nullptr);
  originals.Remove(*original);
  EXPECT_EQ(originals.Find(OfferOf(senders)), nullptr);
}

TEST(Originals, OnlyOneClientsRisingNumbersAreShared) {
  for (const Senders& senders :
       {Senders{std::nullopt}, Senders{std::nullopt, Sender{"ann", 1}},
        Senders{Sender{"bob", 1}, Sender{"ann", 2}}, Senders{Sender{"ann", 2}, Sender{"ann", 1}}}) {
    Originals originals;
    Add(originals, OfferOf(senders));
    EXPECT_EQ(originals.Find(OfferOf(senders)), nullptr);
  }
}

TEST(Originals, ALowerNumberThatComesLaterMakesARetryWorthRunning) {
  const wire::Offer early = OfferOf({Sender{"ann", 2}});
  wire::Offer whole_block = OfferOf({Sender{"ann", 1}});
  whole_block.whole_block_after = Version{0};
  for (const wire::Offer& lower :
       {OfferOf({Sender{"ann", 1}}), whole_block, OfferOf({Sender{"bob", 7}, Sender{"ann", 1}})}) {
    Originals originals;
    const auto failed = Add(originals, early);
    Add(originals, lower);
    EXPECT_EQ(originals.Find(early), nullptr);
    const auto again = Add(originals, early);
    originals.Remove(*failed);
    EXPECT_EQ(originals.Find(early), again);
  }
}

TEST(Originals, SoDoesANewOwner) {
  wire::Offer covered;
  covered.transactions.Add(
      EncodeTransaction({Cover{1, 9000, {OwnerKey{}}, {OwnerSignature{}}}, std::nullopt}));
  covered.transactions.Append(OfferOf({Sender{"A/c", 1}}).transactions);
  const SetOwner set_owner{"A", {1, {OwnerKey{}}}};
  const StepGroup group{"", {{Transfer{"a", "b", 1}}, {set_owner}}};
  for (const auto& operation : std::vector<Transaction::Operation>{set_owner, group}) {
    wire::Offer appointment;
    appointment.transactions.Add(EncodeTransaction({operation, Sender{"/r", 1}}));
    Originals originals;
    Add(originals, covered);
    Add(originals, appointment);
    EXPECT_EQ(originals.Find(covered), nullptr);
  }
}

}  // namespace
}  // namespace tallyfold::orderer
