#include "archive/shards/shard_payload.h"

#include <spdlog/spdlog.h>

#include "archive/shards/shard_locations.h"
#include "archive/shards/shard_names.h"
#include "base/core/rounding.h"
#include "format/content/chunk_pipeline.h"
#include "format/content/payload/payload_decoder.h"
#include "format/content/zstd_stream.h"
#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

// A shard's size is unknown in advance. With this growth, kMaximumPartCount parts exceed
// kMaximumPayloadBytes.
constexpr std::size_t kPartsPerDoubling = 1000;
constexpr int kPartWriterCount = 3;

struct PartPosition {
  std::size_t index = 0;
  std::size_t size_bytes = kMinimumPartBytes;
};

PartPosition locate_part(std::uint64_t offset) {
  PartPosition part;
  for (; offset >= kPartsPerDoubling * part.size_bytes; part.size_bytes *= 2) {
    offset -= kPartsPerDoubling * part.size_bytes;
    part.index += kPartsPerDoubling;
  }
  part.index += offset / part.size_bytes;
  return part;
}

// An object with a unique key and an unknown size. Destroying it discards what is incomplete.
class ObjectUpload {
 public:
  ObjectUpload(ObjectStore& store, std::string_view name)
      : store_(store),
        staging_name_(store.create_staging_name()),
        key_(fmt::format("{}/{}/{}", kShardDataKey, staging_name_, name)),
        writer_(store.begin_object(staging_name_, {key_})) {}

  ~ObjectUpload() {
    try {
      store_.discard_staging(staging_name_);
    } catch (const Error& error) {
      spdlog::warn("cannot discard staging {}: {}", staging_name_, error.what());
    }
  }

  const std::string& get_key() const { return key_; }

  void write_part(std::uint64_t offset, ByteView part) {
    writer_->write_part(locate_part(offset).index, offset, part);
  }

  void expose_object() {
    const StagedObject object = writer_->finish_object();
    if (!store_.expose_object(object, StagingOrigin::kThisProcess)) {
      throw Error(ErrorCode::kUnavailable, "staging {} was removed or modified during the upload",
                  staging_name_);
    }
  }

 private:
  ObjectStore& store_;
  std::string staging_name_;
  std::string key_;
  std::unique_ptr<ObjectWriter> writer_;
};

// Stores one payload with its hash chain.
class PayloadUpload {
 public:
  PayloadUpload(ObjectStore& store, int thread_count)
      : store_(store),
        chunks_(
            {.segment_bytes = kMinimumSegmentBytes,
             .writer_count = std::clamp(thread_count - 1, 0, kPartWriterCount),
             .select_chunk_bytes = [](std::uint64_t offset) { return locate_part(offset).size_bytes; },
             .record_states = std::bind_front(&PayloadUpload::append_states, this),
             .write_chunk =
                 [this](const Fragment& part) { payload_.write_part(part.offset, part.data.get_view()); }}) {}

  EncodedShard encode_and_store(const ShardEncoder& encoder, Content& content, ShardWriteGuard& guard) {
    EncodedShard encoded = encoder({std::bind_front(&ChunkPipeline::append_bytes, &chunks_),
                                    std::bind_front(&ChunkPipeline::copy_hasher, &chunks_)});
    chunks_.finish_stream();
    describe_shard_payload(content, encoded, chunks_.get_size(), chunks_.get_digest());
    guard.protect_keys({payload_.get_key(), hash_chain_.get_key(),
                        format_location_key(content.payload_sha256), format_checkpoint_key(content.sha256),
                        format_recompressed_key(content.sha256)});
    const auto expose_hash_chain = [this] {
      hash_chain_parts_.flush_chunk();
      hash_chain_.expose_object();
    };
    store_.run_jobs(std::to_array<BlockingJob>({[this] { payload_.expose_object(); }, expose_hash_chain}));
    // Readers prefer the new copy to an equal one, so putting a shard again repairs it.
    if (create_location(store_, content.payload_sha256, {payload_.get_key(), hash_chain_.get_key()}))
      guard.request_later_collection();
    return encoded;
  }

 private:
  void append_states(const Fragment& part) {
    hash_chain_parts_.append_bytes(part.begin_state);
    for (const HashState& state : part.inner_states) hash_chain_parts_.append_bytes(state);
  }

  ObjectStore& store_;
  ObjectUpload payload_{store_, "payload"};
  ObjectUpload hash_chain_{store_, "chain"};
  ChunkAssembler hash_chain_parts_{
      kMinimumPartBytes, [this](std::uint64_t offset, ByteView part) {
        hash_chain_.write_part(offset, part);
        hash_chain_parts_.set_chunk_bytes(locate_part(offset + part.size()).size_bytes);
      }};
  ChunkPipeline chunks_;
};

void read_any_location(ObjectStore& store, const Content& content, const std::string& object,
                       const CopyReader& read_copy) {
  if (std::optional<Bytes> payload = find_inline_payload(store, object, content))
    return read_copy(/*key=*/"", {.inline_payload = *std::move(payload)});
  read_any_copy(store, content.payload_sha256, read_copy);
}

void read_located_range(ObjectStore& store, const LocationRecord& location, std::uint64_t offset,
                        MutableByteView bytes) {
  if (!location.is_inline()) return store.read_range(location.payload_key, offset, bytes);
  if (offset + bytes.size() > location.inline_payload.size())
    throw Error(ErrorCode::kMalformedData, "the inline payload ends before offset {}", offset + bytes.size());
  std::ranges::copy(ByteView(location.inline_payload).subspan(offset, bytes.size()), bytes.begin());
}

// The states at the multiples of kMinimumSegmentBytes from range.begin to range.end, and at the payload's
// end.
std::vector<HashState> read_hash_states(ObjectStore& store, const LocationRecord& location,
                                        const Content& content, Range range) {
  const bool is_last = range.end == content.payload_bytes;
  const std::uint64_t first_index = range.begin / kMinimumSegmentBytes;
  std::vector<HashState> states(divide_rounding_up(range.size(), kMinimumSegmentBytes) + (is_last ? 0 : 1),
                                kInitialHashState);
  if (location.is_inline()) {
    Bytes payload(content.payload_bytes);
    read_located_range(store, location, /*offset=*/0, payload);
    HashChainBuilder builder(kMinimumSegmentBytes);
    builder.append_bytes(payload);
    std::copy_n(builder.take_begin_states().begin() + first_index, states.size(), states.begin());
  } else if (content.payload_bytes > kMinimumSegmentBytes) {
    store.read_range(location.hash_chain_key, first_index * sizeof(HashState),
                     {reinterpret_cast<std::uint8_t*>(states.data()), states.size() * sizeof(HashState)});
  }
  if (is_last) states.push_back(content.payload_sha256);
  return states;
}

// With its inner states, the fragment's segments are verified in parallel.
Fragment read_located_fragment(ObjectStore& store, const LocationRecord& location, const Content& content,
                               const PayloadDescriptor& descriptor, Range range, const std::string& object) {
  Fragment fragment{describe_plaintext(descriptor), range.begin, Buffer::allocate(range.size())};
  std::vector<HashState> states;
  store.run_jobs(std::to_array<BlockingJob>({
      [&] { read_located_range(store, location, range.begin, fragment.data.get_view()); },
      [&] { states = read_hash_states(store, location, content, range); },
  }));
  fragment.begin_state = states.front();
  fragment.end_state = states.back();
  for (std::size_t index = 1; index < fragment.count_segments(); ++index)
    fragment.inner_states.push_back(states[index * descriptor.segment_bytes / kMinimumSegmentBytes]);
  if (!verify_fragment(fragment)) {
    throw Error(ErrorCode::kMalformedData, "{} is corrupt between offsets {} and {}; put the shard again",
                location.is_inline() ? object : store.format_location(location.payload_key), range.begin,
                range.end);
  }
  return fragment;
}

// Reads one copy, and continues in another if the collector removes that. Thread-safe.
class PayloadReader {
 public:
  PayloadReader(ObjectStore& store, Content content, const std::string& object)
      : store_(store), content_(std::move(content)) {
    read_any_location(
        store_, content_, object,
        [&](const std::string& /*key*/, const LocationRecord& location) { set_location(location); });
  }

  void read_range(std::uint64_t offset, MutableByteView bytes) {
    try {
      return read_located_range(store_, *get_location(), offset, bytes);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kNotFound) throw;
    }
    read_any_copy(store_, content_.payload_sha256,
                  [&](const std::string& /*key*/, const LocationRecord& location) {
                    read_located_range(store_, location, offset, bytes);
                    set_location(location);
                  });
  }

 private:
  std::shared_ptr<const LocationRecord> get_location() {
    const std::scoped_lock lock(mutex_);
    return location_;
  }

  void set_location(const LocationRecord& location) {
    const std::scoped_lock lock(mutex_);
    location_ = std::make_shared<LocationRecord>(location);
  }

  ObjectStore& store_;
  const Content content_;
  std::mutex mutex_;
  std::shared_ptr<const LocationRecord> location_;
};

}  // namespace

void verify_shard_payload(ObjectStore& store, const Content& content, const std::string& object) {
  LocationRecord preferred_location;
  read_any_location(store, content, object, [&](const std::string& /*key*/, const LocationRecord& location) {
    preferred_location = location;
  });
  verify_copy(store, preferred_location, content.payload_sha256);
}

EncodedFile store_shard_payload(ObjectStore& store, const ByteSource& source, EncoderOptions options,
                                Content& content, ShardWriteGuard& guard) {
  const int thread_count = options.thread_count;
  return store_encoded_shard(store, create_block_encoder(std::cref(source), std::move(options)), content,
                             guard, thread_count)
      .file;
}

EncodedShard store_encoded_shard(ObjectStore& store, const ShardEncoder& encoder, Content& content,
                                 ShardWriteGuard& guard, int thread_count) {
  return PayloadUpload(store, thread_count).encode_and_store(encoder, content, guard);
}

RangeReader open_shard_payload(ObjectStore& store, const Content& content, const std::string& object) {
  return std::bind_front(&PayloadReader::read_range, std::make_shared<PayloadReader>(store, content, object));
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
  std::optional<Fragment> fragment;
  read_any_location(store, content, object, [&](const std::string& /*key*/, const LocationRecord& location) {
    fragment = read_located_fragment(store, location, content, descriptor, range, object);
  });
  return std::move(fragment).value();
}

}  // namespace obt
