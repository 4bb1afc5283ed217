#include "shards/shard_payload.h"

#include <spdlog/spdlog.h>

#include "content/payload/payload_decoder.h"
#include "content/zstd_stream.h"
#include "manifest/hash_chain.h"
#include "shards/shard_names.h"
#include "shards/shard_records.h"

namespace obt {
namespace {

// A shard's size is unknown in advance. With this growth, kMaximumPartCount parts exceed
// kMaximumPayloadBytes.
constexpr std::size_t kPartsPerDoubling = 1000;

// Writes a byte stream of unknown size to an object with a unique key.
class SequentialUpload {
 public:
  SequentialUpload(ObjectStore& store, std::string_view name)
      : store_(store),
        staging_name_(store.create_staging_name()),
        key_(fmt::format("{}/{}/{}", kShardDataKey, staging_name_, name)),
        writer_(store.begin_object(staging_name_, {key_})),
        assembler_(kMinimumPartBytes, std::bind_front(&SequentialUpload::write_part, this)) {}

  ~SequentialUpload() {
    try {
      store_.discard_staging(staging_name_);
    } catch (const Error& error) {
      spdlog::warn("cannot discard staging {}: {}", staging_name_, error.what());
    }
  }

  void append_bytes(ByteView bytes) { assembler_.append_bytes(bytes); }

  const std::string& get_key() const { return key_; }

  void expose_object() {
    assembler_.flush_chunk();
    const StagedObject object = writer_->finish_object();
    if (!store_.expose_object(object, StagingOrigin::kThisProcess)) {
      throw Error(ErrorCode::kUnavailable, "staging {} was removed or modified during the upload",
                  staging_name_);
    }
  }

 private:
  void write_part(std::uint64_t offset, ByteView part) {
    writer_->write_part(part_count_++, offset, part);
    assembler_.set_chunk_bytes(kMinimumPartBytes << (part_count_ / kPartsPerDoubling));
  }

  ObjectStore& store_;
  std::string staging_name_;
  std::string key_;
  std::unique_ptr<ObjectWriter> writer_;
  ChunkAssembler assembler_;
  std::size_t part_count_ = 0;
};

// Stores one payload with its hash chain. Destroying it discards what is incomplete.
class PayloadUpload {
 public:
  explicit PayloadUpload(ObjectStore& store) : store_(store) {}

  EncodedShard encode_and_store(const ShardEncoder& encoder, Content& content, ShardWriteGuard& guard) {
    const PayloadSink sink{std::bind_front(&PayloadUpload::append_payload, this),
                           [this] { return chain_builder_.get_hasher(); }};
    EncodedShard encoded = encoder(sink);
    describe_shard_payload(content, encoded, chain_builder_.get_size(), chain_builder_.get_digest());
    guard.protect_keys({payload_.get_key(), chain_.get_key(), format_location_key(content.payload_sha256),
                        format_checkpoint_key(content.sha256), format_recompressed_key(content.sha256)});
    store_.run_jobs(std::to_array<BlockingJob>(
        {[this] { payload_.expose_object(); }, [this] { chain_.expose_object(); }}));
    replace_location(content, {payload_.get_key(), chain_.get_key()});
    return encoded;
  }

 private:
  void append_payload(ByteView bytes) {
    payload_.append_bytes(bytes);
    chain_builder_.append_bytes(bytes);
    for (const ChainState& state : chain_builder_.take_begin_states()) chain_.append_bytes(state);
  }

  // The new copy replaces an equal one, so putting a shard again repairs it.
  void replace_location(const Content& content, const LocationRecord& location) {
    const std::string key = format_location_key(content.payload_sha256);
    const auto previous_location = load_intact_record<LocationRecord>(store_, key);
    store_.replace_record(key, encode_record(location));
    if (!previous_location || previous_location->is_inline()) return;
    store_.remove_object(previous_location->payload_key);
    store_.remove_object(previous_location->chain_key);
  }

  ObjectStore& store_;
  SequentialUpload payload_{store_, "payload"};
  SequentialUpload chain_{store_, "chain"};
  HashChainBuilder chain_builder_{kMinimumSegmentBytes};
};

LocationRecord load_location(ObjectStore& store, const Content& content, const std::string& object) {
  if (std::optional<Bytes> payload = find_inline_payload(store, object, content))
    return {.inline_payload = *std::move(payload)};
  const auto location = load_record<LocationRecord>(store, format_location_key(content.payload_sha256));
  if (location) return *location;
  throw Error(ErrorCode::kNotFound, "the store has no shard with sha256={}", format_hex(content.sha256));
}

void read_located_range(ObjectStore& store, const LocationRecord& location, std::uint64_t offset,
                        MutableByteView bytes) {
  if (!location.is_inline()) return store.read_range(location.payload_key, offset, bytes);
  if (offset + bytes.size() > location.inline_payload.size())
    throw Error(ErrorCode::kMalformedData, "the inline payload ends before offset {}", offset + bytes.size());
  std::ranges::copy(ByteView(location.inline_payload).subspan(offset, bytes.size()), bytes.begin());
}

ChainState read_chain_state(ObjectStore& store, const LocationRecord& location, std::uint64_t boundary) {
  if (location.is_inline()) {
    Bytes prefix(boundary);
    read_located_range(store, location, /*offset=*/0, prefix);
    Sha256Hasher hasher;
    hasher.append_bytes(prefix);
    return hasher.get_state();
  }
  ChainState state;
  store.read_range(location.chain_key, boundary / kMinimumSegmentBytes * state.size(), state);
  return state;
}

Fragment read_located_fragment(ObjectStore& store, const Content& content,
                               const PayloadDescriptor& descriptor, Range range, const std::string& object) {
  const LocationRecord location = load_location(store, content, object);
  const auto read_state = [&](std::uint64_t boundary) {
    if (boundary == 0) return kInitialChainState;
    return boundary < content.payload_bytes ? read_chain_state(store, location, boundary)
                                            : content.payload_sha256;
  };
  Fragment fragment{descriptor, range.begin, Buffer::allocate(range.size())};
  store.run_jobs(std::to_array<BlockingJob>({
      [&] { read_located_range(store, location, range.begin, fragment.data.get_view()); },
      [&] { fragment.begin_state = read_state(range.begin); },
      [&] { fragment.end_state = read_state(range.end); },
  }));
  if (!verify_fragment(fragment)) {
    throw Error(ErrorCode::kMalformedData, "{} is corrupt between offsets {} and {}; put the shard again",
                location.is_inline() ? object : store.format_location(location.payload_key), range.begin,
                range.end);
  }
  return fragment;
}

}  // namespace

EncodedFile store_shard_payload(ObjectStore& store, const ByteSource& source, EncoderOptions options,
                                Content& content, ShardWriteGuard& guard) {
  return store_encoded_shard(store, create_block_encoder(std::cref(source), std::move(options)), content,
                             guard)
      .file;
}

EncodedShard store_encoded_shard(ObjectStore& store, const ShardEncoder& encoder, Content& content,
                                 ShardWriteGuard& guard) {
  return PayloadUpload(store).encode_and_store(encoder, content, guard);
}

RangeReader open_shard_payload(ObjectStore& store, const Content& content, const std::string& object) {
  return std::bind_front(read_located_range, std::ref(store), load_location(store, content, object));
}

ByteSource open_shard_file(ObjectStore& store, const Content& content, const std::string& object) {
  const RangeReader read_payload = open_shard_payload(store, content, object);
  if (content.compression == Compression::kBlocks)
    return create_decoding_source(content.verbatim_bytes, {content.payload_bytes, read_payload});
  ByteSource payload = [read_payload,
                        range = Range{0, content.payload_bytes}](MutableByteView bytes) mutable {
    bytes = bytes.first(std::min(bytes.size(), range.size()));
    if (!bytes.empty()) read_payload(std::exchange(range.begin, range.begin + bytes.size()), bytes);
    return bytes.size();
  };
  return content.compression == Compression::kZstd ? create_decompressing_source(payload) : payload;
}

Fragment read_payload_fragment(ObjectStore& store, const Content& content,
                               const PayloadDescriptor& descriptor, Range range, const std::string& object) {
  if (descriptor.size_bytes != content.payload_bytes || !is_valid_fragment_range(descriptor, range)) {
    throw Error(ErrorCode::kInvalidArgument, "range [{}, {}) is not whole segments of a payload of {} bytes",
                range.begin, range.end, content.payload_bytes);
  }
  try {
    return read_located_fragment(store, content, descriptor, range, object);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) throw;
  }
  // A concurrent put of equal content has replaced the location.
  return read_located_fragment(store, content, descriptor, range, object);
}

}  // namespace obt
