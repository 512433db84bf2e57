#include "settlement/cover.h"

#include <sodium.h>

#include "base/coding.h"
#include "merkle/sha256.h"

namespace tallyfold {

std::optional<Sender> BatchStart(const Cover& cover, const ByteList& transactions,
                                 std::size_t first) {
  if (cover.count == 0 || cover.count > transactions.size() - first) return std::nullopt;
  const std::optional<Sender> start = SenderOf(transactions[first]);
  for (std::size_t offset = 1; start && offset < cover.count; ++offset) {
    const std::optional<Sender> sender = SenderOf(transactions[first + offset]);
    if (!sender || sender->client != start->client || sender->sequence < offset ||
        sender->sequence - offset != start->sequence) {
      return std::nullopt;
    }
  }
  return start;
}

std::string CoverMessage(const Hash& ledger, const Cover& cover, const ByteList& transactions,
                         std::size_t first) {
  Sha256Stream digest;
  std::string bytes;
  PutVarint(bytes, cover.count);
  PutVarint(bytes, cover.expires);
  PutRawList(bytes, cover.keys);
  digest.Add(bytes);
  for (std::size_t index = first; index < first + cover.count; ++index) {
    bytes.clear();
    PutVarint(bytes, transactions[index].size());
    digest.Add(bytes);
    digest.Add(transactions[index]);
  }
  return std::string("tallyfold-cover-1").append(ledger.view()).append(digest.Finish().view());
}

bool AllHaveSigned(const Cover& cover, std::string_view message) {
  const auto raw = [](const auto& bytes) {
    return reinterpret_cast<const std::uint8_t*>(bytes.data());
  };
  return std::ranges::equal(cover.keys, cover.signatures,
                            [&](const OwnerKey& key, const OwnerSignature& signature) {
                              return crypto_sign_verify_detached(raw(signature), raw(message),
                                                                 message.size(), raw(key)) == 0;
                            });
}

}  // namespace tallyfold
