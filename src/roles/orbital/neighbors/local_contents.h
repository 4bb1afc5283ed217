// What an orbital node can serve, by a file's SHA-256: its pulls in progress, the files of its inbox, and its
// copies of checkpoints.
#pragma once

#include "archive/object_store/object_store.h"
#include "roles/orbital/bases/base_cache.h"
#include "roles/orbital/neighbors/neighbor_messages.h"
#include "roles/orbital/pull/inbox_space.h"

namespace obt {

class LocalContents {
 public:
  struct Source {
    std::function<Fragment(Range)> read_fragment;  // Blocks, and throws Error.
    PayloadDescriptor descriptor;
    IntervalSet ranges;
    std::optional<Path> path;  // Set unless it is in the custody store.
  };

  LocalContents(NodeContext& context, FileSystem& file_system, Ledger& ledger, const InboxSpace& space,
                const BaseCache& bases);

  void set_pulls(std::map<Sha256Digest, TransferId> pull_ids) { pull_ids_ = std::move(pull_ids); }
  // The pull is about to release its data. The neighbors that follow it have yet to read its last ranges.
  void retain_pull(const CustodyEntry& entry);
  void exclude_file(const Path& path);  // It is changed or unreadable.

  void add_held_ranges(ContentState& state);  // Also sets the payload that they belong to.
  // A source with a path keeps the hash states of what it has read, so use it for the following ranges too.
  std::optional<Source> open_source(const Content& content, Encoding encoding, PayloadTag payload_tag);

 private:
  struct StoredPull {
    PayloadTag payload_tag = 0;
    std::map<Encoding, Source> sources;
    MonotonicTime expiry_time;
  };

  StoredPull describe_pull(const CustodyEntry& entry, MonotonicTime expiry_time) const;
  std::optional<StoredPull> find_pull(const Sha256Digest& sha256);
  std::optional<Path> find_file(const Sha256Digest& sha256) const;
  void remove_expired_entries();

  NodeContext& context_;
  FileSystem& file_system_;
  Ledger& ledger_;
  const InboxSpace& space_;
  const BaseCache& bases_;
  const Path data_directory_;
  const std::shared_ptr<ObjectStore> data_store_;
  std::map<Sha256Digest, TransferId> pull_ids_;
  std::map<Sha256Digest, StoredPull> retained_pulls_;
  std::map<Path, MonotonicTime> excluded_paths_;  // With the time until which that lasts.
  Timer expiry_timer_{context_.loop, [this] { remove_expired_entries(); }};
};

}  // namespace obt
