#include "rpc/links/strand.h"

#include <utility>

#include "base/check.h"
#include "base/coding.h"
#include "rpc/links/lane.h"

namespace tallyfold::links {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxFrameBytes = kMaxPieceBytes + 16;
// An end that waits for its handshake has sent nothing that could go unanswered, so it probes.
constexpr Duration kHandshakeSilence = 1s;
// One lost probe ends a strand, so an idle one probes only to find a peer that is gone for good.
constexpr Duration kIdleSilence = 5min;

}  // namespace

void PutFrame(std::string& out, FrameKind kind, std::string_view body) {
  PutByte(out, static_cast<std::uint8_t>(kind));
  PutFixed32(out, static_cast<std::uint32_t>(body.size()));
  out.append(body);
}

Strand::Strand(IoLoop& loop, Socket opened, std::shared_ptr<Owner> owner)
    : Connection(loop, std::move(opened)), owner_(std::move(owner)) {
  socket().DetectLoss(kIdleSilence, kIdleSilence);
}

void Strand::HurryHandshake() { socket().DetectLoss(kHandshakeSilence, kLongestUnanswered); }

void Strand::Send(FrameKind kind, std::string_view body) {
  PutFrame(urgent_, kind, body);
  Flush();
}

void Strand::OnSecured() {
  if (const Status status = owner_->OnSecured(*this); !status.ok()) Close(status);
}

void Strand::OnBytes(std::string_view bytes) {
  if (is_open()) owner_->OnHeard(*this);
  input_.append(bytes);
  std::string_view rest = input_;
  while (is_open()) {
    Reader reader(rest);
    const auto kind = static_cast<FrameKind>(reader.ReadByte());
    const std::uint32_t size = reader.ReadFixed32();
    if (size > kMaxFrameBytes) return Close(Error(Code::kCorrupt, "a frame is too large"));
    const std::string_view body = reader.ReadRaw(size);
    if (!reader.ok()) break;
    rest = reader.rest();
    if (kind == FrameKind::kHello || kind == FrameKind::kWelcome) {
      socket().DetectLoss(kIdleSilence, kIdleSilence);  // From here its link watches it.
    }
    const std::shared_ptr<Owner> owner = owner_;
    if (const Status status = owner->OnFrame(*this, kind, body); !status.ok()) Close(status);
  }
  input_.erase(0, input_.size() - rest.size());
  if (input_.empty()) input_.shrink_to_fit();
}

bool Strand::Produce(std::string& output) {
  output.append(std::exchange(urgent_, {}));
  return owner_->Produce(*this, output);
}

void Strand::OnClosed(const Status& reason) {
  std::exchange(owner_, nullptr)->OnClosed(*this, reason);
}

}  // namespace tallyfold::links
