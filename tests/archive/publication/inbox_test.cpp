#include "archive/publication/backend_test.h"
#include "archive/publication/simulated_machine.h"
#include "base/core/file_operations.h"
#include "format/content/zstd_stream.h"
#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TestTransfer make_pull(auto... arguments) { return convert_to_pull(make_transfer(std::move(arguments)...)); }

TestTransfer make_compressed_transfer(std::uint64_t number, ByteView content) {
  Bytes payload(ZSTD_compressBound(content.size()));
  payload.resize(ZSTD_compress(payload.data(), payload.size(), content.data(), content.size(), 1));
  TestTransfer transfer = make_pull(number, number - 1, payload);
  transfer.manifest.content->compression = Compression::kZstd;
  transfer.manifest.content->size_bytes = content.size();
  transfer.manifest.content->sha256 = compute_sha256(content);
  return transfer;
}

class InboxTest : public testing::Test, protected SimulatedMachine {
 protected:
  Bytes read_visible_file(const TestTransfer& transfer) {
    node->wait_for_outcome(transfer);
    return read_whole_file(disk, node->outcomes.at(transfer.get_id()).path);
  }

  std::unique_ptr<PublisherProcess> node = start_process(kOrbitalNode);
};

TEST_F(InboxTest, PublishesADecompressedShardUnderItsLastComponent) {
  const Bytes content(kMinimumPartBytes + 1, 'a');
  TestTransfer transfer = make_compressed_transfer(1, content);
  transfer.manifest.name = "train/shard-7";
  node->deliver_transfer(transfer);
  EXPECT_TRUE(read_visible_file(transfer) == content);
  EXPECT_EQ(node->outcomes.at(transfer.get_id()).path, "/sat/inbox/s/00000001/shard-7");
}

TEST_F(InboxTest, FailsAPayloadThatDoesNotYieldItsContent) {
  std::vector<TestTransfer> transfers = {make_compressed_transfer(1, Bytes(32 * kMebibyte)),
                                         make_compressed_transfer(2, Bytes(100)),
                                         make_pull(3, 2),
                                         make_pull(4, 3, 2048),
                                         make_pull(5, 4),
                                         make_pull(6, 5, 0)};
  transfers[0].manifest.content->size_bytes = 100;
  transfers[2].manifest.content->compression = Compression::kZstd;
  transfers[3].manifest.content->is_directory = true;
  for (const std::size_t index : {1, 4, 5}) ++transfers[index].manifest.content->sha256[0];
  const std::array expected_reasons = {
      "exceeds size_bytes=100", "sha256=", "zstd", "tar", "differs", "sha256="};
  for (std::size_t index = 0; index < transfers.size(); ++index) {
    node->deliver_transfer(transfers[index]);
    scheduler.run_for(1s);
    EXPECT_THAT(node->failures[transfers[index].get_id()], HasSubstr(expected_reasons[index]));
    node->publisher->request_abandonment(transfers[index].get_id());
  }
  EXPECT_THAT(list_names("/sat/inbox"), IsEmpty());
  EXPECT_THAT(list_names("/sat/staging"), IsEmpty());
}

TEST_F(InboxTest, RequestHoldsItsPositionUntilItIsRemoved) {
  Manifest request = make_pull(1, 0).manifest;
  request.content.reset();
  node->publisher->add_manifest(request);
  node->deliver_transfer(make_pull(2, 1));
  scheduler.run_for(1s);
  EXPECT_THAT(node->outcomes, IsEmpty());
  node->publisher->remove_manifest(request.id);
  node->publisher->add_manifest(make_pull(2, 0).manifest);
  scheduler.run_for(1s);
  EXPECT_THAT(list_names("/sat/inbox/s/00000001"), ElementsAre("f2"));
}

TEST_F(InboxTest, RemovingARequestUnblocksItsAbandonedSuccessor) {
  for (const std::uint64_t number : {1, 2})
    node->publisher->add_manifest(make_pull(number, number - 1).manifest);
  node->deliver_transfer(make_pull(3, 2));
  node->publisher->request_abandonment({2, 0});
  scheduler.run_for(1s);
  node->publisher->remove_manifest({1, 0});
  scheduler.run_for(1s);
  EXPECT_THAT(node->list_visible_numbers(), ElementsAre(3));
}

// The client has closed the second pull, so after the restart only the log has it.
TEST_F(InboxTest, AbandonedPullKeepsItsPositionAcrossARestart) {
  std::vector<TestTransfer> transfers;
  for (const std::uint64_t number : {1, 2, 3}) {
    Manifest& request = transfers.emplace_back(make_pull(number, number - 1)).manifest;
    request.ticket = {.number = 10 * number};
    node->publisher->add_manifest(request);
  }
  node->publisher->request_abandonment(transfers[1].get_id());
  node->wait_for_outcome(transfers[1]);
  scheduler.run_for(1s);
  node.reset();
  node = start_process(kOrbitalNode);
  for (const std::size_t index : {0, 2}) node->publisher->add_manifest(transfers[index].manifest);
  for (const std::size_t index : {0, 2}) node->write_payload(transfers[index]);
  node->wait_for_outcome(transfers[2]);
  EXPECT_THAT(list_names("/sat/inbox/s"), ElementsAre("00000001", "00000003"));
}

TEST_F(InboxTest, PublishesIndependentCopiesOfLocalContent) {
  const TestTransfer first = make_pull(1, 0, kLinkedPayloadBytes);
  const TestTransfer blocker = make_pull(2, 1);
  const TestTransfer from_payload = make_pull(3, 2, first.payload);
  const TestTransfer from_file = make_pull(4, 3, first.payload);
  node->write_payload(first);
  scheduler.run_for(1s);
  for (const auto* transfer : {&first, &blocker, &from_payload, &from_file})
    node->publisher->add_manifest(transfer->manifest);
  node->publisher->supply_from_payload(from_payload.get_id(), first.get_id());
  scheduler.run_for(10s);  // The source payload is published and removed meanwhile.
  node->publisher->supply_from_file(from_file.get_id(), "/sat/inbox/s/00000001/f1");
  node->deliver_transfer(blocker);
  EXPECT_TRUE(read_visible_file(from_payload) == first.payload);
  EXPECT_TRUE(read_visible_file(from_file) == first.payload);
  EXPECT_EQ(disk.get_status("/sat/inbox/s/00000001/f1")->link_count, 1U);
}

TEST_F(InboxTest, FallsBackToThePayloadIfALocalCopyIsMissingOrEdited) {
  const TestTransfer transfer = make_pull(1, 0);
  node->publisher->add_manifest(transfer.manifest);
  replace_file_durably(disk, "/edited", Bytes(transfer.payload.size()));
  for (const char* path : {"/missing", "/edited"}) {
    node->publisher->supply_from_file(transfer.get_id(), path);
    scheduler.run_for(1s);
  }
  EXPECT_THAT(node->mismatches, ElementsAre(transfer.get_id(), transfer.get_id()));
  node->write_payload(transfer);
  EXPECT_EQ(read_visible_file(transfer), transfer.payload);
}

TEST_F(InboxTest, DoesNotPublishADeletedFileAgainAfterACrash) {
  const TestTransfer transfer = make_pull(1, 0);
  node->deliver_transfer(transfer);
  ASSERT_TRUE(scheduler.run_until([&] { return !list_names("/sat/inbox/s").empty(); }, 1s));
  ASSERT_THAT(node->outcomes, IsEmpty());
  node.reset();
  disk.remove_path("/sat/inbox");
  node = start_process(kOrbitalNode);
  node->deliver_transfer(transfer);
  node->deliver_transfer(make_pull(2, 1));
  scheduler.run_for(1s);
  EXPECT_THAT(node->list_visible_numbers(), ElementsAre(1, 2));
  EXPECT_THAT(list_names("/sat/inbox/s"), ElementsAre("00000002"));
}

TEST_F(InboxTest, KeepsItsLogBoundedWhileTheUserEmptiesIt) {
  for (std::uint64_t number = 1; number <= 200; ++number) {
    node->deliver_transfer(make_pull(number, number - 1));
    scheduler.run_for(1s);
    ASSERT_THAT(list_names("/sat/inbox/s"), ElementsAre(fmt::format("{:08}", number)));
    ASSERT_LE(list_names("/sat/records/sat").size(), 32U);
    disk.remove_path("/sat/inbox");
  }
}

}  // namespace
}  // namespace obt
