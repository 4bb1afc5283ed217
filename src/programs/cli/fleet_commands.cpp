// obt fleet apply.
#include "base/platform/system_random.h"
#include "base/security/key_generation.h"
#include "programs/cli/client_session.h"
#include "programs/cli/commands.h"
#include "programs/cli/node_text.h"
#include "programs/cli/traffic_weights.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumPrintedNameCount = 10;

struct FleetApplyOptions {
  bool should_rotate = false;
  bool should_balance = false;
  bool is_forced = false;
  std::vector<std::string> restored_names;
  std::vector<std::string> replaced_names;
  std::vector<std::string> removed_names;
};

template <typename Array>
Array parse_hex_array(const Json& text) {
  return decode_value<Array>(parse_hex(text.get<std::string>()));
}

// The key directory may be a backup, and the node may have lost its disk, so the later document counts.
FleetDocument read_previous_document(const ClientSession& session, const Json& fleet,
                                     const KeyPair& fleet_key) {
  FleetDocument document = read_fleet_document(session.cluster);
  if (fleet.contains("document")) {
    FleetDocument loaded = decode_fleet_document(parse_hex(fleet["document"].get<std::string>()));
    if (loaded.header.version > document.header.version ||
        loaded.header.fleet_key != fleet_key.get_public_key())
      document = std::move(loaded);
  }
  if (document.header.version > 0 && document.header.fleet_key != fleet_key.get_public_key()) {
    throw Error(ErrorCode::kInvalidArgument, "the fleet's document is signed with key {}, but {} has key {}",
                format_hex(derive_key_id(document.header.fleet_key)),
                get_fleet_secret_path(session.cluster).string(),
                format_hex(derive_key_id(fleet_key.get_public_key())));
  }
  return document;
}

std::vector<MemberIdentity> parse_running_nodes(const Json& fleet) {
  std::vector<MemberIdentity> identities;
  for (const Json& node : fleet.value("nodes", Json::array())) {
    MemberIdentity& identity = identities.emplace_back(MemberIdentity{
        .id = node["id"], .name = node["name"], .role = parse_role(node["role"].get<std::string>())});
    for (const Json& key : node["keys"]) identity.keys.push_back(parse_hex_array<PublicKey>(key));
  }
  return identities;
}

// The API shows only the numbers of versions.
std::map<NodeId, KeyReport> parse_key_reports(const ClientSession& session, const Json& nodes) {
  std::map<std::string, NodeId> ids;
  std::map<NodeId, KeyReport> reports;
  for (const NodeConfig& node : session.cluster.nodes) {
    ids.emplace(node.name, node.id);
    reports[node.id].may_run_old_release = true;
  }
  for (const Json& node : nodes) {
    if (!ids.contains(node["name"])) continue;
    KeyReport& report = reports[ids.at(node["name"])];
    report.is_out_of_service = node["state"] == "out_of_service";
    // A station sees no other station, and out_of_service hides whether a node is reachable.
    report.is_silent =
        session.node.role == Role::kArchive && node["state"] != "in_service" && node["state"] != "draining";
    report.needs_restart = node.value("needs_restart", false);
    report.may_run_old_release = !node.value("follows_introduced_links", false);
    if (!node.contains("fleet_version")) continue;
    const auto number = node["fleet_version"].get<std::uint64_t>();
    report.fleet_version = number == 0 ? 0 : ((number + 1) << kFleetVersionTagBits) - 1;
    report.key_ids = {parse_hex_array<KeyId>(node["key_id"])};
    for (const Json& id : node.value("accepted_key_ids", Json::array()))
      report.key_ids.push_back(parse_hex_array<KeyId>(id));
    try {
      if (node.contains("key_proposal"))
        report.proposal = decode_tagged<KeyProposal>(parse_hex(node["key_proposal"].get<std::string>()));
    } catch (const Error& error) {
      fmt::print(stderr, "obt: ignoring the new key of {}: {}\n", node["name"].get<std::string>(),
                 error.what());
    }
  }
  return reports;
}

// Orbital nodes encrypt with the document's payload key, so it waits until no archive node lacks the secret.
std::optional<PublicKey> select_payload_key(const ClusterConfig& cluster, const FleetDocument& previous,
                                            const Json& nodes) {
  const Path path = get_payload_keys_path(cluster);
  if (!std::filesystem::exists(path)) return std::nullopt;
  const PublicKey key = KeyPair(read_secret_keys(path).front().key).get_public_key();
  if (key == previous.header.payload_key) return key;
  for (const Json& node : nodes) {
    // The first key waits for no silent node, because nothing is sent without one.
    const bool is_exempt = !node.contains("fleet_version") && !previous.header.payload_key;
    if (node["role"] != "archive" || node["state"] == "out_of_service" || is_exempt ||
        node.value("payload_key_ids", std::set<std::string>()).contains(format_hex(derive_key_id(key))))
      continue;
    fmt::print(
        stderr,
        "obt: the payload key is not announced yet, because {} has not reported it. Copy that node its key "
        "directory, send it SIGHUP, and apply again.\n",
        node["name"].get<std::string>());
    return std::nullopt;
  }
  return key;
}

void print_revision(const ClientSession& session, const FleetRevision& revision, bool is_new,
                    const std::optional<GatewayImbalance>& imbalance) {
  const std::uint64_t version = get_fleet_version_number(revision.document.header.version);
  const std::vector<std::string> lagging_names(revision.lagging_names.begin(), revision.lagging_names.end());
  std::string text = fmt::format("{} fleet version {}.\n", is_new ? "Loaded" : "No change to", version);
  const auto append_names = [&](std::string_view label, const std::vector<std::string>& names) {
    if (!names.empty())
      text += fmt::format("{}: {}\n", label, format_name_list(names, kMaximumPrintedNameCount));
  };
  append_names("Added", revision.added_names);
  append_names("Removed", revision.removed_names);
  append_names("Changed", revision.changed_names);
  append_names("Still rotating, so apply again once they have this version", revision.rotating_names);
  append_names("The rotation waits for these, unless you add --force", lagging_names);
  Json result{{"version", version},
              {"added", revision.added_names},
              {"removed", revision.removed_names},
              {"changed", revision.changed_names},
              {"rotating", revision.rotating_names},
              {"lagging", lagging_names}};
  if (imbalance) {
    result["imbalance"] = {{"previous", imbalance->previous_ratio}, {"current", imbalance->ratio}};
    text += fmt::format("The busiest archive node has {:.2f} times the mean traffic; it had {:.2f}.\n",
                        imbalance->ratio, imbalance->previous_ratio);
  }
  session.print_result(result, text);
}

// An outdated cluster file or a mistyped id also lacks a member, so the operator names each removal. The name
// of an earlier removal is accepted, so that a failed command can be repeated.
void check_removals_are_named(const FleetRevision& revision, const std::vector<std::string>& names) {
  std::set<std::string> removed_names;
  for (const auto& [id, member] : revision.document.members) {
    const MemberIdentity& identity = member->identity;
    if (!identity.is_removed) continue;
    removed_names.insert(identity.name);
    if (identity.version == revision.document.header.version &&
        std::ranges::count(revision.removed_names, identity.name) > 0 &&
        std::ranges::count(names, identity.name) == 0) {
      throw Error(ErrorCode::kInvalidArgument,
                  "the cluster file lacks the member {0} with id={1}, so nothing was applied. Correct the "
                  "file; or to remove that node, add --remove {0}",
                  identity.name, id);
    }
  }
  for (const std::string& name : names) {
    if (!removed_names.contains(name)) {
      throw Error(ErrorCode::kInvalidArgument,
                  "--remove {}: that is no member, or the cluster file still has its id", name);
    }
  }
}

// A removal ends the node's transfers permanently.
void check_removed_nodes_are_idle(ClientSession& session, const FleetRevision& revision, const Json& nodes) {
  for (const auto& [id, member] : revision.document.members) {
    const MemberIdentity& identity = member->identity;
    if (session.node.role == Role::kArchive || !identity.is_removed || identity.role != Role::kOrbital ||
        std::ranges::count(revision.removed_names, identity.name) == 0)
      continue;
    throw Error(
        ErrorCode::kInvalidArgument,
        "a station cannot tell whether {} has pending transfers; name an archive node with --node, or "
        "add --force",
        identity.name);
  }
  for (const Json& node : nodes) {
    const std::string name = node["name"];
    if (node["role"] != "orbital" || std::ranges::count(revision.removed_names, name) == 0) continue;
    const Json page =
        session.client.get_json("/v1/status", {{"node", name}, {"state", "queued,active"}, {"limit", "1"}});
    if (page["transfers"].empty()) continue;
    throw Error(ErrorCode::kInvalidArgument,
                "{} has the pending transfer {}; to remove that node anyway, add --force", name,
                page["transfers"][0]["id"].get<std::string>());
  }
}

void check_balancing_is_possible(const ClientSession& session) {
  if (session.node.role != Role::kArchive) throw UsageError("--balance needs --node to name an archive node");
  for (const NodeConfig& node : session.cluster.nodes) {
    if (node.traffic_weight == 1) continue;
    throw Error(ErrorCode::kInvalidArgument,
                "--balance sets all weights, so remove traffic_weight={} of {} from the cluster file",
                node.traffic_weight, node.name);
  }
}

// Unless the node has refused the document, it may have it. The next run then sends this version again,
// instead of signing another with its number.
void load_revision(ClientSession& session, const FleetDocument& document) {
  const FleetDocument stored = read_fleet_document(session.cluster);
  write_fleet_document(session.cluster, document);
  try {
    session.client.load_fleet_document(encode_fleet_document(document));
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kUnauthorized || error.get_code() == ErrorCode::kInvalidArgument)
      write_fleet_document(session.cluster, stored);
    throw;
  }
}

ExitStatus run_fleet_apply(ClientSession& session, const FleetApplyOptions& options) {
  ClusterConfig cluster = session.cluster;
  if (session.node.role == Role::kOrbital) throw UsageError("--node must name an archive node or a station");
  if (!std::filesystem::exists(get_fleet_secret_path(cluster))) {  // This may be a node's own directory.
    for (const NodeConfig& node : cluster.nodes) check_private_file(get_key_paths(cluster, node).secret_keys);
  }
  const Json fleet = session.client.get_json("/v1/fleet");
  if (fleet.contains("document")) check_private_file(get_fleet_secret_path(cluster));
  const KeyPair fleet_key = ensure_fleet_key(cluster);
  const FleetDocument previous = read_previous_document(session, fleet, fleet_key);
  const Json nodes = session.client.get_json("/v1/overview")["nodes"];
  inherit_traffic_weights(cluster, previous);
  std::optional<GatewayImbalance> imbalance;
  if (options.should_balance) {
    check_balancing_is_possible(session);
    imbalance = balance_traffic_weights(cluster, fetch_recent_traffic(session.client, cluster));
  }
  FleetEdit edit{.cluster = cluster,
                 .read_issued_keys = std::bind_front(read_issued_keys, std::cref(cluster)),
                 .reports = parse_key_reports(session, nodes),
                 .running_nodes = parse_running_nodes(fleet),
                 .requests_new_keys = options.should_rotate,
                 .ignores_lagging_nodes = options.is_forced,
                 .version_tag = SystemRandom().draw_value<std::uint16_t>()};
  if (session.node.role == Role::kArchive) edit.payload_key = select_payload_key(cluster, previous, nodes);
  for (const std::string& name : options.restored_names)
    edit.restored_nodes.insert(cluster.get_node(name).id);
  for (const std::string& name : options.replaced_names)
    edit.replaced_nodes.insert(cluster.get_node(name).id);
  const FleetRevision revision = revise_fleet_document(previous, edit, fleet_key);
  check_removals_are_named(revision, options.removed_names);
  if (!options.is_forced) check_removed_nodes_are_idle(session, revision, nodes);
  load_revision(session, revision.document);
  const bool is_new = revision.document.header.version != previous.header.version ||
                      fleet["version"] != get_fleet_version_number(previous.header.version);
  print_revision(session, revision, is_new, imbalance);
  return ExitStatus::kSuccess;
}

}  // namespace

void register_fleet_commands(Command root) {
  Command apply =
      root.add_subcommand("fleet", "Change the fleet's members and keys")
          .add_subcommand("apply", "Sign the cluster file's nodes and their public keys, and load them");
  FleetApplyOptions& options = set_client_action(apply, run_fleet_apply);
  apply.add_flag("--rotate", &options.should_rotate,
                 "Have every node generate a new key; each later apply takes the next step");
  apply.add_flag("--balance", &options.should_balance,
                 "Share the satellites among the archive nodes by their pushes of the last day");
  apply.add_flag("--force", &options.is_forced,
                 "Remove a node with pending transfers, or take a step that may lock some nodes out");
  apply
      .add_option("--remove", &options.removed_names,
                  "Remove a node that you have deleted from the cluster file")
      .set_value_name("NAME");
  apply
      .add_option("--restore-key", &options.restored_names,
                  "Return a node to the key that `obt keygen` issued, also after its removal")
      .set_value_name("NAME");
  apply
      .add_option("--replace-key", &options.replaced_names,
                  "Give a node the new key from `obt keygen`, and lock out its previous one")
      .set_value_name("NAME");
  apply.set_footer(
      "Run it where the complete key directory is. The document spreads over the links.\n"
      "Example: obt keygen && obt fleet apply --node archive-1");
}

}  // namespace obt
