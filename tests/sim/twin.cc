#include "sim/twin.h"

#include <utility>

#include "disk/files.h"
#include "disk/memory_disk.h"

namespace tallyfold::sim {

Twin::Twin(Cluster& cluster, NodeId validator, Options options)
    : cluster_(cluster), self_(validator), options_(options), disk_(NewMemoryDisk()) {
  const std::string data(kDataDirectory);
  if (options.copies_data) TF_CHECK(CopyAll(cluster.files(self_), data, *disk_, data).ok());
  TF_CHECK(CreateDirectories(*disk_, ParentOf(kPinPath)).ok());
  replica_ = *Replica::Start(cluster.OptionsOf(self_), *disk_, cluster.runtime(), *this);
  cluster.SetTap(self_, [this](NodeId from, wire::Message message, Epoch epoch) {
    if (!Admits(from, message)) return;
    const auto* const bulletin = std::get_if<wire::Bulletin>(&message);
    replica_->OnMessage(from,
                        bulletin != nullptr
                            ? wire::SignBulletin(*bulletin, Cluster::KeyOf(bulletin->stub), epoch)
                            : wire::Encode(message, epoch));
  });
}

Twin::~Twin() {
  Seclude({});
  cluster_.SetTap(self_, {});
  replica_.reset();
}

void Twin::Seclude(std::set<NodeId> company) {
  const std::lock_guard lock(mutex_);
  company_ = std::move(company);
}

void Twin::Send(NodeId to, wire::Bytes bytes) {
  const wire::Message message = *wire::Decode(cluster_.genesis(), *bytes);
  // Nobody may rely on it for history, since its disk ends with it.
  if (std::holds_alternative<wire::Inventory>(message)) return;
  {
    const std::lock_guard lock(mutex_);
    if (company_ ? !company_->contains(to) : cluster_.genesis().IsFollower(to)) return;
    if (options_.is_watched && !company_)
      cluster_.oracle().Observe(self_, message, wire::EpochOf(*bytes));
    const auto* const ballot = std::get_if<wire::Ballot>(&message);
    if (!company_ && ballot != nullptr && ballot->committed) {
      cluster_.oracle().NoteReportOfTwin(self_, *ballot->committed);
    }
  }
  cluster_.network().Inject(self_, to, std::move(bytes));
}

Result<std::string> Twin::Call(NodeId /*to*/, std::string_view /*request*/, Duration timeout) {
  cluster_.runtime().Sleep(timeout);
  return Status(Code::kUnavailable, "the twin makes no calls");
}

bool Twin::Admits(NodeId from, wire::Message& message) const {
  const auto names_a_seat = []<typename Kind>(const Kind& one) {
    if constexpr (requires { one.seatings; }) return !one.seatings.empty();
    return std::is_same_v<Kind, wire::Seated>;
  };
  const std::lock_guard lock(mutex_);
  if (!company_) return !cluster_.genesis().IsFollower(from);
  // It needs the warrant that comes with them.
  if (auto* const bulletin = std::get_if<wire::Bulletin>(&message)) bulletin->seatings.clear();
  return company_->contains(from) && !std::visit(names_a_seat, message);
}

}  // namespace tallyfold::sim
