#include "settlement/line_scanner.h"

#include <utility>

#include "base/check.h"
#include "settlement/transaction.h"

namespace tallyfold {
namespace {

// The brackets around the transactions, and around the keys: {"txns":[{"write":{"puts":[
constexpr std::int64_t kTransactionDepth = 2;
constexpr std::int64_t kKeyDepth = 5;
// A group's steps lie at that depth, and their own keys at this one.
constexpr std::int64_t kStepKeyDepth = 8;

// Base64 takes four bytes for three, and the rest is room for white space.
constexpr std::size_t kMaxStringBytes = kMaxValueBytes * 3 / 2;
constexpr std::size_t kMaxTextBytes = kMaxTransactionBytes * 3 / 2;
constexpr std::size_t kTextBytesPerKey = 48;
constexpr std::size_t kSyntaxBytesPerStep = 64;
constexpr std::size_t kMaxSyntaxBytes = 1024 + kSyntaxBytesPerStep * kMaxGroupSteps;
constexpr std::size_t kSyntaxBytesPerKey = 12;

}  // namespace

Result<std::optional<std::size_t>> LineScanner::Scan(std::string_view text) {
  std::optional<std::size_t> last_comma;
  for (std::size_t i = 0; i < text.size(); ++i) {
    const char letter = text[i];
    if (in_string_) {
      ScanInString(letter);
      continue;
    }
    ++transaction_.text_bytes;
    if (letter == ' ' || letter == '\t' || letter == '\r') continue;
    ++transaction_.syntax_bytes;
    if (letter == '"') {
      in_string_ = true;
      string_bytes_ = 0;
    } else if (letter == '{' || letter == '[') {
      ++depth_;
    } else if (letter == '}' || letter == ']') {
      --depth_;
    } else if (letter == ',' && (depth_ == kKeyDepth || depth_ == kStepKeyDepth)) {
      ++transaction_.keys;
      ++block_keys_;
    } else if (letter == ',' && depth_ == kTransactionDepth) {
      last_comma = i;
      transaction_ = {};
    }
  }
  TF_TRY(CheckSizes());
  return last_comma;
}

void LineScanner::ScanInString(char letter) {
  if (std::exchange(after_backslash_, false)) {
    escape_digits_left_ = letter == 'u' ? 4 : 0;
  } else if (escape_digits_left_ > 0 && letter != '"' && letter != '\\') {
    --escape_digits_left_;
  } else {
    escape_digits_left_ = 0;
    after_backslash_ = letter == '\\';
    in_string_ = letter != '"';
    ++string_bytes_;
    ++transaction_.text_bytes;
  }
}

Status LineScanner::CheckSizes() const {
  if (string_bytes_ > kMaxStringBytes) {
    return Error(Code::kInvalid, "a string is longer than any value of 4 MiB can be");
  }
  if (block_keys_ > max_keys_) {
    return Error(Code::kInvalid, "the block is over the limit of {} keys", max_keys_);
  }
  if (transaction_.syntax_bytes > kMaxSyntaxBytes + kSyntaxBytesPerKey * transaction_.keys) {
    return Error(Code::kInvalid, R"(each line must be one whole JSON object, {{"txns":[...]}})");
  }
  if (transaction_.text_bytes > kMaxTextBytes + kTextBytesPerKey * transaction_.keys) {
    return Error(Code::kInvalid, "longer than any transaction of 16 MiB can be");
  }
  return {};
}

}  // namespace tallyfold
