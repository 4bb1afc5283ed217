// The ObjectStore in an S3 bucket.
#pragma once

#include "archive/object_store/object_store.h"
#include "base/config/cluster_config.h"

namespace obt {

// Sends no request. Throws kInvalidArgument if the endpoint or the credentials are missing.
std::unique_ptr<ObjectStore> create_s3_store(const ArchiveConfig& config, const std::string& owner_name,
                                             RandomSource& random);

}  // namespace obt
