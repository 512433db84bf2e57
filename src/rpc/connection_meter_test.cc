#include "rpc/connection_meter.h"

#include <gmock/gmock.h>
#include <grpcpp/create_channel.h>
#include <grpcpp/security/credentials.h>
#include <grpcpp/server_builder.h>

#include "base/check.h"
#include "tallyfold/v1/peer.grpc.pb.h"

namespace tallyfold {
namespace {

// Answers with the count of its caller's connection, or with nothing.
class MeteredService final : public v1::Peer::Service {
 public:
  grpc::Status Call(grpc::ServerContext* context, const v1::Payload* /*request*/,
                    v1::Payload* reply) override {
    const auto counts = meter_.BytesRead({context->peer(), "ipv4:127.0.0.1:0"});
    if (counts.size() == 1) reply->set_data(std::to_string(counts.at(context->peer())));
    return grpc::Status::OK;
  }

 private:
  ConnectionMeter meter_;
};

using ConnectionMeterTest = testing::TestWithParam<std::string>;

TEST_P(ConnectionMeterTest, CountsEachConnectionByTheNameThatGrpcGivesIt) {
  MeteredService service;
  int port = 0;
  const auto server =
      grpc::ServerBuilder()
          .AddListeningPort(GetParam() + ":0", grpc::InsecureServerCredentials(), &port)
          .RegisterService(&service)
          .BuildAndStart();
  if (!server && GetParam() == "[::1]") GTEST_SKIP() << "this machine has no IPv6";
  ASSERT_TRUE(server);

  // Each connection closes before the next opens, which may then get its file number.
  for (const std::size_t size : {3'000'000, 1'000'000, 2'000'000}) {
    grpc::ChannelArguments arguments;
    arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
    arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
    v1::Peer::Stub stub(grpc::CreateCustomChannel(fmt::format("{}:{}", GetParam(), port),
                                                  grpc::InsecureChannelCredentials(), arguments));
    grpc::ClientContext context;
    v1::Payload request;
    request.mutable_data()->resize(size);
    v1::Payload reply;
    ASSERT_TRUE(stub.Call(&context, request, &reply).ok());
    ASSERT_NE(reply.data(), "");
    EXPECT_THAT(std::stoull(reply.data()),
                testing::AllOf(testing::Gt(size), testing::Lt(size + 10'000)));
  }
}

INSTANTIATE_TEST_SUITE_P(Loopback, ConnectionMeterTest, testing::Values("127.0.0.1", "[::1]"));

}  // namespace
}  // namespace tallyfold
