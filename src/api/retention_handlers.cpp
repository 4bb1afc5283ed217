// Requests that manage the archive's standing retention rules.
#include "api/authorization.h"
#include "api/handlers.h"
#include "archive/files/retention_policies.h"
#include "base/config/text_values.h"

namespace obt {
namespace {

std::shared_ptr<ObjectStore> open_retention_store(const ApiCall& call) {
  const NodeConfig& node = call.node.get_self();
  if (node.role != Role::kArchive)
    throw Error(ErrorCode::kInvalidArgument,
                "retention rules belong to the archive: call an archive node, not {}", node.name);
  call.wait_until_caught_up(/*ends_if_store_is_full=*/true);
  return call.node.open_file_store();
}

void read_retention_policies(const ApiCall& call, RetentionPolicies& policies) {
  policies.set_node_names(call.node.read_cluster(list_orbital_names));
  policies.read_new_records();
}

Json describe_retention_policy(const RetentionPolicies& policies, const RetentionScope& scope,
                               const RetentionPolicy& policy) {
  return {{"node", scope.node_name.empty() ? Json() : Json(policies.get_current_name(scope))},
          {"stream", scope.stream.empty() ? Json() : Json(scope.stream)},
          {"group", scope.group.empty() ? Json() : Json(scope.group)},
          {"keep", policy.kept_count},
          {"older_than_s", policy.minimum_age ? Json(to_seconds(*policy.minimum_age)) : Json()},
          {"is_suspended", policies.is_suspended(policy)}};
}

RetentionScope parse_retention_scope(const ApiCall& call) {
  if (call.query.contains("group")) {
    if (call.query.contains("node") || call.query.contains("stream"))
      throw Error(ErrorCode::kInvalidArgument, "a rule for a group takes neither node nor stream");
    validate_group_name(call.query.at("group"));
    return {.group = call.query.at("group")};
  }
  const CatalogQuery query = call.get_page_query();
  if (!query.stream.empty()) validate_stream_name(query.stream);
  RetentionScope scope{
      call.get_published_files().resolve_node_spelling(get_parameter(call.query, "node"), query.node_name),
      query.stream};
  if (!scope.node_name.empty()) scope.node_id = kNoNode;
  for (const auto& [id, name] : call.node.read_cluster(list_orbital_names)) {
    if (name == scope.node_name) scope.node_id = id;
  }
  return scope;
}

// The rule's node may have left the fleet, so the rules supply the spelling of its name.
RetentionScope resolve_removed_scope(const ApiCall& call, const RetentionPolicies& policies) {
  if (call.query.contains("group")) return parse_retention_scope(call);
  RetentionScope scope{get_parameter(call.query, "node"), get_parameter(call.query, "stream")};
  std::vector<std::string> spellings;
  for (const auto& [other_scope, policy] : policies.get_policies()) {
    if (other_scope.group.empty() && other_scope.stream == scope.stream &&
        to_lower_case(policies.get_current_name(other_scope)) == to_lower_case(scope.node_name))
      spellings.push_back(policies.get_current_name(other_scope));
  }
  if (spellings.size() == 1)
    scope.node_name = call.get_published_files().resolve_node_spelling(scope.node_name, spellings.front());
  return scope;
}

// Setting or removing a rule decides about every file of its scope.
void authorize_scope(const ApiCall& call, const RetentionScope& scope) {
  if (!call.token.is_restricted()) return;
  const auto authorize_file = [&](const TransferStatus& file) {
    authorize_transfer(call.token, file, TransferAccess::kChange);
  };
  const PublishedFiles files = call.get_published_files();
  files.read_all_logs();
  if (scope.group.empty()) {
    return call.node.get_catalog().visit_statuses(authorize_file, {.node_name = scope.node_name,
                                                                   .direction = Direction::kPush,
                                                                   .stream = scope.stream,
                                                                   .states = {TransferState::kVisible},
                                                                   .is_deleted = false});
  }
  for (const GroupHistory& history : files.list_groups({.group = scope.group}).histories) {
    files.visit_group_steps(history, std::nullopt, [&](const std::vector<GroupStep>& steps) {
      for (const GroupStep& step : steps) std::ranges::for_each(step.members, authorize_file);
      return true;
    });
  }
}

}  // namespace

HttpResponse list_retention_policies(const ApiCall& call) {
  const std::shared_ptr<ObjectStore> store = open_retention_store(call);
  RetentionPolicies policies(*store, call.node.get_catalog());
  read_retention_policies(call, policies);
  Json rules = Json::array();
  for (const auto& [scope, policy] : policies.get_policies()) {
    const std::string& name = scope.group.empty() ? scope.stream : scope.group;
    if (name.empty() || call.token.covers_stream(name))
      rules.push_back(describe_retention_policy(policies, scope, policy));
  }
  return make_json_response({{"rules", std::move(rules)}});
}

HttpResponse set_retention_policy(const ApiCall& call) {
  const std::shared_ptr<ObjectStore> store = open_retention_store(call);
  const RetentionScope scope = parse_retention_scope(call);
  if (!call.query.contains("keep") && !call.query.contains("older_than"))
    throw Error(ErrorCode::kInvalidArgument, "a retention rule needs keep, older_than or both");
  RetentionPolicy policy{get_integer_parameter<std::uint64_t>(call.query, "keep", 1)};
  if (call.query.contains("older_than"))
    policy.minimum_age = parse_parameter(call.query, "older_than", parse_age);
  policy.stream_prefixes = call.token.stream_prefixes;
  if (policy.kept_count == 0 && policy.minimum_age.value_or(0s) == 0s)
    throw Error(ErrorCode::kInvalidArgument,
                "keep=0 without older_than would delete each file as it appears");
  RetentionPolicies policies(*store, call.node.get_catalog());
  read_retention_policies(call, policies);
  authorize_scope(call, scope);
  policies.set_policy(scope, policy);
  call.get_published_files().fence_deletions();
  return make_json_response(describe_retention_policy(policies, scope, policies.get_policies().at(scope)));
}

HttpResponse remove_retention_policy(const ApiCall& call) {
  const std::shared_ptr<ObjectStore> store = open_retention_store(call);
  RetentionPolicies policies(*store, call.node.get_catalog());
  read_retention_policies(call, policies);
  const RetentionScope scope = resolve_removed_scope(call, policies);
  authorize_scope(call, scope);
  const RetentionPolicy policy = policies.remove_policy(scope);
  call.get_published_files().fence_deletions();
  return make_json_response(describe_retention_policy(policies, scope, policy));
}

}  // namespace obt
