#include "publication/archive.h"

#include "object_store/directory/directory_store.h"
#include "object_store/s3/s3_store.h"
#include "shards/shard_store.h"

namespace obt {
namespace {

class ObjectStoreArchive final : public Archive {
 public:
  explicit ObjectStoreArchive(std::shared_ptr<ObjectStore> store) : store_(std::move(store)) {}

  std::unique_ptr<ShardWriter> begin_shard(const std::string& object, bool is_directory) override {
    return obt::begin_shard(*store_, object, is_directory);
  }

  std::optional<Content> find_shard(const std::string& object) override {
    return obt::find_shard(*store_, object);
  }

  Fragment read_shard_fragment(const Content& content, const PayloadDescriptor& descriptor,
                               Range range) override {
    return obt::read_shard_fragment(*store_, content, descriptor, range);
  }

  void read_visible_file(const VisibleFile& file, const ByteSink& sink) override {
    const std::string key = format_object_key("objects/" + file.node, file.stream, file.sequence, file.name);
    store_->read_object({key, file.content.sha256, file.content.is_directory}, sink);
  }

  std::shared_ptr<ObjectStore> get_object_store() override { return store_; }

 private:
  std::shared_ptr<ObjectStore> store_;
};

// Two gateways could publish different files under one sequence number in a store that overwrites records.
void check_write_once_records(ObjectStore& store, const ArchiveConfig& config,
                              const std::string& gateway_name) {
  const std::string key = "probes/" + gateway_name;
  store.create_record(key, as_bytes("first"));
  if (store.create_record(key, as_bytes("second"))) {
    throw Error(ErrorCode::kInvalidArgument,
                "store {} ignores If-None-Match: it replaced {}, so publication in it would not be safe",
                config.store, key);
  }
  store.remove_record(key);
}

}  // namespace

std::unique_ptr<Archive> open_archive(const ArchiveConfig& config, const std::string& gateway_name,
                                      FileSystem& file_system, RandomSource& random) {
  std::shared_ptr<ObjectStore> store =
      config.store.starts_with("s3://")
          ? create_s3_store(config, gateway_name, random)
          : create_directory_store({config.store, gateway_name}, file_system, random);
  check_write_once_records(*store, config, gateway_name);
  return std::make_unique<ObjectStoreArchive>(std::move(store));
}

}  // namespace obt
