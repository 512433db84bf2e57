#include "base/check.h"
#include "execute.h"
#include "settlement/block.h"
#include "settlement/state_keys.h"

using namespace tallyfold;

// Whatever decodes must encode to the same bytes, and must execute.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  if (const auto transaction = DecodeTransaction(bytes); transaction.ok()) {
    TF_CHECK(EncodeTransaction(*transaction) == bytes);
  }
  if (const auto header = DecodeHeader(bytes); header.ok())
    TF_CHECK(EncodeHeader(*header) == bytes);
  std::ignore = DecodeEvents(bytes);
  std::ignore = DecodeWriteSet(bytes);
  if (const auto verdict = DecodeVerdict(bytes); verdict.ok()) {
    std::string encoded;
    AppendVerdict(encoded, *verdict);
    TF_CHECK(encoded == bytes);
  }
  if (const auto account = DecodeAccount(bytes); account.ok())
    TF_CHECK(EncodeAccount(*account) == bytes);
  if (const auto hold = DecodeHold(bytes); hold.ok()) TF_CHECK(EncodeHold(*hold) == bytes);
  if (const auto payment = DecodePayment(bytes); payment.ok())
    TF_CHECK(EncodePayment(*payment) == bytes);
  if (const auto supply = DecodeSupply(bytes); supply.ok())
    TF_CHECK(EncodeSupply(*supply) == bytes);
  std::ignore = DecodeRules(Value(bytes));
  if (const auto hold = DecodeHoldKey(bytes); hold.ok()) TF_CHECK(HoldKey(*hold) == bytes);

  Reader reader(bytes);
  const BlockPointer block = ReadBlock(reader);
  if (!reader.Finish("a block").ok()) return 0;
  std::string encoded;
  PutBlock(encoded, *block);
  TF_CHECK(encoded == bytes);

  if (!CheckBlock(block->transactions).ok()) return 0;
  ExecuteUnderAllRules(block);
  return 0;
}
