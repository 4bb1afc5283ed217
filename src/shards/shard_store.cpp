#include "shards/shard_store.h"

#include <spdlog/spdlog.h>

#include "content/compression.h"
#include "manifest/hash_chain.h"
#include "object_store/record_format.h"

namespace obt {
namespace {

constexpr std::size_t kSampleBytes = 4 * kMebibyte;
// A shard's size is unknown in advance. With this growth, kMaximumPartCount parts exceed
// kMaximumPayloadBytes.
constexpr std::size_t kPartsPerDoubling = 1000;

struct NameRecord {
  std::string object;
  Content content;

  OBT_FIELDS(object, content)
};

struct LocationRecord {
  std::string payload_key;
  std::string chain_key;  // Holds the chain state at each multiple of kMinimumSegmentBytes in the payload.

  OBT_FIELDS(payload_key, chain_key)
};

// Hashed, so that "a" and "a/b" can both be objects in a directory store.
std::string format_name_key(const std::string& object) {
  return "shards/names/" + format_hex(compute_sha256(as_bytes(object)));
}

std::string format_location_key(const Content& content) {
  return "shards/locations/" + format_hex(content.payload_sha256);
}

// Writes a byte stream of unknown size to an object with a unique key.
class SequentialUpload {
 public:
  SequentialUpload(ObjectStore& store, std::string_view name)
      : store_(store),
        staging_name_(store.create_staging_name()),
        writer_(store.begin_object(staging_name_,
                                   {.key = fmt::format("shards/data/{}/{}", staging_name_, name)})),
        assembler_(kMinimumPartBytes, std::bind_front(&SequentialUpload::write_part, this)) {}

  ~SequentialUpload() {
    try {
      store_.discard_staging(staging_name_);
    } catch (const Error& error) {
      spdlog::warn("cannot discard staging {}: {}", staging_name_, error.what());
    }
  }

  void append_bytes(ByteView bytes) { assembler_.append_bytes(bytes); }

  // Returns the object's key.
  std::string expose_object() {
    assembler_.flush_chunk();
    const StagedObject object = writer_->finish_object();
    if (!store_.expose_object(object, StagingOrigin::kThisProcess)) {
      throw Error(ErrorCode::kUnavailable, "staging {} was removed or modified during the upload",
                  staging_name_);
    }
    return object.descriptor.key;
  }

 private:
  void write_part(std::uint64_t offset, ByteView part) {
    writer_->write_part(part_count_++, offset, part);
    assembler_.set_chunk_bytes(kMinimumPartBytes << (part_count_ / kPartsPerDoubling));
  }

  ObjectStore& store_;
  std::string staging_name_;
  std::unique_ptr<ObjectWriter> writer_;
  ChunkAssembler assembler_;
  std::size_t part_count_ = 0;
};

class CompressingShardWriter final : public ShardWriter {
 public:
  CompressingShardWriter(ObjectStore& store, std::string object, bool is_directory)
      : store_(store), object_(std::move(object)), is_directory_(is_directory) {}

  void append_bytes(ByteView bytes) override { input_.append_bytes(bytes); }

  Content commit_shard() override {
    const std::uint64_t size_bytes = input_.flush_chunk();
    if (compressor_) compressor_->finish_stream();
    const Content content{.size_bytes = size_bytes,
                          .sha256 = compressor_ ? content_hasher_.get_digest() : chain_builder_.get_digest(),
                          .is_directory = is_directory_,
                          .compression = compressor_ ? Compression::kZstd : Compression::kNone,
                          .payload_bytes = chain_builder_.get_size(),
                          .payload_sha256 = chain_builder_.get_digest()};
    replace_location(content, {payload_.expose_object(), chain_.expose_object()});
    store_.replace_record(format_name_key(object_), encode_record(NameRecord{object_, content}));
    return content;
  }

 private:
  void append_chunk(std::uint64_t offset, ByteView chunk) {
    if (offset + chunk.size() > kMaximumPayloadBytes) {
      throw Error(ErrorCode::kInvalidArgument, "object {} exceeds the limit of {} bytes", object_,
                  kMaximumPayloadBytes);
    }
    if (offset == 0 && is_sample_compressible(chunk))
      compressor_.emplace([this](ByteView bytes) { append_payload(bytes); });
    if (!compressor_) return append_payload(chunk);
    content_hasher_.append_bytes(chunk);
    compressor_->append_bytes(chunk);
  }

  void append_payload(ByteView bytes) {
    payload_.append_bytes(bytes);
    chain_builder_.append_bytes(bytes);
    for (const ChainState& state : chain_builder_.take_begin_states()) chain_.append_bytes(state);
  }

  // The new copy replaces an equal one, so putting a shard again repairs it.
  void replace_location(const Content& content, const LocationRecord& location) {
    const std::string key = format_location_key(content);
    const auto previous_location = load_record<LocationRecord>(store_, key);
    store_.replace_record(key, encode_record(location));
    if (!previous_location) return;
    store_.remove_object(previous_location->payload_key);
    store_.remove_object(previous_location->chain_key);
  }

  ObjectStore& store_;
  std::string object_;
  bool is_directory_;
  SequentialUpload payload_{store_, "payload"};
  SequentialUpload chain_{store_, "chain"};
  ChunkAssembler input_{kSampleBytes, std::bind_front(&CompressingShardWriter::append_chunk, this)};
  HashChainBuilder chain_builder_{kMinimumSegmentBytes};
  Sha256Hasher content_hasher_;
  std::optional<Compressor> compressor_;
};

Fragment read_located_fragment(ObjectStore& store, const Content& content,
                               const PayloadDescriptor& descriptor, Range range) {
  const auto location = load_record<LocationRecord>(store, format_location_key(content));
  if (!location)
    throw Error(ErrorCode::kNotFound, "the store has no shard with sha256={}", format_hex(content.sha256));
  const auto read_state = [&](std::uint64_t boundary) {
    ChainState state = boundary == 0 ? kInitialChainState : content.payload_sha256;
    if (boundary > 0 && boundary < content.payload_bytes) {
      store.read_range(location->chain_key, boundary / kMinimumSegmentBytes * state.size(), state);
    }
    return state;
  };
  Fragment fragment{descriptor, range.begin, Buffer::allocate(range.size())};
  store.run_jobs(std::to_array<BlockingJob>({
      [&] { store.read_range(location->payload_key, range.begin, fragment.data.get_view()); },
      [&] { fragment.begin_state = read_state(range.begin); },
      [&] { fragment.end_state = read_state(range.end); },
  }));
  if (!verify_fragment(fragment)) {
    throw Error(ErrorCode::kMalformedData, "{} is corrupt between offsets {} and {}; put the shard again",
                store.format_location(location->payload_key), range.begin, range.end);
  }
  return fragment;
}

}  // namespace

std::unique_ptr<ShardWriter> begin_shard(ObjectStore& store, const std::string& object, bool is_directory) {
  validate_object_name(object);
  return std::make_unique<CompressingShardWriter>(store, object, is_directory);
}

std::optional<Content> find_shard(ObjectStore& store, const std::string& object) {
  const auto record = load_record<NameRecord>(store, format_name_key(object));
  return record ? std::optional(record->content) : std::nullopt;
}

Fragment read_shard_fragment(ObjectStore& store, const Content& content, const PayloadDescriptor& descriptor,
                             Range range) {
  if (descriptor.size_bytes != content.payload_bytes || !is_valid_fragment_range(descriptor, range)) {
    throw Error(ErrorCode::kInvalidArgument, "range [{}, {}) is not whole segments of a payload of {} bytes",
                range.begin, range.end, content.payload_bytes);
  }
  try {
    return read_located_fragment(store, content, descriptor, range);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) throw;
  }
  // A concurrent put of equal content has replaced the location.
  return read_located_fragment(store, content, descriptor, range);
}

}  // namespace obt
