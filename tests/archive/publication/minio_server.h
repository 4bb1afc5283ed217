// A MinIO server on a free loopback port, with one bucket and random credentials in this process's
// environment.
#pragma once

#include <sys/types.h>

#include "base/config/cluster_config.h"
#include "base/core/temporary_directory.h"

namespace obt {

class MinioServer {
 public:
  MinioServer();
  MinioServer(const MinioServer&) = delete;
  MinioServer& operator=(const MinioServer&) = delete;
  ~MinioServer();

  static bool should_skip_tests();  // Only if minio is not on PATH and CI is not set.
  const ArchiveConfig& get_config() const { return config_; }

 private:
  void start_process(const std::string& address);

  TemporaryDirectory directory_;
  ArchiveConfig config_;
  pid_t process_id_ = 0;
};

inline constexpr const char* kMinioSkipMessage = "the S3 tests need minio on PATH";

}  // namespace obt
