// Compares the tagged encoding with the positional one, in bytes and in time.
#include "custody/messaging/messages.h"

namespace obt {
namespace {

constexpr int kRepeatCount = 200'000;

double measure_nanoseconds(const std::function<void()>& operation) {
  const std::clock_t start_time = std::clock();
  for (int count = 0; count < kRepeatCount; ++count) operation();
  return 1e9 * (std::clock() - start_time) / CLOCKS_PER_SEC / kRepeatCount;
}

template <typename T>
void compare_encodings(std::string_view name, T value) {
  Bytes positional = encode_value(value);
  Bytes tagged = encode_tagged(value);
  fmt::print(
      "{}, positional and tagged: {} and {} bytes, encode {:.0f} and {:.0f} ns, decode {:.0f} and {:.0f} "
      "ns\n",
      name, positional.size(), tagged.size(), measure_nanoseconds([&] { positional = encode_value(value); }),
      measure_nanoseconds([&] { tagged = encode_tagged(value); }),
      measure_nanoseconds([&] { value = decode_value<T>(positional); }),
      measure_nanoseconds([&] { value = decode_tagged<T>(tagged); }));
}

void run_benchmark() {
  const TransferId id{852'733'750'767, UINT64_MAX / 3};
  compare_encodings("manifest", Manifest{.id = id,
                                         .orbital_node = 101,
                                         .stream = "checkpoints",
                                         .name = "step-1000.pt",
                                         .content = Content{.size_bytes = 40'000'000'000,
                                                            .sha256 = {1},
                                                            .payload_bytes = 40'000'000'000,
                                                            .payload_sha256 = {1}},
                                         .signature = {1}});
  compare_encodings(
      "custody signal",
      CustodySignal{.version = 1000,
                    .credit_units = 4000,
                    .holdings = {{.id = id, .manifest_revision = 1, .segments = Range{0, 100'000}}}});
}

}  // namespace
}  // namespace obt

int main() { obt::run_benchmark(); }
