#include "archive/backup/store_copier.h"

#include <deque>
#include <future>

#include "archive/files/slice_verification.h"
#include "archive/recovery/archive_identity.h"
#include "base/core/parallel_jobs.h"
#include "format/content/payload/part_index.h"
#include "format/manifest/file_slices.h"
#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

// Parts grow, so that an object of unknown size reaches 4 TB within kMaximumPartCount.
constexpr std::size_t kPartsPerSizeStep = 100;
constexpr std::size_t kMaximumPendingPartCount = 4;

Sha256Digest compute_object_sha256(ObjectStore& store, const ObjectDescriptor& descriptor) {
  return compute_streamed_sha256([&](const ByteSink& sink) { store.read_object(descriptor, sink); });
}

}  // namespace

void StoreCopier::visit_in_parallel(const KeyList& keys, int thread_count,
                                    const std::function<void(const std::string&)>& visitor) const {
  run_parallel_jobs(
      keys.size(), [&](std::size_t index) { visitor(keys[index]); }, limit_thread_count(thread_count));
}

std::optional<Error> StoreCopier::try_job(const BlockingJob& job) const {
  try {
    job();
    return std::nullopt;
  } catch (const Error& error) {
    for (ObjectStore* store : {&source_, &destination_}) store->list_children(kIdCopiesKey);
    return error;
  }
}

void StoreCopier::run_job(const std::string& key, const BlockingJob& job) {
  if (const std::optional<Error> error = try_job(job)) report_error(key, *error);
}

void StoreCopier::report_error(const std::string& key, const Error& error) {
  const std::string cause = error.what();
  if (error.get_code() == ErrorCode::kStorageExhausted) is_destination_full_ = true;
  const std::scoped_lock lock(mutex_);
  result_.errors.push_back(cause.find(key) == std::string::npos
                               ? fmt::format("{}: {}", source_.format_location(key), cause)
                               : cause);
}

void StoreCopier::clear_errors() {
  result_.errors.clear();
  is_destination_full_ = false;
}

KeyList StoreCopier::omit_copied_keys(KeyList keys, const std::string& parent_key, int depth) const {
  if (!trusts_destination_ || keys.empty()) return keys;
  const KeyList listing = destination_.list_descendants(parent_key, depth);
  const std::set<std::string> copied_keys(listing.begin(), listing.end());
  std::erase_if(keys, [&](const std::string& key) { return copied_keys.contains(key); });
  return keys;
}

void StoreCopier::copy_object(const ObjectDescriptor& descriptor) {
  if (const std::optional<StagedCopy> copy = stage_object(descriptor)) expose_object(*copy);
}

std::optional<StagedCopy> StoreCopier::stage_object(ObjectDescriptor descriptor, const Content* content) {
  const bool is_hash_known = descriptor.sha256 != Sha256Digest{};
  if (!is_hash_known) descriptor.sha256 = compute_object_sha256(source_, descriptor);
  if (!destination_.find_absent_objects({descriptor.key}).empty()) return write_object(descriptor, content);
  if (is_destination_intact(descriptor)) {
    if (options_.is_mirror) sync_exposure(descriptor.key);
    if (options_.verifies_source) check_source_hash(descriptor, compute_object_sha256(source_, descriptor));
    return std::nullopt;
  }
  if (!is_hash_known) {
    throw Error(ErrorCode::kAlreadyExists,
                "{} and {} differ, and no record has their SHA-256: delete the damaged one",
                source_.format_location(descriptor.key), destination_.format_location(descriptor.key));
  }
  check_source_hash(descriptor, compute_object_sha256(source_, descriptor));
  destination_.remove_object(descriptor.key);
  return write_object(descriptor, content);
}

void StoreCopier::expose_object(const StagedCopy& copy) {
  try {
    if (!destination_.expose_object(copy.object, StagingOrigin::kThisProcess))
      throw Error(ErrorCode::kAlreadyExists, "cannot create {}",
                  destination_.format_location(copy.object.descriptor.key));
  } catch (const Error&) {
    destination_.discard_staging(copy.object.staging_name);
    throw;
  }
  destination_.discard_staging(copy.object.staging_name);
  const std::scoped_lock lock(mutex_);
  ++result_.copied_count;
  result_.copied_bytes += copy.size_bytes;
}

// A failed request, or an archived storage class, says nothing about a remote object's bytes.
bool StoreCopier::is_destination_intact(const ObjectDescriptor& descriptor) const {
  Sha256Digest sha256{};
  const std::optional<Error> error =
      try_job([&] { sha256 = compute_object_sha256(destination_, descriptor); });
  if (error && destination_.is_remote()) throw Error(ErrorCode::kIo, "{}", error->what());
  return sha256 == descriptor.sha256;
}

void StoreCopier::check_source_hash(const ObjectDescriptor& descriptor, const Sha256Digest& sha256) const {
  if (sha256 == descriptor.sha256) return;
  throw Error(ErrorCode::kMalformedData, "{} is corrupt: sha256={}, expected {}",
              source_.format_location(descriptor.key), format_hex(sha256), format_hex(descriptor.sha256));
}

StagedCopy StoreCopier::write_object(const ObjectDescriptor& descriptor, const Content* content) const {
  if (!source_.find_absent_objects({descriptor.key}).empty())
    throw Error(ErrorCode::kNotFound, "{} does not exist", source_.format_location(descriptor.key));
  const std::string staging_name = destination_.create_staging_name();
  try {
    const std::unique_ptr<ObjectWriter> writer = destination_.begin_object(staging_name, descriptor);
    const std::optional<std::uint64_t> size_bytes =
        content ? std::optional(content->size_bytes) : std::nullopt;
    if (size_bytes) writer->set_final_size(*size_bytes);
    const bool uses_slices =
        content && !content->slice_states.empty() && options_.uses_threads && !writer->needs_ordered_parts();
    if (uses_slices && !write_slices(descriptor, *content, *writer)) {
      // The file or only its slice states are wrong. One SHA-256 stream decides.
      destination_.discard_staging(staging_name);
      const Content plain_content{.size_bytes = content->size_bytes};
      return write_object(descriptor, &plain_content);
    }
    const std::uint64_t written_bytes =
        uses_slices ? *size_bytes : write_parts(descriptor, size_bytes, *writer);
    destination_.run_jobs(writer->begin_unpacking());
    return {writer->finish_object(), written_bytes};
  } catch (const Error& error) {
    destination_.discard_staging(staging_name);
    // S3 accepts tar archives that cannot be unpacked. A directory store reads such a file as the directory.
    if (!descriptor.is_directory || error.get_code() != ErrorCode::kInvalidArgument) throw;
    return write_object({descriptor.key, descriptor.sha256}, content);
  }
}

void StoreCopier::check_cancellation() const {
  if (options_.is_cancelled && *options_.is_cancelled)
    throw Error(ErrorCode::kUnavailable, "the copy was cancelled");
}

// Returns false unless the written bytes have content.sha256.
bool StoreCopier::write_slices(const ObjectDescriptor& descriptor, const Content& content,
                               ObjectWriter& writer) const {
  const std::uint64_t part_bytes = compute_part_bytes(content.size_bytes);
  OBT_CHECK(compute_slice_bytes(content.size_bytes) % part_bytes == 0);
  const auto write_part = [&](std::uint64_t offset, ByteView bytes) {
    writer.write_part(offset / part_bytes, offset, bytes);
  };
  return verify_slices(source_, descriptor, content, [this] { check_cancellation(); },
                       {part_bytes, write_part});
}

std::uint64_t StoreCopier::write_parts(const ObjectDescriptor& descriptor,
                                       std::optional<std::uint64_t> size_bytes, ObjectWriter& writer) const {
  Sha256Hasher hasher;
  Bytes part;
  std::size_t part_index = 0;
  std::uint64_t offset = 0;
  std::deque<std::future<Bytes>> pending_parts;  // Their destructors wait. Each returns its buffer.
  const auto finish_oldest_part = [&] {
    part = pending_parts.front().get();
    pending_parts.pop_front();
  };
  const auto flush_part = [&](bool may_use_thread) {
    const std::uint64_t part_offset = std::exchange(offset, offset + part.size());
    pending_parts.push_back(
        std::async(may_use_thread ? std::launch::async | std::launch::deferred : std::launch::deferred,
                   [&writer, index = part_index++, part_offset, bytes = std::exchange(part, {})]() mutable {
                     writer.write_part(index, part_offset, bytes);
                     bytes.clear();
                     return std::move(bytes);
                   }));
    if (!may_use_thread || pending_parts.size() == kMaximumPendingPartCount) finish_oldest_part();
  };
  source_.read_object(descriptor, [&](ByteView bytes) {
    check_cancellation();
    hasher.append_bytes(bytes);
    while (!bytes.empty()) {
      const std::size_t part_bytes = size_bytes ? compute_part_bytes(*size_bytes)
                                                : kMinimumPartBytes * (1 + part_index / kPartsPerSizeStep);
      const ByteView head = bytes.first(std::min(bytes.size(), part_bytes - part.size()));
      part.insert(part.end(), head.begin(), head.end());
      bytes = bytes.subspan(head.size());
      if (part.size() == part_bytes)
        flush_part(options_.uses_threads && !writer.needs_ordered_parts() && size_bytes.has_value());
    }
  });
  if (!part.empty() || part_index == 0) flush_part(/*may_use_thread=*/false);
  while (!pending_parts.empty()) finish_oldest_part();
  check_source_hash(descriptor, hasher.get_digest());
  return offset;
}

std::optional<Bytes> StoreCopier::read_intact_record(ObjectStore& store, const std::string& key) const {
  std::optional<Bytes> record;
  const std::optional<Error> error = try_job([&] {
    record = store.read_record(key);
    if (record) unwrap_record(key, *record);
  });
  if (!error) return record;
  log_damaged_record(store.format_location(key), *error);
  return std::nullopt;
}

void StoreCopier::write_record(const std::string& key, ByteView bytes) const {
  if (!destination_.create_record(key, bytes)) destination_.replace_record(key, bytes);
}

void StoreCopier::copy_record(const std::string& key) const {
  if (read_intact_record(destination_, key)) return;
  const std::optional<Bytes> record = source_.read_record(key);
  if (!record) return;
  unwrap_record(key, *record);
  write_record(key, *record);
}

void StoreCopier::copy_expendable_record(const std::string& key,
                                         const std::optional<Bytes>& substitute) const {
  try {
    copy_record(key);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kMalformedData) throw;
    log_damaged_record(source_.format_location(key), error);
    if (substitute) write_record(key, *substitute);
  }
}

void StoreCopier::remove_file(const std::string& key) {
  destination_.remove_object(key);
  const std::scoped_lock lock(mutex_);
  ++result_.removed_count;
}

}  // namespace obt
