find_package(absl REQUIRED)
tallyfold_module(agreement_model tallyfold_test_support absl::flat_hash_map absl::hash)

add_executable(check_agreement check_agreement_main.cc)
target_link_libraries(check_agreement PRIVATE tallyfold_agreement_model)
