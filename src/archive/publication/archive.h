// A gateway's handle on the shared object store: shards for pulls, and visible pushes.
#pragma once

#include "archive/object_store/guarded_store.h"
#include "archive/shards/shard_store.h"
#include "base/config/cluster_config.h"
#include "base/core/random.h"

namespace obt {

// Methods block, are thread-safe and throw Error.
class Archive {
 public:
  virtual ~Archive() = default;
  // Stores the shard with its hash chain, compressed if that pays. Putting an object again replaces it for
  // later pulls; pulls under way keep their content.
  virtual Content put_shard(const ShardUpload& upload) = 0;
  virtual std::optional<Content> find_shard(const std::string& object) = 0;
  // Supports every valid descriptor.segment_bytes, whatever find_shard() returned.
  virtual Fragment read_shard_fragment(const Content& content, const PayloadDescriptor& descriptor,
                                       Range range, const std::string& object) = 0;
  virtual std::shared_ptr<GuardedStore> get_object_store() = 0;
};

// These send no request to the store. They throw Error if `config` is invalid.
std::unique_ptr<ObjectStore> open_object_store(const ArchiveConfig& config, const std::string& owner_name,
                                               FileSystem& file_system, RandomSource& random);
std::unique_ptr<Archive> open_archive(const ArchiveConfig& config, const std::string& gateway_name,
                                      FileSystem& file_system, RandomSource& random);

}  // namespace obt
