// gRPC's standard server reflection, which lets tools such as grpcurl call without the .proto
// files.

#include <google/protobuf/descriptor.h>
#include <google/protobuf/descriptor.pb.h>

#include <array>
#include <set>
#include <string>

#include "grpc/reflection/v1alpha/reflection.pb.h"
#include "rpc/errors.h"
#include "rpc/services.h"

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

Response Answer(const Request& request) {
  Response response;
  *response.mutable_original_request() = request;
  const DescriptorPool& pool = *DescriptorPool::generated_pool();
  const FileDescriptor* file =
      request.has_file_by_filename()
          ? pool.FindFileByName(request.file_by_filename())
          : pool.FindFileContainingSymbol(request.file_containing_symbol());
  if (request.has_list_services()) {
    for (const char* name : kServices) {
      response.mutable_list_services_response()->add_service()->set_name(name);
    }
  } else if (file != nullptr) {
    std::set<const FileDescriptor*> added;
    AddWithImports(*file, added, response);
  } else {
    response.mutable_error_response()->set_error_code(grpc::NOT_FOUND);
    response.mutable_error_response()->set_error_message("no such file, symbol or extension");
  }
  return response;
}

class ReflectionService final : public Service {
 public:
  ReflectionService() {
    // The two versions have the same messages.
    for (const char* path : {"/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo",
                             "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo"}) {
      Add<Request>({path, Right::kNone}, Manner::kConversation,
                   std::bind_front(&ReflectionService::Reflect, this));
    }
  }

 private:
  void Reflect(const std::shared_ptr<ServerCall>& call, const Request& request) {
    const auto pass = std::make_shared<Turnstile::Pass>(unsent_bytes_);
    OutgoingMessage reply{Answer(request).SerializeAsString(), pass};
    const Status room = pass->Take(reply.bytes.size() + kReplyOverheadBytes);
    if (!room.ok()) return call->Finish(room);
    call->Send(std::move(reply));
  }

  static constexpr std::size_t kReplyOverheadBytes = 256;
  Turnstile unsent_bytes_{"bytes of reflection", 2 << 20};
};

}  // namespace

std::unique_ptr<Service> NewReflectionService() { return std::make_unique<ReflectionService>(); }

}  // namespace tallyfold
