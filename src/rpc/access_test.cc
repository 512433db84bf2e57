#include "rpc/access.h"

#include <gmock/gmock.h>

#include "support/expect.h"

namespace tallyfold {
namespace {

using std::chrono::sys_seconds;

constexpr Validity kAlways{sys_seconds(), sys_seconds::max()};
constexpr NodeId kValidator{0};
constexpr NodeId kFollower{1};
constexpr NodeId kMarkedFollower{2};

Membership Members() {
  return {.members = {{Role::kValidator, {.certificate = "validator"}},
                      {Role::kFollower, {.certificate = "follower"}},
                      {Role::kFollower, {.certificate = "marked"}, std::nullopt, true}},
          .submitters = {"payer"},
          .admins = {"admin"},
          .readers = {"reader"}};
}

// A letter for each of reading, submitting, administering and being a member.
std::string RightsOf(const AccessList& list, const std::string& certificate,
                     Validity validity = kAlways) {
  const Caller caller = list.Identify({certificate, validity});
  EXPECT_OK(caller.Require(Right::kNone));
  std::string rights;
  if (caller.Require(Right::kRead).ok()) rights += 'r';
  if (caller.Require(Right::kSubmit).ok()) rights += 's';
  if (caller.Require(Right::kAdminister).ok()) rights += 'a';
  if (caller.RequireMember().ok()) rights += 'm';
  return rights;
}

TEST(Access, EachListGivesItsOwnRightAndReading) {
  const AccessList list(Members(), kValidator);
  EXPECT_EQ(RightsOf(list, ""), "");
  EXPECT_EQ(RightsOf(list, "stranger"), "");
  EXPECT_EQ(RightsOf(list, "reader"), "r");
  EXPECT_EQ(RightsOf(list, "payer"), "rs");
  EXPECT_EQ(RightsOf(list, "admin"), "ra");
  EXPECT_EQ(RightsOf(list, "follower"), "rm");
}

TEST(Access, AnyoneReadsByChoiceAndDoesNothingElse) {
  Membership open = Members();
  open.anyone_reads = true;
  EXPECT_EQ(RightsOf(AccessList(open, kValidator), "", {}), "r");
}

TEST(Access, OnlyAMarkedFollowerTakesSubmissions) {
  EXPECT_EQ(RightsOf(AccessList(Members(), kFollower), "payer"), "r");
  EXPECT_EQ(RightsOf(AccessList(Members(), kMarkedFollower), "payer"), "rs");
}

TEST(Access, ACertificateCountsOnlyBetweenItsDates) {
  const AccessList list(Members(), kValidator);
  const sys_seconds next_week =
      std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()) +
      std::chrono::weeks(1);
  for (const char* certificate : {"payer", "admin", "follower"}) {
    EXPECT_EQ(RightsOf(list, certificate, {}), "");
    EXPECT_EQ(RightsOf(list, certificate, {next_week, sys_seconds::max()}), "");
  }
  EXPECT_THAT(list.Identify({"payer", {}}).Require(Right::kSubmit).message(),
              testing::HasSubstr("expired at 1970-01-01T00:00:00Z"));
}

}  // namespace
}  // namespace tallyfold
