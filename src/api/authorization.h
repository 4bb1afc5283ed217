// What a token's role and stream prefixes allow. docs/security.md has the table.
#pragma once

#include "api/handlers.h"

namespace obt {

// The token is valid, but does not allow the request.
class ForbiddenError : public Error {
 public:
  explicit ForbiddenError(const std::string& message) : Error(ErrorCode::kUnauthorized, "{}", message) {}
};

// These throw ForbiddenError.
// route_path has "{id}" in place of a transfer id. Handlers that list transfers also filter them.
void authorize_request(const ApiCall& call, std::string_view route_path);
void authorize_stream(const ApiToken& token, const std::string& stream);
// A change of a group's member also changes the group.
enum class TransferAccess { kRead, kChange };
void authorize_transfer(const ApiToken& token, const TransferStatus& transfer, TransferAccess access);
void authorize_submission(const ApiToken& token, Direction direction, const Submission& submission);

// A transfer of a covered stream without the group, source and base that `token` does not cover.
TransferStatus hide_uncovered_names(const ApiToken& token, TransferStatus transfer);

}  // namespace obt
