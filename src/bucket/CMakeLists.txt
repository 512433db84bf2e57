find_package(OpenSSL REQUIRED)
find_package(pugixml REQUIRED)
# Only its headers are needed here: curl.h says why.
pkg_check_modules(CURL REQUIRED libcurl>=7.87)
tallyfold_module(bucket tallyfold_sync OpenSSL::Crypto pugixml::pugixml ${CMAKE_DL_LIBS})
target_include_directories(tallyfold_bucket SYSTEM PRIVATE ${CURL_INCLUDE_DIRS})
