// Publication in a directory under power loss, disk errors, corruption, and lost or paused gateways.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "archive/object_store/record_format.h"
#include "archive/publication/backend_test.h"
#include "archive/publication/publication_log.h"
#include "archive/publication/simulated_machine.h"
#include "base/core/file_operations.h"
#include "custody/store/payload/stored_extents.h"
#include "format/content/tar_packer.h"

namespace obt {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// One stream with a linked file, a copied file, an abandoned transfer, a directory and an empty file.
class Workload : public SimulatedMachine {
 public:
  static constexpr std::uint64_t kAbandonedNumber = 3;

  Workload(std::uint64_t seed, NodeId node_id)
      : SimulatedMachine(seed),
        root(node_id == kOrbitalNode ? "/sat" : "/archive"),
        stream_directory(root / (node_id == kOrbitalNode ? "inbox/s" : "objects/sat/s")) {
    spdlog::set_level(spdlog::level::off);
    create_directories_durably(disk, "/source/nested");
    replace_file_durably(disk, "/source/nested/file", as_bytes("content"));
    transfers = {make_transfer(1, 0, kLinkedPayloadBytes), make_transfer(2, 1), make_transfer(3, 2),
                 make_transfer(4, 3, read_path("/source")), make_transfer(5, 4, 0)};
    transfers[3].manifest.content->is_directory = true;
    if (node_id == kOrbitalNode) std::ranges::transform(transfers, transfers.begin(), convert_to_pull);
    process = start_process(node_id);
    write_payloads();
    scheduler.run_for(1s);
  }

  void write_payloads() const {
    for (const TestTransfer& transfer : transfers) process->write_payload(transfer);
  }

  void add_manifests() const {
    for (const TestTransfer& transfer : transfers) process->publisher->add_manifest(transfer.manifest);
    process->publisher->request_abandonment({kAbandonedNumber, 0});
  }

  // Starts publication and cuts the power at one of its disk operations. Returns false if it has fewer.
  bool crash_at_operation(std::uint64_t index, PowerLossMode mode) {
    const std::uint64_t crash_index = disk.get_operation_count() + index;
    disk.fail_from_operation(crash_index);
    add_manifests();
    const bool has_crashed =
        scheduler.run_until([&] { return disk.get_operation_count() > crash_index; }, 1s);
    const std::size_t reported_count = process->list_visible_numbers().size();
    process.reset();
    disk.simulate_power_loss(mode);
    EXPECT_GE(check_visible_prefix(), reported_count);
    return has_crashed;
  }

  // Checks that the stream's directory holds a correct prefix of the stream and nothing else.
  std::size_t check_visible_prefix() {
    std::vector<std::string> expected_names;
    for (std::uint64_t number = 1; number <= transfers.size(); ++number) {
      if (number == kAbandonedNumber) continue;
      const TestTransfer& transfer = transfers[number - 1];
      const Path directory = stream_directory / fmt::format("{:08}", number);
      if (!disk.get_status(directory)) break;
      expected_names.push_back(directory.filename());
      EXPECT_THAT(list_names(directory), ElementsAre(transfer.manifest.name));
      EXPECT_TRUE(read_path(directory / transfer.manifest.name) == transfer.payload) << directory;
    }
    EXPECT_EQ(list_names(stream_directory), expected_names);
    return expected_names.size();
  }

  void expect_completion() {
    scheduler.run_for(30s);
    EXPECT_THAT(process->list_visible_numbers(), ElementsAre(1, 2, 4, 5));
    EXPECT_EQ(check_visible_prefix(), 4U);
  }

  void corrupt_first_payload() {
    for (const auto& extent : list_stored_extents(disk, "/first")) {
      if (extent.descriptor.id == transfers[0].get_id())
        return disk.flip_bit(extent.path, extent.file_offset);
    }
    FAIL() << "the payload is not stored";
  }

  Path root;
  Path stream_directory;
  std::vector<TestTransfer> transfers;
  std::unique_ptr<PublisherProcess> process;

 private:
  Bytes read_path(const Path& path) {
    if (!disk.get_status(path).value().is_directory) return read_whole_file(disk, path);
    Bytes tar;
    TarPacker(disk, path).write_archive(append_to(tar));
    return tar;
  }
};

// Returns the batch that has an intent record and no commit record.
std::optional<IntentRecord> find_interrupted_batch(Workload& workload) {
  const std::vector<std::string> names = workload.list_names("/archive/records/sat");
  if (names.size() % 2 == 0) return std::nullopt;
  const Bytes record = read_whole_file(workload.disk, Path("/archive/records/sat") / names.back());
  return decode_record<IntentRecord>(names.back(), record);
}

// Returns a workload that crashed after logging at least the first two objects, and before exposing any.
std::unique_ptr<Workload> crash_before_first_exposure() {
  for (std::uint64_t seed = 0;; ++seed) {
    auto workload = std::make_unique<Workload>(seed, kFirstGateway);
    workload->crash_at_operation(seed % 100, PowerLossMode::kDropAll);
    const std::optional<IntentRecord> intent = find_interrupted_batch(*workload);
    const auto has_object = [](const Proposal& proposal) { return proposal.object.has_value(); };
    if (intent && std::ranges::count_if(intent->proposals, has_object) >= 2 &&
        workload->check_visible_prefix() == 0) {
      return workload;
    }
  }
}

TEST(PublicationFaultTest, ShowsACorrectPrefixAndRecoversAfterPowerLossAtEveryOperation) {
  for (const NodeId node_id : {kFirstGateway, kOrbitalNode}) {
    for (std::uint64_t seed = 0; seed < 6; ++seed) {
      for (std::uint64_t index = 0; !HasFailure(); ++index) {
        SCOPED_TRACE(fmt::format("node_id={} seed={} index={}", node_id, seed, index));
        Workload workload(seed, node_id);
        if (!workload.crash_at_operation(index,
                                         seed == 0 ? PowerLossMode::kDropAll : PowerLossMode::kRandom)) {
          EXPECT_GT(index, 40U);
          break;
        }
        workload.process = workload.start_process(node_id);
        workload.add_manifests();
        workload.expect_completion();
        EXPECT_THAT(workload.list_names(workload.root / "staging"), IsEmpty());
      }
    }
  }
}

TEST(PublicationFaultTest, RecoversFromAnErrorAtAnyOperation) {
  for (std::uint64_t index = 0; !HasFailure(); ++index) {
    SCOPED_TRACE(index);
    Workload workload(1, kFirstGateway);
    const std::uint64_t failing_index = workload.disk.get_operation_count() + index;
    workload.disk.fail_operation(failing_index);
    workload.add_manifests();
    workload.expect_completion();
    if (workload.disk.get_operation_count() <= failing_index) break;
    workload.process.reset();
    workload.disk.simulate_power_loss(PowerLossMode::kDropAll);
    EXPECT_EQ(workload.check_visible_prefix(), 4U);
  }
}

TEST(PublicationFaultTest, AnIdleGatewayFinishesAnOpenBatchOnlyAsTheOwner) {
  const auto workload = crash_before_first_exposure();
  workload->process = workload->start_process(kSecondGateway);
  workload->process->owns_orbital_node = false;
  workload->scheduler.run_for(60s);
  EXPECT_TRUE(find_interrupted_batch(*workload));
  workload->process->owns_orbital_node = true;
  workload->scheduler.run_for(10s);
  EXPECT_FALSE(find_interrupted_batch(*workload));
}

TEST(PublicationFaultTest, AnotherGatewayFinishesABatchWithoutThePayloads) {
  std::size_t finished_count = 0;
  for (std::uint64_t index = 0; !HasFailure(); ++index) {
    SCOPED_TRACE(index);
    Workload workload(1, kFirstGateway);
    if (!workload.crash_at_operation(index, PowerLossMode::kDropAll)) break;
    workload.disk.remove_path("/first");
    const IntentRecord intent = find_interrupted_batch(workload).value_or(IntentRecord{});
    workload.process = workload.start_process(kSecondGateway);
    workload.scheduler.run_for(1s);
    for (const Proposal& proposal : intent.proposals) {
      EXPECT_TRUE(workload.process->has_outcome(proposal.decision.manifest.id));
      ++finished_count;
    }
    workload.write_payloads();
    workload.add_manifests();
    workload.expect_completion();
  }
  EXPECT_GT(finished_count, 10U);
}

TEST(PublicationFaultTest, NeverShowsAByteThatFlipsAtAnyStepBeforePublication) {
  for (std::size_t step_count = 0; !HasFailure(); ++step_count) {
    SCOPED_TRACE(step_count);
    Workload workload(1, kFirstGateway);
    workload.add_manifests();
    workload.scheduler.run_until([count = step_count]() mutable { return count-- == 0; }, 1s);
    if (workload.check_visible_prefix() > 0) break;
    workload.corrupt_first_payload();
    workload.scheduler.run_for(10s);
    EXPECT_EQ(workload.check_visible_prefix(), 0U);
    EXPECT_EQ(workload.process->corrupt_ranges[workload.transfers[0].get_id()],
              IntervalSet(Range{0, kMaximumSegmentBytes}));
    workload.write_payloads();
    workload.expect_completion();
  }
}

TEST(PublicationFaultTest, NeverShowsAStagedFileThatIsCorruptedWhileItsGatewayIsDown) {
  const auto workload = crash_before_first_exposure();
  workload->corrupt_first_payload();
  workload->process = workload->start_process(kFirstGateway);
  workload->add_manifests();
  workload->scheduler.run_for(10s);
  EXPECT_EQ(workload->check_visible_prefix(), 0U);
  workload->write_payloads();
  workload->expect_completion();
}

TEST(PublicationFaultTest, PausedGatewayExposesNothingOfABatchThatWasCommittedWithoutIt) {
  const auto workload = crash_before_first_exposure();
  const IntentRecord intent = find_interrupted_batch(*workload).value();
  workload->corrupt_first_payload();
  workload->process = workload->start_process(kSecondGateway);
  workload->scheduler.run_for(1s);
  const auto store = workload->process->archive->get_object_store();
  for (const Proposal& proposal : intent.proposals) {
    EXPECT_FALSE(proposal.object && store->expose_object(*proposal.object, StagingOrigin::kThisProcess));
  }
  EXPECT_EQ(workload->check_visible_prefix(), 0U);
}

TEST(PublicationFaultTest, WaitsWhileAForeignFileOccupiesTheSequenceDirectory) {
  Workload workload(1, kFirstGateway);
  // Beside an empty log, the file would show a loss of records.
  workload.process->publisher->get_node(kOrbitalNode)
      .exchange_lineage(workload.transfers[0].manifest.order.lineage);
  workload.scheduler.run_for(1s);
  const Path directory = workload.stream_directory / "00000001";
  create_directories_durably(workload.disk, directory);
  replace_file_durably(workload.disk, directory / "f1", as_bytes("foreign"));
  workload.add_manifests();
  workload.scheduler.run_for(10s);
  EXPECT_THAT(workload.process->list_visible_numbers(), IsEmpty());
  EXPECT_EQ(as_text(read_whole_file(workload.disk, directory / "f1")), "foreign");
  workload.disk.remove_path(directory);
  workload.expect_completion();
}

TEST(PublicationFaultTest, RejectsRecordsThatNamePathsOutsideTheStore) {
  Workload workload(1, kFirstGateway);
  const auto store = workload.process->archive->get_object_store();
  for (const std::string name : {"", "/source", "../../source"}) {
    for (const StagedObject& object : {StagedObject{{"a/b"}, name}, StagedObject{{name + "/b"}, "a"}}) {
      EXPECT_THAT([&] { store->expose_object(object, StagingOrigin::kUnknown); },
                  throws_error(ErrorCode::kMalformedData, "not a valid key"));
    }
  }
  EXPECT_THAT(workload.list_names("/source"), ElementsAre("nested"));
}

TEST(PublicationFaultTest, ResumesWhenAFullDiskHasSpaceAgain) {
  Workload workload(1, kFirstGateway);
  workload.disk.set_capacity(workload.disk.get_used_bytes());
  workload.add_manifests();
  workload.scheduler.run_for(10s);
  EXPECT_THAT(workload.process->outcomes, IsEmpty());
  workload.disk.set_capacity(std::nullopt);
  workload.expect_completion();
}

}  // namespace
}  // namespace obt
