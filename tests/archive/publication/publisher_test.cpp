// The contract of the archive's Publisher, on each back end.
#include "archive/object_store/record_format.h"
#include "archive/publication/backend_test.h"
#include "archive/publication/publication_log.h"
#include "archive/publication/publisher_process.h"
#include "base/core/file_operations.h"
#include "format/content/tar_packer.h"

namespace obt {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class PublisherTest : public BackendTest {
 protected:
  std::unique_ptr<PublisherProcess> start_gateway(NodeId id = kFirstGateway) {
    cluster.archive = config;
    return std::make_unique<PublisherProcess>(scheduler, cluster, id, file_system, random);
  }

  static std::vector<std::string> list_children(PublisherProcess& gateway,
                                                const std::string& key = "objects/sat/s") {
    return gateway.archive->get_object_store()->list_children(key);
  }

  static void expect_visible(PublisherProcess& gateway, const TestTransfer& transfer,
                             std::uint64_t sequence) {
    ASSERT_TRUE(gateway.wait_for_outcome(transfer));
    EXPECT_EQ(gateway.outcomes[transfer.get_id()].sequence, sequence);
    const Manifest& manifest = transfer.manifest;
    Bytes bytes;
    gateway.archive->get_object_store()->read_object(
        {format_object_key("objects/sat", manifest.stream, sequence, manifest.name), manifest.content->sha256,
         manifest.content->is_directory},
        append_to(bytes));
    EXPECT_TRUE(bytes == transfer.payload);
  }

  VirtualScheduler scheduler;
  ClusterConfig cluster = make_cluster(directory.get_path(), config);
};

TEST_P(PublisherTest, PublishesInStreamOrderWhateverTheArrivalOrder) {
  const auto gateway = start_gateway();
  std::vector<TestTransfer> transfers;
  for (const std::uint64_t size : {65536UL, 0UL, 1UL, 65535UL, 65537UL, 2 * kMinimumPartBytes + 1}) {
    transfers.push_back(make_transfer(transfers.size() + 1, transfers.size(), size));
  }
  for (std::size_t index = transfers.size() - 1; index > 0; --index)
    gateway->deliver_transfer(transfers[index]);
  scheduler.run_for(1s);
  EXPECT_THAT(list_children(*gateway, "objects"), IsEmpty());
  EXPECT_EQ(gateway->publisher->find_obstacle(transfers[1].get_id()).id, transfers[0].get_id());

  gateway->deliver_transfer(transfers[0]);
  for (std::size_t index = 0; index < transfers.size(); ++index)
    expect_visible(*gateway, transfers[index], index + 1);
  EXPECT_EQ(gateway->outcomes[transfers[0].get_id()].path, Path(config.store) / "objects/sat/s/00000001/f1");
  scheduler.run_for(1s);
  EXPECT_THAT(list_children(*gateway, kStagingKey), IsEmpty());
}

TEST_P(PublisherTest, StagesAnIncompletePayloadOnlyInARemoteStore) {
  const auto gateway = start_gateway();
  const TestTransfer transfer = make_transfer(1, 0, 2 * kMinimumPartBytes + 1);
  gateway->publisher->add_manifest(transfer.manifest);
  gateway->write_payload(transfer, Range{kMebibyte, kMaximumPayloadBytes});
  scheduler.run_for(1s);
  EXPECT_EQ(list_children(*gateway, kStagingKey).size(), GetParam() == Backend::kS3 ? 1U : 0U);
  EXPECT_THAT(list_children(*gateway), IsEmpty());
  gateway->write_payload(transfer, Range{0, kMebibyte});
  expect_visible(*gateway, transfer, 1);
}

TEST_P(PublisherTest, RefetchesBothSidesOfABreakInTheHashChain) {
  const auto gateway = start_gateway();
  const TestTransfer transfer = make_transfer(1, 0, 3 * kMaximumFragmentBytes);
  TestTransfer altered = transfer;
  ++altered.payload[5];
  gateway->publisher->add_manifest(transfer.manifest);
  gateway->write_payload(altered, Range{0, kMaximumFragmentBytes});
  gateway->write_payload(transfer, Range{kMaximumFragmentBytes, kMaximumPayloadBytes});
  scheduler.run_for(1s);
  EXPECT_THAT(list_children(*gateway), IsEmpty());
  EXPECT_EQ(gateway->corrupt_ranges[transfer.get_id()], IntervalSet(Range{0, 2 * kMaximumFragmentBytes}));
  gateway->write_payload(transfer, gateway->corrupt_ranges[transfer.get_id()]);
  expect_visible(*gateway, transfer, 1);
}

TEST_P(PublisherTest, RejectsAConsistentChainThatEndsInAnotherDigest) {
  const auto gateway = start_gateway();
  TestTransfer altered = make_transfer(1, 0);
  ++altered.payload[5];
  gateway->deliver_transfer(altered);
  scheduler.run_for(1s);
  EXPECT_THAT(list_children(*gateway), IsEmpty());
  EXPECT_EQ(gateway->corrupt_ranges[altered.get_id()], IntervalSet(Range{0, altered.payload.size()}));
}

TEST_P(PublisherTest, ReadsBackDirectoriesWhetherOrNotTheirTarIsCanonical) {
  const auto gateway = start_gateway();
  const Path source = directory.get_path() / "source";
  create_directories_durably(file_system, source / "shards");
  replace_file_durably(file_system, source / "shards/0", random.draw_bytes(kLinkedPayloadBytes));
  Bytes tar;
  TarPacker(file_system, source).write_archive(append_to(tar));
  for (const std::uint64_t number : {1, 2}) {
    TestTransfer transfer = make_transfer(number, number - 1, tar);
    transfer.manifest.content->is_directory = true;
    gateway->deliver_transfer(transfer);
    expect_visible(*gateway, transfer, number);
    tar.resize(tar.size() + 512);  // Other programs pad the trailer.
  }
  if (GetParam() == Backend::kDirectory) {
    EXPECT_THAT(list_children(*gateway, "objects/sat/s/00000001/f1/shards"), ElementsAre("0"));
    EXPECT_THAT(list_children(*gateway, "layouts"), testing::SizeIs(1));
  }
}

TEST_P(PublisherTest, RacingGatewaysDecideEachTransferOnce) {
  const std::array gateways = {start_gateway(kFirstGateway), start_gateway(kSecondGateway)};
  std::vector<TestTransfer> transfers;
  for (std::uint64_t number = 1; number <= 30; ++number) {
    const TestTransfer& transfer = transfers.emplace_back(make_transfer(number, number - 1));
    for (const auto& gateway : gateways) gateway->deliver_transfer(transfer);
    scheduler.run_for(random.draw_duration(0ms, 60ms));
    if (number % 3 == 0) gateways[1]->publisher->request_abandonment(transfer.get_id());
  }
  for (const auto& gateway : gateways) gateway->publisher->get_node(kOrbitalNode).refresh_outcomes([] {});
  scheduler.run_for(1s);
  const std::vector<std::uint64_t> numbers = gateways[0]->list_visible_numbers();
  EXPECT_GE(numbers.size(), 20U);
  EXPECT_EQ(gateways[1]->list_visible_numbers(), numbers);
  EXPECT_EQ(list_children(*gateways[0]).size(), numbers.size());
  for (const std::uint64_t number : numbers) expect_visible(*gateways[1], transfers[number - 1], number);
  EXPECT_THAT(list_children(*gateways[0], kStagingKey), IsEmpty());
}

TEST_P(PublisherTest, WipedGatewayCatchesUpBeforeItDecides) {
  auto gateway = start_gateway();
  for (std::uint64_t number = 1; number <= 40; ++number) {
    gateway->deliver_transfer(make_transfer(number, number - 1));
    scheduler.run_for(200ms);
  }
  gateway.reset();
  file_system.remove_path(cluster.get_node(kFirstGateway).data_directory);
  gateway = start_gateway();
  gateway->deliver_transfer(make_transfer(1, 0));
  gateway->deliver_transfer(make_transfer(41, 40));
  expect_visible(*gateway, make_transfer(41, 40), 41);
  EXPECT_EQ(gateway->outcomes.size(), 41U);
  EXPECT_EQ(list_children(*gateway).size(), 41U);
}

TEST_P(PublisherTest, PayloadBeyondStorageBytesSurvivesARestartInTheObjectStore) {
  cluster.nodes[kFirstGateway - 1].storage_bytes = kLinkedPayloadBytes;
  const TestTransfer large = make_transfer(1, 0, 5 * kMebibyte + 1);
  const TestTransfer successor = make_transfer(2, 1, kLinkedPayloadBytes);
  const IntervalSet early_ranges{{kMaximumSegmentBytes, kMebibyte}, {2 * kMebibyte, 5 * kMebibyte}};
  auto gateway = start_gateway();
  gateway->deliver_transfer(successor);
  gateway->write_payload(large, early_ranges);
  scheduler.run_for(1s);
  gateway.reset();
  gateway = start_gateway();
  EXPECT_EQ(gateway->store->get_durable_ranges(large.get_id()), early_ranges);

  gateway->write_payload(large, IntervalSet({0, kMaximumPayloadBytes}) - early_ranges);
  scheduler.run_for(1s);
  EXPECT_EQ(gateway->store->get_used_bytes(), kLinkedPayloadBytes);
  for (const TestTransfer* transfer : {&large, &successor})
    gateway->publisher->add_manifest(transfer->manifest);
  expect_visible(*gateway, large, 1);
  expect_visible(*gateway, successor, 2);
  scheduler.run_for(1s);
  EXPECT_THAT(list_children(*gateway, "spill/first"), IsEmpty());
}

TEST_P(PublisherTest, RefetchesACorruptRecordOfAPayloadInTheObjectStore) {
  cluster.nodes[kFirstGateway - 1].storage_bytes = 1;
  const TestTransfer transfer = make_transfer(1, 0, 3 * kMebibyte);
  const auto gateway = start_gateway();
  gateway->write_payload(transfer);
  scheduler.run_for(1s);
  const std::string key = "spill/first/" + list_children(*gateway, "spill/first").at(0);
  gateway->archive->get_object_store()->replace_record(key, as_bytes("damaged"));
  gateway->publisher->add_manifest(transfer.manifest);
  scheduler.run_for(1s);
  const IntervalSet corrupt_ranges = Range{0, kMaximumFragmentBytes};
  EXPECT_EQ(gateway->corrupt_ranges[transfer.get_id()], corrupt_ranges);
  gateway->write_payload(transfer, corrupt_ranges);
  expect_visible(*gateway, transfer, 1);
}

TEST_P(PublisherTest, GatewayWithoutItsDiskKeepsItsPayloadsInTheObjectStore) {
  cluster.nodes[kFirstGateway - 1].storage_bytes = 1;
  auto gateway = start_gateway();
  gateway->write_payload(make_transfer(1, 0));
  scheduler.run_for(1s);
  EXPECT_EQ(list_children(*gateway, "spill/first").size(), 1U);
  gateway.reset();
  file_system.remove_path(cluster.get_node(kFirstGateway).data_directory);
  gateway = start_gateway();
  scheduler.run_for(1s);
  EXPECT_EQ(list_children(*gateway, "spill/first").size(), 1U);
}

TEST_P(PublisherTest, BacklogDelaysNeitherAnotherStreamNorAnAbandonment) {
  constexpr std::uint64_t kBacklogCount = 80;
  // The backlog is staged while this open batch blocks the log.
  const auto store = open_gateway("second")->get_object_store();
  store->create_record(
      "records/sat/000000000000.commit",
      encode_record(CommitRecord{.chain_update = ChainUpdate{{{.chain = kFirstChain, .ordinal = 1}}}}));
  store->create_record("records/sat/000000000001.intent", encode_record(IntentRecord{kSecondGateway}));
  const auto gateway = start_gateway();
  for (std::uint64_t number = 1; number <= kBacklogCount; ++number)
    gateway->deliver_transfer(make_transfer(number, number - 1));
  const TransferId abandoned_id{kBacklogCount - 1, 0};
  gateway->publisher->request_abandonment(abandoned_id);
  TestTransfer checkpoint = make_transfer(kBacklogCount + 1, 0);
  checkpoint.manifest.stream = "checkpoints";
  gateway->deliver_transfer(checkpoint);

  expect_visible(*gateway, checkpoint, 1);
  EXPECT_TRUE(gateway->has_outcome(abandoned_id));
  EXPECT_EQ(gateway->outcomes.size(), 1 + (store->is_remote() ? 8 : kBacklogCount));
  expect_visible(*gateway, make_transfer(kBacklogCount, kBacklogCount - 1), kBacklogCount);
  EXPECT_EQ(list_children(*gateway).size(), kBacklogCount - 1);
  scheduler.run_for(1s);
  EXPECT_THAT(list_children(*gateway, kStagingKey), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Backends, PublisherTest, testing::Values(Backend::kDirectory, Backend::kS3),
                         format_backend_name);

}  // namespace
}  // namespace obt
