#include "archive/object_store/s3/s3_records.h"

#include <spdlog/spdlog.h>

#include "archive/object_store/record_format.h"
#include "archive/object_store/s3/s3_document.h"
#include "base/config/text_values.h"

namespace obt {
namespace {

constexpr const char* kReplacementsKey = "replacements";
constexpr int kMaximumConflictCount = 200;  // Each conflict means that another writer has succeeded.
constexpr int kMaximumEtagRejectionCount = 8;
constexpr int kMaximumRecordReadCount = 4;

// Holds a record's new value while the record itself is deleted and created again.
struct Replacement {
  std::string key;
  Bytes bytes;

  OBT_FIELDS(key, bytes)
};

bool has_root(const std::string& key, std::initializer_list<std::string_view> roots) {
  return std::ranges::count(roots, key.substr(0, key.find('/'))) > 0;
}

bool is_intact_record(const std::string& key, ByteView bytes) try {
  unwrap_record(key, bytes);
  return true;
} catch (const Error&) {
  return false;
}

// No service has a code for it. These are the messages of Amazon S3 and Ceph, and of MinIO.
bool is_version_locked(const S3Response& response) {
  const std::string message = to_lower_case(response.error_message);
  return message.find("object lock") != std::string::npos ||
         message.find("worm protected") != std::string::npos;
}

}  // namespace

bool S3Records::create_record(const std::string& key, ByteView bytes) {
  if (may_be_recreated(key) && read_record(key)) return false;
  const S3Response response = put_object(key, bytes, "");
  if (response.status == kPreconditionFailed) return false;
  response.check_success();
  return true;
}

// A record that has these bytes is not written again, so the retry of a successful request changes nothing.
void S3Records::replace_record(const std::string& key, ByteView bytes) {
  std::string etag;
  bool omits_quotes = needs_unquoted_etags_;
  int rejection_count = 0;  // Of a condition that still holds.
  for (int conflict_count = 0; conflict_count < kMaximumConflictCount; ++conflict_count) {
    std::string condition = etag;
    if (omits_quotes) std::erase(condition, '"');
    const S3Response response = put_object(key, bytes, condition);
    // While a record of this log is deleted, another gateway could append at its index.
    if (!etag.empty() && response.is_denied() && !has_root(key, {"deletions"})) {
      if (recreate_record(key, bytes)) return;
    } else if (response.status != kPreconditionFailed && !response.is_missing()) {
      response.check_success();
      if (etag.empty()) return;
      needs_unquoted_etags_ = omits_quotes;
      return remove_noncurrent_versions(key, response);
    }
    S3Response current = client_.send_request({"GET", key});
    if (!current.is_missing()) {
      current.check_success();
      if (current.body == as_text(bytes)) return remove_noncurrent_versions(key, current);
    }
    const std::string previous_etag =
        std::exchange(etag, current.is_missing() ? "" : current.headers["etag"]);
    if (etag.empty() || etag != previous_etag) continue;
    omits_quotes = !omits_quotes;
    if (++rejection_count == kMaximumEtagRejectionCount) {
      throw Error(ErrorCode::kUnavailable,
                  "the store rejects If-Match with the current ETag of {}, with and without quotes",
                  client_.format_location(key));
    }
  }
  throw Error(ErrorCode::kUnavailable, "other writers replaced {} during each of {} attempts",
              client_.format_location(key), kMaximumConflictCount);
}

std::optional<Bytes> S3Records::read_record(const std::string& key) {
  std::optional<Bytes> bytes = get_object(key);
  if (bytes || !may_be_recreated(key)) return bytes;
  finish_recreations();
  return get_object(key);
}

void S3Records::remove_record(const std::string& key) {
  if (may_be_recreated(key)) finish_recreations(/*obsolete_key=*/key);
  delete_object(key);
}

std::vector<std::string> S3Records::list_names(const std::string& key, const NameFilter& filter) {
  std::vector<std::string> names = list_objects(key, filter);
  if (!may_be_recreated(key)) return names;
  finish_recreations();
  std::vector<std::string> all_names;
  std::ranges::set_union(names, list_objects(key, filter), std::back_inserter(all_names));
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

// Only two equal responses show that a record is damaged in the store, and not on its way.
std::optional<Bytes> S3Records::get_object(const std::string& key) {
  std::optional<std::string> damaged_body;
  for (int read_count = 0; read_count < kMaximumRecordReadCount; ++read_count) {
    const S3Response response = client_.send_request({"GET", key});
    if (response.is_missing()) return std::nullopt;
    response.check_success();
    if (!is_intact_record(key, as_bytes(response.body))) {
      if (std::exchange(damaged_body, response.body) != response.body) continue;
      confirm_object_size(key, response.body.size());
    }
    return Bytes(response.body.begin(), response.body.end());
  }
  throw Error(ErrorCode::kUnavailable, "{} responses for {} differ, and each fails its checksum",
              kMaximumRecordReadCount, client_.format_location(key));
}

void S3Records::confirm_object_size(const std::string& key, std::uint64_t size_bytes, bool is_upper_bound) {
  const S3Response response = client_.send_request(
      {.method = "GET",
       .query = {{"list-type", "2"}, {"max-keys", "1"}, {"prefix", client_.get_prefix() + key}}});
  response.check_success();
  pugi::xml_document document;
  if (!document.load_string(response.body.c_str())) document.reset();
  const std::uint64_t listed_bytes =
      document.child("ListBucketResult").child("Contents").child("Size").text().as_ullong(UINT64_MAX);
  if (is_upper_bound ? listed_bytes > size_bytes : listed_bytes != size_bytes) {
    throw Error(ErrorCode::kUnavailable,
                "a response for {} ends at offset {}, which a listing does not confirm; a proxy may have "
                "truncated or replaced it",
                client_.format_location(key), size_bytes);
  }
}

void S3Records::delete_object(const std::string& key) {
  const S3Response response = client_.send_request({"DELETE", key});
  response.check_success();
  remove_noncurrent_versions(key, response);
}

std::vector<std::string> S3Records::list_objects(const std::string& key, const NameFilter& filter) {
  const std::string prefix = client_.get_prefix() + key + "/";
  S3Request request{.method = "GET", .query = {{"list-type", "2"}, {"prefix", prefix + filter.name_prefix}}};
  if (filter.depth == 1) request.query["delimiter"] = "/";
  if (!filter.start_name.empty()) request.query["start-after"] = prefix + filter.start_name;
  std::vector<std::string> names;
  for (bool is_truncated = true; is_truncated;) {
    const pugi::xml_document document = parse_result(client_.send_request(request), "ListBucketResult");
    const pugi::xml_node page = document.document_element();
    for (const pugi::xpath_node& match : page.select_nodes("Contents/Key | CommonPrefixes/Prefix")) {
      const std::string_view child = match.node().child_value();
      // A console's marker object for a prefix has no last component.
      std::size_t end = prefix.size() - 1;
      int depth = 0;
      for (; depth < filter.depth && end + 1 < child.size(); ++depth)
        end = std::min(child.find('/', end + 1), child.size());
      if (depth == filter.depth) names.emplace_back(child.substr(prefix.size(), end - prefix.size()));
    }
    is_truncated = page.child("IsTruncated").text().as_bool();
    request.query["continuation-token"] = page.child_value("NextContinuationToken");
    if (is_truncated && request.query["continuation-token"].empty())
      throw Error(ErrorCode::kIo, "the truncated listing of {} has no NextContinuationToken",
                  client_.format_location(key));
  }
  std::ranges::sort(names);
  names.erase(std::ranges::unique(names).begin(), names.end());
  return names;
}

// While versioning is suspended, every write has the version id "null", so a deletion by id could remove the
// object of a concurrent write.
void S3Records::remove_noncurrent_versions(const std::string& key, const S3Response& write_response) {
  const auto version_id = write_response.headers.find("x-amz-version-id");
  if (version_id == write_response.headers.end() || version_id->second == "null" ||
      has_root(key, {"objects", kRecoveredKey}) || !can_remove_versions_)
    return;
  for (const std::string& id : list_obsolete_versions(key)) {
    const S3Response response = client_.send_request({"DELETE", key, {{"versionId", id}}});
    if (is_version_locked(response)) {
      // The later delete markers must stay too, or this version would become current.
      if (can_remove_versions_.exchange(false))
        spdlog::info(
            "event=object_lock_found detail=\"noncurrent versions are left to the bucket's lifecycle "
            "rules\"");
      return;
    }
    if (!response.is_missing()) response.check_success();
  }
}

std::vector<std::string> S3Records::list_obsolete_versions(const std::string& key) {
  const std::string full_key = client_.get_prefix() + key;
  S3Request request{.method = "GET", .query = {{"prefix", full_key}, {"versions", ""}}};
  std::vector<std::string> version_ids;
  std::string current_marker_id;
  for (bool has_more = true; has_more;) {
    const S3Response response = client_.send_request(request);
    if (response.status == kNotImplemented) {  // Cloudflare R2 returns version ids, but keeps no versions.
      can_remove_versions_ = false;
      return {};
    }
    const pugi::xml_document document = parse_result(response, "ListVersionsResult");
    const pugi::xml_node page = document.document_element();
    for (const pugi::xml_node& version : page) {
      if (version.child_value("Key") != full_key) continue;
      if (!version.child("IsLatest").text().as_bool()) {
        version_ids.emplace_back(version.child_value("VersionId"));
      } else if (std::string_view(version.name()) == "DeleteMarker") {
        current_marker_id = version.child_value("VersionId");
      }
    }
    request.query["key-marker"] = page.child_value("NextKeyMarker");
    request.query["version-id-marker"] = page.child_value("NextVersionIdMarker");
    has_more = page.child("IsTruncated").text().as_bool();
    if (has_more && request.query["key-marker"].empty())
      throw Error(ErrorCode::kIo, "the truncated listing of the versions of {} has no NextKeyMarker",
                  client_.format_location(key));
  }
  // From the oldest to the newest, because the removal of a marker makes the next older version current. That
  // holds for a noncurrent marker too, if another gateway removes the current one.
  std::ranges::reverse(version_ids);
  if (!current_marker_id.empty()) version_ids.push_back(current_marker_id);
  return version_ids;
}

// A reader that misses `key` between its deletion and its creation finds the Replacement, also after a crash.
bool S3Records::recreate_record(const std::string& key, ByteView bytes) {
  finish_recreations(/*obsolete_key=*/key);
  const std::string replacement_key = fmt::format("{}/{}", kReplacementsKey, create_unique_name_());
  create_record(replacement_key, encode_record(Replacement{key, {bytes.begin(), bytes.end()}}));
  is_overwrite_denied_ = true;
  delete_object(key);
  const S3Response response = put_object(key, bytes, "");
  const bool is_created = response.status != kPreconditionFailed;
  if (is_created) response.check_success();
  delete_object(replacement_key);
  return is_created;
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
