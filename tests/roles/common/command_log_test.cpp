#include "roles/common/command_log.h"

#include <gmock/gmock.h>

#include "archive/object_store/directory/directory_store.h"
#include "archive/object_store/guarded_store.h"
#include "base/simulation/simulated_event_loop.h"
#include "base/simulation/simulated_file_system.h"

namespace obt {
namespace {

using enum CommandType;

struct CommandLogTest : testing::Test {
  CommandLog& start_gateway() { return start_gateway(fmt::format("/data/{}", logs.size())); }
  CommandLog& start_gateway(const Path& data_directory) {
    local_stores.push_back(
        open_custody_store({.directory = data_directory, .use_ingest_threads = false}, disk, loop));
    return logs.emplace_back(loop, random, problems, *local_stores.back(), store, listener);
  }

  VirtualScheduler scheduler;
  SimulatedEventLoop loop{scheduler};
  SimulatedFileSystem disk{1};
  SeededRandom random{1};
  ProblemRegistry problems;
  GuardedStore store{create_directory_store({"/store", "test"}, disk, random)};
  std::vector<std::unique_ptr<CustodyStore>> local_stores;
  CommandListener listener;
  std::deque<CommandLog> logs;
};

TEST_F(CommandLogTest, LateDrainRecordDoesNotUndoTheReturnToService) {
  const ServiceRecord in_service{ServiceState::kInService, 2};
  for (const ServiceRecord& service : {in_service, ServiceRecord{ServiceState::kDrained, 1}}) {
    start_gateway().submit_command({.type = kSetService, .node_name = "gs", .service = service});
    scheduler.run_for(3s);
  }
  for (const CommandLog& log : logs) EXPECT_EQ(log.get_service("gs", kNoNode), in_service);
}

TEST_F(CommandLogTest, RestartedGatewayKnowsItsCommandsBeforeItReadsTheLog) {
  start_gateway("/data/gateway").submit_command({kAbandon, {1, 1}});
  scheduler.run_for(3s);
  EXPECT_NE(start_gateway("/data/gateway").find_command({1, 1}, kAbandon), nullptr);
}

TEST_F(CommandLogTest, NewEpochAppendsOnlyTheLostCommandsAgain) {
  CommandLog& log = start_gateway();
  const std::vector<TransferId> ids{{1, 1}, {2, 2}};
  for (const TransferId& id : ids) {
    log.submit_command({kAbandon, id});
    scheduler.run_for(3s);
  }
  store.remove_record("logs/commands/000000000001");
  store.find_log_registry()->set_epoch({.number = 1, .logs = {{"logs/commands", {.end_index = 1}}}});
  const CommandLog& new_log = start_gateway();
  scheduler.run_for(10s);
  for (const TransferId& id : ids) EXPECT_NE(new_log.find_command(id, kAbandon), nullptr);
  EXPECT_EQ(store.list_children("logs/commands").size(), 2);
}

}  // namespace
}  // namespace obt
