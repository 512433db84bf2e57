tallyfold_module(log tallyfold_disk)
