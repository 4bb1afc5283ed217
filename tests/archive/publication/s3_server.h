// A MinIO or SeaweedFS server on a free loopback port, with one bucket and random credentials in this
// process's environment.
#pragma once

#include <sys/types.h>

#include "base/config/cluster_config.h"
#include "base/core/temporary_directory.h"

namespace obt {

enum class S3Program { kMinio, kSeaweedFs };

class S3Server {
 public:
  explicit S3Server(S3Program program);
  S3Server(const S3Server&) = delete;
  S3Server& operator=(const S3Server&) = delete;
  ~S3Server();

  // Only if the program is not on PATH. CI must have MinIO.
  static bool should_skip_tests(S3Program program);
  const ArchiveConfig& get_config() const { return config_; }

 private:
  void start_process(std::vector<std::string> arguments);

  TemporaryDirectory directory_;
  ArchiveConfig config_;
  pid_t process_id_ = 0;
};

inline const char* get_executable_name(S3Program program) {
  return program == S3Program::kMinio ? "minio" : "weed";
}

}  // namespace obt
