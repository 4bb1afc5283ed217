// A fixture that runs a test on each back end.
#pragma once

#include <gmock/gmock.h>

#include "archive/publication/archive.h"
#include "archive/publication/s3_server.h"
#include "base/platform/posix_file_system.h"
#include "base/simulation/seeded_random.h"

namespace obt {

enum class Backend { kDirectory, kS3, kSeaweedFs };

inline std::string format_backend_name(const testing::TestParamInfo<Backend>& parameter) {
  return std::array{"Directory", "S3", "SeaweedFs"}.at(static_cast<std::size_t>(parameter.param));
}

class BackendTest : public testing::TestWithParam<Backend> {
 protected:
  void SetUp() override {
    if (GetParam() == Backend::kDirectory) return;
    const S3Program program = GetParam() == Backend::kS3 ? S3Program::kMinio : S3Program::kSeaweedFs;
    if (S3Server::should_skip_tests(program))
      GTEST_SKIP() << "this test needs " << get_executable_name(program) << " on PATH";
    config = server.emplace(program).get_config();
  }

  std::unique_ptr<Archive> open_gateway(const std::string& name) {
    return open_archive(config, name, file_system, random);
  }

  TemporaryDirectory directory;
  PosixFileSystem file_system;
  SeededRandom random{1};
  std::optional<S3Server> server;
  ArchiveConfig config{directory.get_path() / "archive"};
};

inline ByteSink append_to(Bytes& bytes) {
  return [&bytes](ByteView chunk) { bytes.insert(bytes.end(), chunk.begin(), chunk.end()); };
}

inline std::optional<Bytes> find_object(ObjectStore& store, const ObjectDescriptor& descriptor) {
  Bytes bytes;
  try {
    store.read_object(descriptor, append_to(bytes));
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) throw;
    return std::nullopt;
  }
  return bytes;
}

inline auto throws_error(ErrorCode code, const std::string& text) {
  return testing::Throws<Error>(testing::AllOf(testing::Property(&Error::get_code, code),
                                               testing::Property(&Error::what, testing::HasSubstr(text))));
}

}  // namespace obt
