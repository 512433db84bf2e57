#include "lab/chaos/record.h"

#include <google/protobuf/io/coded_stream.h>

#include <chrono>

#include "base/coding.h"

namespace tallyfold::chaos {

std::uint64_t Timestamp(Time time) {
  using std::chrono::steady_clock;
  using std::chrono::system_clock;
  static const Duration offset =
      system_clock::now().time_since_epoch() - steady_clock::now().time_since_epoch();
  return std::chrono::floor<std::chrono::microseconds>(time.time_since_epoch() + offset).count();
}

ExchangeFile::ExchangeFile(Path path) : path_(std::move(path)), file_(path_, std::ios::binary) {
  google::protobuf::io::GzipOutputStream::Options options;
  options.compression_level = 1;
  packed_.emplace(&plain_.emplace(&file_), options);
}

void ExchangeFile::Add(const Exchange& exchange) {
  std::string entry;
  PutBytes(entry, exchange.method);
  PutBytes(entry, exchange.node);
  for (const Time time : {exchange.due, exchange.began, exchange.ended}) {
    PutVarint(entry, Timestamp(time));
  }
  PutBytes(entry, CodeName(exchange.status.code()));
  PutBytes(entry, exchange.status.message());
  PutBytes(entry, exchange.request);
  PutBytes(entry, exchange.reply);
  const std::lock_guard lock(mutex_);
  if (packed_) google::protobuf::io::CodedOutputStream(&*packed_).WriteString(entry);
}

Status ExchangeFile::Close() {
  const std::lock_guard lock(mutex_);
  packed_.reset();
  plain_.reset();
  file_.close();
  return file_ ? Status() : SystemError("write", path_);
}

void NoteFile::Add(std::string_view event, std::string_view node, const Json& details) {
  Json note = {{"time_us", Timestamp()}, {"event", event}, {"node", node}};
  note.update(details);
  const std::string line = note.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
  const std::lock_guard lock(mutex_);
  file_ << line << std::flush;
}

Status NoteFile::Close() {
  const std::lock_guard lock(mutex_);
  file_.close();
  return file_ ? Status() : SystemError("write", path_);
}

}  // namespace tallyfold::chaos
