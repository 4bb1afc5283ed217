// What the store holds of a decided push. See PublishedFiles::read_file_states().
#pragma once

#include <mutex>

#include "archive/object_store/object_store.h"
#include "archive/status/transfer_status.h"

namespace obt {

enum class FileCondition {
  kPresent,
  kDeleted,  // The deletion log names the push.
  kNoFile,   // The push is abandoned or refused, or is a resent base, which BaseCollector removes unrecorded.
  kLost,     // `obt archive accept` has logged the file as missing, so a remaining copy is published again.
  kUnverified,  // The object has been written since its verification, and the caller has declined to hash it.
  kAbsent,
  kDamaged,  // The object is too short, or has another SHA-256.
  kUnreadable,
  kUnavailable,  // The request for the object failed like an outage.
};

// Whether the archive needs no other copy of the push.
constexpr bool allows_release(FileCondition condition) {
  return condition == FileCondition::kPresent || condition == FileCondition::kDeleted ||
         condition == FileCondition::kNoFile;
}

struct StoredFileState {
  TransferStatus push;
  FileCondition condition = FileCondition::kNoFile;
  std::string cause;  // From kAbsent on.
};

// What to do with an object that may have been written since its verification.
enum class HashPolicy { kHashChangedObject, kNeverHash };

// Compares objects with their pushes. Methods block and are thread-safe.
class ObjectInspector {
 public:
  explicit ObjectInspector(ObjectStore& store) : store_(store) {}

  // It reads the last byte and the fingerprint of an unchanged object, and hashes a changed one only once.
  StoredFileState inspect_object(const TransferStatus& file, HashPolicy policy);

 private:
  struct HashResult {
    std::uint64_t fingerprint = 0;
    bool is_intact = false;
  };

  FileCondition compare_content(const TransferStatus& file, HashPolicy policy);

  ObjectStore& store_;
  std::mutex mutex_;
  std::map<TransferId, HashResult> hash_results_;  // Each is valid while its object has that fingerprint.
};

ObjectDescriptor describe_object(const TransferStatus& file);
// Whether the path of a missing file holds its content, which is then durable. It reads the whole file.
bool confirm_returned_file(ObjectStore& store, const TransferStatus& file);

}  // namespace obt
