#include "roles/node/trace_file.h"

#include <gtest/gtest.h>

#include "base/core/temporary_directory.h"

namespace obt {
namespace {

TEST(TraceFileTest, AppendsAfterARecordThatAKillLeftIncomplete) {
  const TemporaryDirectory directory;
  const Path path = directory.get_path() / "trace";
  TraceFileReader reader(path);
  EXPECT_TRUE(reader.read_new_records().empty());

  TraceFileWriter(path).record_event({.peer = 1});
  TraceFileWriter(path).record_event({.peer = 2});
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  EXPECT_EQ(reader.read_new_records().size(), 1);

  TraceFileWriter(path).record_event({.peer = 3, .ranges = Range{5, 9}});
  const std::vector<TraceRecord> records = reader.read_new_records();
  ASSERT_EQ(records.size(), 1);
  EXPECT_EQ(records[0].event.peer, 3);
  EXPECT_EQ(records[0].event.ranges, IntervalSet(Range{5, 9}));
}

}  // namespace
}  // namespace obt
