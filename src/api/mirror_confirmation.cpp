// The members of ApiCall that hold back a reply until the store's mirror has the change, or that keep a
// command from giving up what the mirror has.
#include "api/handlers.h"
#include "archive/mirror/mirror_administration.h"
#include "archive/status/status_text.h"
#include "base/platform/system_random.h"
#include "roles/gateway/mirror/mirror_driver.h"

namespace obt {
namespace {

void run_confirmation_check(NodeRuntime& node) {
  if (node.get_self().role == Role::kArchive)
    node.get_archive().get_object_store()->find_log_registry()->run_confirmation_check();
}

std::shared_ptr<StoreMirror> find_required_mirror(NodeRuntime& node) {
  std::shared_ptr<StoreMirror> mirror;
  node.run_on_engine([&](Engine& engine) {
    if (const MirrorDriver* driver = engine.find_store_mirror()) mirror = driver->get_required_mirror();
  });
  return mirror;
}

// Call it after the change. The store's role is read first, in case a mirror was just attached.
std::shared_ptr<StoreMirror> find_confirming_mirror(NodeRuntime& node) {
  run_confirmation_check(node);
  return find_required_mirror(node);
}

KnownStore get_known_store(NodeRuntime& node) {
  KnownStore store;
  node.run_on_engine([&](Engine& engine) { store = engine.describe_known_store(); });
  return store;
}

}  // namespace

// The change could hide that the mirror is ahead.
void ApiCall::check_mirror() const {
  const std::shared_ptr<StoreMirror> mirror = find_required_mirror(node);
  try {
    if (mirror) mirror->check_history();
  } catch (const Error& error) {
    throw Error(ErrorCode::kUnavailable, "the mirror {} is unavailable: {}",
                mirror->get_config().mirror->store, error.what());
  }
}

void ApiCall::require_no_better_mirror() const {
  if (node.get_self().role != Role::kArchive) return;
  SystemRandom random;
  obt::require_no_better_mirror(
      node.read_cluster([](const ClusterConfig& cluster) { return cluster.archive; }),
      get_known_store(node).failed_receipts, node.get_file_system(), random);
}

void ApiCall::require_no_mirrored_copy(std::span<const TransferStatus> lost_files) const {
  const std::shared_ptr<StoreMirror> mirror = find_required_mirror(node);
  for (const TransferStatus& file : lost_files) {
    if (!mirror || !mirror->has_file(file)) continue;
    throw Error(
        ErrorCode::kAlreadyExists,
        "the mirror still has push {0}: copy {1}/{2} to {3}, or promote the mirror. `obt rm {0}` discards it",
        to_string(file.id), mirror->get_config().mirror->store, format_file_key(file), file.path);
  }
}

void ApiCall::confirm_mirrored_deletions() const {
  run_confirmation_check(node);
  const auto error = node.call_engine<std::optional<Error>>([](Engine& engine, const auto& callback) {
    MirrorDriver* driver = engine.find_store_mirror();
    driver ? driver->confirm_log(kDeletionLogKey, callback) : callback(std::nullopt);
  });
  if (error) throw Error(*error);
}

void ApiCall::confirm_mirrored_shards(const std::vector<std::string>& objects) const {
  try {
    if (const std::shared_ptr<StoreMirror> mirror = find_confirming_mirror(node))
      mirror->confirm_shard_names(objects);
  } catch (const Error& error) {
    throw explain_unconfirmed_change(error);
  }
}

void ApiCall::confirm_mirrored_shard_deletions(const std::string& prefix) const {
  try {
    if (const std::shared_ptr<StoreMirror> mirror = find_confirming_mirror(node))
      mirror->confirm_shard_prefix(prefix);
  } catch (const Error& error) {
    throw explain_unconfirmed_change(error);
  }
}

HttpResponse show_known_store(const ApiCall& call) {
  const KnownStore store = get_known_store(call.node);
  return make_json_response(
      {{"attachment_id", store.attachment_id ? Json(fmt::format("{:016x}", *store.attachment_id)) : Json()},
       {"epoch", store.move_log_end.epoch},
       {"move_count", store.move_log_end.next_index}});
}

}  // namespace obt
