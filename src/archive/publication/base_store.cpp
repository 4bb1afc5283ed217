#include "archive/publication/base_store.h"

#include <spdlog/spdlog.h>

#include <deque>

#include "archive/publication/part_writer.h"
#include "archive/shards/pulled_bases.h"
#include "base/core/block_io.h"
#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

constexpr const char* kBasesKey = "bases";  // The first component of format_base_key().
constexpr std::string_view kInboxPrefix = "inbox";
constexpr std::size_t kConcurrentReadCount = 16;

enum class CopyState { kIntact, kAbsent, kCorrupt, kUnreadable };

struct CopyCheck {
  CopyState state = CopyState::kIntact;
  Range failed_range;
};

void expose_own_object(ObjectStore& store, const StagedObject& object) {
  if (!store.expose_object(object, StagingOrigin::kThisProcess))
    throw Error(ErrorCode::kUnavailable, "cannot create {}", store.format_location(object.descriptor.key));
}

// A copy is unreadable if it has a bad sector, or if two reads are refused although the store answers a
// listing, as in an archived storage class. An outage of the whole store throws.
CopyState try_read_copy(ObjectStore& store, const RangeReader& read_copy, std::uint64_t offset,
                        MutableByteView bytes) {
  for (int attempt = 0; attempt < 2; ++attempt) {
    try {
      read_copy(offset, bytes);
      return CopyState::kIntact;
    } catch (const UnreadableDataError& error) {
      spdlog::warn("event=base_unreadable error=\"{}\"", error.what());
      return CopyState::kUnreadable;
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kNotFound) return CopyState::kAbsent;
      if (error.get_code() == ErrorCode::kMalformedData) return CopyState::kCorrupt;
      if (error.get_code() == ErrorCode::kUnavailable) throw;
      spdlog::warn("event=base_unreadable error=\"{}\"", error.what());
    }
    list_base_owners(store);
  }
  return CopyState::kUnreadable;
}

CopyState probe_copy(ObjectStore& store, const ObjectDescriptor& copy, const BaseFile& base,
                     const BaseDamage& damage) {
  if (damage.corrupt_keys.contains(copy.key)) return CopyState::kCorrupt;
  const Range range = damage.unreadable_ranges.contains(copy.key)
                          ? damage.unreadable_ranges.at(copy.key)
                          : Range{base.size_bytes - 1, base.size_bytes};
  Bytes bytes(range.end - range.begin);
  return try_read_copy(store, store.open_range_reader(copy), range.begin, bytes);
}

// Passes the copy's bytes to `sink`, up to the first failure.
CopyCheck check_copy(
    ObjectStore& store, const ObjectDescriptor& copy, std::uint64_t size_bytes,
    const ByteSink& sink = [](ByteView) {}) {
  Sha256Hasher hasher;
  const RangeReader read_copy = store.open_range_reader(copy);
  struct Chunk {
    Range range;
    Buffer bytes = Buffer::allocate_aligned(range.size());
    CopyState state = CopyState::kIntact;
  };
  for (std::uint64_t offset = 0; offset < size_bytes;) {
    // The first read is alone, because the copy is usually absent.
    const std::size_t chunk_count = offset > 0 && store.is_remote() ? kConcurrentReadCount : 1;
    std::deque<Chunk> chunks;
    std::vector<BlockingJob> jobs;
    for (; offset < size_bytes && chunks.size() < chunk_count; offset = chunks.back().range.end) {
      chunks.push_back({{offset, std::min(offset + kMinimumPartBytes, size_bytes)}});
      jobs.emplace_back([&, &chunk = chunks.back()] {
        chunk.state = try_read_copy(store, read_copy, chunk.range.begin, chunk.bytes.get_view());
      });
    }
    store.run_jobs(jobs);
    for (const Chunk& chunk : chunks) {
      if (chunk.state != CopyState::kIntact) return {chunk.state, chunk.range};
      hasher.append_bytes(chunk.bytes.get_view());
      sink(chunk.bytes.get_view());
    }
  }
  return {hasher.get_digest() == copy.sha256 ? CopyState::kIntact : CopyState::kCorrupt};
}

// Creates `destination` only if `source` is intact.
CopyCheck copy_object(ObjectStore& store, const ObjectDescriptor& source, const ObjectDescriptor& destination,
                      std::uint64_t size_bytes) {
  const std::string staging_name = store.create_staging_name();
  CopyCheck check;
  try {
    const auto writer = store.begin_object(staging_name, destination);
    write_verified_parts(*writer, size_bytes, source.sha256,
                         [&](const ByteSink& sink) { check = check_copy(store, source, size_bytes, sink); });
    store.run_jobs(writer->begin_unpacking());
    expose_own_object(store, writer->finish_object());
  } catch (const Error&) {
    if (check.state == CopyState::kIntact) {
      store.discard_staging(staging_name);
      throw;
    }
  }
  store.discard_staging(staging_name);
  return check;
}

void record_damage(BaseDamage& damage, const std::string& key, const CopyCheck& check) {
  if (check.state == CopyState::kCorrupt) damage.corrupt_keys.insert(key);
  if (check.state == CopyState::kUnreadable) damage.unreadable_ranges[key] = check.failed_range;
}

}  // namespace

std::vector<std::string> list_base_owners(ObjectStore& store) { return store.list_children(kBasesKey); }

std::vector<std::string> list_base_streams(ObjectStore& store, const std::string& owner_name) {
  return store.list_children(fmt::format("{}/{}", kBasesKey, owner_name));
}

bool verify_or_remove_base(ObjectStore& store, const ObjectDescriptor& object, std::uint64_t size_bytes) {
  const CopyState state = check_copy(store, object, size_bytes).state;
  if (state == CopyState::kCorrupt || state == CopyState::kUnreadable) store.remove_object(object.key);
  return state == CopyState::kIntact;
}

std::string format_inbox_link_key(const BaseKey& key) {
  return format_base_key(kInboxPrefix, key.stream, format_base_label(key.sequence, key.sha256) + ".link");
}

// An earlier attempt may have left the base, which a delta may already need.
ObjectDescriptor BaseStore::prepare_retention(const ObjectDescriptor& visible, std::uint64_t sequence,
                                              std::uint64_t size_bytes) const {
  store_.check_key_is_usable(visible);
  const ObjectDescriptor base = describe_retained_base(sequence, visible.sha256);
  return verify_or_remove_base(store_, base, size_bytes) ? visible : base;
}

void BaseStore::retain_base(const StagedObject& base) const { expose_own_object(store_, base); }

RangeReader BaseStore::open_base(const BaseFile& base, BaseDamage& damage) const {
  if (visible_prefix_ != kInboxPrefix) restore_retained_base(base, damage);
  for (const ObjectDescriptor& copy : list_copies(base)) {
    if (probe_copy(store_, copy, base, damage) != CopyState::kIntact) continue;
    return [&store = store_, copy, read_copy = store_.open_range_reader(copy)](std::uint64_t offset,
                                                                               MutableByteView bytes) {
      if (try_read_copy(store, read_copy, offset, bytes) != CopyState::kIntact) {
        throw Error(ErrorCode::kNotFound, "cannot read the base {} at offset {}",
                    store.format_location(copy.key), offset);
      }
    };
  }
  const bool may_have_payload =
      is_pulled_base(base.sequence) && !damage.corrupt_keys.contains(kPulledBaseStream);
  return may_have_payload ? open_pulled_base(store_, base) : RangeReader();
}

// An unreadable base is not replaced here, because it may become readable, and the visible file be deleted.
void BaseStore::restore_retained_base(const BaseFile& base, BaseDamage& damage) const {
  const ObjectDescriptor retained = describe_retained_base(base.sequence, base.sha256);
  const CopyState state = probe_copy(store_, retained, base, damage);
  if (state == CopyState::kIntact || state == CopyState::kUnreadable) return;
  if (state == CopyState::kCorrupt) remove_corrupt_base(retained);
  const auto restore_from = [&](const ObjectDescriptor& source) {
    if (probe_copy(store_, source, base, damage) != CopyState::kIntact) return false;
    const CopyCheck check = copy_object(store_, source, retained, base.size_bytes);
    record_damage(damage, source.key, check);
    return check.state == CopyState::kIntact;
  };
  if (restore_from(describe_visible_file(base))) return;
  // The node may have pushed the base under a former name. The key contains its SHA-256.
  for (const std::string& name : list_base_owners(store_)) {
    const BaseStore other(store_, "objects/" + name, stream_);
    if (other.visible_prefix_ != visible_prefix_ &&
        restore_from(other.describe_retained_base(base.sequence, base.sha256)))
      return;
  }
}

// The size in a delta's manifest may be wrong, so only the hash of the whole object proves corruption.
void BaseStore::remove_corrupt_base(const ObjectDescriptor& retained) const {
  try {
    if (compute_streamed_sha256([&](const ByteSink& sink) { store_.read_object(retained, sink); }) ==
        retained.sha256)
      return;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kInvalidArgument)
      throw;  // The directory has a special file, or changes.
  }
  store_.remove_object(retained.key);
}

void BaseStore::find_damage(const BaseFile& base, BaseDamage& damage) const {
  const ObjectDescriptor retained = describe_retained_base(base.sequence, base.sha256);
  for (const ObjectDescriptor& copy : list_copies(base)) {
    const CopyCheck check = check_copy(store_, copy, base.size_bytes);
    if (check.state == CopyState::kIntact) return;
    if (check.state == CopyState::kCorrupt && copy == retained) return remove_corrupt_base(retained);
    record_damage(damage, copy.key, check);
  }
  if (is_pulled_base(base.sequence) && !is_pulled_base_intact(store_, base))
    damage.corrupt_keys.insert(kPulledBaseStream);
}

std::vector<BaseKey> BaseStore::list_bases() const {
  std::vector<BaseKey> keys;
  for (const std::string& label : store_.list_children(format_stream_key())) {
    if (std::optional<BaseKey> key = parse_base_label(stream_, label)) keys.push_back(*std::move(key));
  }
  return keys;
}

void BaseStore::remove_base(const BaseKey& key) const {
  store_.remove_object(describe_retained_base(key.sequence, key.sha256).key);
}

void BaseStore::unshare_bases() const {
  for (const BaseKey& key : list_bases())
    store_.unshare_object(describe_retained_base(key.sequence, key.sha256).key);
}

bool BaseStore::restore_visible_file(const BaseFile& base, const BaseStore& owner) const {
  const ObjectDescriptor retained = describe_retained_base(base.sequence, base.sha256);
  if (probe_copy(store_, retained, base, {}) != CopyState::kIntact) return false;
  const CopyState state =
      copy_object(store_, retained, owner.describe_visible_file(base), base.size_bytes).state;
  if (state == CopyState::kCorrupt) remove_corrupt_base(retained);
  return state == CopyState::kIntact;
}

std::string BaseStore::format_stream_key() const {
  return Path(describe_retained_base(0, {}).key).parent_path().parent_path();
}

ObjectDescriptor BaseStore::describe_retained_base(std::uint64_t sequence, const Sha256Digest& sha256) const {
  return {format_base_key(visible_prefix_, stream_, format_base_label(sequence, sha256)), sha256};
}

ObjectDescriptor BaseStore::describe_visible_file(const BaseFile& base) const {
  return {format_object_key(visible_prefix_, stream_, base.sequence, base.name), base.sha256,
          base.is_directory};
}

std::vector<ObjectDescriptor> BaseStore::list_copies(const BaseFile& base) const {
  std::vector copies{describe_retained_base(base.sequence, base.sha256)};
  if (visible_prefix_ == kInboxPrefix)
    copies.push_back({format_inbox_link_key(create_base_key(stream_, base)), base.sha256, base.is_directory});
  copies.push_back(describe_visible_file(base));
  return copies;
}

}  // namespace obt
