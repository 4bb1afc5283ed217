// PartPipeline with a writer that holds each part in memory until its predecessor is written.
#include <gmock/gmock.h>

#include "archive/publication/part_pipeline.h"
#include "archive/publication/publisher_process.h"
#include "base/simulation/seeded_random.h"
#include "format/content/memory_codec.h"

namespace obt {
namespace {

struct RecordingWriter final : ObjectWriter {
  bool needs_ordered_parts() const override { return is_ordered; }
  void write_part(std::size_t part_index, std::uint64_t /*offset*/, ByteView /*bytes*/) override {
    part_indices.push_back(part_index);
  }
  bool link_file(FileSystem& /*file_system*/, const Path& /*path*/) override { return false; }
  Bytes save_state() override { return {}; }
  bool resume_staging(const std::string& /*staging_name*/, ByteView /*state*/) override { return false; }
  StagedObject finish_object() override { return {}; }

  bool is_ordered = false;
  std::vector<std::size_t> part_indices;
};

struct InMemoryPayloadReader final : PayloadReader {
  explicit InMemoryPayloadReader(const TestTransfer& source) : transfer(source) {
    HashChainBuilder builder(kMaximumSegmentBytes);
    builder.append_bytes(transfer.payload);
    states = builder.take_begin_states();
    states.push_back(builder.get_digest());
  }

  Fragment read_fragment(Range range) override {
    return {transfer.manifest.get_descriptor(), range.begin,
            Buffer::copy_from(ByteView(transfer.payload).subspan(range.begin, range.size())),
            states[range.begin / kMaximumSegmentBytes], states[(range.end - 1) / kMaximumSegmentBytes + 1]};
  }
  std::optional<Path> get_file_path() const override { return std::nullopt; }

  const TestTransfer& transfer;
  std::vector<HashState> states;
};

TEST(OrderedPartsTest, LateFirstRangeDelaysLaterPartsOnlyForAnOrderedWriter) {
  Bytes file = SeededRandom(1).draw_bytes(20 * kMebibyte);
  for (std::uint8_t& byte : file) byte &= 0x0f;
  const MemoryPayload payload = encode_in_memory(file);
  TestTransfer transfer = make_transfer(1, 0, payload.bytes);
  describe_payload(*transfer.manifest.content, payload.file, payload.bytes.size(),
                   compute_sha256(payload.bytes));
  const auto reader = std::make_shared<InMemoryPayloadReader>(transfer);
  for (const bool is_ordered : {false, true}) {
    RecordingWriter writer;
    writer.is_ordered = is_ordered;
    PartPipeline pipeline(*transfer.manifest.content, writer,
                          {.open_reader = [&] { return std::shared_ptr<PayloadReader>(reader); },
                           .total_unhashed_bytes = std::make_shared<std::uint64_t>()},
                          {});
    for (const std::uint64_t begin : {std::uint64_t{kMaximumSegmentBytes}, std::uint64_t{0}}) {
      while (const auto step = pipeline.take_step(Range{begin, payload.bytes.size()})) {
        step->job();
        step->completion();
      }
    }
    EXPECT_EQ(writer.part_indices,
              (is_ordered ? std::vector<std::size_t>{0, 1, 2} : std::vector<std::size_t>{1, 2, 0}));
  }
}

}  // namespace
}  // namespace obt
