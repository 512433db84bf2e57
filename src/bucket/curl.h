#pragma once

// libcurl brings some thirty other libraries with it. Nodes run the same program and need none of
// them, so it is loaded only when a command is given a URL.

#include <curl/curl.h>

#include "tallyfold/status.h"

namespace tallyfold::bucket {

struct Curl {
  decltype(&curl_easy_init) init = nullptr;
  decltype(&curl_easy_reset) reset = nullptr;
  decltype(&curl_easy_setopt) set = nullptr;
  decltype(&curl_easy_perform) perform = nullptr;
  decltype(&curl_easy_getinfo) get = nullptr;
  decltype(&curl_easy_cleanup) clean_up = nullptr;
  decltype(&curl_easy_strerror) describe = nullptr;
  decltype(&curl_slist_append) append = nullptr;
  decltype(&curl_slist_free_all) free_list = nullptr;
};

// The library stays loaded until the process ends.
Result<Curl> LoadCurl();

}  // namespace tallyfold::bucket
