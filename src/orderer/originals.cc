#include "orderer/originals.h"

#include <limits>

#include "settlement/transaction.h"

namespace tallyfold::orderer {

std::shared_ptr<Original> Originals::Find(const wire::Offer& offer) const {
  const std::optional<Key> key = KeyOf(offer);
  const auto found = key ? by_key_.find(*key) : by_key_.end();
  if (found == by_key_.end() || found->second->offer.transactions != offer.transactions) {
    return nullptr;
  }
  return found->second;
}

void Originals::Add(const std::shared_ptr<Original>& original) {
  const ByteList& transactions = original->offer.transactions;
  bool one_rising_run = true;
  std::optional<Sender> previous;
  for (std::size_t index = 0; index < transactions.size(); ++index) {
    if (IsCover(transactions[index])) continue;
    if (SetsOwner(transactions[index])) by_key_.clear();
    const std::optional<Sender> sender = SenderOf(transactions[index]);
    const bool continues = sender && previous && sender->client == previous->client &&
                           sender->sequence > previous->sequence;
    if (sender && !continues) {
      by_key_.erase(
          by_key_.lower_bound({sender->client, sender->sequence}),
          by_key_.upper_bound({sender->client, std::numeric_limits<std::uint64_t>::max()}));
    }
    one_rising_run = one_rising_run && sender && (!previous || continues);
    previous = sender;
  }
  if (const std::optional<Key> key = KeyOf(original->offer); key && one_rising_run) {
    by_key_.emplace(*key, original);
  }
}

void Originals::Remove(const Original& original) {
  const std::optional<Key> key = KeyOf(original.offer);
  const auto found = key ? by_key_.find(*key) : by_key_.end();
  if (found != by_key_.end() && found->second.get() == &original) by_key_.erase(found);
}

std::optional<Originals::Key> Originals::KeyOf(const wire::Offer& offer) {
  const ByteList& transactions = offer.transactions;
  if (offer.whole_block_after || transactions.empty()) return std::nullopt;
  const std::optional<Sender> last = SenderOf(transactions[transactions.size() - 1]);
  if (!last) return std::nullopt;
  return Key{last->client, last->sequence};
}

}  // namespace tallyfold::orderer
