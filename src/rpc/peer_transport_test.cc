#include "rpc/peer_transport.h"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <future>
#include <optional>
#include <thread>

#include "base/check.h"
#include "replica/wire.h"
#include "rpc/server.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatience = 60s;
constexpr NodeId kFirst{0};
constexpr NodeId kSecond{1};

// A bound socket that never listens keeps the kernel from handing its port to anyone else, while a
// server may still bind it by number.
class ReservedPort {
 public:
  ReservedPort() : socket_(socket(AF_INET, SOCK_STREAM, 0)) {
    const int reuse = 1;
    setsockopt(socket_, SOL_SOCKET, SO_REUSEADDR, &reuse, sizeof(reuse));
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof(address);
    TF_CHECK(bind(socket_, reinterpret_cast<sockaddr*>(&address), size) == 0);
    TF_CHECK(getsockname(socket_, reinterpret_cast<sockaddr*>(&address), &size) == 0);
    address_ = fmt::format("127.0.0.1:{}", ntohs(address.sin_port));
  }
  ~ReservedPort() { close(socket_); }

  const std::string& address() const { return address_; }

 private:
  const int socket_;
  std::string address_;
};

class TestMember final : public Receiver {
 public:
  TestMember(const ServerOptions& options, Runtime& runtime) : server_(options, runtime) {
    EXPECT_OK(server_.Start(*this, {}));
  }

  PeerTransport& transport() { return server_.transport(); }
  void Send(NodeId to, std::string text) {
    transport().Send(to, std::make_shared<const std::string>(std::move(text)));
  }

  // Each message as "sender:text".
  std::vector<std::string> Await(std::size_t count, Duration timeout = kPatience) {
    std::unique_lock lock(mutex_);
    arrived_.wait_for(lock, timeout, [&] { return messages_.size() >= count; });
    return messages_;
  }

  void OnMessage(NodeId from, std::shared_ptr<const std::string> message) override {
    const std::lock_guard lock(mutex_);
    messages_.push_back(fmt::format("{}:{}", Number(from), *message));
    arrived_.notify_all();
  }

  Result<std::string> OnCall(NodeId from, std::string_view request) override {
    if (request == "prune") return Error(Code::kPruned, "long gone");
    if (request == "wait") Await(1);
    return fmt::format("{}:{}", Number(from), request);
  }

 private:
  std::mutex mutex_;
  std::condition_variable arrived_;
  std::vector<std::string> messages_;
  Server server_;
};

class PeerTransportTest : public testing::Test {
 protected:
  PeerTransportTest() {
    for (const ReservedPort& port : ports_) {
      identities_.push_back(*GenerateTlsIdentity("member"));
      members_.push_back({"member", port.address(), identities_.back().certificate});
    }
  }

  ServerOptions OptionsOf(NodeId id) const {
    return {.listen_address = members_[Number(id)].address,
            .peers = {.members = members_, .identity = identities_[Number(id)]},
            .membership = {.members = {{.endpoint = members_[0]}, {.endpoint = members_[1]}}},
            .self = id};
  }

  const std::unique_ptr<Runtime> runtime_ = NewRealRuntime();
  std::array<ReservedPort, 2> ports_;
  std::vector<TlsIdentity> identities_;
  std::vector<Endpoint> members_;
};

TEST_F(PeerTransportTest, CarriesMessagesInOrderBothWays) {
  TestMember first(OptionsOf(kFirst), *runtime_);
  TestMember second(OptionsOf(kSecond), *runtime_);
  std::vector<std::string> expected;
  for (int number = 0; number < 5'000; ++number) {
    first.Send(kSecond, std::to_string(number));
    expected.push_back(fmt::format("0:{}", number));
  }
  EXPECT_EQ(second.Await(expected.size()), expected);

  // It is larger than the queue, which lets one message in whatever its size.
  const std::string large(70 << 20, 'x');
  second.Send(kFirst, large);
  EXPECT_TRUE(first.Await(1) == std::vector{"1:" + large});
}

TEST_F(PeerTransportTest, CallsKeepTheirErrorsAndDoNotHoldUpMessages) {
  TestMember first(OptionsOf(kFirst), *runtime_);
  TestMember second(OptionsOf(kSecond), *runtime_);
  EXPECT_TRUE(HasCode(first.transport().Call(kSecond, "prune", kPatience), Code::kPruned));
  EXPECT_TRUE(HasCode(first.transport().Call(kSecond, "wait", 50ms), Code::kUnavailable));

  auto waiting = std::async([&] { return first.transport().Call(kSecond, "wait", kPatience); });
  first.Send(kSecond, "go on");
  EXPECT_EQ(*waiting.get(), "0:wait");
}

TEST_F(PeerTransportTest, AVoteOvertakesABlock) {
  TestMember first(OptionsOf(kFirst), *runtime_);
  TestMember second(OptionsOf(kSecond), *runtime_);
  first.Send(kSecond, "open the lane");
  second.Await(1);
  const std::string vote = *wire::Encode(wire::Ballot{});
  first.Send(kSecond, std::string(128 << 20, 'x'));
  first.Send(kSecond, vote);
  const std::vector<std::string> arrived = second.Await(3);
  ASSERT_EQ(arrived.size(), 3);
  EXPECT_TRUE(arrived[1] == "0:" + vote);
}

TEST_F(PeerTransportTest, AMemberThatCannotBeDialledUsesEveryLaneOfTheLinkThatItMade) {
  const ServerOptions hidden = OptionsOf(kSecond);
  const ReservedPort nowhere;
  members_[1].address = nowhere.address();
  TestMember first(OptionsOf(kFirst), *runtime_);
  TestMember second(hidden, *runtime_);
  second.Send(kFirst, *wire::Encode(wire::Ballot{}));
  first.Await(1);
  first.Send(kSecond, "block");
  EXPECT_THAT(second.Await(1), testing::ElementsAre("0:block"));
  EXPECT_EQ(*first.transport().Call(kSecond, "sync", kPatience), "0:sync");
  EXPECT_EQ(first.transport().Traffic()[1].link->connections, 3);
}

TEST_F(PeerTransportTest, ReachesAPeerAgainAfterEachRestart) {
  TestMember first(OptionsOf(kFirst), *runtime_);
  for (int round = 0; round < 5; ++round) {
    EXPECT_TRUE(HasCode(first.transport().Call(kSecond, "", kPatience), Code::kUnavailable));
    TestMember second(OptionsOf(kSecond), *runtime_);
    const Time give_up = runtime_->Now() + kPatience;
    while (second.Await(1, 10ms).empty() && runtime_->Now() < give_up) first.Send(kSecond, "hello");
    EXPECT_THAT(second.Await(1), testing::Contains("0:hello"));
    EXPECT_OK(first.transport().Call(kSecond, "", kPatience));
  }
}

TEST_F(PeerTransportTest, DropsWhatAnAbsentPeersQueueCannotHold) {
  ServerOptions options = OptionsOf(kFirst);
  options.peers.queue_bytes = 1 << 20;
  TestMember first(options, *runtime_);
  for (int number = 0; number < 100; ++number) first.Send(kSecond, std::string(1 << 19, 'x'));
  EXPECT_GE(first.transport().Traffic()[1].dropped_messages, 98);
}

TEST_F(PeerTransportTest, AMemberWithAnUnlistedCertificateIsNeitherHeardNorToldAnything) {
  TestMember first(OptionsOf(kFirst), *runtime_);
  identities_[1] = *GenerateTlsIdentity("member");
  TestMember unlisted(OptionsOf(kSecond), *runtime_);
  unlisted.Send(kFirst, "vote");
  first.Send(kSecond, "block");
  EXPECT_THAT(unlisted.transport().Call(kFirst, "", kPatience).status().message(),
              testing::HasSubstr("it refuses this node: this certificate is in neither"));
  EXPECT_THAT(first.transport().Call(kSecond, "", kPatience).status().message(),
              testing::HasSubstr("another certificate answers there"));
  EXPECT_THAT(first.Await(1, 500ms), testing::IsEmpty());
  EXPECT_THAT(unlisted.Await(1, 0s), testing::IsEmpty());
}

TEST_F(PeerTransportTest, TwoServersCannotShareAPort) {
  const TestMember first(OptionsOf(kFirst), *runtime_);
  TestMember receiver(OptionsOf(kSecond), *runtime_);
  Server again(OptionsOf(kFirst), *runtime_);
  EXPECT_TRUE(HasCode(again.Start(receiver, {}), Code::kUnavailable));
}

TEST_F(PeerTransportTest, StopsInTheMiddleOfTraffic) {
  for (int round = 0; round < 20; ++round) {
    TestMember first(OptionsOf(kFirst), *runtime_);
    std::optional<TestMember> second(std::in_place, OptionsOf(kSecond), *runtime_);
    const std::jthread sender([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) first.Send(kSecond, std::string(1'000, 'x'));
    });
    second->Send(kFirst, "dialling too");
    EXPECT_GE(second->Await(round * 10).size(), round * 10);
    second.reset();
  }
}

}  // namespace
}  // namespace tallyfold
