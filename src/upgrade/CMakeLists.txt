# Embedders build and install the target tallyfold_sync for all of tallyfold/backup.h, so this module
# is part of that library.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "_test\\.cc$")
target_sources(tallyfold_sync PRIVATE ${sources})
tallyfold_tests(upgrade tallyfold_sync)
