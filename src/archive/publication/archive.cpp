#include "archive/publication/archive.h"

#include "archive/object_store/directory/directory_store.h"
#include "archive/object_store/s3/s3_store.h"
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

  std::shared_ptr<GuardedStore> get_object_store() override { return store_; }

 private:
  std::shared_ptr<GuardedStore> store_;
};

}  // namespace

std::unique_ptr<ObjectStore> open_object_store(const ArchiveConfig& config, const std::string& owner_name,
                                               FileSystem& file_system, RandomSource& random) {
  if (config.store.starts_with("s3://")) return create_s3_store(config, owner_name, random);
  return create_directory_store(
      {.root = config.store, .owner_name = owner_name, .replaces_symbolic_links = true}, file_system, random);
}

std::unique_ptr<Archive> open_archive(const ArchiveConfig& config, const std::string& gateway_name,
                                      FileSystem& file_system, RandomSource& random) {
  return std::make_unique<ObjectStoreArchive>(open_object_store(config, gateway_name, file_system, random));
}

}  // namespace obt
