// Where the next copy to a destination continues. See journal/incremental-copy.md.
#pragma once

#include "archive/object_store/object_store.h"
#include "format/manifest/succession.h"

namespace obt {

struct LoggedFile {
  ObjectDescriptor descriptor;
  TransferId id;
  bool is_committed = false;  // Otherwise only an intent or a lost commit names it, and it need not exist.
  bool is_logged_in_destination = false;
  std::optional<CheckpointFile> checkpoint;  // Of a visible file. Cursors of release 0.5.0 lack it.

  OBT_FIELDS(descriptor, id, is_committed, checkpoint)
};

// The destination's record kCopyCursorKey. While it exists, copies have verified each object of the
// destination, except those of uncopied_files. Any earlier cursor is valid too, and only causes more work.
struct CopyCursor {
  std::string source_location;
  std::uint64_t epoch = 0;
  // The next index of each log, by key. If this is empty, the next copy reads all records and lists all
  // files.
  std::map<std::string, std::uint64_t> log_ends;

  // What later copies need of the records before log_ends.
  std::vector<LoggedFile> uncopied_files;
  std::vector<std::string> unremoved_keys;  // Sorted. Of deleted files that the destination still has.
  std::vector<std::string> vanished_keys;   // Of the uncopied successors for which it keeps them.
  std::map<Sha256Digest, std::string> base_file_keys;  // Copied or deleted files whose content is a base.
  std::vector<TransferId> spilled_ids;                 // Decided pushes of which the source has chunks.
  // Those of unremoved_keys that a policy has deleted, and the files that may become their successors.
  std::vector<CheckpointFile> replaced_files;
  std::vector<CheckpointFile> later_files;

  OBT_FIELDS(source_location, epoch, log_ends, uncopied_files, unremoved_keys, vanished_keys, base_file_keys,
             spilled_ids, replaced_files, later_files)
};

}  // namespace obt
