#include "base/check.h"
#include "protocol/wire.h"

using namespace tallyfold;

// Whatever decodes must encode to the same bytes, unless it was packed. A bulletin is parsed in
// full before its signature fails.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  static const SigningKey stub_key = SigningKey::Insecure("stub");
  static const Genesis genesis{
      "fuzz", {SigningKey::Insecure("validator").public_key()}, {stub_key.public_key()}};

  const Result<wire::Message> message = wire::Decode(genesis, bytes);
  if (!message.ok() || wire::IsPacked(bytes)) return 0;
  const auto* const bulletin = std::get_if<wire::Bulletin>(&*message);
  TF_CHECK(bytes == *(bulletin != nullptr
                          ? wire::SignBulletin(*bulletin, stub_key, wire::EpochOf(bytes))
                          : wire::Encode(*message, wire::EpochOf(bytes))));
  return 0;
}
