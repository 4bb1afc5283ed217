// What the store holds of a decided push. See PublishedFiles::read_file_states().
#pragma once

#include "archive/object_store/object_store.h"
#include "archive/status/transfer_status.h"

namespace obt {

enum class FileCondition {
  kPresent,
  kDeleted,  // The deletion log names the push.
  kNoFile,   // The push is abandoned or refused, or is a resent base, which BaseCollector removes unrecorded.
  kLost,     // `obt archive accept` has logged the file as missing, so a remaining copy is published again.
  kAbsent,
  kDamaged,  // The object is too short, or is the file of another push.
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

ObjectDescriptor describe_object(const TransferStatus& file);
// Whether the path of a missing file holds its content, which is then durable. It reads the whole file.
bool confirm_returned_file(ObjectStore& store, const TransferStatus& file);

}  // namespace obt
