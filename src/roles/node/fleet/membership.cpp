#include "roles/node/fleet/membership.h"

#include <spdlog/spdlog.h>

#include "archive/object_store/record_format.h"
#include "base/core/file_operations.h"
#include "base/security/key_files.h"

namespace obt {

MembershipFiles get_membership_files(const ClusterConfig& cluster, const NodeConfig& node,
                                     FileSystem& data_file_system, FileSystem& key_file_system) {
  return {data_file_system, node.data_directory / "fleet_document", key_file_system,
          get_key_paths(cluster, node).fleet_state};
}

Membership::Membership(MembershipFiles files, const ClusterConfig& cluster, NodeId self, KeySet file_keys)
    : files_(std::move(files)),
      self_(self),
      configured_gateways_(cluster.list_nodes(Role::kArchive)),
      file_keys_(std::move(file_keys)) {
  read_files();
  discard_foreign_document();
}

// Peers supply the document again.
void Membership::read_files() {
  const auto read_file = [](FileSystem& file_system, const Path& path, const auto& decode_file) {
    try {
      if (file_system.get_status(path)) decode_file(read_whole_file(file_system, path));
    } catch (const Error& error) {
      spdlog::warn("ignoring {}: {}", path.string(), error.what());
    }
  };
  read_file(files_.key_file_system, files_.state_path,
            [this](const Bytes& bytes) { state_ = decode_record<State>(files_.state_path, bytes); });
  read_file(files_.data_file_system, files_.document_path, [this](const Bytes& bytes) {
    document_ = std::make_shared<FleetDocument>(decode_fleet_document(bytes));
  });
  stored_state_ = state_;
  if (!state_.fleet_key && get_version() > 0) state_.fleet_key = document_->header.fleet_key;
}

void Membership::set_file_keys(KeySet file_keys) {
  file_keys_ = std::move(file_keys);
  discard_foreign_document();
}

// The operator has replaced the fleet key, whose versions start again.
void Membership::discard_foreign_document() {
  if (file_keys_.fleet_key && state_.fleet_key != file_keys_.fleet_key) {
    state_ = {file_keys_.fleet_key};
    introduced_members_.clear();
  }
  if (state_.fleet_key != document_->header.fleet_key) document_ = std::make_shared<FleetDocument>();
  update_payload_key();
}

bool Membership::has_lost_document() const {
  return std::ranges::any_of(state_.revocation_versions,
                             [this](const auto& entry) { return entry.second > get_version(); });
}

void Membership::check_fleet_key(const PublicKey& fleet_key) const {
  if (state_.fleet_key.value_or(fleet_key) == fleet_key) return;
  throw Error(ErrorCode::kUnauthorized,
              "the fleet document is signed with fleet key {}, but this node trusts {}",
              format_hex(derive_key_id(fleet_key)), format_hex(derive_key_id(*state_.fleet_key)));
}

bool Membership::is_endorsed(const PublicKey& fleet_key, NodeId endorser,
                             const Signature& endorsement) const {
  return std::ranges::binary_search(configured_gateways_, endorser) &&
         verify_endorsement(fleet_key, endorsement, file_keys_.list_public_keys(endorser));
}

void Membership::set_document(SharedFleetDocument document, RandomSource& random) {
  const FleetHeader& header = document->header;
  check_fleet_key(header.fleet_key);
  if (header.version < get_version()) {
    throw Error(ErrorCode::kAlreadyExists, "fleet version {} does not follow this node's version {}",
                get_fleet_version_number(header.version), get_fleet_version_number(get_version()));
  }
  const auto has_valid_endorsement = [&](NodeId gateway) {
    const FleetMember* member = document->find_member(gateway);
    return member != nullptr &&
           std::ranges::any_of(member->details.endorsements, [&](const Signature& entry) {
             return is_endorsed(header.fleet_key, gateway, entry);
           });
  };
  if (!state_.fleet_key && std::ranges::none_of(configured_gateways_, has_valid_endorsement)) {
    throw Error(ErrorCode::kUnauthorized, "no archive node in this node's public_keys endorses fleet key {}",
                format_hex(derive_key_id(header.fleet_key)));
  }
  state_.fleet_key = header.fleet_key;
  document_ = std::move(document);
  std::erase_if(introduced_members_,
                [this](const auto& entry) { return entry.second.version <= get_version(); });
  for (const auto& [id, member] : document_->members) {
    const std::uint64_t version = member->details.revocation_version;
    if (version > 0) state_.revocation_versions[id] = std::max(state_.revocation_versions[id], version);
  }
  update_payload_key();
  update_secret_keys(random);
}

void Membership::update_payload_key() {
  const FleetHeader& header = document_->header;
  if (header.payload_key == state_.payload_key || header.version < state_.payload_key_version) return;
  state_.payload_key = header.payload_key;
  state_.payload_key_version = header.version;
}

void Membership::update_secret_keys(RandomSource& random) {
  const FleetMember* self = document_->find_member(self_);
  if (self == nullptr) return;
  std::erase_if(state_.secret_keys, [&](const auto& entry) {
    return std::ranges::count(self->details.retired_keys, KeyPair(entry.second).get_public_key()) > 0;
  });
  if (self->details.rotation_state == RotationState::kRequested && !has_lost_document())
    state_.secret_keys.try_emplace(self->details.rotation_version, random.draw_value<KeySeed>());
}

std::optional<KeyProposal> Membership::find_key_proposal() const {
  const FleetMember* self = document_->find_member(self_);
  if (self == nullptr || self->details.rotation_state != RotationState::kRequested) return std::nullopt;
  const auto secret = stored_state_.secret_keys.find(self->details.rotation_version);
  if (secret == stored_state_.secret_keys.end()) return std::nullopt;
  return sign_key_proposal(*self, KeyPair(secret->second).get_public_key(), select_own_keys().front());
}

bool Membership::add_introduction(const Introduction& introduction) {
  if (!introduction.member) return false;
  const auto claimed = decode_tagged<MemberIdentity>(introduction.member->identity);
  const MemberIdentity* known = find_identity(claimed.id);
  if (claimed.version <= std::max(get_version(), known != nullptr ? known->version : 0)) return false;
  const bool is_trusted =
      state_.fleet_key ? state_.fleet_key == introduction.fleet_key
                       : is_endorsed(introduction.fleet_key, introduction.endorser, introduction.endorsement);
  if (!is_trusted) return false;
  introduced_members_[claimed.id] = verify_member_identity(*introduction.member, introduction.fleet_key);
  state_.fleet_key = introduction.fleet_key;
  return true;
}

std::vector<Introduction> Membership::list_introductions(const std::vector<NodeId>& members) {
  Introduction introduction{self_, get_version(), document_->header.fleet_key};
  std::vector<std::pair<NodeId, Signature>> endorsements;
  for (const auto& [id, member] : document_->members) {
    for (const Signature& endorsement : member->details.endorsements)
      endorsements.emplace_back(id, endorsement);
  }
  if (!endorsements.empty())
    std::tie(introduction.endorser, introduction.endorsement) =
        endorsements[introduction_count_++ % endorsements.size()];
  std::vector<Introduction> introductions;
  for (const NodeId id : members) {
    const FleetMember* member = document_->find_member(id);
    if (member == nullptr) continue;
    introduction.member = {.identity = member->encoded.identity, .certificate = member->encoded.certificate};
    introductions.push_back(introduction);
  }
  if (introductions.empty()) introductions.push_back(introduction);
  return introductions;
}

std::function<void()> Membership::prepare_document_write() const {
  return [&files = files_, document = document_] {
    replace_file_durably(files.data_file_system, files.document_path, encode_fleet_document(*document));
  };
}

std::function<void()> Membership::prepare_state_write() {
  if (state_ == stored_state_ || (stored_state_ == State() && state_ == State{file_keys_.fleet_key}))
    return {};
  written_state_ = state_;
  return [&files = files_, record = encode_record(state_)] {
    replace_file_durably(files.key_file_system, files.state_path, record);
  };
}

const MemberIdentity* Membership::find_identity(NodeId node) const {
  if (const auto entry = introduced_members_.find(node); entry != introduced_members_.end())
    return &entry->second;
  const FleetMember* member = document_->find_member(node);
  return member != nullptr ? &member->identity : nullptr;
}

std::vector<const MemberIdentity*> Membership::list_identities() const {
  std::vector<const MemberIdentity*> identities;
  for (const auto& [id, member] : document_->members) {
    if (!introduced_members_.contains(id)) identities.push_back(&member->identity);
  }
  for (const auto& [id, identity] : introduced_members_) identities.push_back(&identity);
  return identities;
}

// A retired secret must not stay in use: whoever has it could act as any peer toward this node.
std::vector<KeyPair> Membership::select_own_keys() const {
  std::vector<KeyPair> secrets = file_keys_.own_keys;
  for (const auto& [version, seed] : state_.secret_keys) secrets.emplace_back(seed);
  std::vector<KeyPair> selected;
  const MemberIdentity* self = find_identity(self_);
  for (const PublicKey& key : self != nullptr ? self->keys : std::vector<PublicKey>()) {
    const auto secret = std::ranges::find(secrets, key, &KeyPair::get_public_key);
    if (secret != secrets.end()) selected.push_back(*secret);
  }
  return selected.empty() ? secrets : selected;
}

KeySet Membership::resolve_keys(const ClusterConfig& cluster) const {
  KeySet keys = file_keys_;
  keys.own_keys = select_own_keys();
  const auto overrides = std::make_shared<std::map<NodeId, std::vector<PublicKey>>>();
  for (const auto& [id, version] : state_.revocation_versions) overrides->try_emplace(id);
  for (const MemberIdentity* identity : list_identities()) {
    const NodeConfig* node = cluster.find_node(identity->id);
    const auto revocation = state_.revocation_versions.find(identity->id);
    const bool is_revoked =
        revocation != state_.revocation_versions.end() && identity->version < revocation->second;
    (*overrides)[identity->id] =
        node == nullptr || node->is_removed || is_revoked ? std::vector<PublicKey>() : identity->keys;
  }
  if (state_.payload_key) (*overrides)[kPayloadKeyOwner] = {*state_.payload_key};
  keys.list_public_keys = [overrides, has_document = get_version() > 0,
                           list_file_keys = file_keys_.list_public_keys](NodeId id) {
    if (const auto entry = overrides->find(id); entry != overrides->end()) return entry->second;
    return has_document && id != kPayloadKeyOwner ? std::vector<PublicKey>() : list_file_keys(id);
  };
  keys.list_retired_keys = [document = document_, list_file_keys = file_keys_.list_retired_keys](NodeId id) {
    const FleetMember* member = document->find_member(id);
    return member != nullptr ? member->details.retired_keys : list_file_keys(id);
  };
  return keys;
}

}  // namespace obt
