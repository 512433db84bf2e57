#include "bucket/http_client.h"

#include <algorithm>
#include <array>
#include <pugixml.hpp>
#include <utility>

#include "base/check.h"
#include "base/text.h"
#include "bucket/curl.h"

namespace tallyfold::bucket {
namespace {

using std::chrono::milliseconds;

constexpr std::size_t kMostKeptBytes = 8 << 20;
constexpr std::size_t kMostNameBytes = 64;
constexpr long kBufferBytes = 256 << 10;
// A transfer that is slower than this for the whole patience has stalled.
constexpr long kLeastBytesPerSecond = 1024;
constexpr long kLeastStallSeconds = 15;
constexpr int kLeastTries = 3;
constexpr Duration kFirstPause = milliseconds(20);
constexpr Duration kLongestPause = milliseconds(2000);

bool IsPassing(const HttpReply& reply) {
  if (reply.status == 400) {
    // The bytes were spoiled or held up on their way.
    constexpr std::array<std::string_view, 4> kNames = {"BadDigest", "XAmzContentSHA256Mismatch",
                                                        "IncompleteBody", "RequestTimeout"};
    return std::ranges::count(kNames, reply.error_name()) > 0;
  }
  return reply.status == 408 || reply.status == 409 || reply.status == 429 ||
         (reply.status >= 500 && reply.status != 501);
}

std::string Describe(const HttpReply& reply) {
  const std::string name = reply.error_name();
  return fmt::format("the server answered {}{}{}", reply.status, name.empty() ? "" : " ", name);
}

}  // namespace

std::string HttpReply::error_name() const {
  pugi::xml_document document;
  document.load_buffer(body.data(), body.size());
  return Escape(
      std::string_view(document.child("Error").child_value("Code")).substr(0, kMostNameBytes));
}

// One request, over all of its tries.
struct HttpClient::Transfer {
  const Curl& curl;
  const HttpRequest& request;
  std::uint64_t delivered_bytes = 0;
  // The rest are of one try.
  CURL* handle = nullptr;
  HttpReply reply;
  std::uint64_t sent_bytes = 0;
  std::uint64_t received_bytes = 0;
  bool has_had_enough = false;

  static std::size_t Give(char* buffer, std::size_t /*one*/, std::size_t room, void* self) {
    auto& transfer = *static_cast<Transfer*>(self);
    const auto& [head, body] = std::tie(transfer.request.head, transfer.request.body);
    const std::size_t sent = transfer.sent_bytes;
    const std::size_t length = sent < head.size() ? head.copy(buffer, room, sent)
                                                  : body.copy(buffer, room, sent - head.size());
    transfer.sent_bytes += length;
    return length;
  }

  static std::size_t Take(char* bytes, std::size_t /*one*/, std::size_t length, void* self) {
    auto& transfer = *static_cast<Transfer*>(self);
    return transfer.Receive({bytes, length}) ? length : 0;
  }

  bool Receive(std::string_view bytes) {
    curl.get(handle, CURLINFO_RESPONSE_CODE, &reply.status);
    if (!reply.ok() || !request.sink) {
      reply.body += bytes;
      return reply.body.size() <= kMostKeptBytes;
    }
    const std::uint64_t repeated = delivered_bytes - std::min(delivered_bytes, received_bytes);
    received_bytes += bytes.size();
    if (repeated >= bytes.size()) return true;
    delivered_bytes = received_bytes;
    curl_off_t length = -1;
    curl.get(handle, CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &length);
    has_had_enough = !request.sink(
        bytes.substr(repeated), length < 0 ? std::nullopt : std::optional<std::uint64_t>(length));
    return !has_had_enough;
  }
};

Result<std::unique_ptr<HttpClient>> HttpClient::Open(Runtime& runtime, Settings settings,
                                                     Duration patience) {
  TF_ASSIGN(const Curl curl, LoadCurl());
  return std::unique_ptr<HttpClient>(new HttpClient(runtime, std::move(settings), patience, curl));
}

HttpClient::HttpClient(Runtime& runtime, Settings settings, Duration patience, const Curl& curl)
    : runtime_(runtime),
      settings_(std::move(settings)),
      patience_(patience),
      curl_(std::make_unique<Curl>(curl)) {}

HttpClient::~HttpClient() {
  for (CURL* const handle : idle_) curl_->clean_up(handle);
}

Result<HttpReply> HttpClient::Send(const HttpRequest& request, std::string_view what) {
  Transfer transfer{*curl_, request};
  const Time deadline = runtime_.Now() + patience_;
  Duration pause = kFirstPause;
  for (int tries = 1;; ++tries) {
    TF_TRY(Check());
    const Status tried = Try(transfer);
    if (tried.ok()) return std::move(transfer.reply);
    if (tried.code() != Code::kUnavailable || (tries >= kLeastTries && runtime_.Now() >= deadline))
      return Fail(tried.During(what));
    runtime_.Sleep(pause / 2 + Duration(runtime_.Random() % (pause / 2).count()));
    pause = std::min(2 * pause, kLongestPause);
  }
}

Status HttpClient::Fail(const Status& error) {
  const std::lock_guard lock(mutex_);
  if (failure_.ok()) failure_ = error;
  return failure_;
}

Status HttpClient::Refused(const HttpReply& reply, std::string_view what) {
  const Code code = reply.status == 401 || reply.status == 403 ? Code::kDenied
                    : reply.status == 404                      ? Code::kNotFound
                                                               : Code::kInvalid;
  return Fail(Error(code, "{}: {}{}", what, Describe(reply),
                    reply.status / 100 == 3 ? ", and no redirect is followed" : ""));
}

void* HttpClient::TakeHandle() {
  const std::lock_guard lock(mutex_);
  if (idle_.empty()) return curl_->init();
  CURL* const handle = idle_.back();
  idle_.pop_back();
  return handle;
}

Status HttpClient::Try(Transfer& transfer) {
  const HttpRequest& request = transfer.request;
  CURL* const handle = transfer.handle = TakeHandle();
  if (handle == nullptr) return Error(Code::kOverloaded, "libcurl has no memory");
  transfer.reply = {};
  transfer.sent_bytes = transfer.received_bytes = 0;
  const auto set = [&](CURLoption option, auto value) { curl_->set(handle, option, value); };

  const long patience_s = std::max<long>(patience_ / std::chrono::seconds(1), kLeastStallSeconds);
  set(CURLOPT_URL, request.url.c_str());
  set(CURLOPT_PROTOCOLS_STR, "http,https");
  set(CURLOPT_PATH_AS_IS, 1L);
  set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_CONNECTTIMEOUT, patience_s);
  set(CURLOPT_LOW_SPEED_LIMIT, kLeastBytesPerSecond);
  set(CURLOPT_LOW_SPEED_TIME, patience_s);
  set(CURLOPT_BUFFERSIZE, kBufferBytes);
  set(CURLOPT_WRITEFUNCTION, &Transfer::Take);
  set(CURLOPT_WRITEDATA, &transfer);
  if (!settings_.authority.empty()) set(CURLOPT_CAINFO, settings_.authority.c_str());
  if (request.method == HttpRequest::Method::kDelete) set(CURLOPT_CUSTOMREQUEST, "DELETE");
  if (request.method == HttpRequest::Method::kPut) {
    set(CURLOPT_UPLOAD, 1L);
    set(CURLOPT_UPLOAD_BUFFERSIZE, kBufferBytes);
    set(CURLOPT_INFILESIZE_LARGE,
        static_cast<curl_off_t>(request.head.size() + request.body.size()));
    set(CURLOPT_READFUNCTION, &Transfer::Give);
    set(CURLOPT_READDATA, &transfer);
  }
  std::vector<std::string> lines = request.headers;
  if (!settings_.key.empty()) {
    const std::string region = settings_.region.empty() ? "us-east-1" : settings_.region;
    set(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", region).c_str());
    set(CURLOPT_USERNAME, settings_.key.c_str());
    set(CURLOPT_PASSWORD, settings_.secret.c_str());
    if (!settings_.token.empty()) lines.push_back("x-amz-security-token: " + settings_.token);
  }
  curl_slist* headers = nullptr;
  for (const std::string& line : lines) headers = curl_->append(headers, line.c_str());
  set(CURLOPT_HTTPHEADER, headers);

  const CURLcode code = curl_->perform(handle);
  curl_->get(handle, CURLINFO_RESPONSE_CODE, &transfer.reply.status);
  curl_->reset(handle);
  curl_->free_list(headers);
  {
    const std::lock_guard lock(mutex_);
    idle_.push_back(handle);
  }
  if (transfer.has_had_enough) return {};
  switch (code) {
    case CURLE_OK:
      return IsPassing(transfer.reply) ? Status(Code::kUnavailable, Describe(transfer.reply))
                                       : Status();
    case CURLE_PEER_FAILED_VERIFICATION:
      return Error(Code::kDenied, "no known authority vouches for the server: see AWS_CA_BUNDLE");
    case CURLE_URL_MALFORMAT:
    case CURLE_SSL_CACERT_BADFILE:
      return {Code::kInvalid, curl_->describe(code)};
    default:
      return {Code::kUnavailable, curl_->describe(code)};
  }
}

}  // namespace tallyfold::bucket
