#include "archive/publication/archive.h"

#include "archive/object_store/directory/directory_store.h"
#include "archive/object_store/s3/s3_store.h"
#include "archive/shards/legacy_shards.h"
#include "archive/shards/shard_store.h"

namespace obt {
namespace {

class ObjectStoreArchive final : public Archive {
 public:
  explicit ObjectStoreArchive(std::unique_ptr<ObjectStore> store)
      : store_(std::make_shared<GuardedStore>(std::move(store))) {}

  Content put_shard(const ShardUpload& upload) override { return obt::put_shard(*store_, upload); }

  std::optional<Content> find_shard(const std::string& object) override {
    return obt::find_shard(*store_, object);
  }

  Fragment read_shard_fragment(const Content& content, const PayloadDescriptor& descriptor, Range range,
                               const std::string& object) override {
    return obt::read_shard_fragment(*store_, content, descriptor, range, object);
  }

  bool are_gateways_upgraded(const GatewayNames& gateways) override {
    std::unique_lock lock(mutex_);
    if (upgraded_gateways_ == gateways) return true;
    lock.unlock();
    if (!is_shard_index_complete(*store_, gateways)) return false;
    lock.lock();
    upgraded_gateways_ = gateways;
    return true;
  }

  std::shared_ptr<GuardedStore> get_object_store() override { return store_; }

 private:
  std::shared_ptr<GuardedStore> store_;
  std::mutex mutex_;
  GatewayNames upgraded_gateways_;
};

bool has_outdated_gateways(ObjectStore& store) { return !list_outdated_gateways(store).empty(); }

}  // namespace

GatewayNames list_gateway_names(const ClusterConfig& cluster) {
  GatewayNames names;
  for (const NodeId gateway : cluster.list_nodes(Role::kArchive))
    names.insert(cluster.get_node(gateway).name);
  return names;
}

std::unique_ptr<Archive> open_archive(const ArchiveConfig& config, const std::string& gateway_name,
                                      FileSystem& file_system, RandomSource& random) {
  std::unique_ptr<ObjectStore> store =
      config.store.starts_with("s3://")
          ? create_s3_store(config, gateway_name, random)
          : create_directory_store({.root = config.store,
                                    .owner_name = gateway_name,
                                    .needs_whole_archives = has_outdated_gateways},
                                   file_system, random);
  return std::make_unique<ObjectStoreArchive>(std::move(store));
}

}  // namespace obt
