#include "base/simulation/simulated_file_system.h"

#include <gmock/gmock.h>

#include <set>

#include "base/core/error.h"

namespace obt {
namespace {

using testing::ElementsAre;

struct SimulatedFileSystemTest : testing::Test {
  std::unique_ptr<File> open_file(const Path& path, CacheMode cache_mode = CacheMode::kBuffered) {
    return disk.open_file(path, OpenMode::kCreateIfMissing, cache_mode);
  }

  void write_durably(const Path& path, std::string_view text) {
    open_file(path)->write_at(0, as_bytes(text));
    open_file(path)->sync_data();
    disk.sync_directory(path.parent_path());
  }

  std::string read_text(const Path& path) {
    Bytes bytes(disk.get_status(path).value().size_bytes);
    open_file(path)->read_at(0, bytes);
    return std::string(as_text(bytes));
  }

  SimulatedFileSystem disk;
};

TEST_F(SimulatedFileSystemTest, MatchesByteArrayModel) {
  SeededRandom random(1);
  std::string current;
  std::string durable;
  write_durably("/file", "");
  for (int step = 0; step < 5'000; ++step) {
    const std::size_t offset =
        random.draw_integer(0, 5) * 4096 + random.draw_element<std::size_t>({0, 1, 4095});
    const std::size_t size = random.draw_element<std::size_t>({1, 100, 4096, 9000});
    const std::uint64_t operation = random.draw_integer(0, 7);
    if (operation == 0) {
      open_file("/file")->set_size(offset);
      current.resize(offset);
    } else if (operation == 1) {
      open_file("/file")->punch_hole({offset, offset + size});
      for (std::size_t index = offset; index < std::min(offset + size, current.size()); ++index)
        current[index] = 0;
    } else if (operation == 2) {
      open_file("/file")->sync_data();
      durable = current;
    } else if (operation == 3) {
      disk.simulate_power_loss(PowerLossMode::kDropAll);
      current = durable;
    } else {
      const Bytes bytes = random.draw_bytes(size);
      open_file("/file")->write_at(offset, bytes);
      current.resize(std::max(current.size(), offset + size));
      current.replace(offset, size, as_text(bytes));
    }
    ASSERT_TRUE(read_text("/file") == current) << "step=" << step;
  }
}

TEST_F(SimulatedFileSystemTest, PowerLossDropsKeepsOrTearsUnsyncedWrite) {
  std::set<std::string> outcomes;
  for (int round = 0; round < 300; ++round) {
    write_durably("/file", std::string(1024, 'a'));
    open_file("/file")->write_at(0, as_bytes(std::string(1024, 'b')));
    disk.simulate_power_loss();
    outcomes.insert(read_text("/file").substr(511, 2));
  }
  EXPECT_THAT(outcomes, ElementsAre("aa", "ab", "ba", "bb"));
}

TEST_F(SimulatedFileSystemTest, FileNeedsEveryAncestorSynced) {
  disk.create_directory("/directory");
  write_durably("/directory/file", "text");
  disk.simulate_power_loss(PowerLossMode::kDropAll);
  EXPECT_TRUE(disk.list_directory("/").empty());
}

TEST_F(SimulatedFileSystemTest, UnsyncedRenameIsAtomic) {
  std::set<std::vector<std::string>> outcomes;
  for (int round = 0; round < 50; ++round) {
    disk.restore_snapshot(nullptr);
    write_durably("/old", "text");
    disk.rename_path("/old", "/new", RenameMode::kNoReplace);
    disk.simulate_power_loss();
    outcomes.insert(disk.list_directory("/"));
  }
  EXPECT_THAT(outcomes, ElementsAre(ElementsAre("new"), ElementsAre("old")));
}

TEST_F(SimulatedFileSystemTest, FailedSyncLosesWritesDespiteLaterSync) {
  write_durably("/file", "old");
  const std::unique_ptr<File> file = open_file("/file");
  file->write_at(0, as_bytes("new"));
  disk.fail_next_syncs(1);
  EXPECT_THROW(file->sync_data(), Error);
  file->sync_data();
  EXPECT_EQ(read_text("/file"), "new");
  disk.simulate_power_loss();
  EXPECT_EQ(read_text("/file"), "old");
  EXPECT_THROW(file->get_size(), Error);
}

TEST_F(SimulatedFileSystemTest, OperationsFailFromIndex) {
  write_durably("/file", "a");
  disk.fail_from_operation(disk.get_operation_count() + 1);
  open_file("/file")->write_at(1, as_bytes("b"));
  EXPECT_THROW(open_file("/file")->write_at(2, as_bytes("c")), Error);
  EXPECT_THROW(disk.remove_path("/file"), Error);
  EXPECT_EQ(read_text("/file"), "ab");
}

TEST_F(SimulatedFileSystemTest, FullDiskAllowsOverwriteAndRecoversAfterHole) {
  write_durably("/file", std::string(8192, 'a'));
  disk.set_capacity(8192);
  EXPECT_THROW(open_file("/file")->write_at(8192, as_bytes("b")), Error);
  open_file("/file")->write_at(0, as_bytes("b"));
  open_file("/file")->punch_hole({0, 4096});
  EXPECT_EQ(disk.get_available_bytes("/"), 4096);
}

TEST_F(SimulatedFileSystemTest, HardLinksShareBytesAndAreCounted) {
  write_durably("/file", "b");
  disk.create_directory("/directory");
  disk.create_hard_link("/file", "/directory/link");
  disk.restore_snapshot(disk.take_snapshot());
  disk.flip_bit("/file", 0);
  EXPECT_EQ(read_text("/directory/link"), "c");
  EXPECT_EQ(disk.get_status("/file")->link_count, 2);
  disk.remove_path("/directory");
  EXPECT_EQ(disk.get_status("/file")->link_count, 1);
}

TEST_F(SimulatedFileSystemTest, SnapshotRestoresOnlyItsSubtree) {
  disk.create_directory("/data");
  write_durably("/data/file", "old");
  const SimulatedFileSystem::Snapshot snapshot = disk.take_snapshot("/data");
  write_durably("/data/file", "new");
  write_durably("/other", "new");
  disk.restore_snapshot(snapshot, "/data");
  EXPECT_EQ(read_text("/data/file"), "old");
  EXPECT_EQ(read_text("/other"), "new");
}

TEST_F(SimulatedFileSystemTest, DirectIoRequiresAlignment) {
  const std::unique_ptr<File> file = open_file("/file", CacheMode::kDirect);
  const Buffer buffer = Buffer::allocate_aligned(8192);
  file->write_at(4096, buffer.get_view());
  EXPECT_THROW(file->write_at(512, buffer.get_view()), Error);
  EXPECT_THROW(file->write_at(0, buffer.get_view().first(100)), Error);
  EXPECT_THROW(file->read_at(0, buffer.get_view().subspan(1, 4096)), Error);
}

}  // namespace
}  // namespace obt
