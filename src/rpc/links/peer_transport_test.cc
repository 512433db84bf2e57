#include "rpc/links/peer_transport.h"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <condition_variable>
#include <future>
#include <optional>
#include <random>
#include <thread>
#include <utility>

#include "base/check.h"
#include "protocol/wire.h"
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

// Passes connections on to a loopback port. What comes back moves one piece after each pause. As on
// a real path, a connection that is left unread or has ended takes no turn from the others.
class NarrowPath {
 public:
  explicit NarrowPath(const std::string& target) : listener_(socket(AF_INET, SOCK_STREAM, 0)) {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof(address);
    TF_CHECK(bind(listener_, reinterpret_cast<sockaddr*>(&address), size) == 0);
    TF_CHECK(getsockname(listener_, reinterpret_cast<sockaddr*>(&address), &size) == 0);
    TF_CHECK(listen(listener_, 16) == 0);
    address_ = fmt::format("127.0.0.1:{}", ntohs(address.sin_port));
    address.sin_port = htons(std::stoi(target.substr(target.find(':') + 1)));
    thread_ = std::jthread([this, address](const std::stop_token& stop) { Run(address, stop); });
  }
  ~NarrowPath() {
    thread_ = {};
    close(listener_);
  }

  const std::string& address() const { return address_; }
  void set_pause(Duration pause) { pause_ = pause; }
  // The first connection, which carries votes, is then never frozen.
  void spare_votes() { spares_votes_ = true; }
  void freeze_only_votes() { frozen_ = freezes_only_votes_ = true; }
  void set_frozen(bool frozen) { frozen_ = frozen; }

 private:
  void Run(sockaddr_in target, const std::stop_token& stop) {
    std::vector<pollfd> ends;  // In pairs: the near end, then the far one.
    while (!stop.stop_requested()) {
      if (pollfd waiting{listener_, POLLIN}; poll(&waiting, 1, 0) > 0) {
        ends.push_back({accept(listener_, nullptr, nullptr), POLLIN});
        ends.push_back({socket(AF_INET, SOCK_STREAM, 0), POLLIN});
        TF_CHECK(connect(ends.back().fd, reinterpret_cast<sockaddr*>(&target), sizeof(target)) ==
                 0);
      }
      if (poll(ends.data(), ends.size(), 10) <= 0) continue;
      for (std::size_t from = 0; from < ends.size(); ++from) {
        if (ends[from].revents == 0 || ends[from].fd < 0) continue;
        const bool comes_back = from % 2 == 1;
        const bool is_spared = from == 1 ? spares_votes_ : freezes_only_votes_;
        if ((comes_back && frozen_ && !is_spared) || !PassPiece(ends[from].fd, ends[from ^ 1].fd)) {
          std::this_thread::sleep_for(1ms);
        } else if (comes_back) {
          std::this_thread::sleep_for(pause_.load());
        }
      }
    }
    for (const pollfd& end : ends) close(end.fd);
  }

  // Never waits, and says whether anything moved. Once either socket has ended, it closes both.
  static bool PassPiece(int& from, int& to) {
    std::array<char, 32 << 10> piece{};
    ssize_t length = recv(from, piece.data(), piece.size(), MSG_PEEK | MSG_DONTWAIT);
    if (length > 0) length = send(to, piece.data(), length, MSG_NOSIGNAL | MSG_DONTWAIT);
    if (length > 0) return read(from, piece.data(), length) > 0;
    if (length < 0 && errno == EAGAIN) return false;
    close(std::exchange(from, -1));
    close(std::exchange(to, -1));
    return false;
  }

  const int listener_;
  std::string address_;
  std::atomic<Duration> pause_ = Duration{};
  std::atomic<bool> frozen_ = false;  // Nothing that comes back is read.
  std::atomic<bool> spares_votes_ = false;
  std::atomic<bool> freezes_only_votes_ = false;
  std::jthread thread_;
};

// A large reply that no compression shortens.
const std::string& Noise() {
  static const std::string noise = [] {
    std::mt19937 random(1);
    std::string bytes(16 << 20, 0);
    std::ranges::generate(bytes, [&] { return static_cast<char>(random()); });
    return bytes;
  }();
  return noise;
}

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
    if (request == "large") return Noise();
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

TEST_F(PeerTransportTest, ACallOutlastsItsTimeoutWhileItsReplyArrivesButNotForATrickle) {
  const std::string& noise = Noise();
  TestMember second(OptionsOf(kSecond), *runtime_);
  NarrowPath path(members_[1].address);
  members_[1].address = path.address();
  TestMember first(OptionsOf(kFirst), *runtime_);
  ASSERT_OK(first.transport().Call(kSecond, "open the lane", kPatience));

  path.set_pause(10ms);
  const Result<std::string> reply = first.transport().Call(kSecond, "large", 3s);
  ASSERT_OK(reply);
  EXPECT_TRUE(*reply == noise);

  path.set_pause(250ms);
  const Time began = runtime_->Now();
  EXPECT_TRUE(HasCode(first.transport().Call(kSecond, "large", 1s), Code::kUnavailable));
  EXPECT_LT(runtime_->Now() - began, kPatience);
}

TEST_F(PeerTransportTest, TwoRepliesThatCrawlAreGivenUpAndTheThirdIsAwaited) {
  const std::string& noise = Noise();
  TestMember second(OptionsOf(kSecond), *runtime_);
  NarrowPath path(members_[1].address);
  members_[1].address = path.address();
  TestMember first(OptionsOf(kFirst), *runtime_);
  const auto fetch = [&] {
    path.set_pause({});
    EXPECT_TRUE(first.transport().Call(kSecond, "open the lane", kPatience).ok());
    path.set_pause(60ms);  // About 1 MiB in each timeout.
    auto reply = std::async([&] { return first.transport().Call(kSecond, "large", 2s); });
    if (reply.wait_for(7s) != std::future_status::ready) path.set_pause({});
    return reply.get();
  };
  EXPECT_TRUE(HasCode(fetch(), Code::kUnavailable));
  EXPECT_TRUE(HasCode(fetch(), Code::kUnavailable));
  const Result<std::string> third = fetch();
  ASSERT_OK(third);
  EXPECT_TRUE(*third == noise);
  EXPECT_TRUE(HasCode(fetch(), Code::kUnavailable));
}

TEST_F(PeerTransportTest, ALinkOutlastsAWindowThatIsShutForAWhileButNotForGood) {
  const std::string& noise = Noise();
  TestMember second(OptionsOf(kSecond), *runtime_);
  NarrowPath path(members_[1].address);
  members_[1].address = path.address();
  TestMember first(OptionsOf(kFirst), *runtime_);
  ASSERT_OK(first.transport().Call(kSecond, "open the lane", kPatience));

  path.set_frozen(true);
  auto reply = std::async([&] { return first.transport().Call(kSecond, "large", kPatience); });
  EXPECT_EQ(reply.wait_for(4s), std::future_status::timeout);
  path.set_frozen(false);
  const Result<std::string> whole = reply.get();
  ASSERT_OK(whole);
  EXPECT_TRUE(*whole == noise);

  second.Send(kFirst, "open the lane");
  first.Await(1);
  path.set_frozen(true);
  second.Send(kFirst, noise + noise + noise + noise);
  const Time give_up = runtime_->Now() + kPatience;
  while (second.transport().Traffic()[0].link && runtime_->Now() < give_up) runtime_->Sleep(50ms);
  EXPECT_FALSE(second.transport().Traffic()[0].link);
}

TEST_F(PeerTransportTest, ABlockCountsAsArrivingUntilItPausesForLongOrHasCome) {
  TestMember second(OptionsOf(kSecond), *runtime_);
  NarrowPath path(members_[1].address);
  members_[1].address = path.address();
  TestMember first(OptionsOf(kFirst), *runtime_);
  first.Send(kSecond, "open the lane");
  second.Await(1);
  EXPECT_FALSE(first.transport().IsArriving(kSecond));
  const auto becomes = [&](bool wanted) {
    const Time give_up = runtime_->Now() + kPatience;
    for (; runtime_->Now() < give_up; runtime_->Sleep(5ms)) {
      if (first.transport().IsArriving(kSecond) == wanted) return true;
    }
    return false;
  };

  path.set_pause(100ms);
  second.Send(kFirst, Noise().substr(0, links::kLargeMessageBytes));
  EXPECT_TRUE(becomes(true));
  path.set_frozen(true);
  EXPECT_TRUE(becomes(false));
  path.set_pause({});
  path.set_frozen(false);
  EXPECT_EQ(first.Await(1).size(), 1);
  EXPECT_FALSE(first.transport().IsArriving(kSecond));
}

TEST_F(PeerTransportTest, ALargeMessageOutlastsAPauseWhileItsSenderIsHeardAndComesOnce) {
  ServerOptions options = OptionsOf(kSecond);
  options.peers.queue_bytes = 8 * Noise().size();
  TestMember second(options, *runtime_);
  NarrowPath path(members_[1].address);
  members_[1].address = path.address();
  TestMember first(OptionsOf(kFirst), *runtime_);
  first.Send(kSecond, "open the lane");
  second.Await(1);
  path.set_pause(20ms);
  for (int copy = 0; copy < 2; ++copy) second.Send(kFirst, Noise() + Noise());
  second.Send(kFirst, "last");
  const Time give_up = runtime_->Now() + kPatience;
  while (!first.transport().IsArriving(kSecond) && runtime_->Now() < give_up) runtime_->Sleep(5ms);

  path.spare_votes();
  path.set_frozen(true);
  constexpr std::size_t kVotes = 35;
  for (std::size_t vote = 0; vote < kVotes; ++vote, runtime_->Sleep(100ms))
    second.Send(kFirst, *wire::Encode(wire::Ballot{}));
  path.set_pause({});
  path.set_frozen(false);
  const std::vector<std::string> arrived = first.Await(kVotes + 2);
  EXPECT_EQ(std::ranges::count(arrived, "1:" + Noise() + Noise()), 1);
  EXPECT_EQ(std::ranges::count(arrived, "1:last"), 1);
}

TEST_F(PeerTransportTest, AReplyThatIsTooLargeIsRefusedAndTheLinkGoesOn) {
  ServerOptions options = OptionsOf(kFirst);
  options.peers.max_reply_bytes = Noise().size() - 1;
  TestMember first(options, *runtime_);
  TestMember second(OptionsOf(kSecond), *runtime_);
  EXPECT_THAT(first.transport().Call(kSecond, "large", kPatience).status().message(),
              testing::HasSubstr("too large for this node's memory"));
  EXPECT_OK(first.transport().Call(kSecond, "small", kPatience));
}

TEST_F(PeerTransportTest, AReplyOverTheLimitIsTakenOnceOverAThirdOfTheValidatorsOfferIt) {
  TestMember second(OptionsOf(kSecond), *runtime_);
  for (const std::size_t validators : {3, 2, 1}) {
    ServerOptions options = OptionsOf(kFirst);
    options.peers.max_reply_bytes = Noise().size() - 1;
    options.peers.members.resize(3);
    for (std::size_t i = 0; i < validators; ++i) options.peers.members[i].validates = true;
    TestMember first(options, *runtime_);
    for (int call = 0; call < 2; ++call) {
      EXPECT_EQ(first.transport().Call(kSecond, "large", kPatience).ok(), validators == 2);
    }
  }
}

TEST_F(PeerTransportTest, ALargeReplyIsRefusedBesideAReadThatFillsTheRoom) {
  LinkMemory memory(Noise().size());
  ServerOptions options = OptionsOf(kFirst);
  options.peers.memory = &memory;
  TestMember first(options, *runtime_);
  TestMember second(OptionsOf(kSecond), *runtime_);
  std::shared_ptr<void> read = memory.AwaitRoomToRead(Noise().size(), [] { return true; });
  EXPECT_TRUE(HasCode(first.transport().Call(kSecond, "large", kPatience), Code::kOverloaded));
  read.reset();
  EXPECT_OK(first.transport().Call(kSecond, "large", kPatience));
}

TEST_F(PeerTransportTest, ASlowLinkGivesUpItsLargeMessageForABlock) {
  LinkMemory memory(Noise().size());
  ServerOptions options = OptionsOf(kSecond);
  options.peers.memory = &memory;
  TestMember second(options, *runtime_);
  NarrowPath path(members_[1].address);
  members_[1].address = path.address();
  TestMember first(OptionsOf(kFirst), *runtime_);
  first.Send(kSecond, "open the lane");
  second.Await(1);

  path.set_pause(100ms);
  auto message = std::make_shared<const std::string>(Noise() + Noise() + Noise() + Noise());
  const std::weak_ptr<const std::string> held = message;
  second.transport().Send(kFirst, std::move(message));
  memory.AwaitRoomToCommit(Noise().size(), [] { return true; });
  // At this pace the message would need over three minutes.
  const Time give_up = runtime_->Now() + kPatience;
  while (!held.expired() && runtime_->Now() < give_up) runtime_->Sleep(10ms);
  EXPECT_TRUE(held.expired());
}

TEST_F(PeerTransportTest, ALinkThroughASilentProxyEndsAndOneThatOnlyListensDoesNot) {
  TestMember listener(OptionsOf(kSecond), *runtime_);
  TestMember talker(OptionsOf(kFirst), *runtime_);
  auto unanswered = std::async([&] { return talker.transport().Call(kSecond, "wait", kPatience); });

  const std::array<ReservedPort, 2> ports;
  members_[0].address = ports[0].address();
  members_[1].address = ports[1].address();
  TestMember second(OptionsOf(kSecond), *runtime_);
  NarrowPath path(members_[1].address);
  members_[1].address = path.address();
  TestMember first(OptionsOf(kFirst), *runtime_);
  EXPECT_OK(first.transport().Call(kSecond, "open the lane", kPatience));
  path.set_frozen(true);
  EXPECT_THAT(first.transport().Call(kSecond, "", kPatience).status().message(),
              testing::HasSubstr("fallen silent"));
  path.set_frozen(false);
  EXPECT_OK(first.transport().Call(kSecond, "", kPatience));

  talker.Send(kSecond, "go on");
  EXPECT_OK(unanswered.get());
}

TEST_F(PeerTransportTest, ALinkEndsIfOnlyItsCallsFallSilent) {
  TestMember second(OptionsOf(kSecond), *runtime_);
  NarrowPath path(members_[1].address);
  members_[1].address = path.address();
  TestMember first(OptionsOf(kFirst), *runtime_);
  ASSERT_OK(first.transport().Call(kSecond, "open the lane", kPatience));
  path.spare_votes();
  path.set_frozen(true);
  const Time deadline = runtime_->Now() + 20s;
  EXPECT_FALSE(first.transport().Call(kSecond, "", kPatience).ok());
  EXPECT_LT(runtime_->Now(), deadline) << "the link lasted";
  path.set_frozen(false);
  EXPECT_OK(first.transport().Call(kSecond, "", kPatience));
}

TEST_F(PeerTransportTest, ALinkEndsIfOnlyItsVotesFallSilent) {
  TestMember second(OptionsOf(kSecond), *runtime_);
  NarrowPath path(members_[1].address);
  members_[1].address = path.address();
  TestMember first(OptionsOf(kFirst), *runtime_);
  ASSERT_OK(first.transport().Call(kSecond, "open the link", kPatience));
  path.freeze_only_votes();
  auto waiting = std::async([&] { return first.transport().Call(kSecond, "wait", 20s); });
  while (waiting.wait_for(200ms) != std::future_status::ready) second.Send(kFirst, "block");
  EXPECT_THAT(waiting.get().status().message(), testing::HasSubstr("fallen silent"));
  ASSERT_OK(first.transport().Call(kSecond, "", kPatience));
  first.Send(kSecond, "go on");
  second.Await(1);
}

TEST_F(PeerTransportTest, RepliesToASlowFollowerAreRefusedOnceTheyFillTheBacklog) {
  ServerOptions options = OptionsOf(kSecond);
  options.peers.backlog_bytes = 1 << 20;
  TestMember second(options, *runtime_);
  NarrowPath path(members_[1].address);
  members_[1].address = path.address();
  TestMember first(OptionsOf(kFirst), *runtime_);
  ASSERT_OK(first.transport().Call(kSecond, "open the link", kPatience));
  path.set_pause(100ms);
  second.Send(kFirst, Noise() + Noise());
  EXPECT_TRUE(HasCode(first.transport().Call(kSecond, "large", kPatience), Code::kOverloaded));
  path.set_pause({});
  first.Await(1);
  EXPECT_OK(first.transport().Call(kSecond, "large", kPatience));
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
