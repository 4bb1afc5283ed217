// The record operations of ObjectStore in an S3 bucket. Every write is conditional, because a bucket policy
// may require that. On a versioned bucket, only users' files leave noncurrent versions. See docs/s3.md.
#pragma once

#include <atomic>
#include <functional>

#include "archive/object_store/s3/s3_client.h"

namespace obt {

struct NameFilter {
  std::string name_prefix;
  std::string start_name;  // Only later names match.
  int depth = 1;           // The number of components of each name.
};

// Methods block, are thread-safe and throw Error.
class S3Records {
 public:
  S3Records(S3Client& client, std::function<std::string()> create_unique_name)
      : client_(client), create_unique_name_(std::move(create_unique_name)) {}

  bool create_record(const std::string& key, ByteView bytes);
  void replace_record(const std::string& key, ByteView bytes);
  std::optional<Bytes> read_record(const std::string& key);
  void remove_record(const std::string& key);
  std::vector<std::string> list_names(const std::string& key, const NameFilter& filter);
  // For a response that suggests a damaged object. A proxy may have truncated it, or sent a static page with
  // an ETag, so this throws kUnavailable unless a listing gives the object size_bytes, or less if
  // is_upper_bound.
  void confirm_object_size(const std::string& key, std::uint64_t size_bytes, bool is_upper_bound = false);

 private:
  // Requires that the key has expected_etag or, if that is empty, does not exist.
  S3Response put_object(const std::string& key, ByteView bytes, const std::string& expected_etag);
  std::optional<Bytes> get_object(const std::string& key);
  void delete_object(const std::string& key);
  std::vector<std::string> list_objects(const std::string& key, const NameFilter& filter = {});
  void remove_noncurrent_versions(const std::string& key, const S3Response& write_response);
  std::vector<std::string> list_obsolete_versions(const std::string& key);  // In the order of their removal.

  // For a bucket that denies If-Match, and thus every overwrite. Returns false if another request has created
  // the key again.
  bool recreate_record(const std::string& key, ByteView bytes);
  bool may_be_recreated(const std::string& key) const;
  void finish_recreations(const std::string& obsolete_key = "");

  S3Client& client_;
  const std::function<std::string()> create_unique_name_;
  std::atomic<bool> is_overwrite_denied_ = false;
  std::atomic<bool> needs_unquoted_etags_ = false;  // Some releases of Ceph compare If-Match without quotes.
  std::atomic<bool> can_remove_versions_ = true;
};

}  // namespace obt
