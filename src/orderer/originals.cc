#include "orderer/originals.h"

#include <limits>

#include "base/coding.h"
#include "merkle/sha256.h"
#include "settlement/transaction.h"

namespace tallyfold::orderer {
namespace {

constexpr std::size_t kLargestKeptBytes = 1 << 20;

Hash DigestOf(const ByteList& transactions) {
  std::string outline;
  PutHash(outline, Sha256(transactions.bytes()));
  for (std::size_t index = 0; index < transactions.size(); ++index) {
    PutVarint(outline, transactions[index].size());
  }
  return Sha256(outline);
}

}  // namespace

std::shared_ptr<Original> Originals::Find(const wire::Offer& offer) const {
  const std::optional<Key> key = KeyOf(offer);
  const auto found = key ? by_key_.find(*key) : by_key_.end();
  if (found == by_key_.end()) return nullptr;
  const Original& original = *found->second;
  const bool is_same = original.digest ? original.digest == DigestOf(offer.transactions)
                                       : original.offer.transactions == offer.transactions;
  return is_same ? found->second : nullptr;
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
      const std::string client(sender->client);
      by_key_.erase(by_key_.lower_bound({client, sender->sequence}),
                    by_key_.upper_bound({client, std::numeric_limits<std::uint64_t>::max()}));
    }
    one_rising_run = one_rising_run && sender && (!previous || continues);
    previous = sender;
  }
  original->key = KeyOf(original->offer);
  if (original->key && one_rising_run) by_key_.emplace(*original->key, original);
}

void Originals::Shrink(Original& original) {
  if (original.offer.transactions.bytes().size() <= kLargestKeptBytes) return;
  const ByteList transactions = std::exchange(original.offer.transactions, {});
  if (original.key) original.digest = DigestOf(transactions);
}

void Originals::Remove(const Original& original) {
  const auto found = original.key ? by_key_.find(*original.key) : by_key_.end();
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
