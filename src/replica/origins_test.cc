#include "replica/origins.h"

#include <gtest/gtest.h>

namespace tallyfold {
namespace {

constexpr RequestId kAlice{7};
constexpr RequestId kBob{8};
constexpr Version kVersion{5};
constexpr std::size_t kAmpleBytes = 1 << 20;

OriginFacts Cut(std::uint64_t term, RequestId request, Version version = kVersion) {
  return {{{.term = Term{term}, .version = version, .parts = {{0, request}}}}};
}

OriginFacts Inherited(std::uint64_t term, std::uint64_t from) {
  return {{{.term = Term{term}, .version = kVersion, .inherited_from = Term{from}}}};
}

TEST(Origins, OnlyTheTermThatCertifiedAVersionSaysWhoseItIs) {
  Origins origins(kAmpleBytes);
  origins.Learn(Cut(1, kAlice));
  origins.NoteCertified(Term{1}, Previous(kVersion));
  origins.NoteCertified(Term{2}, kVersion);
  EXPECT_EQ(origins.RequestOf(kVersion, 0), std::nullopt);
  origins.Learn(Cut(2, kBob));
  EXPECT_EQ(origins.RequestOf(kVersion, 0), kBob);
}

TEST(Origins, AnInheritedBlockIsTracedToItsCutThroughWhatOthersKnow) {
  Origins here(kAmpleBytes);
  here.Learn(Cut(1, kAlice));
  here.Learn(Cut(2, kBob));
  here.Learn(Inherited(4, 3));
  here.NoteCertified(Term{4}, Next(kVersion));
  EXPECT_EQ(here.RequestOf(kVersion, 0), std::nullopt);

  Origins there(kAmpleBytes);
  there.Learn(Inherited(3, 1));
  here.Learn(there.FactsAbout(kVersion));
  EXPECT_EQ(here.RequestOf(kVersion, 0), kAlice);
}

TEST(Origins, EachPartOfABlockHasItsOwnRequest) {
  Origins origins(kAmpleBytes);
  origins.Learn({{{Term{1}, kVersion, {}, {{0, kAlice}, {2, kBob}}}}, {{Term{1}, kVersion}}});
  std::uint32_t index = 0;
  for (const RequestId expected : {kAlice, kAlice, kBob, kBob}) {
    EXPECT_EQ(origins.RequestOf(kVersion, index++), expected);
  }
}

TEST(Origins, TheLogGetsEachFactOnceAndKeepsOnlyTheNewest) {
  Origins origins(1000);
  OriginFacts log;
  for (Version version{1}; version <= Version{100}; version = Next(version)) {
    origins.Learn(Cut(1, kAlice, version));
    origins.NoteCertified(Term{1}, version);
    log.Merge(origins.TakeUnlogged(false));
  }
  EXPECT_EQ(log.origins.size(), 100U);
  EXPECT_LT(origins.TakeUnlogged(true).origins.size(), 10U);

  std::string bytes;
  PutOriginFacts(bytes, log);
  Reader reader(bytes);
  Origins recovered(1000);
  recovered.Learn(ReadOriginFacts(reader));
  EXPECT_TRUE(reader.ok() && reader.done());
  EXPECT_EQ(recovered.RequestOf(Version{100}, 0), kAlice);
  EXPECT_EQ(recovered.RequestOf(Version{1}, 0), std::nullopt);
}

TEST(Origins, AHistoryThatWasGivenUpHasNoSay) {
  Origins origins(1 << 20);
  for (const std::uint64_t term : {1U, 9U}) {
    origins.Learn({.origins = {{Term{term}, Version{5}, std::nullopt, {{0, RequestId{term}}}}},
                   .certified = {{Term{term}, Version{5}}}});
  }
  origins.SetFence({Term{9}, Version{4}});
  EXPECT_EQ(origins.RequestOf(Version{5}, 0), RequestId{9});

  // A second fence, further on, brings nothing back.
  origins.SetFence({Term{20}, Version{7}});
  EXPECT_NE(origins.RequestOf(Version{5}, 0), RequestId{1});
  EXPECT_FALSE(origins.FactsAbout(Version{5}).certified.contains(Term{1}));
}

}  // namespace
}  // namespace tallyfold
