// Usage: unwrapping_benchmark FILE...
// Prints each file's ratio with its inner codec undone, and the CPU time of one core in each direction.
#include <ctime>
#include <filesystem>
#include <fstream>

#include "format/content/unwrapping_support.h"

namespace obt {
namespace {

double get_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

Bytes read_whole_file(const char* path) {
  Bytes bytes(std::filesystem::file_size(path));
  std::ifstream(path).read(reinterpret_cast<char*>(bytes.data()), std::ssize(bytes));
  return bytes;
}

void measure_file(const char* path) {
  const Bytes file = read_whole_file(path);
  const double start = get_cpu_seconds();
  const MemoryPayload payload = unwrap_in_memory(file);
  const double middle = get_cpu_seconds();
  OBT_CHECK(decode_in_memory(payload) == file);
  fmt::print(
      "{} size_bytes={} payload_bytes={} ratio={:.3f} encode_file_mb_s={:.2f} decode_payload_mbit_s={:.1f}\n",
      std::filesystem::path(path).filename().string(), file.size(), payload.bytes.size(),
      static_cast<double>(file.size()) / payload.bytes.size(), file.size() / 1e6 / (middle - start),
      8e-6 * payload.bytes.size() / (get_cpu_seconds() - middle));
}

}  // namespace
}  // namespace obt

int main(int argument_count, char** arguments) {
  for (const char* path : std::span(arguments, argument_count).subspan(1)) obt::measure_file(path);
}
