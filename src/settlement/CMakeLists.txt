find_package(simdjson REQUIRED)
tallyfold_module(settlement tallyfold_merkle simdjson::simdjson)
