// Compares this gateway's part of a complete mirror with the primary, at the start and after each
// interruption of the mirror, and copies what it has lost. Confirmations do not wait for that.
#pragma once

#include "archive/mirror/store_mirror.h"
#include "custody/messaging/node_context.h"

namespace obt {

struct MirrorRepairScope {
  std::set<std::string> own_logs;    // Of the orbital nodes that this gateway owns.
  std::set<std::string> other_logs;  // Of the other orbital nodes.
  bool is_coordinator = false;       // It has the remaining logs and the shards.
};

class MirrorRepairer {
 public:
  MirrorRepairer(const NodeContext& context, std::shared_ptr<GuardedStore> primary)
      : context_(context), primary_(std::move(primary)) {}

  // Call it every second while the mirror is complete and works.
  void start_due_repairs(const std::shared_ptr<StoreMirror>& mirror, const MirrorRepairScope& scope);
  // Whether `mirror` has had an interruption since its last repair, or that repair has failed.
  bool may_lack_data(const std::shared_ptr<StoreMirror>& mirror) const;
  const std::optional<Error>& get_error() const { return error_; }

 private:
  struct Progress {
    std::set<std::string> repaired_logs;
    bool has_repaired_remainder = false;
  };

  static void run_repairs(StoreMirror& mirror, ObjectStore& primary, const MirrorRepairScope& scope,
                          Progress& progress);  // On a worker thread.

  const NodeContext& context_;
  const std::shared_ptr<GuardedStore> primary_;
  std::shared_ptr<StoreMirror> mirror_;   // The remaining members are for this one.
  std::uint64_t interruption_count_ = 0;  // When progress_ began.
  std::uint64_t epoch_ = 0;               // Likewise.
  Progress progress_;
  bool is_running_ = false;
  bool is_finished_ = false;  // Since that interruption.
  MonotonicTime next_start_time_;
  std::optional<Error> error_;
};

}  // namespace obt
