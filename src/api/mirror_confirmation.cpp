// The members of ApiCall that hold back a reply until the store's mirror has the change.
#include "api/handlers.h"
#include "roles/gateway/mirror/mirror_driver.h"

namespace obt {
namespace {

std::shared_ptr<StoreMirror> find_required_mirror(NodeRuntime& node) {
  std::shared_ptr<StoreMirror> mirror;
  node.run_on_engine([&](Engine& engine) {
    if (const MirrorDriver* driver = engine.find_store_mirror()) mirror = driver->get_required_mirror();
  });
  return mirror;
}

}  // namespace

void ApiCall::check_mirror() const { find_required_mirror(node); }

bool ApiCall::has_mirrored_file(const TransferStatus& push) const {
  const MirrorDriver* driver = nullptr;
  node.run_on_engine([&](Engine& engine) { driver = engine.find_store_mirror(); });
  return driver != nullptr && driver->has_mirrored_file(push);
}

void ApiCall::confirm_mirrored_deletions() const {
  const auto error = node.call_engine<std::optional<Error>>([](Engine& engine, const auto& callback) {
    MirrorDriver* driver = engine.find_store_mirror();
    driver ? driver->confirm_log(kDeletionLogKey, callback) : callback(std::nullopt);
  });
  if (error) throw Error(*error);
}

void ApiCall::confirm_mirrored_shards(const std::vector<std::string>& objects) const {
  try {
    if (const std::shared_ptr<StoreMirror> mirror = find_required_mirror(node))
      mirror->confirm_shard_names(objects);
  } catch (const Error& error) {
    throw explain_unconfirmed_change(error);
  }
}

}  // namespace obt
