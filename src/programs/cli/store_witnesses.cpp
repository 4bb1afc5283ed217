#include "programs/cli/store_witnesses.h"

#include <future>
#include <thread>

#include "api/client.h"
#include "archive/mirror/mirror_administration.h"
#include "archive/mirror/mirror_history.h"
#include "archive/recovery/archive_identity.h"
#include "base/core/parallel_jobs.h"
#include "base/platform/posix_file_system.h"
#include "base/platform/system_random.h"

namespace obt {
namespace {

constexpr Duration kWitnessTimeout = 5s;

// Returns nullopt if read_store() fails or times out. A lost store may never respond, so a thread calls it.
std::optional<bool> ask_other_store(
    std::function<std::optional<bool>(FileSystem&, RandomSource&)> read_store) {
  std::packaged_task<std::optional<bool>()> task(
      [read_store = std::move(read_store)]() -> std::optional<bool> {
        PosixFileSystem file_system;
        SystemRandom random;
        try {
          return read_store(file_system, random);
        } catch (const Error&) {
          return std::nullopt;
        }
      });
  std::future<std::optional<bool>> result = task.get_future();
  std::thread thread(std::move(task));
  if (result.wait_for(kWitnessTimeout) == std::future_status::ready) {
    thread.join();
    return result.get();
  }
  thread.detach();
  // Skips the static destructors of the libraries that the thread still uses.
  on_exit(
      [](int status, void*) {
        std::fflush(nullptr);
        std::_Exit(status);
      },
      nullptr);
  return std::nullopt;
}

// The responses to GET /v1/archive, by node name. That of a node which has not answered is an empty object.
std::map<std::string, Json> ask_nodes(const ClusterConfig& cluster, Role role) {
  const std::vector<NodeId> nodes = cluster.list_nodes(role);
  std::map<std::string, Json> responses;
  for (const NodeId node : nodes) responses[cluster.get_node(node).name] = Json::object();
  const auto deadline = std::chrono::steady_clock::now() + kWitnessTimeout;
  const auto ask_node = [&](std::size_t index) {
    const NodeConfig& node = cluster.get_node(nodes[index]);
    try {
      ApiClient client(cluster, node);
      client.set_cancellation_check([deadline] { return std::chrono::steady_clock::now() >= deadline; });
      responses.at(node.name) = client.get_json("/v1/archive");
    } catch (const std::exception&) {
      return;  // It is down, or this user lacks its token.
    }
  };
  run_parallel_jobs(nodes.size(), ask_node, static_cast<int>(nodes.size()));
  return responses;
}

}  // namespace

// A mirror that was unreachable during its detachment has no record of that. The primary has one, which each
// gateway reads before it confirms alone, and then announces to the stations.
void require_current_mirror(const ClusterConfig& cluster, const MirrorState& state) {
  const auto make_error = [&](const std::string& witness) {
    return Error(
        ErrorCode::kInvalidArgument,
        "{} has continued without the mirror {}, which may lack confirmed files. If the mirror is the best "
        "copy, stop the archive nodes, and add --force",
        witness, cluster.archive.store);
  };
  const std::optional<bool> is_outdated =
      ask_other_store([state, id = *cluster.archive.id](FileSystem& file_system, RandomSource& random) {
        return is_mirror_outdated(state, id, file_system, random);
      });
  if (is_outdated.value_or(false)) throw make_error("the primary " + state.peer_store);
  if (is_outdated.has_value()) return;
  for (const Role role : {Role::kArchive, Role::kStation}) {
    const std::map<std::string, Json> responses = ask_nodes(cluster, role);
    bool do_all_agree = !responses.empty();
    for (const auto& [name, response] : responses) {
      const Json attachment_id = response.value("attachment_id", Json());
      do_all_agree &= !attachment_id.is_null();
      if (!attachment_id.is_null() && attachment_id != fmt::format("{:016x}", state.attachment_id))
        throw make_error(fmt::format("node {} reports that the primary", name));
    }
    if (do_all_agree) return;
  }
  throw Error(
      ErrorCode::kUnavailable,
      "neither the primary {} nor all archive nodes nor all stations can tell whether the mirror {} is still "
      "attached. If nobody has detached or replaced it, add --force",
      state.peer_store, cluster.archive.store);
}

void require_current_primary(const ClusterConfig* cluster, ObjectStore& source) {
  const auto make_error = [&](const std::string& cause) {
    return Error(ErrorCode::kInvalidArgument,
                 "{} is not the fleet's current store, because {}. Copy from the current one, or add --force",
                 source.format_location(kIdentityKey), cause);
  };
  const MirrorState state = MirrorStateLog().read_state(source);
  if (ask_other_store(std::bind_front(is_superseded, state)).value_or(state.role == MirrorRole::kSuperseded))
    throw make_error(fmt::format("its mirror {} was promoted", state.peer_store));
  if (cluster == nullptr) return;
  for (const auto& [name, response] : ask_nodes(*cluster, Role::kArchive)) {
    if (response.empty()) continue;
    const std::uint64_t epoch = read_epoch_number(source);
    if (response["epoch"] > epoch ||
        (response["epoch"] == epoch && response["move_count"] > find_log_end(source, kMoveLogKey, Epoch())))
      throw make_error(fmt::format("node {} uses a later one", name));
  }
}

}  // namespace obt
