// The block splitter and every block decoder, on a payload from a faulty sender.
#include "format/content/fixture_files.h"
#include "format/content/memory_codec.h"
#include "fuzz/fuzz_target.h"

namespace obt {
namespace {

const Bytes& get_base() {
  static const Bytes base = pack_fixture("step-1");
  return base;
}

}  // namespace

std::vector<Bytes> create_seed_inputs() {
  std::vector<Bytes> inputs;
  for (const EncoderOptions& options : {EncoderOptions{.base = create_memory_base(get_base())},
                                        EncoderOptions{.other_method = BlockMethod::kBzip3}}) {
    for (const char* name : {"step-2/model.safetensors", "step-2/state.pt"})
      inputs.push_back(encode_in_memory(read_fixture(name), options).bytes);
  }
  return inputs;
}

void run_fuzz_input(ByteView input) {
  decode_in_memory({{input.begin(), input.end()}, {.size_bytes = 64 * kKibibyte}}, get_base());
}

}  // namespace obt
