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

// An empty submission.name is taken from the upload.
Json push_upload(ApiClient& client, const Upload& upload, Submission submission);

}  // namespace obt
