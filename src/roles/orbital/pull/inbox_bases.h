// Chooses the base of each pull among the checkpoints on the node, and keeps that base by a hard link while a
// pull may need it.
#pragma once

#include "archive/publication/publisher.h"
#include "archive/status/submission.h"
#include "base/core/retried_job.h"
#include "roles/orbital/pull/inbox_space.h"

namespace obt {

// The same file in a payload that needs neither the content's base nor, for a restore, its encoded payload.
std::optional<Content> find_fallback_content(const Content& content);

class InboxBases {
 public:
  using PullPredicate = std::function<bool(const TransferId&)>;
  // Lists the checkpoints that the node keeps for its pushes. A directory's copy is its tar archive.
  using CopyLister = std::function<std::vector<std::pair<HeldBase, Path>>()>;

  InboxBases(const PublisherEnvironment& environment, InboxSpace& space, ProblemRegistry& problems);

  void set_copy_lister(CopyLister list_copies) { list_copies_ = std::move(list_copies); }

  void offer_base(Manifest& request) const;
  // Returns the archive's `content` with the smallest payload that the node can decode.
  Content select_payload(const Manifest& request, const Content& content) const;
  void update_pull(const Manifest& request);  // Of an open pull.
  void close_pull(const Manifest& request);   // It has its final state.
  // Calls back, possibly at once, when the user can delete the visible files of the open pulls' bases.
  void call_after_linking(std::function<void()> callback);

  // The bases that take storage of their own, and that no pull needs for which is_reserved is true.
  std::vector<BaseKey> list_removable_bases(const PullPredicate& is_reserved) const;
  void remove_base(const BaseKey& key);  // The pulls that need it fetch it again.

  // The publisher has found no intact copy of the pull's base. Returns false if it may have looked too early.
  bool confirm_missing_base(const Manifest& request);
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
    bool was_missing = false;  // While no link was being created.
  };
  struct BaseSources {
    BaseFile file;
    std::vector<Path> visible_paths;
    std::optional<Path> copy_path;
  };

  BaseSources find_sources(const BaseFile& base) const;
  bool has_base(const std::string& stream, const BaseFile& base) const;
  bool can_use_base(const Manifest& request, const BaseFile& base) const;
  void set_reference(const Manifest& request, bool is_required);
  void schedule_update();
  JobAttempt prepare_update();
  // These two run on a worker thread.
  void remove_other_files(const std::set<BaseKey>& kept_keys) const;
  KeptBase link_base(const BaseKey& key, const BaseSources& sources) const;

  const PublisherEnvironment environment_;
  InboxSpace& space_;
  const Path data_directory_;
  CopyLister list_copies_;
  std::map<std::string, BaseFile> newest_checkpoints_;  // By stream.
  std::map<BaseKey, RequiredBase> required_bases_;
  std::set<std::string> supply_streams_;  // Of the open pulls that fetch a base.
  MonotonicTime earliest_supply_time_;
  bool is_update_due_ = false;
  std::vector<std::function<void()>> link_callbacks_;
  RetriedJob update_job_;  // Makes bases/inbox/ match required_bases_.
};

}  // namespace obt
