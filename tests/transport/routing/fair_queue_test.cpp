#include "transport/routing/fair_queue.h"

#include <gmock/gmock.h>

namespace obt {
namespace {

struct FairQueueTest : testing::Test {
  TransferId add_file(const std::string& stream, std::uint64_t size_bytes) {
    const TransferId id{1, ++file_count};
    queue.add_file(id, stream, size_bytes, /*sent_bytes=*/0);
    queue.record_progress(id, /*sent_bytes=*/0, /*is_waiting=*/true);
    return id;
  }

  void send_file(const TransferId& id, std::uint64_t size_bytes) {
    queue.record_progress(id, size_bytes, /*is_waiting=*/false);
    queue.remove_file(id);
  }

  FairQueue queue;
  std::uint64_t file_count = 0;
};

TEST_F(FairQueueTest, SmallFileOvertakesTheLastOfManyLargeOnes) {
  std::vector<TransferId> ids(16);
  for (TransferId& id : ids) id = add_file(std::to_string(file_count), 1'000'000);
  for (std::size_t index = 0; index < 15; ++index) send_file(ids[index], 1'000'000);
  EXPECT_LT(queue.predict_finish_tag("small", 10'000), queue.get_finish_tag(ids.back()));
}

TEST_F(FairQueueTest, NewStreamsOvertakeTheOldestFileByAtMostItsSize) {
  const TransferId large_id = add_file("large", 10'000);
  for (int index = 0; index < 100; ++index) add_file("waiting" + std::to_string(index), 1'000'000);
  std::uint64_t overtaking_bytes = 0;
  for (; queue.predict_finish_tag("new", 1000) < queue.get_finish_tag(large_id); overtaking_bytes += 1000)
    send_file(add_file(std::to_string(file_count), 1000), 1000);
  EXPECT_EQ(overtaking_bytes, 10'000);
}

TEST_F(FairQueueTest, AbandonedFileCostsItsStreamNothing) {
  const TransferId abandoned_id = add_file("stream", 1'000'000);
  add_file("stream", 1000);
  queue.remove_file(abandoned_id);
  EXPECT_EQ(queue.predict_finish_tag("stream", 1000), 2000);
}

TEST_F(FairQueueTest, KeepsNoStateOfFinishedStreams) {
  std::vector<TransferId> ids(1000);
  for (TransferId& id : ids) id = add_file(std::to_string(file_count), 777);
  for (const TransferId& id : ids) send_file(id, 777);
  EXPECT_EQ(queue.count_files(), 0);
  EXPECT_EQ(queue.count_streams(), 0);
}

}  // namespace
}  // namespace obt
