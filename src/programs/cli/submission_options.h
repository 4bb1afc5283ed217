// The options that push, pull and watch share.
#pragma once

#include "programs/cli/client_session.h"
#include "programs/cli/upload.h"

namespace obt {

struct SubmissionOptions {
  std::string stream;
  std::string deadline;
  std::string if_infeasible = "queue";
  std::int32_t priority = 0;
  std::uint32_t keep_latest = 0;

  void add_options(Command command);
  void add_push_options(Command command);
  Submission create_submission() const;  // A relative deadline counts from this call.
};

// The options that make a push or a commit a member of a group.
struct GroupOptions {
  std::map<std::string, std::optional<std::string>> values;  // By the name of the API's parameter.

  void add_options(Command command);
  std::optional<GroupMember> create_member(std::uint32_t keep_latest) const;  // Throws UsageError.
};

// An empty submission.name is taken from the upload.
Json push_upload(ApiClient& client, const Upload& upload, Submission submission);

}  // namespace obt
