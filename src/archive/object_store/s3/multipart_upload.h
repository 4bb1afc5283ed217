// The requests of a multipart upload, and the ObjectWriter that makes them. Functions block and throw Error.
#pragma once

#include "archive/object_store/object_store.h"
#include "archive/object_store/s3/s3_client.h"

namespace obt {

inline constexpr std::string_view kConflictCode = "ConditionalRequestConflict";

struct MultipartUpload {
  std::string key;
  std::string upload_id;

  OBT_FIELDS(key, upload_id)
};

struct UploadedPart {
  std::string etag;
  std::string checksum;  // Empty for a copied part.

  OBT_FIELDS(etag, checksum)
};

struct UploadReceipt {
  MultipartUpload upload;
  std::map<std::size_t, UploadedPart> parts;  // By part number.

  OBT_FIELDS(upload, parts)
};

std::string format_staging_key(const std::string& staging_name);  // Of the record that names the upload.
S3Request create_part_request(const MultipartUpload& upload, std::size_t part_number);
UploadedPart upload_part(S3Client& client, const MultipartUpload& upload, std::size_t part_number,
                         ByteView bytes);
S3Response complete_upload(S3Client& client, const UploadReceipt& receipt);  // Only if the key is absent.
void abort_upload(S3Client& client, const MultipartUpload& upload);

// needs_equal_parts() blocks, and is called only for an object that may have several parts.
std::unique_ptr<ObjectWriter> create_multipart_writer(ObjectStore& store, S3Client& client,
                                                      StagedObject object, MultipartUpload upload,
                                                      std::function<bool()> needs_equal_parts);

}  // namespace obt
