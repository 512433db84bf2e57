tallyfold_module(cli tallyfold_rpc)
