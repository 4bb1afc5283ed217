// Requests that manage the standing requests which keep standbys at a stream's newest checkpoint.
#include "api/authorization.h"
#include "api/handlers.h"
#include "base/config/text_values.h"
#include "roles/gateway/standby/standby_rules.h"

namespace obt {
namespace {

constexpr std::uint32_t kDefaultStandbyFileCount = 2;  // A job may still be reading the previous one.

std::shared_ptr<ObjectStore> open_standby_store(const ApiCall& call) {
  const NodeConfig& node = call.node.get_self();
  if (node.role != Role::kArchive)
    throw Error(ErrorCode::kInvalidArgument, "the archive keeps standbys: call an archive node, not {}",
                node.name);
  call.wait_until_caught_up();
  return call.node.open_file_store();
}

Json describe_standby(const ApiCall& call, const StandbyStream& standby, const StandbyRule& rule) {
  return {{"node", call.get_name_lookup()(standby.node)},
          {"stream", standby.stream},
          {"source_node",
           find_source_name(rule, call.node.read_cluster(list_orbital_names), call.node.get_catalog())},
          {"source_stream", call.token.covers_stream(rule.source_stream) ? rule.source_stream : ""},
          {"keep", rule.kept_count},
          {"priority", rule.priority}};
}

NodeConfig get_orbital_parameter(const ApiCall& call, const std::string& name) {
  NodeConfig node = call.node.read_cluster(
      [&](const ClusterConfig& cluster) { return cluster.get_node(get_parameter(call.query, name)); });
  if (node.role != Role::kOrbital)
    throw Error(ErrorCode::kInvalidArgument, "{}={} is not an orbital node", name, node.name);
  return node;
}

}  // namespace

HttpResponse list_standbys(const ApiCall& call) {
  const std::shared_ptr<ObjectStore> store = open_standby_store(call);
  StandbyRules rules(*store);
  rules.read_new_records();
  Json standbys = Json::array();
  for (const auto& [standby, rule] : rules.get_rules()) {
    if (call.token.covers_stream(standby.stream)) standbys.push_back(describe_standby(call, standby, rule));
  }
  return make_json_response({{"standbys", std::move(standbys)}});
}

HttpResponse set_standby(const ApiCall& call) {
  const std::shared_ptr<ObjectStore> store = open_standby_store(call);
  const StandbyStream standby{get_orbital_parameter(call, "node").id, get_parameter(call.query, "stream")};
  const NodeConfig source_node = get_orbital_parameter(call, "source_node");
  const StandbyRule rule{source_node.name,
                         get_parameter(call.query, "source_stream"),
                         get_integer_parameter<std::uint32_t>(call.query, "keep", kDefaultStandbyFileCount),
                         get_integer_parameter<std::int32_t>(call.query, "priority", 0),
                         call.token.name,
                         source_node.id};
  for (const std::string& stream : {standby.stream, rule.source_stream}) {
    validate_stream_name(stream);
    reject_reserved_name(stream);
    authorize_stream(call.token, stream);
  }
  if (rule.kept_count == 0)
    throw Error(ErrorCode::kInvalidArgument, "keep=0 would delete the newest checkpoint");
  StandbyRules(*store).change_rule(standby, rule);
  return make_json_response(describe_standby(call, standby, rule));
}

// The rule's node may have left the fleet. It is then listed, and named here, by its id.
HttpResponse remove_standby(const ApiCall& call) {
  const std::shared_ptr<ObjectStore> store = open_standby_store(call);
  StandbyRules rules(*store);
  rules.read_new_records();
  const std::string node_name = get_parameter(call.query, "node");
  const std::string stream = get_parameter(call.query, "stream");
  for (const auto& [standby, rule] : std::map(rules.get_rules())) {
    if (standby.stream != stream ||
        to_lower_case(call.get_name_lookup()(standby.node)) != to_lower_case(node_name))
      continue;
    rules.change_rule(standby, std::nullopt);
    return make_json_response(describe_standby(call, standby, rule));
  }
  throw Error(ErrorCode::kNotFound, "node '{}' has no standing request for stream '{}'", node_name, stream);
}

}  // namespace obt
