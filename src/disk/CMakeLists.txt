tallyfold_module(disk tallyfold_base)
