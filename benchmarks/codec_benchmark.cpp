// Measures the payload codec in memory: the ratio with each technique, and the speed.
//
//   codec_benchmark [--threads N] [--shard] PATH [BASE_PATH]
//
// A path is a file or a directory. The block rates are for one core and exclude hashing and verification. The
// pipeline rate includes both, as a push does.
#include <CLI/CLI.hpp>

#include "base/core/file_operations.h"
#include "base/platform/posix_file_system.h"
#include "base/platform/process_settings.h"
#include "format/content/memory_codec.h"
#include "format/content/payload/block_codec.h"
#include "format/content/tar_packer.h"

namespace obt {
namespace {

constexpr int kRepeatCount = 5;

Bytes read_path(const Path& path) {
  PosixFileSystem file_system;
  if (!std::filesystem::is_directory(path)) return read_whole_file(file_system, path);
  Bytes archive;
  TarPacker(file_system, path).write_archive([&](ByteView bytes) {
    archive.insert(archive.end(), bytes.begin(), bytes.end());
  });
  return archive;
}

// The median, in MB/s.
double measure_rate(std::size_t size_bytes, const std::function<void()>& operation) {
  std::array<double, kRepeatCount> rates{};
  for (double& rate : rates) {
    const auto start = std::chrono::steady_clock::now();
    operation();
    rate = size_bytes / 1e6 / std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
  }
  std::ranges::sort(rates);
  return rates[kRepeatCount / 2];
}

void report_block_rates(ByteView file, ByteView base, const MemoryPayload& payload,
                        BlockMethod other_method) {
  const std::vector<EncodedBlock> blocks = BlockSplitter(0).append_bytes(payload.bytes);
  const EncodingBase encoding_base = create_memory_base(base);
  BlockReader reader(create_memory_source(file),
                     other_method == BlockMethod::kBzip3 ? kMaximumBzip3BlockBytes : kByteBlockBytes,
                     &encoding_base);
  std::map<std::uint64_t, std::pair<InputBlock, BlockReferences>> inputs;
  for (const auto& [header, body] : blocks) {
    const InputBlock block = reader.read_block();
    BlockReferences references;
    if (uses_base(header.method))
      references.base = Buffer::copy_from(base.subspan(header.reference_offset, header.size_bytes));
    if (uses_twin(header.method)) references.twin = inputs.at(*block.twin_offset).first.bytes;
    inputs[block.offset] = {block, references};
  }
  const double encoding_rate = measure_rate(file.size(), [&] {
    for (const auto& [offset, input] : inputs) encode_block(input.first, input.second, other_method);
  });
  const DecodingSources sources{payload.bytes.size(), create_memory_reader(payload.bytes), base.size(),
                                create_memory_reader(base)};
  const double decoding_rate = measure_rate(file.size(), [&] {
    for (const EncodedBlock& block : blocks) decode_blocks({&block, 1}, sources);
  });
  fmt::print(" block_encode_mb_s={:.0f} block_decode_mb_s={:.0f}", encoding_rate, decoding_rate);
}

void run_benchmark(const Bytes& file, const Bytes& base, EncoderOptions options) {
  const auto report_ratio = [&](std::string_view label, bool uses_twins) {
    MemoryPayload payload = encode_in_memory(file, options, uses_twins);
    OBT_CHECK(decode_in_memory(payload, base) == file);
    fmt::print(" {}={:.3f}", label, static_cast<double>(file.size()) / payload.bytes.size());
    return payload;
  };
  fmt::print("size_bytes={}", file.size());
  report_ratio("ratio", /*uses_twins=*/false);
  MemoryPayload payload = report_ratio("with_twins", /*uses_twins=*/true);
  if (!base.empty()) {
    options.base = create_memory_base(base);
    payload = report_ratio("with_twins_and_base", /*uses_twins=*/true);
  }
  if (payload.file.verbatim_bytes == 0) report_block_rates(file, base, payload, options.other_method);
  fmt::print(" pipeline_mb_s={:.0f}\n", measure_rate(file.size(), [&] { encode_in_memory(file, options); }));
}

}  // namespace
}  // namespace obt

int main(int argc, char** argv) {
  CLI::App app("Measures the payload codec in memory.");
  std::string path;
  std::string base_path;
  obt::EncoderOptions options;
  app.add_option("path", path)->required()->check(CLI::ExistingPath);
  app.add_option("base_path", base_path)->check(CLI::ExistingPath);
  app.add_option("--threads", options.thread_count, "Encoding threads of the pipeline; 0: none");
  app.add_flag_callback(
      "--shard", [&] { options.other_method = obt::BlockMethod::kBzip3; }, "Encode as `obt put` does");
  CLI11_PARSE(app, argc, argv);
  obt::apply_process_settings();
  obt::run_benchmark(obt::read_path(path), base_path.empty() ? obt::Bytes() : obt::read_path(base_path),
                     options);
}
