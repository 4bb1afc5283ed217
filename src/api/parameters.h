// Query parameters of the API. Parsers throw kInvalidArgument with the parameter's name and value.
#pragma once

#include <set>

#include "api/http_message.h"
#include "archive/status/submission.h"
#include "base/config/text_values.h"

namespace obt {

inline constexpr std::size_t kMaximumIdempotencyKeyBytes = 256;

// The HTTP status of a response whose body is a refused transfer.
inline constexpr unsigned kRefusedHttpStatus = 422;

void check_parameter_names(const QueryParameters& query, const std::vector<std::string_view>& known_names);
void reject_empty_parameter(const HttpTarget& target);  // For operations that an absent parameter widens.
std::string get_parameter(const QueryParameters& query, const std::string& name);  // Empty if absent.
std::string get_required_parameter(const QueryParameters& query, const std::string& name);
bool get_boolean_parameter(const QueryParameters& query, const std::string& name);  // False if absent.

// Returns parse(value) of a required parameter, and adds the parameter's name to its error.
auto parse_parameter(const QueryParameters& query, const std::string& name, const auto& parse) {
  const std::string text = get_required_parameter(query, name);
  try {
    return parse(text);
  } catch (const Error& error) {
    throw Error(error.get_code(), "{}={}", name, error.what());
  }
}

template <typename Integer>
Integer get_integer_parameter(const QueryParameters& query, const std::string& name, Integer default_value) {
  return query.contains(name) ? parse_parameter(query, name, parse_integer<Integer>) : default_value;
}

std::set<TransferState> parse_states(const std::string& text);  // Names separated by commas.

StepSelector parse_step_parameter(const QueryParameters& query);

// Returns nullopt if no parameter of a member has a value.
std::optional<GroupMember> parse_group_member(QueryParameters query);
std::vector<std::string_view> list_push_parameters(std::vector<std::string_view> additional_names = {});
std::vector<std::string_view> list_submission_parameters(std::vector<std::string_view> additional_names);
// size_bytes is not a parameter: it is the request's Content-Length.
QueryParameters format_submission(const Submission& submission);
Submission parse_submission(const QueryParameters& query);

}  // namespace obt
