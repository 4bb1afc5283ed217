#include "archive/object_store/store_check.h"

#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

constexpr std::string_view kProbeContent = "probe";
constexpr std::string_view kOtherContent = "other";

void require_behavior(bool is_correct, const ObjectStore& store, const std::string& key,
                      std::string_view defect) {
  if (is_correct) return;
  throw Error(ErrorCode::kInvalidArgument,
              "the store {}, as {} shows, so publication in it would not be safe", defect,
              store.format_location(key));
}

// Two gateways could publish different files under one sequence number in a store that overwrites records.
void check_records(ObjectStore& store, const std::string& key) {
  store.create_record(key, as_bytes(kOtherContent));
  require_behavior(!store.create_record(key, as_bytes("second")), store, key,
                   "ignores If-None-Match on PutObject");
  if (!store.is_remote()) return store.remove_record(key);
  store.replace_record(key, as_bytes(kProbeContent));
  require_behavior(as_text(store.read_record(key).value_or(Bytes())) == kProbeContent, store, key,
                   "does not return the last write");
  const Path path = key;
  require_behavior(std::ranges::count(store.list_prefixed_children(path.parent_path(), path.filename()),
                                      path.filename().string()) > 0,
                   store, key, "omits a new key from its listings");
  store.remove_record(key);
  require_behavior(!store.read_record(key), store, key, "returns a deleted key");
}

StagedObject stage_probe(ObjectStore& store, const std::string& key, std::string_view content) {
  const std::unique_ptr<ObjectWriter> writer =
      store.begin_object(store.create_staging_name(), {key, compute_sha256(as_bytes(content))});
  writer->write_part(0, 0, as_bytes(content));
  return writer->finish_object();
}

// Both uploads begin before the key exists, so that only the condition of the completion can protect it.
void check_upload(ObjectStore& store, const std::string& key) {
  store.remove_object(key);  // An interrupted check may have left it.
  const StagedObject first = stage_probe(store, key, kProbeContent);
  const StagedObject second = stage_probe(store, key, kOtherContent);
  if (!store.expose_object(first, StagingOrigin::kThisProcess)) {
    store.check_key_is_usable(first.descriptor);  // It throws the cause, if that is known.
    throw Error(ErrorCode::kIo, "the store rejects the multipart upload of {}", store.format_location(key));
  }
  require_behavior(!store.expose_object(second, StagingOrigin::kThisProcess), store, key,
                   "ignores If-None-Match on CompleteMultipartUpload");
  Bytes bytes(kProbeContent.size() - 1);
  store.read_range(key, 1, bytes);
  require_behavior(as_text(bytes) == kProbeContent.substr(1), store, key,
                   "returns other bytes than were uploaded");
  // A gateway that takes over a publication learns in this way that the object is visible.
  require_behavior(store.expose_object(first, StagingOrigin::kUnknown), store, key,
                   "drops x-amz-meta-sha256");
  for (const StagedObject* object : {&first, &second}) store.discard_staging(object->staging_name);
  store.remove_object(key);
}

// A gateway abandons a staged file by aborting its upload, which another gateway may still try to complete.
void check_abort(ObjectStore& store, const std::string& key) {
  store.remove_object(key);
  const StagedObject object = stage_probe(store, key, kProbeContent);
  store.discard_staging(object.staging_name);
  require_behavior(!store.expose_object(object, StagingOrigin::kUnknown), store, key,
                   "completes an aborted upload");
}

void check_corrupt_write(ObjectStore& store, const std::string& key) {
  store.remove_record(key);
  store.check_body_verification(key);
}

}  // namespace

// In a directory, the permission to create a record implies every other one.
void check_store(ObjectStore& store, const std::string& gateway_name) {
  const std::string key = "probes/" + gateway_name;
  if (!store.is_remote()) return check_records(store, key);
  // The listing is first, because without its permission S3 also denies the read of a missing key.
  store.list_children("probes");
  check_records(store, key);
  store.run_jobs(std::to_array<BlockingJob>({[&] { check_upload(store, key + "+upload/object"); },
                                             [&] { check_abort(store, key + "+abort/object"); },
                                             [&] { check_corrupt_write(store, key + "+checksum"); }}));
}

void check_free_space(ObjectStore& store, const std::string& gateway_name) {
  const std::string key = fmt::format("probes/{}+space", gateway_name);
  store.create_record(key, Bytes(kMaximumFragmentBytes + kDirectIoAlignment));
  store.remove_record(key);
}

}  // namespace obt
