#include "replica/commit/pipeline.h"

#include <future>

#include "disk/memory_disk.h"
#include "protocol/cover_signing.h"
#include "protocol/members.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

TEST(Pipeline, ABlockThatIsPlannedAheadOfAChangeFollowsItsRegistrar) {
  const SigningKey key = SigningKey::Insecure("validator");
  const ValidatorSet founders = FoundingSet({}, {key.public_key()});
  SignedChange change{{Epoch{1}, founders.validators, {1, PrefixOwner{1, {OwnerKeyOf(key)}}}}};
  SignChange(founders, key, change);
  const auto runtime = NewRealRuntime();
  const auto disk = NewMemoryDisk();
  const auto engine = *Engine::Open({.directory = "/data",
                                     .validators = founders.hash,
                                     .memory_bytes = 8 << 20,
                                     .tuning = Tuning::Tiny()},
                                    *disk, *runtime);
  ASSERT_OK(engine->Initialize(GenesisOf({{"m/ledger", "test"}})));

  std::promise<Result<Outcome>> ended;
  std::future<Result<Outcome>> ending = ended.get_future();
  const auto on_synced = [&](const AppliedBlock& applied) {
    if (applied.header.version == Version{2}) ended.set_value(DecodeOutcome(applied.outcomes[0]));
  };
  Pipeline pipeline(
      *engine, *runtime,
      {.on_synced = on_synced, .on_failed = [&](const Status& error) { ended.set_value(error); }});
  Version version{};
  for (const std::string& bytes :
       {EncodeChange(change), EncodeTransaction({OpenAccount{"A/x", 1}})}) {
    ByteList transactions;
    transactions.Add(bytes);
    version = Next(version);
    pipeline.Push(MakeBlock(version, {}, transactions));
  }
  const Result<Outcome> outcome = ending.get();
  ASSERT_OK(outcome);
  EXPECT_EQ(*outcome, Outcome::kUnauthorized);
}

}  // namespace
}  // namespace tallyfold
