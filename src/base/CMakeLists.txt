find_package(absl REQUIRED)
find_package(fmt REQUIRED)
tallyfold_module(base absl::strings absl::time fmt::fmt Threads::Threads)
