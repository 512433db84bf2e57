#include "protocol/epoch_view.h"

#include "base/check.h"

namespace tallyfold {

class EpochView::Numbering final : public Peers {
 public:
  Numbering(const Genesis& founding, std::vector<NodeId> links)
      : founders_(founding.validators.size()), linked_(founding.peers), links_(std::move(links)) {
    for (std::size_t i = 0; i < links_.size(); ++i) places_[links_[i]] = Genesis::Validator(i);
  }

  NodeId LinkOf(NodeId member) const {
    if (Number(member) < links_.size()) return links_[Number(member)];
    if (member >= kFirstRetired) return NodeId{Number(member) - Number(kFirstRetired)};
    return static_cast<NodeId>(Number(member) - links_.size() + founders_);
  }

  NodeId MemberAt(NodeId link) const {
    if (const auto place = places_.find(link); place != places_.end()) return place->second;
    if (Number(link) < founders_) return NodeId{Number(kFirstRetired) + Number(link)};
    return static_cast<NodeId>(Number(link) - founders_ + links_.size());
  }

  std::vector<NodeId> Select(const std::function<bool(const Entry&)>& matches) const override {
    std::vector<NodeId> selected = linked_->Select(
        [&](const Entry& entry) { return !places_.contains(entry.id) && matches(entry); });
    for (NodeId& member : selected) member = MemberAt(member);
    return selected;
  }

  std::optional<Entry> Find(NodeId node) const override {
    std::optional<Entry> entry = linked_->Find(LinkOf(node));
    if (entry) entry->id = node;
    return entry;
  }

  const PublicKey* StubKeyOf(NodeId node) const override {
    return linked_->StubKeyOf(LinkOf(node));
  }

 private:
  const std::size_t founders_;
  const std::shared_ptr<const Peers> linked_;
  const std::vector<NodeId> links_;  // Of the validators.
  std::map<NodeId, NodeId> places_;  // The other way round.
};

EpochView::EpochView(const Genesis& founding, const EpochHost& host, NodeId link, MemberChain chain)
    : chain_(std::move(chain)), genesis_(founding), self_(link) {
  if (epoch() == Epoch{0}) return;
  const ValidatorSet& set = chain_.newest();
  std::vector<NodeId> links = host.link(chain_);
  TF_CHECK(founding.peers != nullptr && links.size() == set.validators.size());
  numbering_ = std::make_shared<Numbering>(founding, std::move(links));
  genesis_.validators = set.validators;
  genesis_.rules = set.rules;
  genesis_.peers = numbering_;
  genesis_.later = {set.epoch, set.hash, founding.Identity()};
  self_ = MemberAt(link);
}

std::shared_ptr<const EpochView> EpochView::First(const Genesis& founding, const EpochHost& host,
                                                  NodeId link) {
  return std::make_shared<EpochView>(
      founding, host, link,
      host.known && host.link ? *host.known : MemberChain(founding.Founders()));
}

NodeId EpochView::LinkOf(NodeId member) const {
  return numbering_ ? numbering_->LinkOf(member) : member;
}

NodeId EpochView::MemberAt(NodeId link) const {
  return numbering_ ? numbering_->MemberAt(link) : link;
}

const Certificate* EpochView::floor_certificate() const {
  return epoch() == Epoch{0} ? nullptr : &chain_.HandoverInto(epoch()).certificate;
}

Term EpochView::floor_term() const {
  return epoch() == Epoch{0} ? Term{0} : floor_certificate()->term;
}

bool EpochView::IsRetired(const Header& header) const {
  const ValidatorSet* const set = chain_.NamedBy(header);
  return set != nullptr && set->epoch < epoch() && header != floor_certificate()->header;
}

bool EpochView::Voids(const Header& header) const {
  if (!IsRetired(header)) return false;
  const Header& last = chain_.HandoverInto(Next(chain_.NamedBy(header)->epoch)).header();
  return header.version >= last.version && header != last;
}

}  // namespace tallyfold
