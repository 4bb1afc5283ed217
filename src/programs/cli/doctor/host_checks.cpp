// Checks a node's files, and the machine on which the command runs.
#include <linux/magic.h>
#include <mntent.h>
#include <sys/timex.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <fstream>

#include "archive/publication/archive.h"
#include "archive/recovery/archive_identity.h"
#include "base/platform/posix_file_system.h"
#include "base/platform/system_random.h"
#include "base/security/key_files.h"
#include "format/plan/plan_file.h"
#include "programs/cli/doctor/checks.h"
#include "programs/cli/text_format.h"
#include "roles/node/fleet/member_resolution.h"

namespace obt {
namespace {

using enum CheckResult;

constexpr std::uint64_t kSocketBufferBytes = 32 * kMebibyte;
constexpr BitRate kDefaultBufferRate =
    BitRate::from_mbps(100);  // The kernel's default limits suffice up to it.
constexpr Duration kToleratedClockOffset = 5s;

std::set<Path> read_mount_points(const char* table_path) {
  std::set<Path> mount_points;
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent(table_path, "r"), endmntent);
  while (const mntent* entry = table ? getmntent(table.get()) : nullptr) mount_points.insert(entry->mnt_dir);
  return mount_points;
}

// A directory on the way to `path` that /etc/fstab lists, and on which nothing is mounted.
std::optional<Path> find_missing_mount(const Path& path) {
  const std::set<Path> expected_mounts = read_mount_points("/etc/fstab");
  const std::set<Path> actual_mounts = read_mount_points("/proc/self/mounts");
  for (Path directory = path; directory.has_relative_path(); directory = directory.parent_path()) {
    if (expected_mounts.contains(directory) && !actual_mounts.contains(directory)) return directory;
  }
  return std::nullopt;
}

// A running node may have another user, and reports its own write errors.
Finding check_directory(const std::string& check, const Path& directory, bool is_node_running) {
  if (const std::optional<Path> mount_point = find_missing_mount(directory)) {
    return {check, kFailed, fmt::format("{} is in /etc/fstab, but is not mounted", mount_point->string()),
            "Stop the node, mount it, and start the node again."};
  }
  Path existing_path = directory;
  struct statfs file_system {};
  while (statfs(existing_path.c_str(), &file_system) != 0 && existing_path.has_relative_path())
    existing_path = existing_path.parent_path();
  if (!is_node_running &&
      (!std::filesystem::is_directory(existing_path) || access(existing_path.c_str(), W_OK) != 0)) {
    return {check, kFailed,
            fmt::format("{} is not a directory that this user can write", existing_path.string()),
            "Run the check as the node's user, and mount the disk for writing."};
  }
  if (file_system.f_type == TMPFS_MAGIC || file_system.f_type == RAMFS_MAGIC) {
    return {check, kWarning, fmt::format("{} is in memory, so a reboot erases it", directory.string()),
            "Move it to a disk."};
  }
  return {check, kOk,
          fmt::format("{} has {} free", existing_path.string(),
                      format_bytes(file_system.f_bavail * file_system.f_frsize))};
}

std::optional<std::string> find_running_key_id(const NodeConfig& node, const NodeReplies* replies) {
  if (replies == nullptr) return std::nullopt;
  for (const Json& entry : replies->status.value("nodes", Json::array())) {
    if (entry["name"] == node.name) return entry.at("key_id").get<std::string>();
  }
  return std::nullopt;
}

}  // namespace

Finding check_plan_file(const ClusterConfig& cluster, const NodeConfig& node, ContactPlan& plan) {
  plan = read_plan_file(cluster.plan, cluster, node.id);
  return {"plan", kOk,
          fmt::format("{} has {} valid rows", cluster.plan.string(), plan.get_contacts().size())};
}

Finding check_keys(const ClusterConfig& cluster, const NodeConfig& node, const NodeReplies* replies) {
  const Path secret_path = get_key_paths(cluster, node).secret_keys;
  if (replies != nullptr && access(secret_path.parent_path().c_str(), X_OK) != 0) {
    return {"keys", kSkipped, fmt::format("this user cannot read {}", secret_path.parent_path().string()),
            "Run the check on the node's machine, as the node's user."};
  }
  PosixFileSystem file_system;
  const Membership membership(
      {.data = {&file_system, node.data_directory}, .keys = {&file_system, secret_path.parent_path()}},
      cluster, node.id, load_key_set(cluster, node));
  if (const std::optional<Error>& error = membership.get_copies().keys.error) throw Error(*error);
  const ClusterConfig members = resolve_members(cluster, membership, node.id);
  const KeySet keys = membership.resolve_keys(members);
  load_api_token(cluster, node);
  for (const NodeConfig& peer : members.nodes) {
    if (peer.is_removed || !needs_public_key(cluster, node, peer) || !keys.list_public_keys(peer.id).empty())
      continue;
    return {"keys", kFailed, fmt::format("{} lacks the public key of {}", node.name, peer.name),
            "Run `obt keygen` and `obt fleet apply` on the administration machine."};
  }
  const std::string key_id = format_hex(derive_key_id(keys.own_keys.front().get_public_key()));
  if (const auto running_id = find_running_key_id(node, replies); running_id && running_id != key_id) {
    return {"keys", kWarning,
            fmt::format("the node uses key {}, but its files have key {}", *running_id, key_id),
            "Send the node SIGHUP."};
  }
  return {"keys", kOk, fmt::format("key {}, and a public key for every peer", key_id)};
}

Finding check_clock(const NodeReplies* replies) {
  const Duration offset =
      replies == nullptr ? 0s : replies->status.at("time").get<WallTime>() - std::chrono::system_clock::now();
  if (std::chrono::abs(offset) > kToleratedClockOffset) {
    return {"clock", kWarning,
            fmt::format("the node's clock differs from this machine's by {}", format_duration(offset)),
            "Synchronize both clocks."};
  }
  timex kernel_clock{};
  if (ntp_adjtime(&kernel_clock) == TIME_ERROR) {
    return {"clock", kWarning, "nothing synchronizes this machine's clock",
            "Run a time service, such as chrony. A wrong clock misjudges passes and deadlines."};
  }
  return {"clock", kOk, "synchronized"};
}

Finding check_data_directory(const NodeConfig& node, const NodeReplies* replies) {
  if (replies != nullptr && access(node.data_directory.c_str(), F_OK) != 0) {
    return {"mount", kSkipped,
            fmt::format("{} is not accessible on this machine", node.data_directory.string()),
            "Run the check on the node's machine, as the node's user."};
  }
  Finding finding = check_directory("mount", node.data_directory, replies != nullptr);
  if (finding.result != kOk || replies == nullptr || !node.storage_bytes) return finding;
  const std::uint64_t capacity_bytes = replies->status.at("storage").at("capacity_bytes");
  if (capacity_bytes >= *node.storage_bytes) return finding;
  return {"mount", kWarning,
          fmt::format("the disk of {} offers {}, but storage_bytes is {}", node.data_directory.string(),
                      format_bytes(capacity_bytes), format_bytes(*node.storage_bytes)),
          "Check that the right disk is mounted, free space on it, or lower storage_bytes."};
}

Finding check_socket_buffers(const NodeConfig& node, const ContactPlan& plan) {
  BitRate highest_rate = node.backhaul.value_or(BitRate{});
  for (const Contact& row : plan.get_contacts()) {
    if (node.role == Role::kArchive || row.node == node.id || row.station == node.id)
      highest_rate = std::max({highest_rate, row.downlink, row.uplink});
  }
  for (const char* name : {"rmem_max", "wmem_max"}) {
    std::uint64_t limit_bytes = 0;
    if (!(std::ifstream(Path("/proc/sys/net/core") / name) >> limit_bytes))
      return {"socket buffers", kSkipped, fmt::format("net.core.{} is not readable here", name)};
    if (limit_bytes >= kSocketBufferBytes || highest_rate <= kDefaultBufferRate) continue;
    return {"socket buffers", kWarning,
            fmt::format("net.core.{}={} is too small for {:.0f} Mbit/s, unless the node has CAP_NET_ADMIN",
                        name, limit_bytes, highest_rate.to_mbps()),
            fmt::format("Run as root: sysctl -w net.core.rmem_max={0} net.core.wmem_max={0}",
                        kSocketBufferBytes)};
  }
  return {"socket buffers", kOk,
          fmt::format("the kernel's limits suffice for {:.0f} Mbit/s", highest_rate.to_mbps())};
}

// A running gateway has its own credentials, and probes the store itself.
Finding check_object_store(const ClusterConfig& cluster, const NodeConfig& node, const NodeReplies* replies) {
  const std::string& store = cluster.archive.store;
  if (replies != nullptr) {
    for (const Json& group : replies->status.value("problems", Json::array())) {
      const std::string kind = group["kind"];
      const auto is_own = [&](const Json& problem) { return problem["node"] == node.name; };
      if ((kind.starts_with("store_") || kind == "publication_blocked") &&
          std::any_of(group["examples"].begin(), group["examples"].end(), is_own))
        return {"store", kFailed, fmt::format("{} has the problem {}, which is listed below", store, kind)};
    }
  }
  const bool is_s3 = store.starts_with("s3://");
  if (replies == nullptr && (is_s3 || access(store.c_str(), R_OK | X_OK) == 0)) {
    PosixFileSystem file_system;
    SystemRandom random;
    const ArchiveIds ids =
        read_archive_ids(*open_archive(cluster.archive, node.name, file_system, random)->get_object_store());
    if (ids.empty() || (cluster.archive.id && std::ranges::count(ids, *cluster.archive.id) == 0)) {
      return {"store", kFailed,
              ids.empty() ? store + " is empty or not formatted"
                          : fmt::format("{} is foreign: it holds archive {:016x}", store, ids.front()),
              "Mount or configure the fleet's store. For a new archive, run: obt archive format"};
    }
  }
  if (is_s3) return {"store", kOk, store + " answers"};
  if (access(store.c_str(), F_OK) == 0) return check_directory("store", store, replies != nullptr);
  if (replies != nullptr) return {"store", kOk, fmt::format("the node reports no problem with {}", store)};
  return {"store", kFailed, store + " does not exist",
          "Mount it. For a new archive, run: obt archive format"};
}

}  // namespace obt
