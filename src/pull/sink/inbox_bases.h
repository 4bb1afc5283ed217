// Offers each stream's newest checkpoint in the inbox as the base of its next pull, and keeps that base by a
// hard link while a pull may need it.
#pragma once

#include "core/retried_job.h"
#include "publication/publisher.h"
#include "pull/sink/inbox_space.h"
#include "status/submission.h"

namespace obt {

class InboxBases {
 public:
  using PullPredicate = std::function<bool(const TransferId&)>;

  InboxBases(const PublisherEnvironment& environment, InboxSpace& space, ProblemRegistry& problems);

  std::optional<BaseFile> select_base(const std::string& stream) const;
  void update_pull(const Manifest& request);  // Of an open pull.
  void close_pull(const Manifest& request);   // It has its final state.
  // Calls back, possibly at once, when the user can delete the visible files of the open pulls' bases.
  void call_after_linking(std::function<void()> callback);

  // The bases that take storage of their own, and that no pull needs for which is_reserved is true.
  std::vector<BaseKey> list_removable_bases(const PullPredicate& is_reserved) const;
  void remove_base(const BaseKey& key);  // The pulls that need it fetch it again.

  // The node has no intact copy of the pull's base. Returns the pull that fetches one, if that is due.
  std::optional<Submission> plan_supply(const Manifest& request);
  bool awaits_supply(const Manifest& request) const {
    return request.content && request.content->base &&
           supply_streams_.contains(format_supply_stream(*request.content->base));
  }

 private:
  struct RequiredBase {
    BaseFile file;
    std::set<TransferId> pull_ids;
    bool is_removal_due = false;
  };

  void set_reference(const Manifest& request, bool is_required);
  Path get_visible_path(const std::string& stream, const BaseFile& base) const;
  void schedule_update();
  JobAttempt prepare_update();
  // These two run on a worker thread.
  void remove_other_files(const std::set<BaseKey>& kept_keys) const;
  KeptBase link_base(const BaseKey& key, const BaseFile& base) const;

  const PublisherEnvironment environment_;
  InboxSpace& space_;
  const Path data_directory_;
  std::map<std::string, BaseFile> newest_checkpoints_;  // By stream.
  std::map<BaseKey, RequiredBase> required_bases_;
  std::set<std::string> supply_streams_;  // Of the open pulls that fetch a base.
  MonotonicTime earliest_supply_time_;
  bool is_update_due_ = false;
  std::vector<std::function<void()>> link_callbacks_;
  RetriedJob update_job_;  // Makes bases/inbox/ match required_bases_.
};

}  // namespace obt
