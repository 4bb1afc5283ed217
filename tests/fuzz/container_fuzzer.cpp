// The container parsers and the encoder: any file must survive, alone and against a base.
#include "format/content/fixture_files.h"
#include "format/content/memory_codec.h"
#include "format/content/payload/block_codec.h"
#include "fuzz/fuzz_target.h"

namespace obt {

std::vector<Bytes> create_seed_inputs() {
  std::vector<Bytes> inputs{pack_fixture("step-2")};
  for (const char* name : {"model.safetensors", "state.pt", "state-protocol-4.pt", "__0_0.distcp"})
    inputs.push_back(read_fixture(Path("step-2") / name));
  return inputs;
}

// An exception is a finding here, because the encoder accepts every file.
static void check_round_trips(ByteView input) noexcept {
  static const Bytes base = pack_fixture("step-1");
  static const EncoderOptions options{.base = create_memory_base(base)};
  OBT_CHECK(std::ranges::equal(decode_in_memory(encode_in_memory(input, options), base), input));
  // encode_file() would hide a block that does not decode, by storing it raw.
  for (BlockReader reader(create_memory_source(input), kByteBlockBytes); !reader.is_at_end();) {
    const InputBlock block = reader.read_block();
    verify_block(encode_block(block, {}, BlockMethod::kZstd), {}, block.bytes.get_view());
  }
}

void run_fuzz_input(ByteView input) { check_round_trips(input); }

}  // namespace obt
