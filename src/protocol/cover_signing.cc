#include "protocol/cover_signing.h"

#include <algorithm>

namespace tallyfold {

OwnerKey OwnerKeyOf(const SigningKey& key) {
  OwnerKey raw;
  std::ranges::copy(key.public_key().view(), raw.begin());
  return raw;
}

bool SignCover(const Hash& ledger, const SigningKey& key, Cover& cover,
               const ByteList& transactions, std::size_t first) {
  const auto place = std::ranges::find(cover.keys, OwnerKeyOf(key));
  if (place == cover.keys.end()) return false;
  const Signature signature = key.Sign(CoverMessage(ledger, cover, transactions, first));
  std::ranges::copy(signature.view(), cover.signatures.at(place - cover.keys.begin()).begin());
  return true;
}

ByteList WithCover(const Hash& ledger, const ByteList& batch, std::uint64_t expires,
                   std::span<const SigningKey> signers, std::span<const OwnerKey> cosigners) {
  Cover cover{.count = batch.size(), .expires = expires};
  const auto list = [&](const OwnerKey& key) {
    if (std::ranges::count(cover.keys, key) == 0) cover.keys.push_back(key);
  };
  std::ranges::for_each(signers, list, OwnerKeyOf);
  std::ranges::for_each(cosigners, list);
  cover.signatures.resize(cover.keys.size());
  for (const SigningKey& key : signers) SignCover(ledger, key, cover, batch, 0);
  ByteList covered;
  covered.Add(EncodeTransaction({std::move(cover)}));
  covered.Append(batch);
  return covered;
}

}  // namespace tallyfold
