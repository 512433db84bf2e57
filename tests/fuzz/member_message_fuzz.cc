#include "base/check.h"
#include "protocol/wire.h"

using namespace tallyfold;

// Whatever decodes must encode to the same bytes. A packed bulletin has many spellings, so it must
// only survive being packed again. A bulletin is parsed in full before its signature fails.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  static const SigningKey stub_key = SigningKey::Insecure("stub");
  static const Genesis genesis{
      "fuzz", {SigningKey::Insecure("validator").public_key()}, {stub_key.public_key()}};

  const Result<wire::Message> message = wire::Decode(genesis, bytes);
  if (!message.ok()) return 0;
  const auto encode = [&](const wire::Message& decoded) {
    const auto* const bulletin = std::get_if<wire::Bulletin>(&decoded);
    return bulletin != nullptr ? wire::SignBulletin(*bulletin, stub_key, wire::EpochOf(bytes))
                               : wire::Encode(decoded, wire::EpochOf(bytes));
  };
  const wire::Bytes encoded = encode(*message);
  TF_CHECK(wire::IsPacked(bytes) || *encoded == bytes);
  if (std::holds_alternative<wire::Bulletin>(*message)) {
    TF_CHECK(*encode(*wire::Decode(genesis, *wire::Pack(encoded))) == *encoded);
  }
  return 0;
}
