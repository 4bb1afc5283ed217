#include <gmock/gmock.h>

#include "archive/backup/archive_copy.h"
#include "archive/publication/archive.h"
#include "archive/publication/intercepted_file_system.h"
#include "archive/publication/simulated_machine.h"
#include "archive/recovery/archive_identity.h"
#include "base/core/file_operations.h"

namespace obt {
namespace {

struct MirrorCopyTest : testing::Test, SimulatedMachine {
  MirrorCopyTest() {
    create_directories_durably(disk, "/archive");
    create_directories_durably(disk, "/mirror");
    cluster.archive.id = format_archive(cluster.archive, disk, random);
    const auto process = start_process(kFirstGateway);
    process->write_payload(transfer);
    process->publisher->add_manifest(transfer.manifest);
    scheduler.run_for(1s);
  }

  ArchiveCopyResult copy_to_mirror(const std::string& gateway_name, FileSystem& file_system) {
    GuardedStore source(open_object_store({"/archive"}, gateway_name, file_system, random));
    GuardedStore destination(open_object_store({"/mirror"}, gateway_name, file_system, random));
    return copy_archive(source, destination, [](auto&&...) {}, CopyMode::kIncremental,
                        {.is_mirror = true, .uses_threads = false});
  }

  const TestTransfer transfer = make_transfer(1, 0);
};

TEST_F(MirrorCopyTest, ReportsAFileWhoseCommitAConcurrentFailedCopyHasWritten) {
  const Path directory = "/mirror/objects/sat/s/00000001";
  InterceptedFileSystem failing_disk(disk);
  failing_disk.before_rename = [&](const Path& path) {
    if (path == directory) throw Error(ErrorCode::kUnavailable, "injected failure");
  };
  InterceptedFileSystem stalling_disk(disk);
  bool has_stalled = false;
  stalling_disk.before_rename = [&](const Path& path) {
    if (path.extension() != ".intent" || std::exchange(has_stalled, true)) return;
    EXPECT_THAT(copy_to_mirror("second", failing_disk).errors, testing::SizeIs(1));
  };
  EXPECT_THAT(copy_to_mirror("first", stalling_disk).errors,
              testing::ElementsAre(testing::HasSubstr("but not the file")));
  EXPECT_THAT(copy_to_mirror("first", disk).errors, testing::IsEmpty());
  EXPECT_TRUE(read_whole_file(disk, directory / transfer.manifest.name) == transfer.payload);
}

}  // namespace
}  // namespace obt
