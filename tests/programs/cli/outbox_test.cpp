#include "programs/cli/outbox/outbox.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>

#include <fstream>
#include <set>

#include "base/core/file_operations.h"
#include "base/core/temporary_directory.h"
#include "base/platform/posix_file_system.h"
#include "base/simulation/simulated_file_system.h"
#include "programs/cli/outbox/commit.h"

namespace obt {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using enum OutboxState;

// Applies each change to a simulated disk, which may fail it, and then to the real one, whose locks and
// inotify the outbox needs.
class MirroredFileSystem final : public FileSystem {
 public:
  MirroredFileSystem(Path root, std::uint64_t seed) : simulated(seed), root_(std::move(root)) {
    create_directories_durably(simulated, root_);
  }

  // Replaces the real files with those that survive.
  void simulate_power_loss(PowerLossMode mode) {
    simulated.simulate_power_loss(mode);
    real_.remove_path(root_);
    copy_simulated_tree(root_);
  }

  std::unique_ptr<File> open_file(const Path& path, OpenMode mode, CacheMode cache_mode) override {
    auto file = std::make_unique<MirroredFile>();
    file->simulated = simulated.open_file(path, mode, cache_mode);
    file->real = real_.open_file(path, mode, cache_mode);
    return file;
  }
  std::optional<FileStatus> get_status(const Path& path) override { return real_.get_status(path); }
  std::vector<std::string> list_directory(const Path& path) override { return real_.list_directory(path); }
  bool create_directory(const Path& path) override {
    simulated.create_directory(path);
    return real_.create_directory(path);
  }
  void sync_directory(const Path& path) override { simulated.sync_directory(path); }
  void rename_path(const Path& from, const Path& to, RenameMode mode) override {
    simulated.rename_path(from, to, mode);
    real_.rename_path(from, to, mode);
  }
  bool create_hard_link(const Path& existing_path, const Path& new_path) override {
    return simulated.create_hard_link(existing_path, new_path) &&
           real_.create_hard_link(existing_path, new_path);
  }
  void remove_path(const Path& path) override {
    simulated.remove_path(path);
    real_.remove_path(path);
  }
  std::uint64_t get_available_bytes(const Path& /*path*/) override { return UINT64_MAX; }
  std::string get_volatile_id(const Path& path) override { return real_.get_volatile_id(path); }

  SimulatedFileSystem simulated;

 private:
  struct MirroredFile final : File {
    std::size_t read_at(std::uint64_t offset, MutableByteView bytes) override {
      return real->read_at(offset, bytes);
    }
    void write_at(std::uint64_t offset, ByteView bytes) override {
      simulated->write_at(offset, bytes);
      real->write_at(offset, bytes);
    }
    void sync_data() override { simulated->sync_data(); }
    std::uint64_t get_size() override { return real->get_size(); }
    void set_size(std::uint64_t /*size_bytes*/) override { ADD_FAILURE(); }
    void punch_hole(Range /*range*/) override { ADD_FAILURE(); }

    std::unique_ptr<File> simulated;
    std::unique_ptr<File> real;
  };

  void copy_simulated_tree(const Path& path) {
    if (!simulated.get_status(path)->is_directory) {
      std::ofstream(path) << as_text(read_whole_file(simulated, path));
      return;
    }
    real_.create_directory(path);
    for (const std::string& name : simulated.list_directory(path)) copy_simulated_tree(path / name);
  }

  Path root_;
  PosixFileSystem real_;
};

std::string read_whole_upload(const Upload& upload) {
  std::string content;
  Bytes chunk(1000);
  while (const std::size_t size = upload.source(chunk)) content += as_text({chunk.data(), size});
  return content;
}

// Accepts each idempotency key once, as a node does.
struct FakeNode {
  void drain_outbox(CheckpointOutbox& outbox) {
    const auto handle_entry = [&](const OutboxEntry& entry, const Upload* upload) {
      if (upload == nullptr) {
        reported_names.insert(entry.record.name);
        return;
      }
      contents[upload->name] = read_whole_upload(*upload);
      if (keys.insert(entry.record.idempotency_key).second) names.push_back(upload->name);
    };
    while (outbox.drain_first_entry(handle_entry) == CheckpointOutbox::DrainResult::kRemoved) continue;
  }

  std::set<std::string> keys;
  std::vector<std::string> names;
  std::map<std::string, std::string> contents;
  std::set<std::string> reported_names;
};

// A job that syncs nothing, and deletes each checkpoint as soon as it is captured.
struct RotatingJob {
  void save_checkpoint(int step, CaptureMode mode, std::uint32_t keep_latest = 0) {
    const std::string name = fmt::format("step-{}", step);
    const Path path = root / name;
    const auto write_file = [&](const Path& file) {
      file_system.open_file(file, OpenMode::kCreateExclusive, CacheMode::kBuffered)
          ->write_at(0, as_bytes(std::string(5000, static_cast<char>('0' + step))));
    };
    if (step % 2 == 0) {
      write_file(path);
    } else {
      for (const Path& directory : {path, path / "ranks", path / "empty"})
        file_system.create_directory(directory);
      for (const char* file : {"model", "ranks/0"}) write_file(path / file);
    }
    contents[name] = read_whole_upload(open_upload(path));
    CheckpointOutbox outbox = open_outbox();
    const auto delete_source = [&](const OutboxEntry&) { file_system.remove_path(path); };
    ASSERT_TRUE(
        try_commit(outbox, {.source_path = path, .capture_mode = mode, .handle_capture = delete_source}));
    committed_names.push_back(name);
    outbox.supersede_entries(keep_latest);
  }

  CheckpointOutbox open_outbox() const {
    return {file_system, root / "job/outbox", CheckpointOutbox::Mode::kCreateIfMissing};
  }

  FileSystem& file_system;
  Path root;
  std::map<std::string, std::string> contents;
  std::vector<std::string> committed_names;
};

enum class CrashKind {
  kOneFailedOperation,
  kProcessCrash,
  kPowerLossOfAll,
  kRandomPowerLoss,
  kProcessCrashThenPowerLoss
};

// Returns whether the workload reached the operation crash_index.
bool check_crash_point(CrashKind kind, std::uint64_t crash_index, std::uint64_t seed) {
  const TemporaryDirectory directory;
  const Path root = directory.get_path() / "disk";
  std::filesystem::create_directory(root);
  MirroredFileSystem file_system(root, seed);
  RotatingJob job{file_system, root};
  FakeNode node;
  const auto drain_outbox = [&] {
    CheckpointOutbox outbox = job.open_outbox();
    node.drain_outbox(outbox);
  };
  const std::uint64_t operation_index = file_system.simulated.get_operation_count() + crash_index;
  if (kind == CrashKind::kOneFailedOperation) {
    file_system.simulated.fail_operation(operation_index);
  } else {
    file_system.simulated.fail_from_operation(operation_index);
  }
  try {
    job.save_checkpoint(1, CaptureMode::kLink);
    job.save_checkpoint(2, CaptureMode::kCopy);
    drain_outbox();
    job.save_checkpoint(3, CaptureMode::kCopy);
    job.save_checkpoint(4, CaptureMode::kLink);
    job.save_checkpoint(5, CaptureMode::kLink, /*keep_latest=*/2);
    drain_outbox();
  } catch (const Error& error) {
    EXPECT_EQ(error.get_code(), ErrorCode::kIo) << error.what();
  }
  const bool has_crashed = file_system.simulated.get_operation_count() > operation_index;
  file_system.simulated.clear_failures();
  if (kind == CrashKind::kPowerLossOfAll) file_system.simulate_power_loss(PowerLossMode::kDropAll);
  if (kind == CrashKind::kRandomPowerLoss) file_system.simulate_power_loss(PowerLossMode::kRandom);
  job.save_checkpoint(6, CaptureMode::kLink);
  if (kind == CrashKind::kProcessCrashThenPowerLoss) file_system.simulate_power_loss(PowerLossMode::kDropAll);
  EXPECT_NO_THROW(drain_outbox());

  EXPECT_TRUE(job.open_outbox().list_entries().empty());
  EXPECT_EQ(std::ranges::adjacent_find(node.names, std::greater_equal()), node.names.end());
  for (const auto& [name, content] : node.contents) EXPECT_TRUE(content == job.contents[name]) << name;
  for (const std::string& name : job.committed_names) {
    const bool is_superseded =
        name == "step-3" && node.reported_names.contains(name) && node.contents.contains("step-5");
    EXPECT_TRUE(node.contents.contains(name) || is_superseded) << name;
  }
  for (const auto& file : std::filesystem::recursive_directory_iterator(root / "job/outbox"))
    EXPECT_NE(file.path().filename(), "data");
  return has_crashed;
}

class OutboxCrashTest : public testing::TestWithParam<std::pair<CrashKind, std::uint64_t>> {};

TEST_P(OutboxCrashTest, ArchivesEachCommittedCheckpointWholeOnceAndInOrderAtEveryCrashPoint) {
  const auto [kind, seed] = GetParam();
  std::uint64_t crash_index = 0;
  for (; !HasFailure(); ++crash_index) {
    SCOPED_TRACE(testing::Message() << "crash_index=" << crash_index);
    if (!check_crash_point(kind, crash_index, seed + 1000 * crash_index)) break;
  }
  EXPECT_GT(crash_index, 100);
}

INSTANTIATE_TEST_SUITE_P(KindAndSeed, OutboxCrashTest,
                         testing::Values(std::pair(CrashKind::kOneFailedOperation, 0),
                                         std::pair(CrashKind::kProcessCrash, 0),
                                         std::pair(CrashKind::kProcessCrashThenPowerLoss, 0),
                                         std::pair(CrashKind::kPowerLossOfAll, 0),
                                         std::pair(CrashKind::kRandomPowerLoss, 1),
                                         std::pair(CrashKind::kRandomPowerLoss, 2)));

class OutboxTest : public testing::Test {
 protected:
  Path write_source(const Path& name, const std::string& content = "original") const {
    const Path path = directory_.get_path() / name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << content;
    return path;
  }

  static void overwrite_with_equal_size_and_time(const Path& path) {
    const auto modification_time = std::filesystem::last_write_time(path);
    std::ofstream(path, std::ios::in) << "replaced";
    std::filesystem::last_write_time(path, modification_time);
  }

  std::vector<OutboxState> list_states() const {
    std::vector<OutboxState> states;
    for (const OutboxEntry& entry : outbox_.list_entries()) states.push_back(entry.state);
    return states;
  }

  TemporaryDirectory directory_;
  PosixFileSystem file_system_;
  CheckpointOutbox outbox_{file_system_, directory_.get_path() / "outbox",
                           CheckpointOutbox::Mode::kCreateIfMissing};
  FakeNode node_;
};

TEST_F(OutboxTest, BlocksAtAnOverwrittenFileUntilItIsRepaired) {
  const Path file = write_source("step-1/model");
  try_commit(outbox_, {file.parent_path()});
  try_commit(outbox_, {write_source("step-2")});
  overwrite_with_equal_size_and_time(file);
  EXPECT_THROW(node_.drain_outbox(outbox_), DamagedEntryError);
  EXPECT_THAT(list_states(), ElementsAre(kBlocked, kCommitted));
  EXPECT_TRUE(node_.names.empty());
  write_source("step-1/model");
  node_.drain_outbox(outbox_);
  EXPECT_THAT(node_.names, ElementsAre("step-1", "step-2"));
}

TEST_F(OutboxTest, WithholdsTheLastBytesOfAFileThatIsOverwrittenDuringItsPush) {
  const Path file = write_source("step-1");
  try_commit(outbox_, {file});
  const auto push_entry = [&](const OutboxEntry&, const Upload* upload) {
    Bytes half(4);
    EXPECT_EQ(upload->source(half), 4);
    overwrite_with_equal_size_and_time(file);
    upload->source(half);
    ADD_FAILURE() << "the upload was completed";
  };
  EXPECT_THROW(outbox_.drain_first_entry(push_entry), DamagedEntryError);
}

TEST_F(OutboxTest, BlocksAtADamagedRecordUntilItIsDiscardedAndNeverReusesItsIndex) {
  try_commit(outbox_, {write_source("step-1")});
  std::ofstream(outbox_.get_data_path(1).replace_filename("record"), std::ios::in).seekp(6) << '!';
  EXPECT_THROW(node_.drain_outbox(outbox_), DamagedEntryError);
  EXPECT_THAT(outbox_.list_entries().at(0).record.failure, HasSubstr("wrong checksum"));
  outbox_.discard_entry(1);
  EXPECT_THROW(outbox_.discard_entry(1), Error);
  EXPECT_EQ(try_commit(outbox_, {write_source("step-2")})->index, 2);
}

TEST_F(OutboxTest, FailsACommitWhoseFileIsOverwrittenBetweenItsPhases) {
  const Path file = write_source("step-1");
  const auto overwrite_file = [&](const OutboxEntry&) { overwrite_with_equal_size_and_time(file); };
  EXPECT_THROW(try_commit(outbox_, {.source_path = file, .handle_capture = overwrite_file}), Error);
  EXPECT_TRUE(outbox_.list_entries().empty());
}

TEST_F(OutboxTest, FailsACommitWhoseFileIsWrittenThroughANewMapping) {
  for (const bool is_unmapped : {false, true}) {
    const Path file = write_source(fmt::format("step-{:d}", is_unmapped));
    void* mapping = nullptr;
    const auto write_mapping = [&](const OutboxEntry&) {
      const auto modification_time = std::filesystem::last_write_time(file);
      const FileDescriptor descriptor(open(file.c_str(), O_RDWR), "open the file");
      mapping = mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, descriptor.get(), 0);
      *static_cast<char*>(mapping) = 'x';
      if (is_unmapped) munmap(mapping, 1);
      std::filesystem::last_write_time(file, modification_time);
    };
    EXPECT_THROW(try_commit(outbox_, {.source_path = file, .handle_capture = write_mapping}), Error);
    if (!is_unmapped) munmap(mapping, 1);
  }
}

TEST_F(OutboxTest, CopiesAReusedNameAndAnOpenFileAndLinksTheRest) {
  const auto is_linked = [&](const Path& path) {
    return equivalent(path, outbox_.get_data_path(try_commit(outbox_, {path})->index));
  };
  for (const char* name : {"last.ckpt", "last-v1.ckpt", "model.h5", "resnet50.pt", "llama-3.pt", "run_1"})
    EXPECT_FALSE(is_linked(write_source(name))) << name;
  for (const char* name : {"step-1.pt", "ckpt.100", "7"}) EXPECT_TRUE(is_linked(write_source(name))) << name;
  EXPECT_FALSE(is_linked(write_source("step-1.pt")));
  const std::ofstream log(write_source("step-2.log"), std::ios::app);
  EXPECT_FALSE(is_linked(directory_.get_path() / "step-2.log"));
}

TEST_F(OutboxTest, RepeatedCommitDoesNotLinkAFileWhoseSyncHasFailed) {
  const Path root = directory_.get_path() / "disk";
  std::filesystem::create_directory(root);
  MirroredFileSystem file_system(root, /*seed=*/1);
  CheckpointOutbox outbox = RotatingJob{file_system, root}.open_outbox();
  const CommitRequest request{.source_path = root / "step-1", .capture_mode = CaptureMode::kLink};
  file_system.open_file(request.source_path, OpenMode::kCreateExclusive, CacheMode::kBuffered)
      ->write_at(0, as_bytes("weights"));
  file_system.simulated.fail_next_syncs(1);
  EXPECT_THROW(try_commit(outbox, request), Error);
  ASSERT_TRUE(try_commit(outbox, request));
  file_system.simulate_power_loss(PowerLossMode::kDropAll);
  node_.drain_outbox(outbox);
  EXPECT_EQ(node_.contents["step-1"], "weights");
}

TEST_F(OutboxTest, LetsTheFirstDrainerStartOnAFullDisk) {
  const Path root = directory_.get_path() / "disk";
  std::filesystem::create_directory(root);
  MirroredFileSystem file_system(root, /*seed=*/1);
  RotatingJob job{file_system, root};
  job.save_checkpoint(1, CaptureMode::kCopy);
  file_system.simulated.set_capacity(0);
  CheckpointOutbox outbox = job.open_outbox();
  EXPECT_EQ(outbox.bind_stream("s"), "s");
  node_.drain_outbox(outbox);
  EXPECT_THAT(node_.names, ElementsAre("step-1"));
}

TEST_F(OutboxTest, HoldsLaterEntriesBehindARunningCommit) {
  const auto commit_second = [&](const OutboxEntry&) {
    try_commit(outbox_, {write_source("step-2")});
    node_.drain_outbox(outbox_);
    EXPECT_THAT(list_states(), ElementsAre(kCommitting, kCommitted));
    EXPECT_THROW(outbox_.discard_entry(1), Error);
  };
  try_commit(outbox_, {.source_path = write_source("step-1"), .handle_capture = commit_second});
  node_.drain_outbox(outbox_);
  EXPECT_THAT(node_.names, ElementsAre("step-1", "step-2"));
}

TEST_F(OutboxTest, KeepsAnEntryThatIsBeingPushedFromOtherDrainersAndFromSupersession) {
  for (const char* name : {"step-1", "step-2", "step-3"}) try_commit(outbox_, {write_source(name)});
  outbox_.drain_first_entry([&](const OutboxEntry&, const Upload* upload) {
    node_.drain_outbox(outbox_);
    outbox_.supersede_entries(1);
    EXPECT_THAT(list_states(), ElementsAre(kCommitted, kSuperseded, kCommitted));
    EXPECT_EQ(read_whole_upload(*upload), "original");
  });
  node_.drain_outbox(outbox_);
  EXPECT_THAT(node_.names, ElementsAre("step-3"));
  EXPECT_THAT(node_.reported_names, ElementsAre("step-2"));
}

TEST_F(OutboxTest, AdmitsWhatFitsItsLimitOrCanSupersedeOrFindsItEmpty) {
  EXPECT_TRUE(try_commit(outbox_, {.source_path = write_source("step-1"), .limit_bytes = 1}));
  EXPECT_FALSE(try_commit(outbox_, {.source_path = write_source("step-2"), .limit_bytes = 15}));
  EXPECT_TRUE(try_commit(outbox_, {.source_path = write_source("step-3"), .limit_bytes = 16}));
  EXPECT_FALSE(
      try_commit(outbox_, {.source_path = write_source("step-4"), .limit_bytes = 16, .keep_latest = 3}));
  EXPECT_TRUE(
      try_commit(outbox_, {.source_path = write_source("step-5"), .limit_bytes = 16, .keep_latest = 2}));
}

TEST_F(OutboxTest, CapturesTheTargetOfASymbolicLink) {
  const Path checkpoint = write_source("step-1/model").parent_path();
  const Path target = write_source("base-model");
  std::filesystem::create_symlink("../base-model", checkpoint / "frozen");
  const std::string expected_content = read_whole_upload(open_upload(checkpoint));
  try_commit(outbox_, {checkpoint / ""});
  std::filesystem::remove(target);
  node_.drain_outbox(outbox_);
  EXPECT_TRUE(node_.contents["step-1"] == expected_content);
}

}  // namespace
}  // namespace obt
