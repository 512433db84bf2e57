#include "rpc/client/client.h"

#include <gmock/gmock.h>
#include <grpcpp/client_context.h>

#include <atomic>
#include <latch>
#include <set>
#include <thread>

#include "rpc/errors.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

// A request that says how each attempt at it ends, so that no node is ever dialled.
struct Script {
  std::function<grpc::Status(int attempt)> answer;
  mutable std::atomic<int> attempts = 0;

  static std::size_t ByteSizeLong() { return 0; }
};

class ScriptedStub {
 public:
  explicit ScriptedStub(const std::shared_ptr<grpc::ChannelInterface>& /*channel*/) {}

  // The reply is the attempt's number.
  grpc::Status Call(grpc::ClientContext* /*context*/, const Script& script, int* reply) {
    *reply = script.attempts++;
    return script.answer(*reply);
  }
};

std::vector<Endpoint> Nodes(int count) {
  std::vector<Endpoint> nodes(count);
  for (int i = 0; i < count; ++i) nodes[i].address = "127.0.0.1:" + std::to_string(i + 1);
  return nodes;
}

Client::Delivery<int> DeliverOnceTo(const std::vector<grpc::Status>& answers) {
  Client client({.nodes = Nodes(static_cast<int>(answers.size())), .patience = 0s});
  return client.Deliver(&ScriptedStub::Call,
                        Script{[&](int attempt) { return answers.at(attempt); }}, {}, true);
}

TEST(Client, OnlyRefusalsThatNodesNameLeaveNoDoubt) {
  const grpc::Status denied = ToGrpc({Code::kDenied, "no"});
  const grpc::Status unreached(grpc::UNAVAILABLE, "failed to connect to all addresses");
  EXPECT_FALSE(DeliverOnceTo({denied, unreached, ToGrpc({Code::kOverloaded, "full"})}).in_doubt);
  for (const grpc::Status& doubtful :
       {ToGrpc({Code::kUnavailable, "no quorum"}), ToGrpc({Code::kHalted, "halted"}),
        grpc::Status(grpc::RESOURCE_EXHAUSTED, "the reply is too large")}) {
    EXPECT_TRUE(DeliverOnceTo({doubtful, denied}).in_doubt);
    EXPECT_TRUE(DeliverOnceTo({doubtful, ToGrpc({Code::kInvalid, "bad"})}).in_doubt);
  }
}

TEST(Client, AReplyThatFailsItsCheckIsInDoubtAndAnotherNodeIsAsked) {
  Client client({.nodes = Nodes(2)});
  const auto delivery = client.Deliver(
      &ScriptedStub::Call, Script{[](int) { return grpc::Status::OK; }},
      [](int reply) { return reply == 0 ? Status(Code::kInvalid, "no such place") : Status(); },
      true);
  ASSERT_OK(delivery.reply);
  EXPECT_EQ(*delivery.reply, 1);
  EXPECT_TRUE(delivery.in_doubt);
}

TEST(Client, ALateRequestGoesToASecondNodeAndOtherClientsLearnOfTheFirst) {
  const ClientOptions options{.nodes = Nodes(5), .patience = 1h, .hedge = true};
  Client client(options);
  std::latch answered(1);
  const Script script{[&](int attempt) {
    if (attempt == 0) answered.wait();
    return grpc::Status::OK;
  }};
  ASSERT_OK(client.Call(&ScriptedStub::Call, script, [&](int) {
    answered.count_down();
    return Status();
  }));
  EXPECT_GT(client.retries(), 0U);
  const auto order = options.ranking->Order(options.nodes, 0, NodeRanking::Clock::now());
  EXPECT_NE(order.front(), 0U);
}

TEST(Client, ALateRequestIsNotCopiedWhileScoutsFindTheLedgerSlowToo) {
  const ClientOptions options{
      .nodes = Nodes(5), .attempt_timeout = 1h, .patience = 1h, .hedge = true};
  while (options.hedges->TakeScout()) {
  }
  Client client(options);
  ASSERT_OK(client.Call(&ScriptedStub::Call, Script{[](int) { return grpc::Status::OK; }}));
  ASSERT_OK(client.Call(&ScriptedStub::Call, Script{[](int) {
    std::this_thread::sleep_for(400ms);
    return grpc::Status::OK;
  }}));
  EXPECT_EQ(client.retries(), 0U);

  std::latch copied(1);
  ASSERT_OK(client.Call(&ScriptedStub::Call, Script{[&](int attempt) {
    options.hedges->NoteAnswered(Hedges::Clock::now());
    if (attempt == 1) copied.count_down();
    copied.wait();
    return grpc::Status::OK;
  }}));
}

TEST(Client, ALateRequestIsCopiedToANodeThatHasAnsweredOthersSince) {
  const ClientOptions options{
      .nodes = Nodes(100), .attempt_timeout = 1h, .patience = 1h, .hedge = true};
  Client client(options);
  std::latch answered(1);
  const Script script{[&](int attempt) {
    if (attempt == 1) return grpc::Status::OK;
    answered.wait();
    return grpc::Status::CANCELLED;
  }};
  options.ranking->NoteAnswered(options.nodes[57], NodeRanking::Clock::now() + 1h);
  ASSERT_OK(client.Call(&ScriptedStub::Call, script, [&](int) {
    answered.count_down();
    return Status();
  }));
  EXPECT_EQ(client.current_node().address, options.nodes[57].address);
}

// Each node has a ping under way, so that none is dialled.
ClientOptions WithSilentNodesAndNoScouts() {
  ClientOptions options{.nodes = Nodes(100), .patience = 1h, .hedge = true};
  while (options.hedges->TakeScout()) {
  }
  for (const Endpoint& node : options.nodes)
    options.liveness->BeginPing(node, Liveness::Clock::now());
  return options;
}

TEST(Client, ARequestLeavesASilentNodeForOneThatHasAnsweredSince) {
  const ClientOptions options = WithSilentNodesAndNoScouts();
  options.liveness->NoteAnswer(options.nodes[57], Liveness::Clock::now() + 1s);
  Client client(options);
  std::latch answered(1);
  const Script script{[&](int attempt) {
    if (attempt == 0) answered.wait();
    return grpc::Status::OK;
  }};
  ASSERT_OK(client.Call(&ScriptedStub::Call, script, [&](int) {
    answered.count_down();
    return Status();
  }));
  EXPECT_EQ(client.current_node().address, options.nodes[57].address);
  EXPECT_EQ(options.ranking->Order(options.nodes, 0, NodeRanking::Clock::now()).back(), 0U);
}

TEST(Client, SilenceDrawsNoCopyIfAllAreSilentOrTheRequestIsNotSafeToCopy) {
  for (const bool may_copy : {true, false}) {
    const ClientOptions options = WithSilentNodesAndNoScouts();
    if (!may_copy) options.liveness->NoteAnswer(options.nodes[57], Liveness::Clock::now() + 1s);
    Client client(options);
    const Script script{[](int) {
      std::this_thread::sleep_for(800ms);
      return grpc::Status::OK;
    }};
    ASSERT_OK(client.Deliver(&ScriptedStub::Call, script, {}, may_copy).reply);
    EXPECT_EQ(client.retries(), 0U);
  }
}

// The script dials nobody, so its channels never get connected.
TEST(Client, ARequestThatAwaitsItsConnectionToAWellNodeOpensNoOther) {
  const ClientOptions options{
      .nodes = Nodes(5), .attempt_timeout = 1h, .patience = 1h, .hedge = true};
  options.ranking->NoteAnswered(options.nodes[0], NodeRanking::Clock::now() + 1h);
  Client client(options);
  ASSERT_OK(client.Call(&ScriptedStub::Call, Script{[](int) {
    std::this_thread::sleep_for(800ms);
    return grpc::Status::OK;
  }}));
  EXPECT_EQ(client.retries(), 0U);
}

TEST(Client, OneThatRunsOutOfTimeThereDrivesNoOtherClientFromThatNode) {
  const ClientOptions options{.nodes = Nodes(5), .patience = 1h};
  options.ranking->NoteAnswered(options.nodes[0], NodeRanking::Clock::now() + 1h);
  ASSERT_OK(Client(options).Call(&ScriptedStub::Call, Script{[](int attempt) {
    return attempt == 0 ? grpc::Status(grpc::DEADLINE_EXCEEDED, "late") : grpc::Status::OK;
  }}));
  EXPECT_EQ(options.ranking->Order(options.nodes, 0, NodeRanking::Clock::now()).front(), 0U);
}

TEST(Client, PausesAmongOverloadedNodesAndDrivesNoOtherClientFromThem) {
  const ClientOptions options{.nodes = Nodes(9), .patience = 1h};
  Client client(options);
  const auto began = NodeRanking::Clock::now();
  ASSERT_OK(client.Call(&ScriptedStub::Call, Script{[](int attempt) {
    return attempt < 5 ? ToGrpc({Code::kOverloaded, "full"}) : grpc::Status::OK;
  }}));
  EXPECT_GE(NodeRanking::Clock::now() - began, 150ms);
  EXPECT_EQ(options.ranking->Order(options.nodes, 0, began).front(), 0U);
}

TEST(Client, KeepsItsChannelsWhileEveryNodeHasPrunedWhatItAsksFor) {
  using Channel = std::shared_ptr<grpc::ChannelInterface>;
  struct Witness {
    mutable std::set<Channel> channels;  // Attempts do not overlap.

    static std::size_t ByteSizeLong() { return 0; }
  };
  struct PrunedStub {
    grpc::Status Call(grpc::ClientContext* /*context*/, const Witness& witness, int* /*reply*/) {
      witness.channels.insert(channel);
      return ToGrpc({Code::kPruned, "gone"});
    }
    Channel channel;
  };
  Client client({.nodes = Nodes(7), .patience = 0s});
  const Witness witness;
  for (int call = 0; call < 3; ++call) {
    EXPECT_EQ(client.Call(&PrunedStub::Call, witness).status().code(), Code::kPruned);
  }
  EXPECT_EQ(witness.channels.size(), 7U);
}

TEST(Client, KeepsItsChannelToANodeThatAnswersAboutTheLedger) {
  struct ChannelStub {
    using Channel = std::shared_ptr<grpc::ChannelInterface>;
    grpc::Status Call(grpc::ClientContext* /*context*/, const Script& script, Channel* reply) {
      *reply = channel;
      return script.answer(0);
    }
    Channel channel;
  };
  Client client({.nodes = Nodes(1), .patience = 0s});
  const auto call = [&](const grpc::Status& answer) {
    return client.Call(&ChannelStub::Call, Script{[&](int) { return answer; }});
  };
  const auto first = call(grpc::Status::OK);
  EXPECT_FALSE(call(ToGrpc({Code::kPruned, "gone"})).ok());
  EXPECT_EQ(*call(grpc::Status::OK), *first);
  EXPECT_FALSE(call(ToGrpc({Code::kUnavailable, "no quorum"})).ok());
  EXPECT_NE(*call(grpc::Status::OK), *first);
}

TEST(NodeRanking, AClientComesBackToItsOwnNodeOnceThatIsWell) {
  std::vector<Endpoint> nodes = Nodes(4);
  nodes[2].name = "near";
  const NodeRanking::Clock::time_point now;
  NodeRanking ranking({"near"});
  ranking.NoteSlow(nodes[2], now);
  EXPECT_EQ(ranking.Order(nodes, 1, now + 1s).front(), 1U);
  EXPECT_EQ(ranking.Order(nodes, 1, now + 1min).front(), 2U);
}

TEST(NodeRanking, AnOwnNodeThatFailedPromptlyIsSoonPreferredToAFarOneAgain) {
  std::vector<Endpoint> nodes = Nodes(4);
  nodes[2].name = "near";
  const NodeRanking::Clock::time_point now;
  NodeRanking ranking({"near"});
  for (const std::size_t failed : {2, 3}) ranking.NoteFailed(nodes[failed], now);
  EXPECT_EQ(ranking.Order(nodes, 1, now + 500ms).front(), 1U);
  EXPECT_THAT(ranking.Order(nodes, 1, now + 2s), testing::ElementsAre(2, 1, 0, 3));
  EXPECT_TRUE(ranking.HasFailedSince(nodes[2], now - 1s));
  EXPECT_FALSE(ranking.HasFailedSince(nodes[2], now));
}

TEST(NodeRanking, TheNextIsDrawnAtRandomAndASlowNodeComesLastForAWhile) {
  const std::vector<Endpoint> nodes = Nodes(4);
  const NodeRanking::Clock::time_point now;
  NodeRanking ranking;
  ranking.NoteSlow(nodes[1], now);
  std::set<std::size_t> firsts;
  for (int draw = 0; draw < 200; ++draw) {
    const std::vector<std::size_t> order = ranking.Order(nodes, 1, now + 1s);
    EXPECT_EQ(order.back(), 1U);
    firsts.insert(order.front());
  }
  EXPECT_THAT(firsts, testing::ElementsAre(0, 2, 3));
  EXPECT_EQ(ranking.Order(nodes, 1, now + 1min).front(), 1U);
}

}  // namespace
}  // namespace tallyfold
