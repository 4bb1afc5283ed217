// The parsers of snappy, deflate, zstd and JPEG on a corrupt shard, and the decoder of an unwrapped block on
// a body from a faulty sender.
#include "format/content/lz77/match_coder.h"
#include "format/content/unwrapping/unwrapped_block.h"
#include "format/content/unwrapping_support.h"
#include "fuzz/fuzz_target.h"

namespace obt {
namespace {

enum Selector { kShard, kStreams, kRun, kBody, kDelta, kSelectorCount };

constexpr std::size_t kSeedBytes = 12 * kKibibyte;

// A run with its text as it is, because mutations of a bzip3 block fail its checksum.
struct PlainRun {
  LzLayout layout;
  CodedMatches matches;
  Bytes text;

  OBT_FIELDS(layout, matches, text)
};

ScannedBlock scan_block(ByteView file) { return StreamScanner(create_memory_source(file)).read_block(); }

const Bytes& get_base() {
  static const Bytes base = write_zstd_stream(create_documents(6000), {{ZSTD_c_windowLog, 10}});
  return base;
}

void read_base(std::uint64_t offset, MutableByteView bytes) {
  Decoder base(get_base());
  base.read_raw(offset);
  std::ranges::copy(base.read_raw(bytes.size()), bytes.begin());
}

// Its second and third blocks begin within the stream.
Bytes create_seed_delta() {
  StreamScanner scanner(create_memory_source(get_base()), /*text_bytes=*/1000);
  scanner.read_block();
  BaseBlocks bases;
  while (bases.size() < 2) {
    const ScannedBlock block = scanner.read_block();
    bases.push_back(std::make_shared<BaseBlock>(block, scanner.peek_next_byte()));
  }
  return encode_text_delta(as_bytes(create_documents(3000)), bases);
}

// Whatever the shard is, its body decodes to it.
void check_shard(ByteView file) {
  ScannedBlock block = scan_block(file);
  Bytes decoded(block.bytes.size());
  try {
    decode_unwrapped_body(encode_unwrapped_body(std::move(block.segments)), read_base, decoded);
  } catch (const Error&) {
    OBT_CHECK(false);
  }
  OBT_CHECK(std::ranges::equal(decoded, block.bytes.get_view()));
}

// The same without bzip3 and the search for a preset, which take most of the time.
void check_streams(ByteView file) {
  const ScannedBlock block = scan_block(file);
  for (const ScannedSegment& segment : block.segments) {
    if (!segment.run) continue;
    const LzRun& run = *segment.run;
    const std::optional<CodedMatches> coded =
        encode_matches(run, file.back() % count_presets(run.layout.format));
    OBT_CHECK(!coded || decode_matches(run.layout, run.text, *coded) == run.matches);
    write_run(run);
  }
}

void rewrite_run(PlainRun run) {
  std::uint64_t text_bytes = 0;
  for (const LzBlock& block : run.layout.blocks) text_bytes += block.text_bytes;
  run.text.resize(std::min(text_bytes, run.text.size()));
  std::vector<LzMatch> matches = decode_matches(run.layout, run.text, run.matches);
  write_run({run.layout, run.text, matches});
  // Hints of another part of the text.
  const auto text_offset = static_cast<std::uint32_t>(run.text.size() % 64);
  if (run.layout.format == LzFormat::kDeflate)
    write_run(
        {run.layout, run.text, decode_matches(run.layout, run.text, run.matches, {matches, text_offset})});
}

}  // namespace

std::vector<Bytes> create_seed_inputs() {
  std::vector<Bytes> files = {
      write_zstd_stream(create_documents(3000)),
      write_zstd_stream(create_documents(3000), {{ZSTD_c_compressionLevel, 16}, {ZSTD_c_windowLog, 10}})};
  for (const char* name : {"snappy.parquet", "snappy-v2.parquet", "zlib-levels.gz", "zlib-ng-levels.gz",
                           "levels.zst", "images.tar"}) {
    const Bytes file = read_fixture(Path("shards") / name);
    files.emplace_back(file.begin(),
                       file.begin() + (name == std::string("images.tar") ? kSeedBytes : kSeedBytes / 2));
  }
  std::vector<Bytes> inputs = {prepend_selector(kDelta, create_seed_delta())};
  for (const Bytes& file : files) {
    inputs.push_back(prepend_selector(kShard, file));
    inputs.push_back(prepend_selector(kStreams, file));
    ScannedBlock block = scan_block(file);
    for (const ScannedSegment& segment : block.segments) {
      if (const std::optional<LzRun>& run = segment.run)
        inputs.push_back(prepend_selector(
            kRun, encode_value(PlainRun{run->layout, encode_matches(*run, 0).value(), run->text})));
    }
    inputs.push_back(prepend_selector(kBody, encode_unwrapped_body(std::move(block.segments))));
  }
  return inputs;
}

void run_fuzz_input(ByteView input) {
  // Only one value selects kShard, which is the slowest by far.
  const int selector = input.front() == kShard ? kShard : 1 + (input.front() - 1) % (kSelectorCount - 1);
  input = input.subspan(1);
  Bytes output(kSeedBytes);
  if (selector == kShard && !input.empty()) check_shard(input);
  if (selector == kStreams && !input.empty()) check_streams(input);
  if (selector == kRun) rewrite_run(decode_value<PlainRun>(input));
  if (selector == kBody) decode_unwrapped_body(input, read_base, output);
  if (selector == kDelta) decode_text_delta(input, read_base);
}

}  // namespace obt
