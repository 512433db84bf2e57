#include "protocol/origins.h"

#include <gtest/gtest.h>

#include "protocol/era.h"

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
  constexpr Term kOld{1};
  constexpr Term kNew = NextEra(kOld);
  Origins origins(1 << 20);
  for (const auto& [term, request] : {std::pair{kOld, kAlice}, {kNew, kBob}}) {
    origins.Learn({.origins = {{term, Version{5}, std::nullopt, {{0, request}}}},
                   .certified = {{term, Version{5}}}});
  }
  origins.NoteCommitted(kOld, Version{4});
  origins.NoteCommitted(kNew, Version{5});
  // A fence may take in its own era's blocks, and a second one lies further on.
  for (const Fence& fence :
       {Fence{kNew, Version{4}}, {kNew, Version{5}}, {NextEra(kNew), Version{7}}}) {
    origins.SetFence(fence);
    EXPECT_EQ(origins.RequestOf(Version{5}, 0), kBob);
    EXPECT_EQ(origins.Weigh(origins.FactsAbout(Version{5})).RequestOf(Version{5}, 0), kBob);
    EXPECT_TRUE(origins.IsCertified(kOld, Version{4}));
  }
  origins.ForgetCommitted();
  EXPECT_EQ(origins.RequestOf(Version{5}, 0), std::nullopt);
}

}  // namespace
}  // namespace tallyfold
