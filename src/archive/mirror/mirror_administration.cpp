#include "archive/mirror/mirror_administration.h"

#include "archive/backup/archive_copy.h"
#include "archive/mirror/mirror_state.h"
#include "archive/object_store/store_check.h"
#include "archive/publication/archive.h"
#include "archive/recovery/archive_identity.h"
#include "archive/shards/shard_deletion.h"

namespace obt {
namespace {

using enum MirrorRole;

constexpr const char* kAdministratorName = "administrator";

void require_archive_id(ObjectStore& store, const ArchiveConfig& config) {
  if (!config.id) throw Error(ErrorCode::kInvalidArgument, "[archive] in the cluster file has no `id`");
  if (std::ranges::count(read_archive_ids(store), *config.id) > 0) return;
  throw Error(ErrorCode::kInvalidArgument, "store {} does not hold archive {:016x}", config.store,
              *config.id);
}

MirrorState read_primary_state(GuardedStore& primary, MirrorStateLog& states, const ArchiveConfig& config) {
  require_archive_id(primary, config);
  try {
    require_primary_role(primary, states);
  } catch (const Error& error) {
    throw Error(error.get_code(), "store {} is no primary: {}", config.store, error.what());
  }
  return states.get_state();
}

// expected_state is what the caller has tried to append.
void require_own_change(const MirrorState& state, const MirrorState& expected_state,
                        const std::string& store) {
  if (state.role == expected_state.role && state.attachment_id == expected_state.attachment_id) return;
  throw Error(ErrorCode::kUnavailable, "another command has changed the role of {} meanwhile", store);
}

bool has_no_content(ObjectStore& store) {
  return std::ranges::all_of(std::array{kPublicationLogsKey, kPullLogsKey, "objects", kShardVersionsKey},
                             [&](const char* key) { return store.list_children(key).empty(); });
}

}  // namespace

bool attach_mirror(const ArchiveConfig& config, bool is_new_archive, FileSystem& file_system,
                   RandomSource& random) {
  GuardedStore primary(open_object_store(config, kAdministratorName, file_system, random));
  GuardedStore mirror(open_object_store(config.describe_mirror(), kAdministratorName, file_system, random));
  MirrorStateLog primary_states;
  MirrorStateLog mirror_states;
  const MirrorState primary_state = read_primary_state(primary, primary_states, config);
  const MirrorState mirror_state = mirror_states.read_state(mirror);
  if (mirror_state.is_following() && primary_state.is_attached() &&
      mirror_state.attachment_id == primary_state.attachment_id)
    return false;
  if (mirror_state.version > 0 && !mirror_state.is_following() && mirror_state.role != kDetached) {
    throw Error(ErrorCode::kAlreadyExists, "{} is or was a primary: a mirror needs an empty store",
                config.mirror->store);
  }
  const StoreCopyOptions options{.is_mirror = true, .uses_threads = false};
  check_copy_destination(primary, mirror);
  // The attachment would keep a newer store, such as the mirror of a restored primary, from being promoted.
  check_copy_history(primary, mirror, options);
  check_store(mirror, mirror.create_staging_name());
  claim_copy_destination(primary, mirror);
  // Confirmations need not wait for the first copy of an empty archive.
  const bool is_empty = has_no_content(primary);
  if (is_empty) {
    const ArchiveCopyResult result = copy_archive(
        primary, mirror, [](ObjectStore&) {}, CopyMode::kIncremental, options);
    if (!result.errors.empty()) throw Error(ErrorCode::kIo, "{}", result.errors.front());
  }
  const auto attachment_id = random.draw_value<std::uint64_t>();
  const MirrorState next_mirror_state{is_empty && is_new_archive ? kComplete : kIncomplete, attachment_id,
                                      config.store, mirror_state.version};
  require_own_change(mirror_states.append_state(mirror, next_mirror_state), next_mirror_state,
                     config.mirror->store);
  const MirrorState next_primary_state{is_empty ? kMirrored : kFilling, attachment_id, config.mirror->store,
                                       primary_state.version};
  require_own_change(primary_states.append_state(primary, next_primary_state), next_primary_state,
                     config.store);
  return true;
}

// The mirror's record is first, because it decides between this and a concurrent promotion.
std::string detach_mirror(const ArchiveConfig& config, FileSystem& file_system, RandomSource& random) {
  GuardedStore primary(open_object_store(config, kAdministratorName, file_system, random));
  MirrorStateLog primary_states;
  MirrorState primary_state = read_primary_state(primary, primary_states, config);
  if (primary_state.version == 0 || primary_state.role == kPromoted)
    throw Error(ErrorCode::kInvalidArgument, "store {} has no mirror", config.store);
  std::string cause = "the cluster file has no [archive.mirror]";
  bool is_promoted = false;
  if (config.mirror) {
    try {
      const auto mirror =
          open_object_store(config.describe_mirror(), kAdministratorName, file_system, random);
      MirrorStateLog mirror_states;
      MirrorState state = mirror_states.read_state(*mirror);
      while (state.is_following() &&
             (state.attachment_id == primary_state.attachment_id || primary_state.role == kDamaged))
        state = mirror_states.change_role(*mirror, state, kDetached);
      is_promoted = was_promoted(*mirror, primary_state.attachment_id);
      cause = state.role == kDetached ? "" : fmt::format("{} is not that mirror", config.mirror->store);
    } catch (const Error& error) {
      cause = error.what();
    }
  }
  if (is_promoted) {
    throw Error(ErrorCode::kAlreadyExists, "the mirror {} was promoted, so it is the archive now",
                config.mirror->store);
  }
  while (primary_state.is_attached())
    primary_state = primary_states.change_role(primary, primary_state, kUnmirrored);
  return cause;
}

// A gateway reads the mirror's state after its writes, and before it confirms them. So the logs that the
// epoch surveys after the fence have everything that any gateway has confirmed, or will.
void promote_mirror(const ClusterConfig& cluster, FileSystem& file_system, RandomSource& random) {
  const ArchiveConfig& config = cluster.archive;
  GuardedStore store(open_object_store(config, kAdministratorName, file_system, random));
  MirrorStateLog states;
  MirrorState state = states.read_state(store);
  if (state.role != kIncomplete) require_archive_id(store, config);
  if (state.role == kComplete) state = states.change_role(store, state, kFenced);
  if (state.role == kPromoted) return;
  if (state.role != kFenced) {
    const std::string_view remedy =
        ", so it may lack confirmed files. If it is the best copy, restore it with `obt archive copy --from`";
    throw Error(ErrorCode::kInvalidArgument, "store {} {}", config.store,
                state.role == kIncomplete ? fmt::format("has not finished its first copy{}", remedy)
                : state.role == kDetached ? fmt::format("was detached{}", remedy)
                : state.role == kDamaged  ? fmt::format("has a damaged record below mirror/states{}", remedy)
                                          : "is no mirror: set `store` in [archive] to the mirror's");
  }
  std::set<std::string> closed_logs;
  for (const NodeId node : cluster.list_nodes(Role::kOrbital))
    closed_logs.insert(format_log_key(Direction::kPush, cluster.get_node(node).name));
  begin_epoch(store, std::move(closed_logs), {}, /*is_promotion=*/true);
  // The mirror may have replaced and deleted shards, and not yet their retirement records.
  if (!store.list_children(kShardVersionsKey).empty()) request_collection(store, {});
  states.change_role(store, state, kPromoted);
}

}  // namespace obt
