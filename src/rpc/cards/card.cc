#include "rpc/cards/card.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <chrono>

#include "base/check.h"
#include "base/coding.h"
#include "rpc/membership.h"

namespace tallyfold {
namespace {

// The longest name that DNS allows, and a port.
constexpr std::size_t kMaxAddressBytes = 260;

std::string FieldsOf(const Card& card) {
  std::string out;
  PutByte(out, static_cast<std::uint8_t>(card.kind));
  out += card.key.view();
  PutFixed64(out, card.serial);
  for (const std::string* field : {&card.address, &card.content, &card.holder_signature}) {
    PutBytes(out, *field);
  }
  if (!card.name.empty()) PutBytes(out, card.name);
  return out;
}

std::string SignedMessage(const Card& card, const Hash& ledger) {
  return fmt::format("tallyfold-card-1{}{}", ledger.view(), FieldsOf(card));
}

std::string HolderMessage(const PublicKey& key) {
  return fmt::format("tallyfold-holder-1{}", key.view());
}

Card Sign(Card card, const CardSigner& signer) {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  card.key = signer.key.public_key();
  card.serial = std::max<std::uint64_t>(signer.last_serial + 1, now / std::chrono::milliseconds(1));
  card.signature = signer.key.Sign(SignedMessage(card, signer.ledger));
  return card;
}

}  // namespace

Result<Card> Card::Decode(std::string_view bytes) {
  Reader reader(bytes);
  if (bytes.size() > kMaxCardBytes) reader.Fail();
  Card card{.kind = reader.ReadBool() ? Kind::kFollowers : Kind::kOwn};
  std::ranges::copy(reader.ReadRaw(card.key.bytes.size()), card.key.bytes.begin());
  card.serial = reader.ReadFixed64();
  for (std::string* field : {&card.address, &card.content, &card.holder_signature}) {
    *field = reader.ReadBytes();
  }
  if (reader.rest().size() > card.signature.bytes.size()) {
    card.name = reader.ReadBytes();
    if (!CheckMemberName(card.name).ok()) reader.Fail();
  }
  std::ranges::copy(reader.ReadRaw(card.signature.bytes.size()), card.signature.bytes.begin());
  TF_TRY(reader.Finish("a card"));
  return card;
}

std::string Card::Encode() const { return FieldsOf(*this).append(signature.view()); }

bool Card::IsGenuine(const Hash& ledger) const {
  if (!IsSignedBy(key, SignedMessage(*this, ledger), signature)) return false;
  if (kind == Kind::kFollowers) return true;
  // Both go into every member's log and status, and into clients' lists of trusted roots.
  const Result<std::string> certificate = CanonicalCertificate(content);
  return address.size() <= kMaxAddressBytes && std::ranges::all_of(address, absl::ascii_isgraph) &&
         certificate.ok() && *certificate == content &&
         IsSignedByHolder(content, HolderMessage(key), holder_signature);
}

bool Card::Introduces(const Hash& certificate) const {
  for (Reader reader(content); kind == Kind::kFollowers && !reader.done();) {
    if (reader.ReadHash() == certificate) return true;
  }
  return false;
}

Result<Card> SignOwnCard(const CardSigner& signer, std::string address,
                         const TlsIdentity& identity) {
  if (signer.last_serial == UINT64_MAX) {
    return Error(Code::kInvalid, "someone else has signed the last possible card with this key");
  }
  Card card{.address = std::move(address), .content = identity.certificate, .name = signer.name};
  TF_ASSIGN(card.holder_signature, SignAsHolder(identity, HolderMessage(signer.key.public_key())));
  if (card.Encode().size() > kMaxCardBytes) {
    return Error(Code::kInvalid, "the certificate is too large for a card of {} bytes",
                 kMaxCardBytes);
  }
  return Sign(std::move(card), signer);
}

Card SignFollowersCard(const CardSigner& signer, std::string hashes) {
  return Sign({.kind = Card::Kind::kFollowers, .content = std::move(hashes)}, signer);
}

}  // namespace tallyfold
