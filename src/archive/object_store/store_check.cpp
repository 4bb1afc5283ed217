#include "archive/object_store/store_check.h"

namespace obt {
namespace {

constexpr std::string_view kProbeContent = "probe";

void check_content(const ObjectStore& store, const std::string& key, ByteView bytes) {
  if (as_text(bytes) == kProbeContent) return;
  throw Error(ErrorCode::kInvalidArgument, "{} reads as \"{}\" after a write of \"{}\"",
              store.format_location(key), escape_text(as_text(bytes)), kProbeContent);
}

// Two gateways could publish different files under one sequence number in a store that overwrites records.
void check_records(ObjectStore& store, const std::string& key) {
  store.create_record(key, as_bytes("first"));
  if (store.create_record(key, as_bytes("second"))) {
    throw Error(ErrorCode::kInvalidArgument,
                "the store ignores If-None-Match: it replaced {}, so publication in it would not be safe",
                store.format_location(key));
  }
  if (store.is_remote()) {
    store.replace_record(key, as_bytes(kProbeContent));
    check_content(store, key, store.read_record(key).value_or(Bytes()));
  }
  store.remove_record(key);
}

void check_upload(ObjectStore& store, const std::string& key) {
  const std::string staging_name = store.create_staging_name();
  const std::unique_ptr<ObjectWriter> writer = store.begin_object(staging_name, {key});
  writer->write_part(0, 0, as_bytes(kProbeContent));
  if (!store.expose_object(writer->finish_object(), StagingOrigin::kThisProcess))
    throw Error(ErrorCode::kIo, "the store rejects the multipart upload of {}", store.format_location(key));
  store.discard_staging(staging_name);
  Bytes bytes(kProbeContent.size());
  store.read_range(key, 0, bytes);
  check_content(store, key, bytes);
  store.remove_object(key);
}

void check_abort(ObjectStore& store, const std::string& key) {
  const std::string staging_name = store.create_staging_name();
  store.begin_object(staging_name, {key});
  store.discard_staging(staging_name);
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
                                             [&] { check_abort(store, key + "+abort/object"); }}));
}

void check_free_space(ObjectStore& store, const std::string& gateway_name) {
  const std::string key = fmt::format("probes/{}+space", gateway_name);
  store.create_record(key, Bytes(kMaximumFragmentBytes + kDirectIoAlignment));
  store.remove_record(key);
}

}  // namespace obt
