// Decides for a checkpoint of any layout whether it is archived, whole, a copy, or older than the last push.
#pragma once

#include "programs/cli/watch/content_checks.h"
#include "programs/cli/watch/watch_state.h"

namespace obt {

struct Assessment {
  const SaveRecord* archived = nullptr;  // Set if there is nothing to push. Valid until the state changes.
  ReadinessReport finding;
  bool is_partly_deleted = false;
  SaveRecord record;  // Of kind kPending if it is ready, and otherwise kWaiting.
};

class Assessor {
 public:
  Assessor(const WatchState& state, const std::vector<Checkpoint>& checkpoints)
      : state_(state), checkpoints_(checkpoints) {}

  Assessment assess_checkpoint(const Checkpoint& checkpoint) const;  // One of `checkpoints`.
  // Whether it would become `latest` although a newer checkpoint is pushed. Returns the newer one.
  const SaveRecord* find_newer_push(const Checkpoint& checkpoint) const;
  // The pushed checkpoint of which it is a copy. `content` is its content digest.
  const SaveRecord* find_original(const Checkpoint& checkpoint, const std::string& content) const;
  // For a file of an unknown format: the size of its predecessors, if that suggests that it is truncated.
  std::optional<std::uint64_t> find_larger_expected_size(const Checkpoint& checkpoint) const;
  const SaveRecord* find_last_record(const Checkpoint& checkpoint) const;  // Of its inode, or else its name.
  const SaveRecord* find_previous_save(const Checkpoint& checkpoint) const;  // To the same directory.
  // Whether this save is archived, and no file of the framework or of a rank was written since.
  bool is_save_archived(const Checkpoint& checkpoint) const;
  // The files that seem to be from an earlier save, because the job rewrites them after each marker.
  std::vector<Path> list_stale_files(const Checkpoint& checkpoint) const;
  // The files that were unfinished or stale at the push of `record`, and that the job has written since.
  std::vector<Path> list_completed_sidecars(const Checkpoint& checkpoint, const SaveRecord& record) const;

 private:
  bool is_archived_as(const Checkpoint& checkpoint, const SaveRecord& record) const;
  bool has_completed_sidecar(const Checkpoint& checkpoint, const SaveRecord& record) const;
  bool has_replaced_stale_files(const Checkpoint& checkpoint, const SaveRecord* earlier) const;
  ReadinessReport check_commit(const Checkpoint& checkpoint, SaveRecord& record) const;
  ReadinessReport check_completeness(const Checkpoint& checkpoint, Assessment& assessment) const;
  ReadinessReport check_ranks(const Checkpoint& checkpoint, SaveRecord& record) const;
  bool is_partly_deleted(const Checkpoint& checkpoint, const SaveRecord& record) const;
  const SaveRecord* find_pending_record(const Checkpoint& checkpoint) const;
  bool has_additional_files(const Checkpoint& checkpoint, const SaveRecord& original) const;
  bool is_recorded_layout(const std::string& layout) const;
  bool has_sibling_with_layout(const Checkpoint& checkpoint, const std::string& layout) const;

  const WatchState& state_;
  const std::vector<Checkpoint>& checkpoints_;
};

}  // namespace obt
