#include "object_store/s3/s3_records.h"

#include "object_store/record_format.h"
#include "object_store/s3/s3_document.h"

namespace obt {
namespace {

constexpr const char* kReplacementsKey = "replacements";
constexpr std::size_t kMaximumCachedEtagCount = 1024;
constexpr int kMaximumConflictCount = 200;  // Each conflict means that another writer has succeeded.

// Holds a record's new value while the record itself is deleted and created again.
struct Replacement {
  std::string key;
  Bytes bytes;

  OBT_FIELDS(key, bytes)
};

bool has_root(const std::string& key, std::initializer_list<std::string_view> roots) {
  return std::ranges::count(roots, key.substr(0, key.find('/'))) > 0;
}

}  // namespace

bool S3Records::create_record(const std::string& key, ByteView bytes) {
  if (may_be_recreated(key) && read_record(key)) return false;
  const S3Response response = put_object(key, bytes, "");
  if (response.status == kPreconditionFailed) return false;
  response.check_success();
  return true;
}

void S3Records::replace_record(const std::string& key, ByteView bytes) {
  std::string etag = take_cached_etag(key);
  S3Response response = put_object(key, bytes, etag);
  for (int conflict_count = 0; conflict_count < kMaximumConflictCount; ++conflict_count) {
    if (response.status != kPreconditionFailed && response.status != kConflict && !response.is_missing())
      break;
    etag = read_etag(key);
    response = put_object(key, bytes, etag);
  }
  if (!etag.empty() && response.is_denied()) return recreate_record(key, bytes);
  response.check_success();
  if (etag.empty()) return;
  remove_noncurrent_versions(key, response);
  const std::scoped_lock lock(mutex_);
  if (cached_etags_.size() >= kMaximumCachedEtagCount) cached_etags_.clear();
  cached_etags_[key] = response.headers["etag"];
}

std::optional<Bytes> S3Records::read_record(const std::string& key) {
  std::optional<Bytes> bytes = get_object(key);
  if (bytes || !may_be_recreated(key)) return bytes;
  finish_recreations();
  return get_object(key);
}

void S3Records::remove_record(const std::string& key) {
  if (may_be_recreated(key)) finish_recreations(/*obsolete_key=*/key);
  take_cached_etag(key);
  delete_object(key);
}

std::vector<std::string> S3Records::list_children(const std::string& key, const std::string& name_prefix) {
  std::vector<std::string> names = list_objects(key, name_prefix);
  if (!may_be_recreated(key)) return names;
  finish_recreations();
  std::vector<std::string> all_names;
  std::ranges::set_union(names, list_objects(key, name_prefix), std::back_inserter(all_names));
  return all_names;
}

S3Response S3Records::put_object(const std::string& key, ByteView bytes, const std::string& expected_etag) {
  return client_.send_request({.method = "PUT",
                               .key = key,
                               .headers = {{expected_etag.empty() ? "if-none-match" : "if-match",
                                            expected_etag.empty() ? "*" : expected_etag},
                                           {kChecksumHeader, format_s3_checksum(bytes)}},
                               .body = bytes});
}

std::optional<Bytes> S3Records::get_object(const std::string& key) {
  const S3Response response = client_.send_request({"GET", key});
  if (response.is_missing()) return std::nullopt;
  response.check_success();
  return Bytes(response.body.begin(), response.body.end());
}

void S3Records::delete_object(const std::string& key) {
  const S3Response response = client_.send_request({"DELETE", key});
  response.check_success();
  remove_noncurrent_versions(key, response);
}

std::vector<std::string> S3Records::list_objects(const std::string& key, const std::string& name_prefix) {
  const std::string prefix = client_.get_prefix() + key + "/";
  S3Request request{.method = "GET",
                    .query = {{"delimiter", "/"}, {"list-type", "2"}, {"prefix", prefix + name_prefix}}};
  std::vector<std::string> names;
  for (bool is_truncated = true; is_truncated;) {
    const pugi::xml_document document = parse_result(client_.send_request(request), "ListBucketResult");
    const pugi::xml_node page = document.document_element();
    for (const pugi::xpath_node& match : page.select_nodes("Contents/Key | CommonPrefixes/Prefix")) {
      const std::string_view child = match.node().child_value();
      if (child.size() <= prefix.size()) continue;  // A console's marker object for the prefix itself.
      names.emplace_back(child.substr(prefix.size(), child.find('/', prefix.size()) - prefix.size()));
    }
    is_truncated = page.child("IsTruncated").text().as_bool();
    request.query["continuation-token"] = page.child_value("NextContinuationToken");
    if (is_truncated && request.query["continuation-token"].empty())
      throw Error(ErrorCode::kIo, "the truncated listing of {} has no NextContinuationToken",
                  client_.format_location(key));
  }
  std::ranges::sort(names);
  return names;
}

std::string S3Records::read_etag(const std::string& key) {
  S3Response response = client_.send_request({"HEAD", key});
  if (response.is_missing()) return "";
  response.check_success();
  return response.headers["etag"];
}

std::string S3Records::take_cached_etag(const std::string& key) {
  const std::scoped_lock lock(mutex_);
  const auto entry = cached_etags_.extract(key);
  return entry ? entry.mapped() : "";
}

// While versioning is suspended, every write has the version id "null", so a deletion by id could remove the
// object of a concurrent write.
void S3Records::remove_noncurrent_versions(const std::string& key, const S3Response& write_response) {
  const auto version_id = write_response.headers.find("x-amz-version-id");
  if (version_id == write_response.headers.end() || version_id->second == "null" ||
      has_root(key, {"objects", kRecoveredKey}))
    return;
  const auto remove_version = [&](const pugi::xml_node& version) {
    const S3Response response =
        client_.send_request({"DELETE", key, {{"versionId", version.child_value("VersionId")}}});
    if (!response.is_missing()) response.check_success();
  };
  const std::string full_key = client_.get_prefix() + key;
  for (bool has_more = true; has_more;) {
    const pugi::xml_document document = parse_result(
        client_.send_request({.method = "GET", .query = {{"prefix", full_key}, {"versions", ""}}}),
        "ListVersionsResult");
    pugi::xml_node current_marker;
    has_more = false;
    for (const pugi::xml_node& version : document.document_element()) {
      if (version.child_value("Key") != full_key) continue;
      if (!version.child("IsLatest").text().as_bool()) {
        remove_version(version);
        has_more = document.document_element().child("IsTruncated").text().as_bool();
      } else if (std::string_view(version.name()) == "DeleteMarker") {
        current_marker = version;
      }
    }
    // The marker is removed last, because its removal would make an older version current.
    if (current_marker && !has_more) remove_version(current_marker);
  }
}

// A reader that misses `key` between its deletion and its creation finds the Replacement, also after a crash.
void S3Records::recreate_record(const std::string& key, ByteView bytes) {
  finish_recreations(/*obsolete_key=*/key);
  const std::string replacement_key = fmt::format("{}/{}", kReplacementsKey, create_unique_name_());
  create_record(replacement_key, encode_record(Replacement{key, {bytes.begin(), bytes.end()}}));
  is_overwrite_denied_ = true;
  delete_object(key);
  // If the key exists again, a reader has restored these bytes, or a concurrent replacement has won.
  if (const S3Response response = put_object(key, bytes, ""); response.status != kPreconditionFailed)
    response.check_success();
  delete_object(replacement_key);
}

bool S3Records::may_be_recreated(const std::string& key) const {
  return is_overwrite_denied_ && !has_root(key, {kReplacementsKey, kStagingKey, kRecoveredKey, "objects",
                                                 "bases", "records", "pulls"});
}

// The Replacement of a crashed writer must not restore obsolete_key after its next deletion.
void S3Records::finish_recreations(const std::string& obsolete_key) {
  for (const std::string& name : list_objects(kReplacementsKey)) {
    const std::string replacement_key = fmt::format("{}/{}", kReplacementsKey, name);
    const std::optional<Bytes> record = get_object(replacement_key);
    if (!record) continue;
    const auto replacement = decode_record<Replacement>(replacement_key, *record);
    const S3Response response = put_object(replacement.key, replacement.bytes, "");
    const bool has_key_existed = response.status == kPreconditionFailed;  // The writer may yet delete it.
    if (!has_key_existed) response.check_success();
    if (!has_key_existed || replacement.key == obsolete_key) delete_object(replacement_key);
  }
}

}  // namespace obt
