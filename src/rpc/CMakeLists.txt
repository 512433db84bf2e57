find_package(absl REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(Protobuf REQUIRED)
pkg_check_modules(GRPC REQUIRED IMPORTED_TARGET grpc++)
pkg_check_modules(NGHTTP2 REQUIRED IMPORTED_TARGET libnghttp2)
find_program(GRPC_PLUGIN grpc_cpp_plugin REQUIRED)

set(proto_root ${PROJECT_SOURCE_DIR}/proto)
set(generated_root ${PROJECT_BINARY_DIR}/generated)
file(GLOB_RECURSE protos CONFIGURE_DEPENDS RELATIVE ${proto_root} ${proto_root}/*.proto)
list(TRANSFORM protos PREPEND ${proto_root}/ OUTPUT_VARIABLE proto_paths)
set(generated)
foreach(proto IN LISTS protos)
  string(REGEX REPLACE "\\.proto$" "" stem ${generated_root}/${proto})
  list(APPEND generated ${stem}.pb.h ${stem}.pb.cc ${stem}.grpc.pb.h ${stem}.grpc.pb.cc)
endforeach()
file(MAKE_DIRECTORY ${generated_root})
add_custom_command(
  OUTPUT ${generated}
  COMMAND protobuf::protoc -I ${proto_root} --cpp_out=${generated_root}
          --grpc_out=${generated_root} --plugin=protoc-gen-grpc=${GRPC_PLUGIN} ${proto_paths}
  DEPENDS ${proto_paths}
  COMMENT "Generating the gRPC services")

add_library(tallyfold_proto STATIC ${generated})
target_include_directories(tallyfold_proto SYSTEM PUBLIC ${generated_root})
target_link_libraries(tallyfold_proto PUBLIC protobuf::libprotobuf PkgConfig::GRPC)

tallyfold_module(rpc tallyfold_replica tallyfold_orderer tallyfold_proto PkgConfig::NGHTTP2
                 PkgConfig::zstd OpenSSL::SSL absl::synchronization absl::time)

# Protobuf logs through Abseil from release 22 on. Distributions build such an Abseil with NDEBUG,
# which changes the symbols that its headers need. This project's own checks do not depend on it.
if(Protobuf_VERSION VERSION_GREATER_EQUAL 4.22)
  target_link_libraries(tallyfold_rpc PUBLIC absl::log_globals absl::log_initialize)
  target_compile_definitions(tallyfold_proto PUBLIC NDEBUG)
endif()
if(TARGET rpc_test)
  target_compile_definitions(rpc_test PRIVATE TALLYFOLD_SOURCES="${PROJECT_SOURCE_DIR}")
endif()
