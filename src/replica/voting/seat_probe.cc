#include "replica/voting/seat_probe.h"

#include <utility>

namespace tallyfold::replica {
namespace {

// In takeover times.
constexpr int kRest = 3;

}  // namespace

void SeatProbe::Drive(Time now, bool hears_a_stub) {
  const Duration takeover = context_.timing.takeover;
  if (hears_a_stub || !voter_.healed() || calling_ || !call_at_) call_at_ = now + kRest * takeover;
  if (now < *call_at_) return;
  call_at_.reset();
  const std::optional<NodeId> peer = context_.RandomValidator();
  const std::optional<wire::Seating> own = voter_.seats().Of(context_.self());
  if (!peer || !own) return;
  if (!std::exchange(started_, true)) caller_.Start("seat");
  calling_ = true;
  caller_.Post([this, peer = context_.view->LinkOf(*peer),
                question = wire::Encode(wire::Seated{*own}, context_.epoch()), takeover] {
    const Result<std::string> reply =
        context_.messenger.transport().Call(peer, kSeatCall + *question, takeover / 2);
    context_.loop.Post([this, reply] {
      calling_ = false;
      if (!reply.ok() || wire::EpochOf(*reply) != context_.epoch()) return;
      const Result<wire::Message> message = wire::Decode(context_.genesis, *reply);
      const auto* const seated = message.ok() ? std::get_if<wire::Seated>(&*message) : nullptr;
      if (seated != nullptr) voter_.LearnSeats({&seated->seating, 1});
    });
  });
}

Result<std::string> SeatProbe::Reply(NodeId from, Epoch epoch, const wire::Seated& own) {
  if (epoch != context_.epoch() || !voter_.knows_seats()) {
    return Error(Code::kNotReady, "the node is in another epoch");
  }
  if (!context_.genesis.IsValidator(from) || own.seating.validator != from) {
    return Error(Code::kInvalid, "a member asked about a seat that is not its own");
  }
  voter_.LearnSeats({&own.seating, 1});
  return *wire::Encode(wire::Seated{*voter_.seats().Of(from)}, epoch);
}

}  // namespace tallyfold::replica
