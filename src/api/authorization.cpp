#include "api/authorization.h"

#include <fmt/format.h>

#include "format/manifest/restore_path.h"

namespace obt {
namespace {

bool is_any_of(std::string_view path, std::initializer_list<std::string_view> paths) {
  return std::ranges::count(paths, path) > 0;
}

// An operation that is not named here needs `read` for GET, and otherwise `admin`.
TokenRole get_required_role(const ApiCall& call, std::string_view path) {
  if (path.starts_with("/v1/tokens")) return TokenRole::kAdmin;
  if (call.request.method == "GET" || path == "/v1/transfers/{id}/verify") return TokenRole::kRead;
  const bool frees_inbox_space = call.node.get_self().role == Role::kOrbital &&
                                 is_any_of(path, {"/v1/transfers/{id}/delete", "/v1/prune"});
  const bool is_submission =
      is_any_of(path, {"/v1/pushes", "/v1/pulls", "/v1/data_sets", "/v1/batches", "/v1/shards",
                       "/v1/transfers/{id}/abandon", "/v1/transfers/{id}/priority"});
  return is_submission || frees_inbox_space ? TokenRole::kSubmit : TokenRole::kAdmin;
}

ForbiddenError make_prefix_error(const ApiToken& token, std::string_view subject) {
  return ForbiddenError(fmt::format("token '{}' is limited to the prefixes [{}], which do not cover {}",
                                    token.name, fmt::join(token.stream_prefixes, ", "), subject));
}

void check_prefix(const ApiToken& token, std::string_view kind, const std::string& name) {
  if (!token.covers_stream(name)) throw make_prefix_error(token, fmt::format("{} '{}'", kind, name));
}

}  // namespace

void authorize_request(const ApiCall& call, std::string_view route_path) {
  const ApiToken& token = call.token;
  const std::string operation = fmt::format("{} {}", call.request.method, route_path);
  const TokenRole required_role = get_required_role(call, route_path);
  if (token.role < required_role) {
    throw ForbiddenError(fmt::format("token '{}' has the role {}, but {} needs {}", token.name,
                                     to_string(token.role), operation, to_string(required_role)));
  }
  if (!token.is_restricted()) return;
  if (call.query.contains("group")) check_prefix(token, "group", call.query.at("group"));
  if (!call.id_text.empty()) {
    authorize_transfer(token, call.get_transfer(),
                       required_role == TokenRole::kRead ? TransferAccess::kRead : TransferAccess::kChange);
  } else if (call.query.contains("stream")) {
    check_prefix(token, "stream", call.query.at("stream"));
  } else if (route_path.starts_with("/v1/shards")) {
    const std::string name = get_parameter(call.query, call.query.contains("name") ? "name" : "prefix");
    if (name.empty()) throw make_prefix_error(token, "all shards: select shards/PREFIX/");
    check_prefix(token, "shard", name);
  } else if (required_role != TokenRole::kRead && route_path != "/v1/batches" &&
             !call.query.contains("group")) {
    throw make_prefix_error(token, operation + " without a stream");
  }
}

void authorize_stream(const ApiToken& token, const std::string& stream) {
  check_prefix(token, "stream", stream);
}

void authorize_transfer(const ApiToken& token, const TransferStatus& transfer, TransferAccess access) {
  if (!token.covers_stream(transfer.stream))
    throw make_prefix_error(token, "the stream of a selected transfer");
  const GroupMember* member = find_group_member(transfer);
  if (access == TransferAccess::kChange && member != nullptr && !token.covers_stream(member->group))
    throw make_prefix_error(token, "the group of transfer " + to_string(transfer.id));
}

TransferStatus hide_uncovered_names(const ApiToken& token, TransferStatus transfer) {
  const auto is_uncovered = [&](const std::string& object) {
    return !object.empty() && !token.covers_stream(get_access_name(object));
  };
  if (transfer.content) {
    Content& content = *transfer.content;
    if (content.group_member && !token.covers_stream(content.group_member->group))
      content.group_member.reset();
    if (is_uncovered(content.base_origin)) content.base_origin.clear();
  }
  if (transfer.direction == Direction::kPull &&
      (is_uncovered(transfer.name) || is_uncovered(transfer.requested_name))) {
    // The file is in a covered stream's inbox, under this name.
    transfer.name = get_file_name(transfer);
    transfer.prefix_bytes = 0;
    if (transfer.reason.text.find('/') != std::string::npos)
      transfer.reason.text = "its details need a token that covers its source";
  }
  return transfer;
}

void authorize_submission(const ApiToken& token, Direction direction, const Submission& submission) {
  authorize_stream(token, submission.stream);
  if (submission.group_member) check_prefix(token, "group", submission.group_member->group);
  if (direction != Direction::kPull) return;
  check_prefix(token, parse_restore_request(submission.name) ? "stream" : "shard",
               get_access_name(submission.name));
}

}  // namespace obt
