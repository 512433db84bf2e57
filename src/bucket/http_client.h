#pragma once

// Requests that outlast a server's passing failures.
//
// The first lasting failure latches: every later request fails with it. So no caller takes a store
// that was away for one that has lost a file, and then acts on that.

#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "bucket/settings.h"
#include "tallyfold/runtime.h"

namespace tallyfold::bucket {

struct Curl;

// Gets each byte of a successful reply once, however often it is asked for, with the length that
// the server gave. Returning false ends the request, which then counts as done.
using BodySink = std::function<bool(std::string_view bytes, std::optional<std::uint64_t> length)>;

struct HttpRequest {
  enum class Method : std::uint8_t { kGet, kPut, kDelete };
  Method method = Method::kGet;
  std::string url;
  std::vector<std::string> headers;
  // What a PUT sends, in two parts so that neither is copied.
  std::string_view head;
  std::string_view body;
  // Without it, the reply's body is kept whole, and may be a few megabytes at most.
  BodySink sink;
};

struct HttpReply {
  long status = 0;
  std::string body;

  bool ok() const { return status / 100 == 2; }
  // What an S3 store calls the error, or nothing. The rest of its reply may repeat credentials.
  std::string error_name() const;
};

// Any thread may call it. It follows no redirect.
class HttpClient {
 public:
  // It signs requests if the settings have a key. `patience` is for the tries of one request.
  static Result<std::unique_ptr<HttpClient>> Open(Runtime& runtime, Settings settings,
                                                  Duration patience);
  ~HttpClient();

  // Gives any reply that another try would not change. `what` names the request in errors.
  Result<HttpReply> Send(const HttpRequest& request, std::string_view what);

  // Each latches an error, and returns the one that has latched.
  Status Fail(const Status& error);
  Status Refused(const HttpReply& reply, std::string_view what);
  Status Check() { return Fail({}); }

 private:
  struct Transfer;

  HttpClient(Runtime& runtime, Settings settings, Duration patience, const Curl& curl);
  // kUnavailable if another try may do better.
  Status Try(Transfer& transfer);
  void* TakeHandle();

  Runtime& runtime_;
  const Settings settings_;
  const Duration patience_;
  const std::unique_ptr<const Curl> curl_;

  std::mutex mutex_;
  std::vector<void*> idle_;  // Guarded by mutex_. Each keeps its connection open.
  Status failure_;           // Guarded by mutex_.
};

}  // namespace tallyfold::bucket
