#include "base/check.h"
#include "rpc/client/grpc_library.h"
#include "rpc/client/verifier.h"
#include "rpc/messages.h"
#include "settlement/opening_state.h"

using namespace tallyfold;

// A transaction must keep its meaning between the API and the canonical bytes, and no reply may
// verify, since no key that could sign one is known here.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const Genesis genesis = [] {
    ConfigureGrpc();
    return Genesis{.ledger_id = "fuzz",
                   .validators = {SigningKey::Generate().public_key()},
                   .state = *MakeGenesisState("fuzz", {})};
  }();
  const auto parse = [&](google::protobuf::Message& message) {
    const bool parsed = message.ParseFromArray(data, static_cast<int>(size));
    message.DiscardUnknownFields();
    return parsed;
  };

  if (v1::Transaction message; parse(message) && FromMessage(message).ok()) {
    const std::string bytes = EncodeTransaction(*FromMessage(message));
    v1::Transaction again;
    ToMessage(*DecodeTransaction(bytes), again);
    TF_CHECK(again.SerializeAsString() == message.SerializeAsString());
  }
  if (v1::Key key; parse(key)) std::ignore = StateKeyOf(key);
  if (v1::GetBatchReply reply; parse(reply)) {
    v1::GetBatchRequest request;
    request.add_keys()->set_account("a");
    request.set_version(1);
    TF_CHECK(!Verifier(genesis).Check(request, reply).ok());
  }
  if (v1::GetTransactionReply reply; parse(reply)) {
    TF_CHECK(!Verifier(genesis).Check(v1::GetTransactionRequest(), reply).ok());
  }
  return 0;
}
