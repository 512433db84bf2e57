#include "tallyfold/block.h"

#include "base/check.h"
#include "base/coding.h"
#include "base/write_set.h"

namespace tallyfold {

std::string EncodeHeader(const Header& header) {
  std::string out;
  out.reserve(kHeaderBytes);
  PutHash(out, header.ledger);
  PutHash(out, header.validators);
  PutFixed64(out, Number(header.version));
  PutHash(out, header.parent);
  PutHash(out, header.block);
  PutHash(out, header.state_root);
  PutHash(out, header.accumulator_root);
  PutFixed64(out, header.accumulator_size);
  return out;
}

Result<Header> DecodeHeader(std::string_view bytes) {
  Reader reader(bytes);
  const Header header{.ledger = reader.ReadHash(),
                      .validators = reader.ReadHash(),
                      .version = Version{reader.ReadFixed64()},
                      .parent = reader.ReadHash(),
                      .block = reader.ReadHash(),
                      .state_root = reader.ReadHash(),
                      .accumulator_root = reader.ReadHash(),
                      .accumulator_size = reader.ReadFixed64()};
  TF_TRY(reader.Finish("a header"));
  return header;
}

// A write is its key as a byte string, then a varint that is zero for a deletion and otherwise one
// more than the value's length, then the value.
void AppendWrite(std::string& write_set, std::string_view key,
                 std::optional<std::string_view> value) {
  PutBytes(write_set, key);
  PutVarint(write_set, value ? value->size() + 1 : 0);
  if (value) write_set.append(*value);
}

Result<std::vector<Write>> DecodeWriteSet(std::string_view write_set) {
  std::vector<Write> writes;
  Reader reader(write_set);
  while (!reader.done()) writes.push_back(ReadWrite(reader));
  TF_TRY(reader.Finish("a write set"));
  return writes;
}

}  // namespace tallyfold
