#include "api/router.h"

#include <spdlog/spdlog.h>

#include "api/authorization.h"

namespace obt {
namespace {

struct Route {
  std::string_view method;
  std::string_view path;
  HttpResponse (*handler)(const ApiCall&);
  std::vector<std::string_view> parameter_names;
};

constexpr unsigned kForbidden = 403;
// Paths under kProtectedPrefix need the token. The others change nothing.
constexpr std::string_view kProtectedPrefix = "/v1/";
constexpr std::string_view kTransferPrefix = "/v1/transfers/";
const Route kRoutes[] = {
    {"GET", "/", show_dashboard},
    {"GET", "/health", check_health},
    {"GET", "/metrics", show_metrics},
    {"GET", "/openapi.yaml", show_openapi_description},
    {"GET", "/v1/overview", show_overview, {"node", "search"}},
    {"GET", "/v1/passes", list_passes, {"node", "search", "within", "order", "limit", "pass"}},
    {"GET", "/v1/risks", list_risks, {"node", "search", "order", "limit", "offset"}},
    {"GET", "/v1/links", list_links},
    {"POST", "/v1/pushes", push_file, list_push_parameters()},
    {"POST", "/v1/pulls", pull_shard, list_submission_parameters({"node", "prefix", "prefetch"})},
    {"POST", "/v1/data_sets", pull_data_set, list_submission_parameters({"nodes", "limit", "prefetch"})},
    {"POST", "/v1/batches", submit_batch},
    {"GET", "/v1/shards", show_shards, {"prefix", "name", "deleted", "verify", "wait"}},
    {"GET", "/v1/shards/content", download_shard, {"name"}},
    {"POST", "/v1/shards/delete", delete_shard, {"name"}},
    {"POST", "/v1/shards/prune", prune_shards, {"prefix", "keep", "older_than", "dry_run"}},
    {"POST", "/v1/shards", put_shard, {"name", "directory"}},
    {"GET",
     "/v1/status",
     list_transfers,
     {"node", "stream", "name", "direction", "state", "search", "limit", "before"}},
    {"GET", "/v1/transfers/{id}", show_transfer, {"wait"}},
    {"POST", "/v1/transfers/{id}/abandon", abandon_transfer, {"predecessors"}},
    {"POST", "/v1/transfers/{id}/priority", set_priority, {"priority"}},
    {"GET", "/v1/transfers/{id}/content", download_content},
    {"GET", "/v1/transfers/{id}/members", list_members, {"name"}},
    {"POST", "/v1/transfers/{id}/verify", verify_content},
    {"GET", "/v1/files", list_files, {"node", "stream", "sequence", "name", "state", "limit", "before"}},
    {"POST", "/v1/transfers/{id}/delete", delete_file},
    {"POST",
     "/v1/prune",
     prune_files,
     {"node", "stream", "group", "step", "keep", "older_than", "vanished", "dry_run"}},
    {"GET", "/v1/groups", list_group_steps, {"group", "step", "usable", "limit"}},
    {"POST", "/v1/groups/delete", delete_group_step, {"group", "step"}},
    {"GET", "/v1/retention", list_retention_policies},
    {"POST", "/v1/retention", set_retention_policy, {"node", "stream", "group", "keep", "older_than"}},
    {"POST", "/v1/retention/remove", remove_retention_policy, {"node", "stream", "group"}},
    {"GET", "/v1/standbys", list_standbys},
    {"POST",
     "/v1/standbys",
     set_standby,
     {"node", "stream", "source_node", "source_stream", "keep", "priority"}},
    {"POST", "/v1/standbys/remove", remove_standby, {"node", "stream"}},
    {"GET", "/v1/archive", show_known_store},
    {"POST", "/v1/archive/accept", accept_store},
    {"POST", "/v1/archive/abandon_lost", abandon_lost_files, {"dry_run"}},
    {"GET", "/v1/events", list_events, {"after", "limit", "wait"}},
    {"GET", "/v1/advice", show_advice, {"size", "within", "stream"}},
    {"GET", "/v1/plan", show_plan},
    {"POST", "/v1/plan", load_plan, {"allow_empty", "crosslink_bytes"}},
    {"GET", "/v1/fleet", show_fleet},
    {"POST", "/v1/fleet", load_fleet},
    {"POST", "/v1/decommission", decommission_node, {"node"}},
    {"GET", "/v1/drain", show_drain, {}},
    {"POST", "/v1/drain", set_draining, {"cancel"}},
    {"GET", "/v1/tokens", list_tokens},
    {"POST", "/v1/tokens", create_token, {"name", "role", "stream_prefixes"}},
    {"POST", "/v1/tokens/revoke", revoke_token, {"name"}},
    {"POST", "/v1/inhibit", set_inhibited, {"cancel"}},
};

ApiToken authenticate_request(const NodeRuntime& node, std::string_view authorization) {
  constexpr std::string_view kScheme = "bearer ";
  if (to_lower_case(authorization).starts_with(kScheme)) {
    if (std::optional<ApiToken> token = node.find_token(authorization.substr(kScheme.size())))
      return *std::move(token);
  }
  throw Error(ErrorCode::kUnauthorized, "the request does not carry a valid API token of node {}",
              node.get_self().name);
}

// Monitoring without a token needs no certificate. The dashboard's page would send one.
void check_encryption(const NodeRuntime& node, const HttpRequest& request) {
  const std::string& path = request.target.path;
  const bool is_public = path == "/health" || (path == "/metrics" && request.authorization.empty());
  if (request.is_encrypted || !node.get_self().serves_tls() || is_public) return;
  throw Error(ErrorCode::kInvalidArgument, "node {} serves {} only over TLS: use https://",
              node.get_self().name, path);
}

// A transfer names its own token, so its submission is logged only if it is forbidden.
void log_request(const ApiCall& call, unsigned status) {
  const std::string& path = call.request.target.path;
  const bool is_change = call.request.method == "POST" && path != "/v1/pushes" && path != "/v1/pulls" &&
                         path != "/v1/batches" && path != "/v1/data_sets" && !path.ends_with("/verify");
  if (call.token.name.empty() || (!is_change && status != kForbidden)) return;
  spdlog::info("event=api_request token={} method={} target={} status={}", call.token.name,
               call.request.method, escape_text(format_target(call.request.target)), status);
}

// A change must not proceed without a parameter that its client has meant to give, such as dry_run. An empty
// JSON object is what some clients send for no body.
void reject_ignored_input(const HttpRequest& request, const Route& route) {
  constexpr std::array kBodyPaths{"/v1/pushes", "/v1/batches", "/v1/shards", "/v1/plan", "/v1/fleet"};
  constexpr std::array kSubmissionPaths{"/v1/pulls", "/v1/data_sets"};
  if (std::ranges::count(kBodyPaths, route.path) > 0) return;
  if (std::ranges::count(kSubmissionPaths, route.path) == 0) reject_empty_parameter(request.target);
  if (!request.has_body) return;
  std::array<std::uint8_t, 3> prefix{};
  const std::string_view text = as_text(ByteView(prefix).first(request.read_body(prefix)));
  if (text.empty() || text == "{}") return;
  throw Error(ErrorCode::kInvalidArgument, "POST {} takes no body: put its parameters into the query",
              route.path);
}

HttpResponse dispatch_request(ApiCall& call) {
  const HttpRequest& request = call.request;
  check_encryption(call.node, request);
  std::string path = request.target.path;
  const bool is_protected = path.starts_with(kProtectedPrefix);
  const bool has_optional_token = path == "/metrics" && !request.authorization.empty();
  if (is_protected || has_optional_token) call.token = authenticate_request(call.node, request.authorization);
  if (path.starts_with(kTransferPrefix)) {
    const std::size_t id_index = kTransferPrefix.size();
    call.id_text = path.substr(id_index, path.find('/', id_index) - id_index);
    path.replace(id_index, call.id_text.size(), "{id}");
  }
  for (const Route& route : kRoutes) {
    if (route.method != request.method || route.path != path) continue;
    if (is_protected) {
      check_parameter_names(call.query, route.parameter_names);
      authorize_request(call, route.path);
      if (route.method == "POST") reject_ignored_input(request, route);
    }
    return route.handler(call);
  }
  throw Error(ErrorCode::kNotFound, "the API has no operation {} {}", request.method, request.target.path);
}

}  // namespace

HttpResponse route_request(NodeRuntime& node, const HttpRequest& request) {
  ApiCall call{node, request, request.target.query};
  HttpResponse response;
  try {
    response = dispatch_request(call);
  } catch (const ForbiddenError& error) {
    response = make_json_response({{"error", error.what()}}, kForbidden);
  } catch (const Error& error) {
    response = make_json_response({{"error", error.what()}}, to_http_status(error.get_code()));
  }
  log_request(call, response.status);
  return response;
}

}  // namespace obt
