#include "base/security/fleet_editor.h"

#include <algorithm>

#include "base/security/link_guard.h"

namespace obt {
namespace {

template <typename T>
bool contains_value(const std::vector<T>& values, const T& value) {
  return std::ranges::find(values, value) != values.end();
}

template <typename T>
void append_unique(std::vector<T>& values, const T& value) {
  if (!contains_value(values, value)) values.push_back(value);
}

class FleetEditor {
 public:
  FleetEditor(const FleetDocument& previous, const FleetEdit& edit, const KeyPair& fleet_key)
      : previous_(previous), edit_(edit), fleet_key_(fleet_key), result_{previous} {
    for (const LinkConfig& link : edit.cluster.links)
      links_[get_link_owner(edit.cluster, link)].push_back({link});
    find_dependent_nodes();
  }

  FleetRevision revise_document() && {
    for (const NodeConfig& node : edit_.cluster.nodes) revise_member(node);
    for (const auto& [id, member] : previous_.members) {
      if (!member->identity.is_removed) remove_unlisted_member(member->identity, member->details);
    }
    for (const MemberIdentity& node : edit_.running_nodes) {
      if (previous_.members.empty() && !node.keys.empty())
        remove_unlisted_member(node, {.issued_key = node.keys.front()});
    }
    for (const NodeConfig& node : edit_.cluster.nodes) {
      if (!edit_.ignores_lagging_nodes)
        check_link_survives(previous_, result_.document, node.id, get_report(node.id));
    }
    FleetHeader& header = result_.document.header;
    if (edit_.payload_key && edit_.payload_key != header.payload_key) replace_payload_key(header);
    header.has_configured_weights = edit_.cluster.has_traffic_weights;
    if (result_.document.members != previous_.members ||
        encode_tagged(header) != encode_tagged(previous_.header)) {
      header.version = version_;
      sign_fleet_document(result_.document, fleet_key_);
    }
    return std::move(result_);
  }

 private:
  KeyReport get_report(NodeId node) const {
    const auto report = edit_.reports.find(node);
    return report == edit_.reports.end() ? KeyReport() : report->second;
  }

  void replace_payload_key(FleetHeader& header) const {
    const KeyId key_id = derive_key_id(*edit_.payload_key);
    if (contains_value(header.former_payload_key_ids, key_id)) {
      throw Error(ErrorCode::kInvalidArgument,
                  "the key directory is outdated: the fleet has replaced payload key {}. Use the current "
                  "directory, or copy payload_keys from an archive node",
                  format_hex(key_id));
    }
    if (header.payload_key) header.former_payload_key_ids.push_back(derive_key_id(*header.payload_key));
    header.payload_key = edit_.payload_key;
  }

  // A node that has missed a key catches up from its peer's introduction. That interrupts the routes
  // through that node. A node of 0.5.0 takes none from an LTP relay or over TCP, and asks for none before
  // its first document.
  void find_dependent_nodes() {
    for (const NodeConfig& node : edit_.cluster.nodes) {
      const KeyReport report = get_report(node.id);
      const std::uint64_t version = report.fleet_version.value_or(0);
      const bool may_need_relays = node.role == Role::kOrbital && edit_.cluster.has_crosslinks();
      const bool has_ltp_relay = std::ranges::any_of(
          links_[node.id], [](const MemberLink& link) { return link.relay_engine_id.has_value(); });
      const bool may_never_ask = !report.fleet_version || (report.may_run_old_release && version == 0);
      const bool may_need_tcp = report.may_run_old_release && node.role == Role::kStation;
      if (!edit_.ignores_lagging_nodes &&
          (((may_need_relays || may_never_ask) && !report.is_out_of_service) || has_ltp_relay ||
           may_need_tcp))
        dependent_nodes_.emplace(version, node.name);
    }
  }

  // Returns whether every dependent node has the member's last change, and records those that lack it.
  bool check_distribution(const MemberIdentity& identity) {
    const auto end = dependent_nodes_.lower_bound(identity.version);
    if (identity.version > checked_version_) {
      checked_version_ = identity.version;
      for (auto node = dependent_nodes_.begin(); node != end; ++node)
        result_.lagging_names.insert(node->second);
    }
    return end == dependent_nodes_.begin();
  }

  void revise_member(const NodeConfig& node) {
    const FleetMember* previous = previous_.find_member(node.id);
    FleetMember member = previous != nullptr ? *previous : FleetMember();
    if (previous != nullptr && member.identity.role != node.role) {
      throw Error(ErrorCode::kInvalidArgument, "id {} has the role {}, so give {} a new id", node.id,
                  to_string(member.identity.role), node.name);
    }
    const bool is_new = previous == nullptr || previous->identity.is_removed;
    const IssuedKeys issued = edit_.read_issued_keys(node);
    if (previous_.members.empty()) take_running_keys(node.id, issued, member);
    if (!issued.keys.empty()) {
      apply_issued_keys(node, issued, member);
    } else if (member.identity.keys.empty() || edit_.restored_nodes.contains(node.id) ||
               edit_.replaced_nodes.contains(node.id)) {
      throw Error(ErrorCode::kNotFound,
                  "the key directory has no secret_keys for {}; create it with `obt keygen`", node.name);
    }
    if (previous != nullptr && previous->identity.name != node.name)
      append_unique(member.details.former_names, previous->identity.name);
    const auto get_ground_address = [](const auto& settings) {
      return settings.ground_address.empty() ? settings.listen : settings.ground_address;
    };
    if (is_new ? !previous_.members.empty()
               : get_ground_address(previous->identity) != get_ground_address(node))
      member.details.address_version = version_;
    advance_rotation(member);
    member.identity = {node.id,
                       member.identity.version,
                       node.name,
                       node.role,
                       false,
                       member.identity.keys,
                       node.listen,
                       node.api,
                       node.space_address,
                       node.ground_address,
                       node.transmit,
                       node.backhaul,
                       node.traffic_weight,
                       member.identity.details_digest};
    member.details.links = links_[node.id];
    if (!is_new) record_link_changes(previous_, get_report(node.id), version_, member);
    for (const KeyPair& key : issued.keys) {
      if (node.role == Role::kArchive)
        append_unique(member.details.endorsements, endorse_fleet_key(fleet_key_.get_public_key(), key));
    }
    if (member.details.rotation_state != RotationState::kNone) result_.rotating_names.push_back(node.name);
    if (!is_new && encode_tagged(member.identity) == encode_tagged(previous->identity) &&
        encode_tagged(member.details) == encode_tagged(previous->details))
      return;
    (is_new ? result_.added_names : result_.changed_names).push_back(node.name);
    const auto is_dropped = [&](const PublicKey& key) { return !contains_value(member.identity.keys, key); };
    if (previous != nullptr && std::ranges::any_of(previous->identity.keys, is_dropped))
      member.details.revocation_version = version_;
    put_member(std::move(member.identity), std::move(member.details));
  }

  // Before the first document, a node has the keys that the running fleet accepts for it.
  void take_running_keys(NodeId node, const IssuedKeys& issued, FleetMember& member) const {
    const auto running = std::ranges::find(edit_.running_nodes, node, &MemberIdentity::id);
    if (running == edit_.running_nodes.end() || running->keys.empty() ||
        std::ranges::any_of(issued.keys, [&](const KeyPair& key) {
          return contains_value(running->keys, key.get_public_key());
        }))
      return;
    member.identity.keys = running->keys;
    member.details.issued_key = running->keys.front();
  }

  void apply_issued_keys(const NodeConfig& node, const IssuedKeys& issued, FleetMember& member) const {
    std::vector<PublicKey> issued_keys;
    std::ranges::transform(issued.keys, std::back_inserter(issued_keys), &KeyPair::get_public_key);
    std::vector<PublicKey>& keys = member.identity.keys;
    MemberDetails& details = member.details;
    const bool is_restored = edit_.restored_nodes.contains(node.id);
    const bool is_replaced = !contains_value(issued_keys, details.issued_key) &&
                             !contains_value(issued.retired_keys, details.issued_key);
    if (const KeyId key_id = derive_key_id(issued_keys.front());
        !is_restored && details.issued_key != issued_keys.front() &&
        contains_value(details.former_issued_key_ids, key_id)) {
      throw Error(
          ErrorCode::kInvalidArgument,
          "the key directory is outdated: the fleet has replaced key {1} of {0}. Use the current "
          "directory, or copy {0}'s from that node; or if the key was not stolen, pass --restore-key {0}",
          node.name, format_hex(key_id));
    }
    if (member.identity.is_removed && !is_replaced && !is_restored) {
      throw Error(
          ErrorCode::kInvalidArgument,
          "node {0} (id={1}) was removed from the fleet. Take it out of the cluster file; or to add it "
          "again, delete its key directory and run `obt keygen`, or pass --restore-key {0}",
          node.name, node.id);
    }
    // An older backup, or a directory under another name, makes `obt keygen` create the same files.
    if (is_replaced && !keys.empty() && !edit_.replaced_nodes.contains(node.id)) {
      throw Error(ErrorCode::kInvalidArgument,
                  "the key directory has a new key for {0}, which would lock that node out, so nothing was "
                  "applied. Delete {0}'s directory there, or restore it, to keep the node's key; or if the "
                  "node gets the new directory, add --replace-key {0}",
                  node.name);
    }
    if (is_restored || details.issued_key != issued_keys.front()) {
      for (const PublicKey& key : std::exchange(keys, {issued_keys.front()})) {
        if (!contains_value(issued_keys, key)) append_unique(details.retired_keys, key);
      }
      if (is_replaced) details.retired_keys.clear();  // The former keys may be stolen.
      std::erase(details.retired_keys, issued_keys.front());
      if (details.issued_key != PublicKey{} && details.issued_key != issued_keys.front())
        append_unique(details.former_issued_key_ids, derive_key_id(details.issued_key));
      details.issued_key = issued_keys.front();
      details.rotation_state = RotationState::kNone;
    }
    // `obt keygen --rotate` and --retire have changed these.
    for (const PublicKey& key : issued.retired_keys) {
      std::erase(keys, key);
      append_unique(details.retired_keys, key);
    }
    for (const PublicKey& key : issued_keys) {
      if (!contains_value(details.retired_keys, key)) append_unique(keys, key);
    }
  }

  void advance_rotation(FleetMember& member) {
    using enum RotationState;
    std::vector<PublicKey>& keys = member.identity.keys;
    MemberDetails& details = member.details;
    const KeyReport report = get_report(member.identity.id);
    if (details.rotation_state == kNone && edit_.requests_new_keys) {
      details.rotation_state = kRequested;
      details.rotation_version = version_;
    } else if (details.rotation_state == kRequested && report.proposal &&
               verify_key_proposal(member, *report.proposal)) {
      details.rotation_state = kStaged;
      keys.push_back(details.rotation_key = report.proposal->key);
    } else if (details.rotation_state == kStaged &&
               contains_value(report.key_ids, derive_key_id(details.rotation_key)) &&
               check_distribution(member.identity)) {
      details.rotation_state = kActivated;
      std::iter_swap(keys.begin(), std::ranges::find(keys, details.rotation_key));
      details.rotation_key = previous_.find_member(member.identity.id)->identity.keys.front();
    } else if (details.rotation_state == kActivated && !report.key_ids.empty() &&
               report.key_ids.front() == derive_key_id(keys.front()) && check_distribution(member.identity)) {
      details.rotation_state = kNone;
      details.rotation_version = 0;
      std::erase(keys, details.rotation_key);
      details.retired_keys.push_back(std::exchange(details.rotation_key, {}));
    }
  }

  // An orbital node's keys still verify the manifests that ground nodes hold.
  void remove_unlisted_member(const MemberIdentity& identity, MemberDetails details) {
    if (edit_.cluster.find_node(identity.id) != nullptr) return;
    result_.removed_names.push_back(identity.name);
    std::ranges::copy(identity.keys, std::back_inserter(details.retired_keys));
    details.links.clear();
    details.revocation_version = version_;
    details.rotation_state = RotationState::kNone;
    put_member({.id = identity.id, .name = identity.name, .role = identity.role, .is_removed = true},
               std::move(details));
  }

  void put_member(MemberIdentity identity, MemberDetails details) {
    identity.version = version_;
    const NodeId id = identity.id;
    result_.document.members[id] = sign_member(std::move(identity), std::move(details), fleet_key_);
  }

  const FleetDocument& previous_;
  const FleetEdit& edit_;
  const KeyPair& fleet_key_;
  const std::uint64_t version_ =
      (get_fleet_version_number(previous_.header.version) + 1) << kFleetVersionTagBits | edit_.version_tag;
  std::map<NodeId, std::vector<MemberLink>> links_;
  std::multimap<std::uint64_t, std::string> dependent_nodes_;  // By their versions.
  std::uint64_t checked_version_ = 0;                          // lagging_names has the nodes below it.
  FleetRevision result_;
};

}  // namespace

FleetRevision revise_fleet_document(const FleetDocument& previous, const FleetEdit& edit,
                                    const KeyPair& fleet_key) {
  return FleetEditor(previous, edit, fleet_key).revise_document();
}

}  // namespace obt
