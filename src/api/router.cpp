#include "api/router.h"

#include "api/handlers.h"

namespace obt {
namespace {

struct Route {
  std::string_view method;
  std::string_view path;
  HttpResponse (*handler)(const ApiCall&);
  std::vector<std::string_view> parameter_names;
};

// Paths under kProtectedPrefix need the token. The others change nothing and reveal no transfer.
constexpr std::string_view kProtectedPrefix = "/v1/";
constexpr std::string_view kTransferPrefix = "/v1/transfers/";
const Route kRoutes[] = {
    {"GET", "/", show_dashboard},
    {"GET", "/health", check_health},
    {"GET", "/metrics", show_metrics},
    {"GET", "/openapi.yaml", show_openapi_description},
    {"GET", "/v1/overview", show_overview, {"node", "search"}},
    {"GET", "/v1/passes", list_passes, {"node", "search", "within", "order", "limit", "pass"}},
    {"GET", "/v1/links", list_links},
    {"POST", "/v1/pushes", push_file, list_submission_parameters({"directory"})},
    {"POST", "/v1/pulls", pull_shard, list_submission_parameters({"node", "prefix"})},
    {"POST", "/v1/batches", submit_batch},
    {"GET", "/v1/shards", show_shards, {"prefix"}},
    {"POST", "/v1/shards", put_shard, {"name", "directory"}},
    {"GET",
     "/v1/status",
     list_transfers,
     {"node", "stream", "name", "direction", "state", "search", "limit", "before"}},
    {"GET", "/v1/transfers/{id}", show_transfer, {"wait"}},
    {"POST", "/v1/transfers/{id}/abandon", abandon_transfer, {"predecessors"}},
    {"POST", "/v1/transfers/{id}/priority", set_priority, {"priority"}},
    {"GET", "/v1/transfers/{id}/content", download_content},
    {"POST", "/v1/transfers/{id}/verify", verify_content},
    {"GET", "/v1/files", list_files, {"node", "stream", "sequence", "name", "state", "limit", "before"}},
    {"POST", "/v1/transfers/{id}/delete", delete_file},
    {"POST", "/v1/prune", prune_files, {"node", "stream", "keep", "older_than", "vanished", "dry_run"}},
    {"POST", "/v1/archive/accept", accept_store},
    {"GET", "/v1/events", list_events, {"after", "limit", "wait"}},
    {"GET", "/v1/advice", show_advice, {"size", "within", "stream"}},
    {"GET", "/v1/plan", show_plan},
    {"POST", "/v1/plan", load_plan, {"allow_empty"}},
    {"POST", "/v1/decommission", decommission_node, {"node"}},
    {"POST", "/v1/drain", set_draining, {"cancel"}},
    {"POST", "/v1/inhibit", set_inhibited, {"cancel"}},
};

void check_token(const NodeRuntime& node, std::string_view authorization) {
  constexpr std::string_view kScheme = "bearer ";
  if (to_lower_case(authorization).starts_with(kScheme) &&
      node.is_valid_token(authorization.substr(kScheme.size()))) {
    return;
  }
  throw Error(ErrorCode::kUnauthorized, "the request does not carry the API token of node {}",
              node.get_self().name);
}

HttpResponse dispatch_request(NodeRuntime& node, const HttpRequest& request) {
  std::string path = request.target.path;
  const bool is_protected = path.starts_with(kProtectedPrefix);
  if (is_protected) check_token(node, request.authorization);
  ApiCall call{node, request, request.target.query};
  if (path.starts_with(kTransferPrefix)) {
    const std::size_t id_index = kTransferPrefix.size();
    call.id_text = path.substr(id_index, path.find('/', id_index) - id_index);
    path.replace(id_index, call.id_text.size(), "{id}");
  }
  for (const Route& route : kRoutes) {
    if (route.method != request.method || route.path != path) continue;
    if (is_protected) check_parameter_names(call.query, route.parameter_names);
    return route.handler(call);
  }
  throw Error(ErrorCode::kNotFound, "the API has no operation {} {}", request.method, request.target.path);
}

}  // namespace

HttpResponse route_request(NodeRuntime& node, const HttpRequest& request) {
  try {
    return dispatch_request(node, request);
  } catch (const Error& error) {
    return make_json_response({{"error", error.what()}}, to_http_status(error.get_code()));
  }
}

}  // namespace obt
