// What an orbital node can serve, by a file's SHA-256: its pulls in progress, the files of its inbox, its
// copies of checkpoints, and its pending pushes.
#pragma once

#include "archive/shards/object_fragment_reader.h"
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
    bool computes_states = false;  // From the file's start, so use it for the following ranges too.
    Sha256Digest sha256{};
  };

  LocalContents(NodeContext& context, FileSystem& file_system, Ledger& ledger, const InboxSpace& space,
                const BaseCache& bases);

  void set_pulls(std::map<Sha256Digest, TransferId> pull_ids) { pull_ids_ = std::move(pull_ids); }
  // The pull is about to release its data. The neighbors that follow it have yet to read its last ranges.
  void retain_pull(const CustodyEntry& entry);
  void add_push(const CustodyEntry& entry);
  void exclude_file(const Sha256Digest& sha256);  // A source that computes states is changed or unreadable.

  void add_held_ranges(ContentState& state);  // Also sets the payload that they belong to.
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
  const CustodyEntry* find_push(const Sha256Digest& sha256) const;  // One that this node can decode.
  std::shared_ptr<ObjectFragmentReader> open_file_reader(const Content& file) const;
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
  std::map<Sha256Digest, TransferId> push_ids_;           // Some may have ended.
  std::map<Sha256Digest, MonotonicTime> excluded_files_;  // With the time until which that lasts.
  Timer expiry_timer_{context_.loop, [this] { remove_expired_entries(); }};
};

}  // namespace obt
