#include "archive/mirror/mirror_administration.h"

#include "archive/backup/archive_copy.h"
#include "archive/mirror/mirror_history.h"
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

// What has become of the primary that a mirror follows.
enum class FollowedPrimary {
  kOwnStore,
  kOtherStore,  // It is readable, and still attached.
  kUnknown,     // It is lost, or unreachable from here. The own store may be a copy at the same path.
  kNone,
};

FollowedPrimary find_followed_primary(const MirrorState& mirror_state, const ArchiveConfig& config,
                                      ObjectStore& store, FileSystem& file_system, RandomSource& random) {
  using enum FollowedPrimary;
  if (!mirror_state.is_following()) return kNone;
  if (mirror_state.has_peer(config))
    return mirror_state.has_primary_inode(read_store_inode(config, file_system)) ? kOwnStore : kUnknown;
  try {
    const auto primary =
        open_object_store(mirror_state.describe_peer(), kAdministratorName, file_system, random);
    if (std::ranges::count(read_archive_ids(*primary), config.id) == 0) return kUnknown;
    const MirrorState state = MirrorStateLog().read_state(*primary);
    if (!state.is_attached() || (state.attachment_id != mirror_state.attachment_id && state.role != kDamaged))
      return kNone;
    return is_same_store(*primary, store) ? kOwnStore : kOtherStore;
  } catch (const Error&) {
    return kUnknown;
  }
}

Error make_better_mirror_error(const ArchiveConfig& config, const ObjectStore& mirror,
                               const std::string& key) {
  return {ErrorCode::kAlreadyExists,
          "the mirror has {}, which {} lacks, so it may have the only copy of confirmed files. To keep them, "
          "make "
          "the mirror the `store` of [archive], and run `obt archive promote`. To give them up, run `obt "
          "archive detach "
          "--force`. In a restore drill, omit [archive.mirror] instead",
          mirror.format_location(key), config.store};
}

// Whether the primary's record has the location of a mirror that the cluster file does not name.
bool names_other_mirror(const MirrorState& primary_state, const ArchiveConfig& config) {
  return !primary_state.peer_store.empty() && primary_state.role != kPromoted &&
         !(config.mirror && primary_state.has_peer(config.describe_mirror()));
}

enum class MirrorLocation { kClusterFile, kPrimaryRecord };

// Returns why the mirror has no record of the detachment, or "". That record decides between the detachment
// and a concurrent promotion, so it precedes the primary's. `primary` may be a backup or a snapshot, whose
// source keeps its mirror.
std::string record_detachment(MirrorLocation location, const ArchiveConfig& config, ObjectStore& primary,
                              const MirrorState& primary_state, RoleChange change, FileSystem& file_system,
                              RandomSource& random) {
  const bool is_configured = location == MirrorLocation::kClusterFile;
  const ArchiveConfig mirror_config =
      is_configured ? config.describe_mirror() : primary_state.describe_peer();
  std::string copy_cause =
      fmt::format("{} is a copy of the primary of {}. Ignore this if the fleet still uses that primary",
                  config.store, mirror_config.store);
  if (!is_configured && primary_state.is_copied) return copy_cause;
  Error refusal(ErrorCode::kAlreadyExists, "the mirror {} was promoted, so it is the archive now",
                mirror_config.store);
  try {
    const auto mirror = open_object_store(mirror_config, kAdministratorName, file_system, random);
    MirrorStateLog mirror_states;
    MirrorState state = mirror_states.read_state(*mirror);
    if (!is_configured && state.is_following() && !state.has_peer(config)) return copy_cause;
    const FollowedPrimary followed = find_followed_primary(state, config, primary, file_system, random);
    if (followed == FollowedPrimary::kOtherStore) return copy_cause;
    const bool is_forced = change == RoleChange::kForced;
    // A primary that was restored from before the attachment has another attachment_id.
    const bool is_that_mirror = state.attachment_id == primary_state.attachment_id ||
                                primary_state.role == kDamaged ||
                                (state.is_following() && state.has_peer(config));
    std::optional<std::string> foreign_key;
    if (state.is_following() && is_that_mirror && !is_forced) {
      foreign_key = find_foreign_record(primary, *mirror, /*uses_threads=*/false);
      if (!foreign_key && followed == FollowedPrimary::kOwnStore)
        foreign_key = find_lost_key(primary, *mirror);
    }
    if (foreign_key) {
      refusal = make_better_mirror_error(config, *mirror, *foreign_key);
    } else {
      if (followed == FollowedPrimary::kUnknown && !(is_configured && is_forced)) return copy_cause;
      const std::uint64_t attachment_id = state.attachment_id;
      while (state.is_following() && is_that_mirror && state.attachment_id == attachment_id)
        state = mirror_states.change_role(*mirror, state, kDetached);
      if (!was_promoted(*mirror, primary_state.attachment_id)) {
        return state.role == kDetached && is_that_mirror
                   ? ""
                   : fmt::format("{} is not that mirror, or is not mounted", mirror_config.store);
      }
    }
  } catch (const Error& error) {
    return error.what();
  }
  throw Error(refusal);
}

}  // namespace

std::string attach_mirror(const ArchiveConfig& config, bool is_new_archive, RoleChange change,
                          FileSystem& file_system, RandomSource& random) {
  GuardedStore primary(open_object_store(config, kAdministratorName, file_system, random));
  GuardedStore mirror(open_object_store(config.describe_mirror(), kAdministratorName, file_system, random));
  MirrorStateLog primary_states;
  MirrorStateLog mirror_states;
  const MirrorState primary_state = read_primary_state(primary, primary_states, config);
  const MirrorState mirror_state = mirror_states.read_state(mirror);
  const StoreCopyOptions options{.is_mirror = true, .uses_threads = false};
  const FollowedPrimary followed = find_followed_primary(mirror_state, config, primary, file_system, random);
  if (followed == FollowedPrimary::kOtherStore) {
    throw Error(ErrorCode::kAlreadyExists,
                "{0} is the mirror of {1}. If {2} replaces that store, first run `obt archive detach` with a "
                "cluster file whose `store` is {1}",
                config.mirror->store, mirror_state.peer_store, config.store);
  }
  if (followed == FollowedPrimary::kOwnStore && mirror_state.peer_store == config.store &&
      primary_state.is_attached() && !primary_state.is_copied &&
      mirror_state.attachment_id == primary_state.attachment_id)
    return "";
  if (mirror_state.version > 0 && !mirror_state.is_following() && mirror_state.role != kDetached &&
      !mirror_state.is_copied) {
    throw Error(ErrorCode::kAlreadyExists, "{} is or was a primary: a mirror needs an empty store",
                config.mirror->store);
  }
  check_copy_destination(primary, mirror);
  // The attachment would keep a newer store, such as the mirror of a restored primary, from being promoted.
  if (const auto key = mirror_state.is_following()
                           ? find_foreign_record(primary, mirror, /*uses_threads=*/false)
                           : std::nullopt) {
    throw Error(ErrorCode::kAlreadyExists,
                "{} is newer than {}, which lacks {}: make it the `store` of [archive] and run `obt archive "
                "promote`, or attach an empty store",
                config.mirror->store, config.store, *key);
  }
  check_copy_history(primary, mirror, options);
  if (followed == FollowedPrimary::kUnknown && change != RoleChange::kForced) {
    throw Error(
        ErrorCode::kAlreadyExists,
        "{} is the mirror of another store at {}, which cannot be read from here. If that store is lost, "
        "and this one replaces it, add --force. In a restore drill, omit [archive.mirror] instead",
        config.mirror->store, mirror_state.peer_store);
  }
  check_store(mirror, mirror.create_staging_name());
  // Without a cursor, the first copy reads whatever an earlier attachment has left, and repairs it.
  if (mirror.read_record(kCopyCursorKey) && !read_archive_ids(mirror).empty())
    mirror.remove_record(kCopyCursorKey);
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
    cause = record_detachment(MirrorLocation::kPrimaryRecord, config, primary, primary_state, change,
                              file_system, random);
  const auto attachment_id = random.draw_value<std::uint64_t>();
  MirrorState next_mirror_state =
      create_state(is_empty && is_new_archive ? kComplete : kIncomplete, attachment_id, config, mirror_state);
  next_mirror_state.primary_inode = read_store_inode(config, file_system);
  require_own_change(mirror_states.append_state(mirror, next_mirror_state), next_mirror_state,
                     config.mirror->store);
  const MirrorState next_primary_state =
      create_state(is_empty ? kMirrored : kFilling, attachment_id, config.describe_mirror(), primary_state);
  require_own_change(primary_states.append_state(primary, next_primary_state), next_primary_state,
                     config.store);
  return cause;
}

std::string detach_mirror(const ArchiveConfig& config, RoleChange change, FileSystem& file_system,
                          RandomSource& random) {
  GuardedStore primary(open_object_store(config, kAdministratorName, file_system, random));
  MirrorStateLog primary_states;
  MirrorState primary_state = read_primary_state(primary, primary_states, config);
  if ((primary_state.version == 0 || primary_state.role == kPromoted) &&
      !(config.mirror && change == RoleChange::kForced))
    throw Error(ErrorCode::kInvalidArgument, "store {} has no mirror", config.store);
  std::string cause = config.mirror ? record_detachment(MirrorLocation::kClusterFile, config, primary,
                                                        primary_state, change, file_system, random)
                                    : "the cluster file has no [archive.mirror]";
  if (!cause.empty() && names_other_mirror(primary_state, config))
    cause = record_detachment(MirrorLocation::kPrimaryRecord, config, primary, primary_state, change,
                              file_system, random);
  // The next record is not marked as copied, so a later command must find no mirror in it.
  if (primary_state.is_copied) primary_state.peer_store.clear();
  while (primary_state.is_attached())
    primary_state = primary_states.change_role(primary, primary_state, kUnmirrored);
  return cause;
}

void require_no_better_mirror(const ArchiveConfig& config, std::span<const Receipt> failed_receipts,
                              FileSystem& file_system, RandomSource& random) {
  const auto primary = open_object_store(config, kAdministratorName, file_system, random);
  const MirrorState primary_state = MirrorStateLog().read_state(*primary);
  const bool has_recorded_mirror =
      primary_state.is_attached() && !primary_state.is_copied && !primary_state.peer_store.empty();
  if (!has_recorded_mirror && !config.mirror) return;
  const ArchiveConfig mirror_config =
      config.mirror ? config.describe_mirror() : primary_state.describe_peer();
  std::shared_ptr<ObjectStore> mirror;
  std::optional<std::string> key;
  try {
    mirror = open_object_store(mirror_config, kAdministratorName, file_system, random);
    const MirrorState state = MirrorStateLog().read_state(*mirror);
    if (state.version == 0) throw Error(ErrorCode::kUnavailable, "it is empty, or is not mounted");
    if (!state.is_following() || (!primary_state.is_attached() && !state.has_peer(config))) return;
    key = find_foreign_record(*primary, *mirror, /*uses_threads=*/false);
    for (const Receipt& receipt : failed_receipts) {
      const RecordLog log(*mirror, receipt.log);
      const std::uint64_t end_index = receipt.position.next_index;
      if (!key && end_index > 0 && log.read_record(end_index - 1)) key = log.format_key(end_index - 1);
    }
  } catch (const Error& error) {
    if (!primary_state.requires_mirror() || primary_state.is_copied) return;
    throw Error(
        ErrorCode::kUnavailable,
        "the mirror {} may have what this store has lost, but is unavailable: {}. Repair it and run `obt "
        "archive promote`, or give it up with `obt archive detach`",
        mirror_config.store, error.what());
  }
  if (key) throw make_better_mirror_error(config, *mirror, *key);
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
std::optional<bool> is_mirror_outdated(const MirrorState& mirror_state, std::uint64_t archive_id,
                                       FileSystem& file_system, RandomSource& random) {
  const auto primary =
      open_object_store(mirror_state.describe_peer(), kAdministratorName, file_system, random);
  const MirrorState state = MirrorStateLog().read_state(*primary);
  if (state.is_mirror() || state.role == kDamaged ||
      std::ranges::count(read_archive_ids(*primary), archive_id) == 0)
    return std::nullopt;
  if (state.attachment_id == mirror_state.attachment_id && state.forbids_unmirrored_confirmation()) {
    // A restored primary may be from before a detachment.
    const bool is_original = !state.is_copied && mirror_state.has_primary_inode(read_store_inode(
                                                     mirror_state.describe_peer(), file_system));
    return is_original ? std::optional(false) : std::nullopt;
  }
  return true;
}

bool is_superseded(const MirrorState& state, FileSystem& file_system, RandomSource& random) {
  if (state.role != kMirrored || state.is_copied) return state.role == kSuperseded;
  try {
    return was_promoted(*open_object_store(state.describe_peer(), kAdministratorName, file_system, random),
                        state.attachment_id);
  } catch (const Error&) {
    return false;
  }
}

// A gateway reads the mirror's state after its writes, and before it confirms them. So the logs that the
// epoch surveys after the fence have everything that any gateway has confirmed, or will.
void promote_mirror(const ClusterConfig& cluster, RoleChange change, FileSystem& file_system,
                    RandomSource& random) {
  const ArchiveConfig& config = cluster.archive;
  GuardedStore store(open_object_store(config, kAdministratorName, file_system, random));
  MirrorStateLog states;
  MirrorState state = states.read_state(store);
  if (state.role != kIncomplete) require_archive_id(store, config);
  if (state.role == kComplete || (state.role == kDamaged && change == RoleChange::kForced))
    state = states.change_role(store, state, kFenced);
  if (state.role == kPromoted) return;
  if (state.role != kFenced) {
    const std::string_view remedy =
        ", so it may lack confirmed files. If it is the best copy, restore it with `obt archive copy --from`";
    throw Error(ErrorCode::kInvalidArgument, "store {} {}", config.store,
                state.role == kIncomplete ? fmt::format("has not finished its first copy{}", remedy)
                : state.role == kDetached ? fmt::format("was detached{}", remedy)
                : state.role == kDamaged
                    ? fmt::format("has a damaged record below mirror/states{}, or add --force", remedy)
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
