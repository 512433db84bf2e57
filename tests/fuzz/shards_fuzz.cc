// Shards arrive in any order, twice, or spoiled. The bulletin is rebuilt exactly, and once.

#include <algorithm>

#include "base/check.h"
#include "base/coding.h"
#include "protocol/shards.h"

using namespace tallyfold;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const SigningKey stub_key = SigningKey::Insecure("stub");
  static const Genesis genesis{
      "fuzz", {SigningKey::Insecure("validator").public_key()}, {stub_key.public_key()}};
  if (size == 0) return 0;

  // The input is the bulletin, and also the plan of what arrives.
  const std::string_view bulletin(reinterpret_cast<const char*>(data), size);
  Reader plan(bulletin);
  const auto count = static_cast<std::uint8_t>(1 + plan.ReadByte() % kMostShards);
  const std::vector<wire::Shard> shards = CutIntoShards(bulletin, {Term{1}, 1, count}, stub_key);

  ShardCollector collector(genesis, wire::kMostPackedBytes);
  int rebuilt = 0;
  const auto deliver = [&](const wire::Shard& shard) {
    const Result<ShardCollector::Outcome> outcome = collector.Add(Genesis::Validator(0), shard);
    if (outcome.ok() && outcome->bulletin != nullptr) {
      TF_CHECK(*outcome->bulletin == bulletin);
      ++rebuilt;
    }
    return outcome.ok();
  };
  for (int arrivals = 0; arrivals < 64 && plan.rest().size() >= 6; ++arrivals) {
    std::string bytes = *wire::Encode(shards[plan.ReadByte() % count]);
    char& spoiled = bytes[plan.ReadFixed32() % bytes.size()];
    // Half of them arrive whole.
    spoiled = static_cast<char>(spoiled + std::max(plan.ReadByte() - 127, 0));
    const Result<wire::Message> message = wire::Decode(genesis, bytes);
    const auto* const shard = message.ok() ? std::get_if<wire::Shard>(&*message) : nullptr;
    if (shard != nullptr) deliver(*shard);
  }
  for (const wire::Shard& shard : shards) TF_CHECK(deliver(shard));
  TF_CHECK(rebuilt == 1 && collector.pending_bytes() == 0);
  return 0;
}
