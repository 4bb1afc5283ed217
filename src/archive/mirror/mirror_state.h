// The write-once records that say whether a store has a mirror, or is one. See journal/mirror.md.
#pragma once

#include <mutex>

#include "archive/object_store/guarded_store.h"
#include "base/config/cluster_config.h"

namespace obt {

enum class MirrorRole {
  // Of a primary.
  kUnmirrored,
  kFilling,     // Its mirror is getting a first copy, for which no confirmation waits.
  kMirrored,    // Every confirmation waits for its mirror.
  kSuperseded,  // Its mirror was promoted.
  // Of a mirror.
  kIncomplete,
  kComplete,  // It has everything that the primary has confirmed.
  kDetached,
  kFenced,    // Its promotion has begun.
  kPromoted,  // It is a primary without a mirror.
  kDamaged,   // Of either: the record is unreadable.
  kMaximum = kDamaged,
};

struct MirrorState {
  MirrorRole role = MirrorRole::kUnmirrored;
  std::uint64_t attachment_id = 0;  // Random. A primary and its mirror have the same.
  std::string peer_store;           // The other store, with its settings as in ArchiveConfig.
  std::string peer_endpoint;
  std::string peer_profile;
  bool is_copied = false;           // `obt archive copy` has written the record.
  std::uint64_t version = 0;        // The record's number, or 0 if the store has none.
  std::uint64_t primary_inode = 0;  // In a mirror: read_store_inode() of its primary. 0 if unknown.

  bool operator==(const MirrorState&) const = default;

  ArchiveConfig describe_peer() const {
    return {.store = peer_store, .endpoint = peer_endpoint, .profile = peer_profile};
  }

  bool has_peer(const ArchiveConfig& config) const {
    return peer_store == config.store && peer_endpoint == config.endpoint;
  }

  bool has_primary_inode(std::uint64_t inode) const { return primary_inode == 0 || primary_inode == inode; }

  bool is_attached() const { return role == MirrorRole::kFilling || requires_mirror(); }
  bool requires_mirror() const { return role == MirrorRole::kMirrored || role == MirrorRole::kDamaged; }
  bool forbids_unmirrored_confirmation() const {
    return requires_mirror() || role == MirrorRole::kSuperseded;
  }
  bool is_following() const { return role == MirrorRole::kIncomplete || role == MirrorRole::kComplete; }
  bool is_mirror() const {
    return is_following() || role == MirrorRole::kDetached || role == MirrorRole::kFenced;
  }

  OBT_FIELDS(role, attachment_id, peer_store, peer_endpoint, peer_profile, is_copied, primary_inode)
};

// The record with the highest number decides. Methods are thread-safe. They block and throw Error, except
// for get_state().
class MirrorStateLog {
 public:
  // Two concurrent reads, unless the state has changed. A store that is being destroyed must not seem to
  // return to an earlier state, so this throws kUnavailable if the last record that it has read is gone,
  // until the store gets a new record or is a mirror, or allow_earlier_state() is called.
  MirrorState read_state(ObjectStore& store);
  void allow_earlier_state();  // For the next read. It does not block.
  // Call it between a change of the primary and its confirmation. If get_state() then requires no mirror, the
  // last pass of any mirror's first copy follows that change. It costs one read, and none with a mirror.
  void check_attachment(ObjectStore& primary);
  MirrorState get_state() const;  // The newest that this object has read or written.
  // Creates the record after next_state.version, unless another writer has. Returns the state after that.
  MirrorState append_state(ObjectStore& store, const MirrorState& next_state);
  MirrorState change_role(ObjectStore& store, MirrorState state, MirrorRole role);  // Likewise.

 private:
  mutable std::mutex mutex_;
  MirrorState state_;
  // While the record of state_ is gone: the version of the store's last record when that was noticed.
  std::optional<std::uint64_t> restored_version_;
  bool is_earlier_state_allowed_ = false;
};

// `cause` has kept the mirror from confirming a change that the primary already has.
inline Error explain_unconfirmed_change(const Error& cause) {
  return {ErrorCode::kUnavailable, "only the primary store has recorded the change, because {}",
          cause.what()};
}

// The remaining functions block and throw Error.
// Distinguishes a directory store from a copy at the same path. It is 0 for a bucket, whose name does that.
std::uint64_t read_store_inode(const ArchiveConfig& config, FileSystem& file_system);
bool was_promoted(ObjectStore& mirror, std::uint64_t attachment_id);
// Throws kUnavailable, and refuses all access to `store`, unless gateways may use it as their primary.
void require_primary_role(GuardedStore& store, MirrorStateLog& states);

// A gateway writes its acknowledgment to the primary once its confirmations wait for the mirror.
void acknowledge_mirror(ObjectStore& primary, std::uint64_t attachment_id, const std::string& gateway_name);
std::vector<std::string> list_acknowledging_gateways(ObjectStore& primary, std::uint64_t attachment_id);

}  // namespace obt
