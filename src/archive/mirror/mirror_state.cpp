#include "archive/mirror/mirror_state.h"

#include <charconv>

#include "archive/object_store/identity_record.h"
#include "archive/object_store/record_format.h"
#include "base/platform/directory_access.h"

namespace obt {
namespace {

constexpr const char* kMirrorStatesKey = "mirror/states";

std::string format_state_key(std::uint64_t version) {
  return fmt::format("{}/{}", kMirrorStatesKey, version);
}

std::string format_acknowledgments_key(std::uint64_t attachment_id) {
  return fmt::format("mirror/gateways/{:016x}", attachment_id);
}

std::uint64_t read_last_version(ObjectStore& store) {
  std::uint64_t last_version = 0;
  for (const std::string& name : store.list_children(kMirrorStatesKey)) {
    std::uint64_t version = 0;
    std::from_chars(name.data(), name.data() + name.size(), version);
    if (std::to_string(version) == name) last_version = std::max(last_version, version);
  }
  return last_version;
}

std::optional<MirrorState> find_state(ObjectStore& store, std::uint64_t version) {
  std::optional<MirrorState> state =
      load_intact_record<MirrorState>(store, format_state_key(version), MirrorState{MirrorRole::kDamaged});
  if (state) state->version = version;
  return state;
}

MirrorState load_state(ObjectStore& store, std::uint64_t version) {
  return find_state(store, version).value_or(MirrorState{.role = MirrorRole::kDamaged, .version = version});
}

}  // namespace

MirrorState MirrorStateLog::read_state(ObjectStore& store) {
  const MirrorState known_state = get_state();
  bool is_unchanged = false;  // Another store may have replaced this one.
  bool has_successor = false;
  if (known_state.version > 0) {
    store.run_jobs(std::to_array<BlockingJob>(
        {[&] { is_unchanged = find_state(store, known_state.version) == known_state; },
         [&] { has_successor = find_state(store, known_state.version + 1).has_value(); }}));
  }
  MirrorState state = known_state;
  if (!is_unchanged || has_successor) {
    const std::uint64_t version = read_last_version(store);
    if (version > 0) store.sync_records(kMirrorStatesKey);
    state = version == 0 ? MirrorState() : load_state(store, version);
  }
  const std::scoped_lock lock(mutex_);
  if (state.version < known_state.version && !state.is_following() && !is_earlier_state_allowed_) {
    if (!restored_version_) restored_version_ = state.version;
    if (state.version <= *restored_version_ || known_state.is_mirror()) {
      throw Error(ErrorCode::kUnavailable, "{} has vanished",
                  store.format_location(format_state_key(known_state.version)));
    }
  }
  restored_version_.reset();
  is_earlier_state_allowed_ = false;
  if (state.version > state_.version || state_ == known_state) state_ = std::move(state);
  return state_;
}

void MirrorStateLog::allow_earlier_state() {
  const std::scoped_lock lock(mutex_);
  is_earlier_state_allowed_ = true;
}

void MirrorStateLog::check_attachment(ObjectStore& primary) {
  const MirrorState state = get_state();
  if (!state.forbids_unmirrored_confirmation() && find_state(primary, state.version + 1)) read_state(primary);
}

MirrorState MirrorStateLog::get_state() const {
  const std::scoped_lock lock(mutex_);
  return state_;
}

MirrorState MirrorStateLog::append_state(ObjectStore& store, const MirrorState& next_state) {
  store.create_record(format_state_key(next_state.version + 1), encode_record(next_state));
  return read_state(store);
}

MirrorState MirrorStateLog::change_role(ObjectStore& store, MirrorState state, MirrorRole role) {
  state.role = role;
  state.is_copied = false;
  return append_state(store, state);
}

std::uint64_t read_store_inode(const ArchiveConfig& config, FileSystem& file_system) {
  return config.store.starts_with("s3://")
             ? 0
             : read_inode_number(file_system, Path(config.store) / kIdCopiesKey);
}

bool was_promoted(ObjectStore& mirror, std::uint64_t attachment_id) {
  for (std::uint64_t version = read_last_version(mirror); version > 0; --version) {
    const MirrorState state = load_state(mirror, version);
    if (state.role == MirrorRole::kFenced && state.attachment_id == attachment_id) return true;
  }
  return false;
}

void require_primary_role(GuardedStore& store, MirrorStateLog& states) {
  MirrorState state;
  try {
    state = states.read_state(store.get_unguarded_store());
  } catch (const Error& error) {
    // After a restore under a running gateway, the state that it knows stays in force.
    state = states.get_state();
    if (state.version == 0 || error.get_code() != ErrorCode::kUnavailable) throw;
  }
  std::string cause;
  if (state.role == MirrorRole::kSuperseded) {
    cause =
        fmt::format("its mirror {} was promoted: start this node with a cluster file that names that store",
                    state.peer_store);
  } else if (state.is_mirror()) {
    cause = fmt::format("it is a mirror of {}: run `obt archive promote` first", state.peer_store);
  } else {
    return;
  }
  store.refuse_access(StoreAccess::kAny, cause);
  throw Error(ErrorCode::kUnavailable, "{}", cause);
}

void acknowledge_mirror(ObjectStore& primary, std::uint64_t attachment_id, const std::string& gateway_name) {
  primary.create_record(fmt::format("{}/{}", format_acknowledgments_key(attachment_id), gateway_name),
                        wrap_record({}));
}

std::vector<std::string> list_acknowledging_gateways(ObjectStore& primary, std::uint64_t attachment_id) {
  return primary.list_children(format_acknowledgments_key(attachment_id));
}

}  // namespace obt
