// Requests that manage a node's named tokens.
#include <sstream>

#include "api/handlers.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumPrefixCount = 64;

Json describe_token(const ApiToken& token) {
  return {{"name", token.name},
          {"role", to_string(token.role)},
          {"stream_prefixes", token.stream_prefixes},
          {"creation_time", token.creation_time}};
}

// An empty prefix, which would cover every stream, is not a valid stream name.
std::vector<std::string> parse_stream_prefixes(const std::string& text) {
  std::vector<std::string> prefixes;
  std::istringstream stream(text + ',');
  for (std::string prefix; std::getline(stream, prefix, ',');) {
    validate_stream_name(prefixes.emplace_back(trim_whitespace(prefix)));
    if (prefixes.back().ends_with('*'))
      throw Error(ErrorCode::kInvalidArgument, "'{}' is a pattern; write the prefix without '*'", prefix);
  }
  if (prefixes.size() > kMaximumPrefixCount)
    throw Error(ErrorCode::kInvalidArgument, "{} prefixes exceed the limit of {}", prefixes.size(),
                kMaximumPrefixCount);
  return prefixes;
}

}  // namespace

HttpResponse create_token(const ApiCall& call) {
  reject_empty_parameter(call.request.target);
  ApiToken token{.name = get_required_parameter(call.query, "name"),
                 .role = parse_parameter(call.query, "role", parse_enum<TokenRole, kTokenRoleNames>),
                 .creation_time = std::chrono::system_clock::now()};
  if (call.query.contains("stream_prefixes"))
    token.stream_prefixes = parse_parameter(call.query, "stream_prefixes", parse_stream_prefixes);
  Json document = describe_token(token);
  document["token"] = call.node.get_token_store().create_token(token, call.token.name);
  call.node.fill_token_reserve();
  return make_json_response(document);
}

HttpResponse list_tokens(const ApiCall& call) {
  Json tokens = Json::array();
  for (const ApiToken& token : call.node.get_token_store().list_tokens())
    tokens.push_back(describe_token(token));
  return make_json_response({{"tokens", std::move(tokens)}});
}

HttpResponse revoke_token(const ApiCall& call) {
  const ApiToken token = call.node.revoke_token(get_required_parameter(call.query, "name"));
  call.node.run_on_engine([](Engine& engine) { engine.record_revocation(); });
  return make_json_response(describe_token(token));
}

}  // namespace obt
