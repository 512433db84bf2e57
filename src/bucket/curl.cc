#include "bucket/curl.h"

#include <dlfcn.h>

#include "base/check.h"

namespace tallyfold::bucket {

Result<Curl> LoadCurl() {
  // An earlier one does not sign the checksum of what is sent.
  constexpr unsigned kLeastRelease = CURL_VERSION_BITS(7, 87, 0);
  void* const library = dlopen("libcurl.so.4", RTLD_NOW | RTLD_LOCAL);
  bool is_whole = library != nullptr;
  const auto find = [&]<typename Function>(Function& function, const char* name) {
    if (is_whole) function = reinterpret_cast<Function>(dlsym(library, name));
    is_whole = function != nullptr;
  };
  Curl curl;
  decltype(&curl_global_init) start = nullptr;
  decltype(&curl_version_info) about = nullptr;
  find(start, "curl_global_init");
  find(about, "curl_version_info");
  find(curl.init, "curl_easy_init");
  find(curl.reset, "curl_easy_reset");
  find(curl.set, "curl_easy_setopt");
  find(curl.perform, "curl_easy_perform");
  find(curl.get, "curl_easy_getinfo");
  find(curl.clean_up, "curl_easy_cleanup");
  find(curl.describe, "curl_easy_strerror");
  find(curl.append, "curl_slist_append");
  find(curl.free_list, "curl_slist_free_all");
  if (!is_whole || about(CURLVERSION_NOW)->version_num < kLeastRelease ||
      start(CURL_GLOBAL_DEFAULT) != CURLE_OK) {
    return Error(Code::kNotFound, "backups at a URL need libcurl.so.4, release 7.87 or later");
  }
  return curl;
}

}  // namespace tallyfold::bucket
