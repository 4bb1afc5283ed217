#include "archive/mirror/mirror_administration.h"

#include "archive/backup/archive_copy.h"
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

MirrorState create_state(MirrorRole role, std::uint64_t attachment_id, const ArchiveConfig& peer,
                         const MirrorState& previous_state) {
  return {role,
          attachment_id,
          peer.store,
          peer.endpoint,
          peer.profile,
          /*is_copied=*/false,
          previous_state.version};
}

// Whether mirror_state names a primary that is still attached, and is not `store`, which has `config`.
bool follows_other_primary(const MirrorState& mirror_state, const ArchiveConfig& config, ObjectStore& store,
                           FileSystem& file_system, RandomSource& random) {
  if (!mirror_state.is_following() || mirror_state.has_peer(config)) return false;
  std::shared_ptr<ObjectStore> primary;
  try {
    primary = open_object_store(mirror_state.describe_peer(), kAdministratorName, file_system, random);
    const MirrorState state = MirrorStateLog().read_state(*primary);
    if (!state.is_attached() || (state.attachment_id != mirror_state.attachment_id && state.role != kDamaged))
      return false;
  } catch (const Error&) {
    return false;  // That primary is lost.
  }
  return !is_same_store(*primary, store);
}

// Whether the primary's record has the location of a mirror that the cluster file does not name.
bool names_other_mirror(const MirrorState& primary_state, const ArchiveConfig& config) {
  return !primary_state.peer_store.empty() &&
         !(config.mirror && primary_state.has_peer(config.describe_mirror()));
}

enum class MirrorLocation { kClusterFile, kPrimaryRecord };

// Returns why the mirror has no record of the detachment, or "". That record decides between the detachment
// and a concurrent promotion, so it precedes the primary's. `primary` may be a backup or a snapshot, whose
// source keeps its mirror.
std::string record_detachment(MirrorLocation location, const ArchiveConfig& config, ObjectStore& primary,
                              const MirrorState& primary_state, FileSystem& file_system,
                              RandomSource& random) {
  const bool is_configured = location == MirrorLocation::kClusterFile;
  const ArchiveConfig mirror_config =
      is_configured ? config.describe_mirror() : primary_state.describe_peer();
  std::string copy_cause =
      fmt::format("{} is a copy of the primary of {}. Ignore this if the fleet still uses that primary",
                  config.store, mirror_config.store);
  if (!is_configured && primary_state.is_copied) return copy_cause;
  try {
    const auto mirror = open_object_store(mirror_config, kAdministratorName, file_system, random);
    MirrorStateLog mirror_states;
    MirrorState state = mirror_states.read_state(*mirror);
    if (is_configured ? follows_other_primary(state, config, primary, file_system, random)
                      : state.is_following() && !state.has_peer(config))
      return copy_cause;
    const auto is_that_mirror = [&] {
      return state.attachment_id == primary_state.attachment_id || primary_state.role == kDamaged;
    };
    while (state.is_following() && is_that_mirror())
      state = mirror_states.change_role(*mirror, state, kDetached);
    if (!was_promoted(*mirror, primary_state.attachment_id)) {
      return state.role == kDetached && is_that_mirror()
                 ? ""
                 : fmt::format("{} is not that mirror, or is not mounted", mirror_config.store);
    }
  } catch (const Error& error) {
    return error.what();
  }
  throw Error(ErrorCode::kAlreadyExists, "the mirror {} was promoted, so it is the archive now",
              mirror_config.store);
}

}  // namespace

std::string attach_mirror(const ArchiveConfig& config, bool is_new_archive, FileSystem& file_system,
                          RandomSource& random) {
  GuardedStore primary(open_object_store(config, kAdministratorName, file_system, random));
  GuardedStore mirror(open_object_store(config.describe_mirror(), kAdministratorName, file_system, random));
  MirrorStateLog primary_states;
  MirrorStateLog mirror_states;
  const MirrorState primary_state = read_primary_state(primary, primary_states, config);
  const MirrorState mirror_state = mirror_states.read_state(mirror);
  const StoreCopyOptions options{.is_mirror = true, .uses_threads = false};
  if (follows_other_primary(mirror_state, config, primary, file_system, random)) {
    throw Error(ErrorCode::kAlreadyExists,
                "{0} is the mirror of {1}. If {2} replaces that store, first run `obt archive detach` with a "
                "cluster file whose `store` is {1}",
                config.mirror->store, mirror_state.peer_store, config.store);
  }
  if (mirror_state.is_following() && mirror_state.peer_store == config.store && primary_state.is_attached() &&
      !primary_state.is_copied && mirror_state.attachment_id == primary_state.attachment_id)
    return "";
  if (mirror_state.version > 0 && !mirror_state.is_following() && mirror_state.role != kDetached &&
      !mirror_state.is_copied) {
    throw Error(ErrorCode::kAlreadyExists, "{} is or was a primary: a mirror needs an empty store",
                config.mirror->store);
  }
  check_copy_destination(primary, mirror);
  // The attachment would keep a newer store, such as the mirror of a restored primary, from being promoted.
  check_copy_history(primary, mirror, options);
  check_store(mirror, mirror.create_staging_name());
  reserve_copy_destination(primary, mirror);
  // Confirmations need not wait for the first copy of an empty archive.
  const bool is_empty = has_no_content(primary);
  if (is_empty) {
    const ArchiveCopyResult result = copy_archive(
        primary, mirror, [](ObjectStore&) {}, CopyMode::kIncremental, options);
    if (!result.errors.empty()) throw Error(ErrorCode::kIo, "{}", result.errors.front());
  }
  std::string cause;
  if (primary_state.is_attached() && names_other_mirror(primary_state, config))
    cause = record_detachment(MirrorLocation::kPrimaryRecord, config, primary, primary_state, file_system,
                              random);
  const auto attachment_id = random.draw_value<std::uint64_t>();
  const MirrorState next_mirror_state =
      create_state(is_empty && is_new_archive ? kComplete : kIncomplete, attachment_id, config, mirror_state);
  require_own_change(mirror_states.append_state(mirror, next_mirror_state), next_mirror_state,
                     config.mirror->store);
  const MirrorState next_primary_state =
      create_state(is_empty ? kMirrored : kFilling, attachment_id, config.describe_mirror(), primary_state);
  require_own_change(primary_states.append_state(primary, next_primary_state), next_primary_state,
                     config.store);
  return cause;
}

std::string detach_mirror(const ArchiveConfig& config, FileSystem& file_system, RandomSource& random) {
  GuardedStore primary(open_object_store(config, kAdministratorName, file_system, random));
  MirrorStateLog primary_states;
  MirrorState primary_state = read_primary_state(primary, primary_states, config);
  if (primary_state.version == 0 || primary_state.role == kPromoted)
    throw Error(ErrorCode::kInvalidArgument, "store {} has no mirror", config.store);
  std::string cause = config.mirror ? record_detachment(MirrorLocation::kClusterFile, config, primary,
                                                        primary_state, file_system, random)
                                    : "the cluster file has no [archive.mirror]";
  if (!cause.empty() && names_other_mirror(primary_state, config))
    cause = record_detachment(MirrorLocation::kPrimaryRecord, config, primary, primary_state, file_system,
                              random);
  // The next record is not marked as copied, so a later command must find no mirror in it.
  if (primary_state.is_copied) primary_state.peer_store.clear();
  while (primary_state.is_attached())
    primary_state = primary_states.change_role(primary, primary_state, kUnmirrored);
  return cause;
}

// A role that a command or a gateway has given the destination stays.
void copy_mirror_role(const ArchiveConfig& source_config, ObjectStore& source, ObjectStore& destination) {
  const MirrorState source_state = MirrorStateLog().read_state(source);
  if (source_state.version == 0 || source_state.role == kDamaged) return;
  MirrorStateLog states;
  const MirrorState state = states.read_state(destination);
  const MirrorRole role = source_state.is_attached() || source_state.is_following() ? kMirrored : kUnmirrored;
  if ((state.version > 0 && !state.is_copied) ||
      (state.role == role && (role == kUnmirrored || state.attachment_id == source_state.attachment_id)))
    return;
  MirrorState next_state =
      role == kUnmirrored
          ? state
          : create_state(role, source_state.attachment_id,
                         source_state.is_following() ? source_config : source_state.describe_peer(), state);
  next_state.role = role;
  next_state.is_copied = true;
  states.append_state(destination, next_state);
}

std::optional<MirrorState> read_promotable_state(const ArchiveConfig& config, FileSystem& file_system,
                                                 RandomSource& random) {
  const MirrorState state =
      MirrorStateLog().read_state(*open_object_store(config, kAdministratorName, file_system, random));
  return state.role == kComplete ? std::optional(state) : std::nullopt;
}

// The mirror itself may be mounted at the primary's path.
bool is_mirror_outdated(const MirrorState& mirror_state, std::uint64_t archive_id, FileSystem& file_system,
                        RandomSource& random) {
  const auto primary =
      open_object_store(mirror_state.describe_peer(), kAdministratorName, file_system, random);
  const MirrorState state = MirrorStateLog().read_state(*primary);
  const bool is_unrelated = state.attachment_id != mirror_state.attachment_id && state.role != kDamaged;
  return (is_unrelated || state.role == kUnmirrored || state.role == kFilling) &&
         std::ranges::count(read_archive_ids(*primary), archive_id) > 0;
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
