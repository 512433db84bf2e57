tallyfold_module(lab tallyfold_node)
target_compile_options(tallyfold_lab PRIVATE -ffunction-sections)
