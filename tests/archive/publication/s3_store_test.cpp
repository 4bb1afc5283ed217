// What is particular to the S3 back end. tests/system/test_s3_archive.py covers faulty servers.
#include <latch>

#include "archive/object_store/s3/aws_settings.h"
#include "archive/object_store/s3/s3_client.h"
#include "archive/object_store/store_check.h"
#include "archive/publication/backend_test.h"

namespace obt {
namespace {

using S3StoreTest = BackendTest;

TEST_P(S3StoreTest, NamesTheCauseOfAnUnusableConfiguration) {
  const auto open_store = [&] { check_store(*open_gateway("a")->get_object_store(), "a"); };
  config.store = "s3://missing-bucket";
  EXPECT_THAT(open_store, throws_error(ErrorCode::kIo, "NoSuchBucket"));
  config = {server->get_config().store, ""};
  EXPECT_THAT(open_store, throws_error(ErrorCode::kInvalidArgument, "needs an endpoint"));
  config = server->get_config();
  config.store += std::string(400, 'p');
  EXPECT_THAT(open_store, throws_error(ErrorCode::kInvalidArgument, "the prefix of store"));
  config = server->get_config();
  setenv("AWS_SECRET_ACCESS_KEY", "mistyped", 1);
  EXPECT_THAT(open_store, throws_error(ErrorCode::kUnavailable, "SignatureDoesNotMatch"));
  unsetenv("AWS_SECRET_ACCESS_KEY");
  EXPECT_THAT(open_store, throws_error(ErrorCode::kInvalidArgument, "AWS_SECRET_ACCESS_KEY"));
}

TEST_P(S3StoreTest, ServerRejectsABodyThatDiffersFromItsChecksum) {
  const S3Response response = S3Client(config).send_request(
      {.method = "PUT",
       .key = "key",
       .headers = {{"x-amz-checksum-crc32c", format_s3_checksum(as_bytes("sent"))}},
       .body = as_bytes("received")});
  EXPECT_EQ(response.status, 400);
  EXPECT_THROW(response.check_success(), Error);
}

TEST_P(S3StoreTest, DiscardingStagingAbortsItsUpload) {
  const auto store = open_gateway("a")->get_object_store();
  S3Client client(config);
  const S3Request listing{.method = "GET",
                          .query = {{"prefix", client.get_prefix() + "d/key"}, {"uploads", ""}}};
  store->begin_object("name", {"d/key"})->write_part(0, 0, as_bytes("part"));
  EXPECT_THAT(client.send_request(listing).body, testing::HasSubstr("<Upload>"));
  store->discard_staging("name");
  EXPECT_THAT(client.send_request(listing).body, testing::Not(testing::HasSubstr("<Upload>")));
}

TEST_P(S3StoreTest, RunsJobsConcurrentlyAndReportsAnError) {
  std::latch all_started(2);
  const std::vector<BlockingJob> jobs{[&] { all_started.arrive_and_wait(); },
                                      [&] {
                                        all_started.arrive_and_wait();
                                        throw Error(ErrorCode::kUnavailable, "second job");
                                      }};
  const auto store = open_gateway("a")->get_object_store();
  EXPECT_THROW(store->run_jobs(jobs), Error);
}

TEST_P(S3StoreTest, RunsJobsConcurrentlyAfterManyFailedCalls) {
  constexpr int kJobCount = 64;
  const auto store = open_gateway("a")->get_object_store();
  for (int call_count = 0; call_count < 10; ++call_count) {
    std::latch all_started(kJobCount);
    const std::vector<BlockingJob> jobs(kJobCount, [&] {
      all_started.arrive_and_wait();
      throw Error(ErrorCode::kUnavailable, "job");
    });
    EXPECT_THROW(store->run_jobs(jobs), Error);
  }
}

INSTANTIATE_TEST_SUITE_P(Backends, S3StoreTest, testing::Values(Backend::kS3), format_backend_name);

// These functions only parse the URL.
TEST(S3EndpointTest, RecognizesAmazonAndItsRegion) {
  setenv("AWS_REGION", "configured", 1);
  for (const auto& [host, region] :
       std::map<std::string, std::string>{{"s3.us-west-2.amazonaws.com", "us-west-2"},
                                          {"S3.DualStack.eu-central-1.amazonaws.com:443/", "eu-central-1"},
                                          {"s3-fips.us-gov-east-1.amazonaws.com", "us-gov-east-1"},
                                          {"s3-ap-southeast-2.amazonaws.com", "ap-southeast-2"},
                                          {"bucket.vpce-1a2b.s3.us-east-2.vpce.amazonaws.com", "us-east-2"},
                                          {"s3.cn-north-1.amazonaws.com.cn", "cn-north-1"},
                                          {"s3.amazonaws.com", "configured"}}) {
    EXPECT_TRUE(is_amazon_endpoint("https://" + host)) << host;
    EXPECT_EQ(find_aws_region("https://" + host), region);
  }
  for (const std::string host :
       {"s3.us-west-2.amazonaws.com.example", "store.example/s3.us-west-2.amazonaws.com"}) {
    EXPECT_FALSE(is_amazon_endpoint("https://" + host)) << host;
    EXPECT_EQ(find_aws_region("https://" + host), "configured");
  }
  unsetenv("AWS_REGION");
}

TEST(S3ChecksumTest, EncodesTheStandardCheckValue) {
  EXPECT_EQ(format_s3_checksum(as_bytes("123456789")), "4waSgw==");
}

}  // namespace
}  // namespace obt
