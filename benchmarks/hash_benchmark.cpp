// Prints the CPU cost of hashing a payload in order, and of verifying its fragments in batches.
#include <ctime>
#include <functional>

#include "format/manifest/random_payload.h"

namespace obt {
namespace {

void print_cost(const std::string& name, std::uint64_t size_bytes, const std::function<void()>& operation) {
  const std::uint64_t repetition_count = kGibibyte / size_bytes;
  const std::clock_t start = std::clock();
  for (std::uint64_t index = 0; index < repetition_count; ++index) operation();
  const double seconds = static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
  fmt::print("{:<40}{:.3f} CPU s/GB\n", name,
             seconds * 1e9 / static_cast<double>(repetition_count * size_bytes));
}

void run_benchmark() {
  const Fragment payload = generate_payload(1, 256 * kMebibyte, kMaximumSegmentBytes);
  print_cost("hash in order", payload.data.size(), [&] { compute_sha256(payload.data.get_view()); });
  for (const std::size_t count : {1, 4, 5, 8, 16, 64, 4096}) {
    std::vector<Fragment> fragments(count);
    std::vector<Fragment*> pointers(count);
    for (std::size_t index = 0; index < count; ++index) {
      fragments[index] =
          slice_fragment(payload, {index * kMaximumSegmentBytes, (index + 1) * kMaximumSegmentBytes});
      pointers[index] = &fragments[index];
    }
    print_cost(fmt::format("verify {} fragments of 64 KiB", count), count * kMaximumSegmentBytes,
               [&] { OBT_CHECK(verify_fragments(pointers) == std::vector(count, true)); });
  }
}

}  // namespace
}  // namespace obt

int main() { obt::run_benchmark(); }
