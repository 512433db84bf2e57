tallyfold_module(sim tallyfold_replica tallyfold_orderer tallyfold_test_support PkgConfig::zstd)

add_executable(simulate simulate_main.cc)
target_link_libraries(simulate PRIVATE tallyfold_sim)

add_executable(wide_area wide_area_main.cc)
target_link_libraries(wide_area PRIVATE tallyfold_sim)
target_link_options(wide_area PRIVATE
                    LINKER:--wrap=crypto_sign_verify_detached,--wrap=ZSTD_compressCCtx)
