#include "orderer/roster.h"

#include "support/expect.h"

namespace tallyfold::orderer {
namespace {

using namespace std::chrono_literals;

class NoLinks final : public Transport {
 public:
  void Send(NodeId /*to*/, std::shared_ptr<const std::string> /*message*/) override {}
  Result<std::string> Call(NodeId /*to*/, std::string_view /*request*/,
                           Duration /*timeout*/) override {
    return Error(Code::kUnavailable, "it has no links");
  }
};

TEST(Roster, ARelayIsReplacedThoughTheFastestLeafDiedWithIt) {
  const auto runtime = NewRealRuntime();
  NoLinks links;
  OrdererOptions options{.self = NodeId{4}, .fan_out = 2};
  for (const char* name : {"a", "b", "c", "d"})
    options.genesis.validators.push_back(SigningKey::Insecure(name).public_key());
  options.genesis.stubs = {SigningKey::Insecure("stub").public_key()};
  const StubContext context(std::move(options), *runtime, links);
  const Time began;
  Roster roster(context, {}, began);
  for (std::uint32_t i = 0; i < 4; ++i) roster.NoteVote(NodeId{i}, Version{1}, 100ms + i * 1ms);

  roster.NoteVote(NodeId{3}, Version{2}, 103ms);
  roster.NoteHeard(NodeId{3}, began + 200ms);
  roster.Review({.patience = 1s}, began + 200ms);
  EXPECT_EQ(roster.route().front(), NodeId{3});
}

}  // namespace
}  // namespace tallyfold::orderer
