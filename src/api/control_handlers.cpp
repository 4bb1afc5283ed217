// Requests of an operator that change transfers, the plan or the node.
#include <spdlog/spdlog.h>

#include <thread>

#include "api/fleet_queries.h"
#include "format/plan/crosslink_plan.h"
#include "format/plan/plan_limits.h"
#include "roles/gateway/pull/removed_node_restores.h"

namespace obt {
namespace {

constexpr Duration kRemoteDecisionTimeout = 1s;  // Enough for the answer of a node that is in contact.

// Retries, because a gateway that has just started needs a moment to reach its store or a station.
std::uint64_t submit_plan(NodeRuntime& node, const SharedPlan& plan) {
  constexpr Duration kTimeout = 10s;
  constexpr Duration kRetryInterval = 250ms;
  for (const auto deadline = MonotonicTime::clock::now() + kTimeout; MonotonicTime::clock::now() < deadline;
       std::this_thread::sleep_for(kRetryInterval)) {
    const auto version = node.call_engine<std::optional<std::uint64_t>>(
        [&](Engine& engine, const auto& callback) { engine.load_plan(plan, callback); });
    if (version) return *version;
  }
  throw Error(ErrorCode::kUnavailable,
              "the plan was not loaded: {} reaches neither its store nor a station, so it does not know the "
              "fleet's plan version",
              node.get_self().name);
}

std::optional<TransferStatus> abandon_unlisted_restore(const ApiCall& call) {
  const TransferId id = parse_transfer_id(call.id_text);
  if (call.node.get_self().role != Role::kArchive || !find_transfers(call, {.ids = {id}}).transfers.empty())
    return std::nullopt;
  call.wait_until_caught_up();
  return abandon_restore_of_removed_node(*call.node.get_archive().get_object_store(),
                                         call.node.read_cluster(std::identity()), {id, call.token.name},
                                         call.get_snapshot().time);
}

}  // namespace

HttpResponse abandon_transfer(const ApiCall& call) {
  const bool targets_predecessors = get_boolean_parameter(call.query, "predecessors");
  if (const auto status = targets_predecessors ? std::nullopt : abandon_unlisted_restore(call))
    return make_json_response(describe_transfer(*status, call.get_name_lookup(), call.token));
  if (call.get_transfer().is_missing && !targets_predecessors) {
    // A file that has returned meanwhile must not be deleted.
    if (const TransferStatus file = call.get_transfer(); file.is_missing) {
      if (!file.is_deleted) call.require_no_mirrored_copy({&file, 1});
      return delete_published_file(call, file);
    }
  }
  const TransferId id = call.get_transfer().id;
  wait_for_ticket(call, id);
  const Abandonment request(id, call.token.name);
  auto status = call.request_status([&](Engine& engine, const auto&... callbacks) {
    targets_predecessors ? engine.abandon_predecessors(request, callbacks...)
                         : engine.abandon_transfer(request, callbacks...);
  });
  if (!is_final(status.state)) {
    std::vector statuses{wait_for_outcome(call, id, kRemoteDecisionTimeout).value_or(status)};
    call.node.get_catalog().remove_uncommitted_changes(statuses);
    if (!statuses.empty()) status = std::move(statuses.front());
  }
  spdlog::info("event=abandonment_requested id={} predecessors={} state={}", to_string(id),
               targets_predecessors, to_string(status.state));
  return make_json_response(describe_transfer(status, call.get_name_lookup(), call.token));
}

HttpResponse set_priority(const ApiCall& call) {
  const TransferId id = call.get_transfer().id;
  const auto priority = parse_parameter(call.query, "priority", parse_integer<std::int32_t>);
  wait_for_ticket(call, id);
  const auto status = call.request_status(
      [&](Engine& engine, const auto&... callbacks) { engine.set_priority(id, priority, callbacks...); });
  spdlog::info("event=priority_requested id={} priority={}", to_string(id), priority);
  return make_json_response(describe_transfer(status, call.get_name_lookup(), call.token));
}

HttpResponse load_plan(const ApiCall& call) {
  BodyText body = read_body_text(call.request, kMaximumPlanTextBytes);
  const auto policy =
      get_boolean_parameter(call.query, "allow_empty") ? EmptyPlanPolicy::kAllow : EmptyPlanPolicy::kRefuse;
  std::string_view text = body.text;
  std::optional<TextSource> crosslinks;
  if (call.query.contains("crosslink_bytes")) {
    const auto size_bytes = parse_parameter(call.query, "crosslink_bytes", parse_integer<std::size_t>);
    if (size_bytes > text.size())
      throw Error(ErrorCode::kInvalidArgument, "crosslink_bytes={} exceeds the body's {} bytes", size_bytes,
                  text.size());
    crosslinks.emplace("crosslinks", text.substr(text.size() - size_bytes));
    text.remove_suffix(size_bytes);
  }
  const SharedPlan plan = std::make_shared<ContactPlan>(
      read_loadable_plan({"plan", text}, crosslinks, call.node.read_cluster(std::identity()), policy,
                         [&] { std::string().swap(body.text); }));
  const std::uint64_t version = submit_plan(call.node, plan);
  spdlog::info("event=plan_loaded version={} contact_count={}", version, plan->get_contacts().size());
  return make_json_response({{"version", version}, {"contact_count", plan->get_contacts().size()}});
}

HttpResponse show_plan(const ApiCall& call) {
  const SharedPlan plan = call.get_snapshot().plan;
  const ClusterConfig cluster = call.node.read_cluster(std::identity());
  const auto rows = to_plan_rows(select_configured_contacts(plan->get_contacts(), cluster), cluster);
  return make_json_response(
      {{"version", plan->get_version()},
       {"csv", format_plan_rows(rows)},
       {"crosslinks_csv", format_crosslinks(plan->get_relay_plan().crosslinks, cluster)}});
}

// The first document needs the running nodes, to remove those that the cluster file no longer has.
HttpResponse show_fleet(const ApiCall& call) {
  const SharedFleetDocument document = call.node.get_fleet_document();
  const std::uint64_t version = get_fleet_version_number(document->header.version);
  if (version > 0)
    return make_json_response(
        {{"version", version}, {"document", format_hex(encode_fleet_document(*document))}});
  Json nodes = Json::array();
  for (const ClusterConfig cluster = call.node.read_cluster(std::identity());
       const NodeConfig& node : cluster.nodes) {
    Json& entry = nodes.emplace_back(
        Json{{"id", node.id}, {"name", node.name}, {"role", to_string(node.role)}, {"keys", Json::array()}});
    for (const PublicKey& key : call.node.list_public_keys(node.id)) entry["keys"].push_back(format_hex(key));
  }
  return make_json_response({{"version", 0}, {"nodes", nodes}});
}

HttpResponse load_fleet(const ApiCall& call) {
  const BodyText body = read_body_text(call.request, kMaximumFleetDocumentBytes);
  SharedFleetDocument document;
  try {
    document = std::make_shared<FleetDocument>(decode_fleet_document(as_bytes(body.text)));
    const auto error = call.node.call_engine<std::optional<Error>>(
        [&](Engine& engine, const auto& callback) { engine.load_fleet_document(document, callback); });
    if (error)
      throw Error(ErrorCode::kIo, "the node uses the fleet document, but cannot store it: {}", error->what());
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kMalformedData && error.get_code() != ErrorCode::kUnauthorized) throw;
    throw Error(ErrorCode::kInvalidArgument, "{}", error.what());
  }
  return make_json_response({{"version", get_fleet_version_number(document->header.version)}});
}

HttpResponse set_inhibited(const ApiCall& call) {
  const bool is_inhibited = !get_boolean_parameter(call.query, "cancel");
  call.node.call_engine<std::monostate>([&](Engine& engine, const auto& callback) {
    engine.set_inhibited(is_inhibited, [callback] { callback({}); });
  });
  return make_json_response({{"node", call.node.get_self().name}, {"inhibited", is_inhibited}});
}

HttpResponse decommission_node(const ApiCall& call) {
  const NodeId node = call.get_node_parameter();
  if (node == kNoNode) throw Error(ErrorCode::kInvalidArgument, "the parameter node is required");
  const auto error = call.node.call_engine<std::optional<Error>>(
      [&](Engine& engine, const auto& callback) { engine.decommission_node(node, callback); });
  if (error) throw Error(*error);
  return make_json_response({{"node", call.get_name_lookup()(node)}, {"decommissioned", true}});
}

HttpResponse show_drain(const ApiCall& call) {
  const auto state = call.node.call_engine<DrainState>([&](Engine& engine, const auto& callback) {
    engine.commit_changes(std::bind_front(callback, engine.get_drain_state()));
  });
  Json document{{"node", call.node.get_self().name},
                {"draining", state.is_draining},
                {"remaining_bytes", state.remaining_bytes}};
  if (state.is_pending) document["pending"] = true;
  return make_json_response(document);
}

HttpResponse set_draining(const ApiCall& call) {
  const bool is_draining = !get_boolean_parameter(call.query, "cancel");
  call.node.run_on_engine([&](Engine& engine) { engine.set_draining(is_draining); });
  return show_drain(call);
}

}  // namespace obt
