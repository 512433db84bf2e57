#include "rpc/door.h"

#include <array>
#include <utility>

#include "rpc/cards/courier.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

constexpr std::array<std::string_view, 3> kProtocols = {links::kProtocol, kCardProtocol, "h2"};

// Tells a dialler why it gets no link, and leaves it to close, so that the reason is sure to
// arrive.
class Refuser final : public links::Strand::Owner {
 public:
  explicit Refuser(Status reason) : reason_(std::move(reason)) {}

  Status OnSecured(links::Strand& strand) override {
    strand.Send(links::FrameKind::kRefusal, reason_.message());
    return {};
  }
  Status OnFrame(links::Strand& /*strand*/, links::FrameKind /*kind*/,
                 std::string_view /*body*/) override {
    return std::exchange(greeted_, true) ? reason_ : Status();
  }

 private:
  const Status reason_;
  bool greeted_ = false;
};

}  // namespace

class Door::Handshake final : public Connection {
 public:
  Handshake(Door& door, Socket accepted)
      : Connection(door.loop_, std::move(accepted)), door_(door) {
    // A client may stop reading for as long as nobody needs its room.
    socket().DetectLossWhenIdle(30s, 30s);
  }

 private:
  void OnSecured() override { door_.Pass(Release()); }
  void OnBytes(std::string_view /*bytes*/) override {}
  bool Produce(std::string& /*output*/) override { return false; }

  Door& door_;
};

Door::Door(const Options& options, AccessList access, const TlsIdentity& identity, Runtime& runtime)
    : options_(options),
      access_(std::move(access)),
      tls_(TlsContext::Side::kAccepting, identity, kProtocols),
      loop_("door", runtime),
      handshakes_(WithinFileLimit(options.most_handshakes, 8)),
      listener_(loop_, [this](Descriptor accepted) {
        handshakes_.Admit(std::make_shared<Handshake>(*this, Socket(std::move(accepted), &tls_)));
      }) {}

void Door::Update(const AccessList& access, const TlsIdentity& identity) {
  AccessList before = access;
  loop_.Run([&] {
    std::swap(access_, before);
    tls_.Show(identity);
  });
  options_.calls.Review(before, access);
}

void Door::Pass(Socket socket) {
  Reception* const reception = options_.reception;
  if (reception != nullptr && socket.protocol() == kCardProtocol) {
    return handshakes_.Admit(std::make_shared<links::Strand>(
        loop_, std::move(socket),
        NewCardAnswerer(std::bind_front(&Reception::AnswerAboutCards, reception))));
  }
  const Caller caller = access_.Identify(socket.certificate());
  if (socket.protocol() != links::kProtocol) return options_.calls.Adopt(caller, std::move(socket));
  const Result<NodeId> member = caller.RequirePeer();
  if (member.ok()) return options_.transport.Adopt(*member, std::move(socket));
  if (reception != nullptr) reception->OnRefused(socket.certificate().pem);
  handshakes_.Admit(std::make_shared<links::Strand>(loop_, std::move(socket),
                                                    std::make_shared<Refuser>(member.status())));
}

}  // namespace tallyfold
