// Commits a finished file or directory to an outbox, in two phases. The first links or copies its files, and
// the second syncs them and records their checksum.
#pragma once

#include "programs/cli/outbox/outbox.h"

namespace obt {

enum class CaptureMode {
  kAutomatic,  // Copies if the name seems to be reused: it has no step, or was committed before.
  kLink,       // Copies only a file that cannot be linked, or whose writes could not be detected.
  kCopy,
};

struct CanceledCommitError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

struct CommitRequest {
  Path source_path;
  std::string name;                       // Default: the last component of source_path.
  std::vector<std::string> member_names;  // Default: all children of the directory.
  CaptureMode capture_mode = CaptureMode::kAutomatic;
  std::uint64_t small_file_bytes = 0;        // Smaller files are copied in every mode, up to 64 MiB in all.
  std::optional<std::uint64_t> limit_bytes;  // Default: the free space of the outbox's file system.
  std::uint32_t keep_latest = 0;             // As in CheckpointOutbox::reserve_entry().
  std::string idempotency_key;               // The checksum is appended. Default: random.
  std::optional<GroupMember> group_member;
  // Called between the phases, when the job may delete the source. It may throw to cancel the commit.
  std::function<void(const OutboxEntry&)> handle_capture = [](const OutboxEntry&) {};
  // Holds the commit once its data is durable. Returns false if the job has ended without a decision, and
  // throws to cancel the commit.
  std::function<bool()> wait_for_confirmation;
  UnconfirmedAction unconfirmed_action = UnconfirmedAction::kCheck;
};

// Returns the entry once it is durable, or nullopt at once if the outbox is full. If it throws, nothing is
// committed.
std::optional<OutboxEntry> try_commit(CheckpointOutbox& outbox, CommitRequest request);

// Throws if the outbox would be a part of the source. Call it before the outbox is created.
void check_outbox_location(const Path& outbox_directory, const CommitRequest& request);

}  // namespace obt
