#include "archive/publication/minio_server.h"

#include <netinet/in.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <random>
#include <sstream>

#include "archive/object_store/s3/s3_client.h"

namespace obt {
namespace {

constexpr int kStartAttemptCount = 20;  // Each attempt retries for some seconds.

std::uint16_t find_free_port() {
  const int descriptor = socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  OBT_CHECK(bind(descriptor, reinterpret_cast<sockaddr*>(&address), size) == 0);
  OBT_CHECK(getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size) == 0);
  close(descriptor);
  return ntohs(address.sin_port);
}

}  // namespace

MinioServer::MinioServer() {
  std::random_device random;
  const std::string secret = fmt::format("secret{:08x}{:08x}", random(), random());
  for (const char* name : {"MINIO_ROOT_USER", "AWS_ACCESS_KEY_ID"}) setenv(name, "obt-test", 1);
  for (const char* name : {"MINIO_ROOT_PASSWORD", "AWS_SECRET_ACCESS_KEY"}) setenv(name, secret.c_str(), 1);
  for (const char* name : {"MINIO_UPDATE", "MINIO_CALLHOME_ENABLE", "MINIO_BROWSER"}) setenv(name, "off", 1);
  for (const char* name : {"AWS_SESSION_TOKEN", "AWS_REGION", "AWS_DEFAULT_REGION", "AWS_PROFILE", "AWS_ROLE_ARN", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_CONTAINER_CREDENTIALS_FULL_URI"}) unsetenv(name);
  // The tests must not call the credential services of the machine that runs them.
  for (const char* name : {"AWS_CONFIG_FILE", "AWS_SHARED_CREDENTIALS_FILE"}) setenv(name, "/dev/null", 1);
  setenv("AWS_EC2_METADATA_DISABLED", "true", 1);
  setenv("no_proxy", "127.0.0.1", 1);
  const std::string address = fmt::format("127.0.0.1:{}", find_free_port());
  config_ = {"s3://test-bucket/fleet one/", "http://" + address};
  start_process(address);

  S3Client client(config_);
  S3Response response;
  for (int count = 0; count < kStartAttemptCount && response.status != 200; ++count) {
    response = client.send_request({.method = "PUT"});  // CreateBucket
  }
  response.check_success();
}

MinioServer::~MinioServer() {
  kill(process_id_, SIGKILL);
  waitpid(process_id_, nullptr, 0);
}

bool MinioServer::should_skip_tests() {
  const char* search_path = std::getenv("PATH");
  std::istringstream directories(search_path ? search_path : "");
  for (std::string directory; std::getline(directories, directory, ':');) {
    if (access((Path(directory) / "minio").c_str(), X_OK) == 0) return false;
  }
  return !std::getenv("CI");
}

void MinioServer::start_process(const std::string& address) {
  process_id_ = fork();
  OBT_CHECK(process_id_ >= 0);
  if (process_id_ > 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  OBT_CHECK(chdir(directory_.get_path().c_str()) == 0);
  execlp("minio", "minio", "server", "--quiet", "--certs-dir", "certs", "--address", address.c_str(), "data",
         nullptr);
  std::perror("cannot run minio");
  _exit(1);
}

}  // namespace obt
