find_package(OpenSSL REQUIRED)
find_package(hwy REQUIRED)
tallyfold_module(merkle tallyfold_base OpenSSL::Crypto hwy::hwy)
