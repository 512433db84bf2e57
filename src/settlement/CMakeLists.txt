find_package(simdjson REQUIRED)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
tallyfold_module(settlement tallyfold_merkle simdjson::simdjson PkgConfig::sodium)
