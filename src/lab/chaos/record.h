#pragma once

// The files that a run leaves for the checker. tools/checker/README.md gives their format.

#include <google/protobuf/io/gzip_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl.h>

#include <cstdint>
#include <fstream>
#include <mutex>
#include <string>
#include <string_view>

#include "node/host/console.h"
#include "node/host/local_files.h"
#include "tallyfold/runtime.h"

namespace tallyfold::chaos {

// Microseconds since 1970, on a clock that never steps while the process runs.
std::uint64_t Timestamp(Time time = std::chrono::steady_clock::now());

// One request to one member, and what came of it.
struct Exchange {
  std::string_view method;
  std::string_view node;
  Time due;  // When a schedule wanted the first attempt made.
  Time began;
  Time ended;
  Status status;
  std::string request;
  std::string reply;
};

// A compressed file of exchanges. Any thread may call it.
class ExchangeFile {
 public:
  explicit ExchangeFile(Path path);

  void Add(const Exchange& exchange);
  // Fails if anything could not be written.
  Status Close();

 private:
  const Path path_;
  std::mutex mutex_;  // Guards everything below.
  std::ofstream file_;
  std::optional<google::protobuf::io::OstreamOutputStream> plain_;
  std::optional<google::protobuf::io::GzipOutputStream> packed_;
};

// Lines of JSON about what was done to the members and what their disks held. Other programs may
// append to the same file. Any thread may call it.
class NoteFile {
 public:
  explicit NoteFile(Path path) : path_(std::move(path)), file_(path_, std::ios::app) {}

  void Add(std::string_view event, std::string_view node, const Json& details = Json::object());
  Status Close();

 private:
  const Path path_;
  std::mutex mutex_;  // Guards file_.
  std::ofstream file_;
};

}  // namespace tallyfold::chaos
