// Offers each stream's newest checkpoint in the inbox as the base of its next pull.
#pragma once

#include "publication/publisher.h"
#include "pull/sink/inbox_space.h"
#include "status/submission.h"

namespace obt {

class InboxBases {
 public:
  InboxBases(const PublisherEnvironment& environment, const InboxSpace& space);

  std::optional<BaseFile> select_base(const std::string& stream) const;
  void update_pull(const Manifest& request);  // Of an open pull.
  void close_pull(const Manifest& request);   // It has its final state.
  // The user has deleted or changed the pull's base. Returns the pull that fetches that, if one is due.
  std::optional<Submission> plan_supply(const Manifest& request);
  bool awaits_supply(const Manifest& request) const {
    return request.content && request.content->base &&
           open_pulls_.contains(format_supply_stream(*request.content->base));
  }

 private:
  void release_pins(const std::string& stream);

  const PublisherEnvironment environment_;
  const InboxSpace& space_;
  const Path data_directory_;
  std::map<std::string, BaseFile> bases_;  // By stream.
  // By stream: the open pulls that need or supply a base, with the base's sequence number.
  std::map<std::string, std::map<TransferId, std::uint64_t>> open_pulls_;
  MonotonicTime earliest_supply_time_;
};

}  // namespace obt
