// The one decision by which every policy gives up a checkpoint: the same location must hold a successor that
// is accepted, whole, intact and provably later. See journal/proven-successors.md.
#pragma once

#include <map>
#include <set>

#include "format/manifest/manifest.h"

namespace obt {

// A plain file, or one rank of a step.
struct CheckpointFile {
  std::string key;  // It identifies the file in its location.
  // Only the sequence numbers of one node name and stream have an order.
  std::string node_name;
  std::string stream;
  std::uint64_t sequence = 0;
  bool is_order_unproven = false;  // It may be older than the files with lower sequence numbers.
  std::optional<GroupMember> member;
  std::vector<std::string>
      continued_runs;  // The keys of runs that another RunGraph has found it to continue.
  Sha256Digest sha256{};
  bool is_directory = false;

  OBT_FIELDS(key, node_name, stream, sequence, is_order_unproven, member, continued_runs, sha256,
             is_directory)
};

// The run id of a member, or a substitute for a launch without one.
std::string format_run_key(const CheckpointFile& file);

// Which runs of one history continue which. A run continues those that its lineage names, and their
// ancestors. Without a lineage, it continues only the runs that it has followed in a stream of a satellite.
class RunGraph {
 public:
  void add_member(const CheckpointFile& file);
  const std::set<std::string>& list_ancestors(const std::string& run_key);  // They include run_key.
  // `run_keys` have complete steps, the newest first. Returns those whose launches contradict each other, in
  // that order and with the first, or none.
  std::vector<std::string> list_diverged_runs(std::span<const std::string> run_keys);

 private:
  struct Run {
    std::uint64_t attempt = 0;
    bool has_lineage = false;
    std::set<std::string> parents;
    std::map<std::pair<std::string, std::string>, Range> sequences;  // By node name and stream.

    bool operator==(const Run&) const = default;
    bool follows_run(const Run& other) const;
  };

  std::map<std::string, Run> runs_;
  std::map<std::string, std::set<std::string>> ancestors_;  // A cache.
};

// The checkpoints that one location has accepted. Not thread-safe.
class Succession {
 public:
  using IntactCheck = std::function<bool(const CheckpointFile&)>;

  Succession() = default;
  explicit Succession(std::span<const CheckpointFile> files);

  void add_file(const CheckpointFile& file);
  // For a queue with --keep-latest, in which a step also supersedes the stream's plain files, such as
  // exports.
  void add_queued_file(CheckpointFile file);
  // Returns the newest later file of the stream that passes is_intact(). For a member, it returns each rank
  // of the newest later step that continues its run, and whose ranks all pass. Returns nothing without one.
  std::vector<CheckpointFile> find_successor(const CheckpointFile& file, const IntactCheck& is_intact);
  bool has_successor(const CheckpointFile& file, const IntactCheck& is_intact) {
    return !find_successor(file, is_intact).empty();
  }
  // For a location whose files are all known to be intact.
  bool has_successor(const CheckpointFile& file);
  // The files that are, or may become, part of a successor of `file`.
  std::vector<CheckpointFile> list_later_files(const CheckpointFile& file);

 private:
  using Position = std::tuple<std::uint64_t, std::uint64_t, std::string>;  // Attempt, number and run or key.
  using Checkpoint = std::map<std::pair<std::uint32_t, std::string>, CheckpointFile>;  // By rank and key.
  // A stream's plain files, or a group's history.
  struct Series {
    std::map<Position, Checkpoint, std::greater<>> checkpoints;
    RunGraph runs;
  };

  Series& get_series(const CheckpointFile& file);
  // From the newest, while `visitor` returns true.
  void visit_later_checkpoints(const CheckpointFile& file,
                               const std::function<bool(const Checkpoint&)>& visitor);

  std::map<std::tuple<bool, std::string, std::string>, Series> series_;
};

}  // namespace obt
