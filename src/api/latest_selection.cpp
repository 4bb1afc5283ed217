#include "api/latest_selection.h"

#include <thread>

#include "archive/files/closed_logs.h"

namespace obt {
namespace {

// A node that is in contact reports within this time.
constexpr int kMaximumPollCount = 20;
constexpr Duration kPollInterval = 250ms;

}  // namespace

void select_latest_files(const ApiCall& call,
                         const std::function<std::vector<TransferStatus>()>& select_files) {
  const std::vector<TransferStatus> files = select_files();
  const std::shared_ptr<ObjectStore> store = call.node.open_file_store();
  if (!has_been_restored(*store)) return;
  const NodeNames names = call.node.read_cluster(list_orbital_names);
  for (int count = 0; const std::optional<std::string> cause = explain_awaited_report(*store, names, files);
       ++count) {
    if (count == kMaximumPollCount)
      throw Error(ErrorCode::kUnavailable, "cannot determine the latest file: {}", *cause);
    std::this_thread::sleep_for(kPollInterval);
  }
  select_files();
}

}  // namespace obt
