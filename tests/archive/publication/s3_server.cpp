#include "archive/publication/s3_server.h"

#include <netinet/in.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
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

std::vector<std::string> create_arguments(S3Program program, std::uint16_t port) {
  if (program == S3Program::kMinio)
    return {
        "minio", "server", "--quiet", "--certs-dir", "certs", "--address", fmt::format("127.0.0.1:{}", port),
        "data"};
  std::vector<std::string> arguments{"weed",
                                     "-logtostderr=false",
                                     "-logdir=.",
                                     "server",
                                     "-s3",
                                     "-dir=.",
                                     "-ip=127.0.0.1",
                                     "-ip.bind=127.0.0.1",
                                     "-master.telemetry=false",
                                     "-master.raftHashicorp",
                                     "-master.electionTimeout=500ms",
                                     "-master.heartbeatInterval=100ms",
                                     "-master.volumeSizeLimitMB=64",
                                     "-volume.max=100",
                                     "-volume.minFreeSpace=0",
                                     "-filer.localSocket=filer.socket",
                                     "-s3.localSocket=s3.socket",
                                     "-s3.port.iceberg=0",
                                     fmt::format("-s3.port={}", port)};
  for (const char* name : {"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port",
                           "filer.port.grpc", "s3.port.grpc"})
    arguments.push_back(fmt::format("-{}={}", name, find_free_port()));
  return arguments;
}

}  // namespace

S3Server::S3Server(S3Program program) {
  std::random_device random;
  const std::string secret = fmt::format("secret{:08x}{:08x}", random(), random());
  for (const char* name : {"MINIO_ROOT_USER", "AWS_ACCESS_KEY_ID"}) setenv(name, "obt-test", 1);
  for (const char* name : {"MINIO_ROOT_PASSWORD", "AWS_SECRET_ACCESS_KEY"}) setenv(name, secret.c_str(), 1);
  for (const char* name : {"MINIO_UPDATE", "MINIO_CALLHOME_ENABLE", "MINIO_BROWSER"}) setenv(name, "off", 1);
  for (const char* name :
       {"AWS_SESSION_TOKEN", "AWS_REGION", "AWS_DEFAULT_REGION", "AWS_PROFILE", "AWS_ROLE_ARN",
        "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_CONTAINER_CREDENTIALS_FULL_URI"})
    unsetenv(name);
  // The tests must not call the credential services of the machine that runs them.
  for (const char* name : {"AWS_CONFIG_FILE", "AWS_SHARED_CREDENTIALS_FILE"}) setenv(name, "/dev/null", 1);
  setenv("AWS_EC2_METADATA_DISABLED", "true", 1);
  setenv("no_proxy", "127.0.0.1", 1);
  const std::uint16_t port = find_free_port();
  config_ = {"s3://test-bucket/fleet one/", fmt::format("http://127.0.0.1:{}", port)};
  start_process(create_arguments(program, port));

  S3Client client(config_);
  S3Response response;
  for (int count = 0; count < kStartAttemptCount && response.status != 200; ++count) {
    response = client.send_request({.method = "PUT"});  // CreateBucket
  }
  response.check_success();
}

S3Server::~S3Server() {
  kill(process_id_, SIGKILL);
  waitpid(process_id_, nullptr, 0);
}

bool S3Server::should_skip_tests(S3Program program) {
  const char* search_path = std::getenv("PATH");
  std::istringstream directories(search_path ? search_path : "");
  for (std::string directory; std::getline(directories, directory, ':');) {
    if (access((Path(directory) / get_executable_name(program)).c_str(), X_OK) == 0) return false;
  }
  return program != S3Program::kMinio || !std::getenv("CI");
}

void S3Server::start_process(std::vector<std::string> arguments) {
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& argument) { return argument.data(); });
  process_id_ = fork();
  OBT_CHECK(process_id_ >= 0);
  if (process_id_ > 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  OBT_CHECK(chdir(directory_.get_path().c_str()) == 0);
  execvp(pointers.front(), pointers.data());
  std::perror(pointers.front());
  _exit(1);
}

}  // namespace obt
