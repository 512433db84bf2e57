// Cards, and the questions and answers that carry them, which anyone may send. A card that decodes
// encodes to the same bytes, and nothing that a fuzzer can make changes a book.

#include "base/check.h"
#include "protocol/genesis.h"
#include "rpc/cards/card_book.h"

using namespace tallyfold;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const Genesis genesis{"fuzz", {SigningKey::Insecure("validator").public_key()}};
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  CardBook book(genesis.Founders(), {});
  const std::uint64_t changes = book.changes();

  if (const Result<Card> card = Card::Decode(bytes); card.ok()) {
    TF_CHECK(card->Encode() == bytes);
    TF_CHECK(!book.Learn(*card));
  }
  if (const Result<std::string> answer = book.Answer(bytes); answer.ok()) book.TakeAnswer(*answer);
  book.TakeAnswer(bytes);
  TF_CHECK(book.changes() == changes);
  return 0;
}
