// gRPC's standard server reflection, which lets tools such as grpcurl call without the .proto
// files.

#include <google/protobuf/descriptor.h>
#include <google/protobuf/descriptor.pb.h>

#include <array>
#include <map>
#include <set>
#include <string>

#include "grpc/reflection/v1alpha/reflection.pb.h"
#include "rpc/errors.h"
#include "rpc/services/services.h"

namespace tallyfold {
namespace {

using google::protobuf::DescriptorPool;
using google::protobuf::FileDescriptor;
using Request = grpc::reflection::v1alpha::ServerReflectionRequest;
using Response = grpc::reflection::v1alpha::ServerReflectionResponse;

constexpr std::array kServices = {"grpc.health.v1.Health",
                                  "grpc.reflection.v1alpha.ServerReflection", "tallyfold.v1.Admin",
                                  "tallyfold.v1.Ledger"};

void AddWithImports(const FileDescriptor& file, std::set<const FileDescriptor*>& added,
                    Response& response) {
  if (!added.insert(&file).second) return;
  google::protobuf::FileDescriptorProto encoded;
  file.CopyTo(&encoded);
  response.mutable_file_descriptor_response()->add_file_descriptor_proto(
      encoded.SerializeAsString());
  for (int index = 0; index < file.dependency_count(); ++index) {
    AddWithImports(*file.dependency(index), added, response);
  }
}

// The answer to a request for a file, and for each that it imports.
void DescribeWithImports(const FileDescriptor& file,
                         std::map<const FileDescriptor*, std::string>& answers) {
  if (answers.contains(&file)) return;
  Response response;
  std::set<const FileDescriptor*> added;
  AddWithImports(file, added, response);
  answers.emplace(&file, response.SerializeAsString());
  for (const FileDescriptor* imported : added) DescribeWithImports(*imported, answers);
}

class ReflectionService final : public Service {
 public:
  ReflectionService() {
    for (const char* name : kServices) {
      const FileDescriptor* file = pool_.FindFileContainingSymbol(name);
      TF_CHECK(file != nullptr);
      DescribeWithImports(*file, descriptions_);
    }
    // The two versions have the same messages.
    for (const char* path : {"/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo",
                             "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo"}) {
      Add<Request>({path, Right::kNone}, Manner::kConversation,
                   std::bind_front(&ReflectionService::Reflect, this));
    }
  }

 private:
  // Protobuf joins the fields of messages that follow one another. So a description is encoded only
  // once, and an answer that waits for its caller takes little more memory than the question.
  void Reflect(const std::shared_ptr<ServerCall>& call, const Request& request) const {
    Response response;
    *response.mutable_original_request() = request;
    const auto file =
        descriptions_.find(request.has_file_by_filename()
                               ? pool_.FindFileByName(request.file_by_filename())
                               : pool_.FindFileContainingSymbol(request.file_containing_symbol()));
    std::string_view description;
    if (request.has_list_services()) {
      for (const char* name : kServices) {
        response.mutable_list_services_response()->add_service()->set_name(name);
      }
    } else if (file != descriptions_.end()) {
      description = file->second;
    } else {
      response.mutable_error_response()->set_error_code(grpc::NOT_FOUND);
      response.mutable_error_response()->set_error_message("no such file, symbol or extension");
    }
    call->Send({.bytes = response.SerializeAsString(), .constant_tail = description});
  }

  const DescriptorPool& pool_ = *DescriptorPool::generated_pool();
  std::map<const FileDescriptor*, std::string> descriptions_;  // Only the constructor changes it.
};

}  // namespace

std::unique_ptr<Service> NewReflectionService() { return std::make_unique<ReflectionService>(); }

}  // namespace tallyfold
