// Measures the delta of a revised shard in memory: its size, and the CPU time that decodes it.
//
//   shard_delta_benchmark [--repeat N] PATH BASE_PATH
#include <CLI/CLI.hpp>
#include <ctime>

#include "base/core/file_operations.h"
#include "base/platform/posix_file_system.h"
#include "base/platform/process_settings.h"
#include "format/content/unwrapping_support.h"

namespace obt {
namespace {

double measure_cpu_seconds(const std::function<void()>& operation) {
  const std::clock_t start = std::clock();
  operation();
  return static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

void run_benchmark(const Bytes& file, const Bytes& base, int repeat_count) {
  MemoryPayload payload;
  const double encoding_s = measure_cpu_seconds([&] { payload = encode_delta_in_memory(file, base); });
  fmt::print("size_bytes={} payload_bytes={} encoding_s={:.1f} decoded_payload_mbps=", file.size(),
             payload.bytes.size(), encoding_s);
  for (int index = 0; index < repeat_count; ++index) {
    const double decoding_s =
        measure_cpu_seconds([&] { OBT_CHECK(decode_in_memory(payload, base) == file); });
    fmt::print("{:.2f}{}", 8e-6 * payload.bytes.size() / decoding_s, index + 1 < repeat_count ? ',' : '\n');
  }
}

}  // namespace
}  // namespace obt

int main(int argc, char** argv) {
  CLI::App app("Measures the delta of a revised shard in memory.");
  std::string path;
  std::string base_path;
  int repeat_count = 3;
  app.add_option("path", path)->required()->check(CLI::ExistingFile);
  app.add_option("base_path", base_path)->required()->check(CLI::ExistingFile);
  app.add_option("--repeat", repeat_count, "Decodings")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  obt::apply_process_settings();
  obt::PosixFileSystem file_system;
  obt::run_benchmark(obt::read_whole_file(file_system, path), obt::read_whole_file(file_system, base_path),
                     repeat_count);
}
