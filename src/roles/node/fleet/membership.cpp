#include "roles/node/fleet/membership.h"

namespace obt {

Membership::Membership(MembershipCopies copies, const ClusterConfig& cluster, NodeId self, KeySet file_keys)
    : self_(self), configured_gateways_(cluster.list_nodes(Role::kArchive)), copies_(std::move(copies)) {
  for (MembershipCopy* copy : {&copies_.keys, &copies_.data}) copy->synchronize_files(std::nullopt, nullptr);
  set_file_keys(std::move(file_keys));
}

// The versions of another fleet key start again. The secrets stay, because that file may be a mistake.
void Membership::set_file_keys(KeySet file_keys) {
  file_keys_ = std::move(file_keys);
  if (file_keys_.fleet_key && state_.fleet_key != file_keys_.fleet_key) {
    state_ = {file_keys_.fleet_key, state_.secret_keys};
    document_ = std::make_shared<FleetDocument>();
    introduced_identities_.clear();
    introduced_members_.clear();
  }
  // The operator may have replaced the whole directory.
  if (get_version() > 0) {
    copies_.keys.state.reset();
    copies_.keys.document.reset();
    ++copies_.keys.reload_count;
  }
  merge_copies();
}

void Membership::merge_copies() {
  const auto get_recency = [](const FleetDocument& document) {
    return std::pair(document.header.version, document.has_orbital_members);
  };
  for (const MembershipCopy* copy : {&copies_.keys, &copies_.data}) {
    if (copy->state) merge_state(*copy->state);
    const SharedFleetDocument& stored = copy->document;
    if (!stored || get_recency(*stored) <= get_recency(*document_) ||
        state_.fleet_key.value_or(stored->header.fleet_key) != stored->header.fleet_key)
      continue;
    // A replacement with a new id may have inherited the key directory.
    if (copy == &copies_.data || stored->find_member(self_) != nullptr) document_ = stored;
  }
  if (get_version() > 0) apply_document();
}

void Membership::merge_state(const MembershipState& stored) {
  state_.secret_keys.insert(stored.secret_keys.begin(), stored.secret_keys.end());
  if (!state_.fleet_key) state_.fleet_key = stored.fleet_key;
  if (state_.fleet_key != stored.fleet_key) return;
  for (const auto& [id, version] : stored.revocation_versions)
    state_.revocation_versions[id] = std::max(state_.revocation_versions[id], version);
  if (stored.payload_key_version <= state_.payload_key_version) return;
  state_.payload_key = stored.payload_key;
  state_.payload_key_version = stored.payload_key_version;
}

bool Membership::has_lost_document() const {
  return (get_version() == 0 && !copies_.keys.is_read()) ||
         std::ranges::any_of(state_.revocation_versions,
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
  document_ = std::move(document);
  apply_document();
  generate_requested_key(random);
}

void Membership::apply_document() {
  const FleetHeader& header = document_->header;
  state_.fleet_key = header.fleet_key;
  std::erase_if(introduced_identities_,
                [&](const auto& entry) { return entry.second.version <= header.version; });
  std::erase_if(introduced_members_,
                [&](const auto& entry) { return entry.second.identity.version <= header.version; });
  for (const auto& [id, member] : document_->members) {
    const std::uint64_t version = member->details.revocation_version;
    if (version > 0) state_.revocation_versions[id] = std::max(state_.revocation_versions[id], version);
  }
  if (header.payload_key != state_.payload_key && header.version >= state_.payload_key_version) {
    state_.payload_key = header.payload_key;
    state_.payload_key_version = header.version;
  }
  const FleetMember* self = document_->find_member(self_);
  std::erase_if(state_.secret_keys, [&](const auto& entry) {
    return self != nullptr &&
           std::ranges::count(self->details.retired_keys, KeyPair(entry.second).get_public_key()) > 0;
  });
}

// A file that has not been read may already have a key for this request.
void Membership::generate_requested_key(RandomSource& random) {
  const FleetMember* self = document_->find_member(self_);
  if (self != nullptr && self->details.rotation_state == RotationState::kRequested && !has_lost_document() &&
      copies_.keys.state && !state_.secret_keys.contains(self->details.rotation_version))
    state_.secret_keys[self->details.rotation_version] = random.draw_value<KeySeed>();
}

std::optional<KeyProposal> Membership::find_key_proposal() const {
  const FleetMember* self = document_->find_member(self_);
  if (self == nullptr || self->details.rotation_state != RotationState::kRequested || !copies_.keys.state)
    return std::nullopt;
  const auto secret = copies_.keys.state->secret_keys.find(self->details.rotation_version);
  if (secret == copies_.keys.state->secret_keys.end()) return std::nullopt;
  return sign_key_proposal(*self, KeyPair(secret->second).get_public_key(), select_own_keys().front());
}

bool Membership::add_introduction(const Introduction& introduction) {
  const std::optional<SignedMember> member =
      introduction.fragment ? assembler_.add_fragment(*introduction.fragment) : introduction.member;
  if (!member) return false;
  const auto claimed = decode_tagged<MemberIdentity>(member->identity);
  const MemberIdentity* known = find_identity(claimed.id);
  const auto complete = introduced_members_.find(claimed.id);
  const bool adds_details =
      introduction.fragment && known != nullptr && claimed.version == known->version &&
      (complete == introduced_members_.end() || complete->second.identity.version < claimed.version);
  if (claimed.version <= get_version() ||
      (known != nullptr && claimed.version <= known->version && !adds_details))
    return false;
  const bool is_trusted =
      state_.fleet_key ? state_.fleet_key == introduction.fleet_key
                       : is_endorsed(introduction.fleet_key, introduction.endorser, introduction.endorsement);
  if (!is_trusted) return false;
  if (introduction.fragment) introduced_members_[claimed.id] = verify_member(*member, introduction.fleet_key);
  introduced_identities_[claimed.id] = verify_member_identity(*member, introduction.fleet_key);
  state_.fleet_key = introduction.fleet_key;
  return true;
}

Introduction Membership::create_introduction() {
  Introduction introduction{self_, get_version(), document_->header.fleet_key};
  std::vector<std::pair<NodeId, Signature>> endorsements;
  for (const auto& [id, member] : document_->members) {
    for (const Signature& endorsement : member->details.endorsements)
      endorsements.emplace_back(id, endorsement);
  }
  if (!endorsements.empty())
    std::tie(introduction.endorser, introduction.endorsement) =
        endorsements[introduction_count_ % endorsements.size()];
  return introduction;
}

std::vector<Introduction> Membership::list_introductions(const std::vector<NodeId>& members) {
  ++introduction_count_;
  Introduction introduction = create_introduction();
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

std::vector<Introduction> Membership::list_fragments(NodeId member, std::size_t first_index) {
  std::vector<Introduction> introductions;
  if (document_->find_member(member) == nullptr) return introductions;
  Introduction introduction = create_introduction();
  for (const MemberFragment& fragment : select_fragments(*document_->find_member(member), first_index)) {
    introduction.fragment = fragment;
    introductions.push_back(introduction);
  }
  return introductions;
}

// Nothing is written before the first document, so a wrong `fleet_key` file replaces nothing.
std::function<MembershipCopies()> Membership::prepare_synchronization() const {
  const bool has_document = get_version() > 0;
  const auto is_current = [&](const MembershipCopy& copy) {
    return copy.is_read() &&
           (!has_document || (copy.state == state_ && is_same_document(*copy.document, *document_)));
  };
  if (is_current(copies_.keys) && is_current(copies_.data)) return {};
  return [previous = copies_, state = has_document ? std::optional(state_) : std::nullopt,
          document = has_document ? document_ : nullptr] {
    MembershipCopies copies = previous;
    for (MembershipCopy* copy : {&copies.keys, &copies.data}) copy->synchronize_files(state, document);
    return copies;
  };
}

bool Membership::finish_synchronization(MembershipCopies copies, RandomSource& random) {
  const auto describe_knowledge = [this] { return std::tuple(state_, document_, has_lost_document()); };
  const auto previous = describe_knowledge();
  const bool were_copies_read = are_copies_read();
  if (copies.keys.reload_count != copies_.keys.reload_count) copies.keys = copies_.keys;
  copies_ = std::move(copies);
  if (!were_copies_read) merge_copies();
  generate_requested_key(random);
  return describe_knowledge() != previous;
}

bool Membership::is_key_directory_outdated() const {
  if (!copies_.keys.is_read()) return true;
  const MembershipState& stored = *copies_.keys.state;
  const auto is_revocation_missing = [&](const auto& entry) {
    const auto& [id, version] = entry;
    if (stored.revocation_versions.contains(id) && stored.revocation_versions.at(id) >= version) return false;
    const MemberIdentity* identity = find_identity(id);
    return std::ranges::any_of(file_keys_.list_public_keys(id), [&](const PublicKey& key) {
      return identity == nullptr || std::ranges::count(identity->keys, key) == 0;
    });
  };
  const bool lacks_payload_key =
      state_.payload_key && stored.payload_key != state_.payload_key &&
      file_keys_.list_public_keys(kPayloadKeyOwner) != std::vector{*state_.payload_key};
  return lacks_payload_key || !std::ranges::includes(stored.secret_keys, state_.secret_keys) ||
         std::ranges::any_of(state_.revocation_versions, is_revocation_missing);
}

const MemberDetails* Membership::find_details(NodeId node) const {
  const auto entry = introduced_members_.find(node);
  const FleetMember* member =
      entry != introduced_members_.end() ? &entry->second : document_->find_member(node);
  return member != nullptr ? &member->details : nullptr;
}

const MemberIdentity* Membership::find_identity(NodeId node) const {
  if (const auto entry = introduced_identities_.find(node); entry != introduced_identities_.end())
    return &entry->second;
  const FleetMember* member = document_->find_member(node);
  return member != nullptr ? &member->identity : nullptr;
}

std::vector<const MemberIdentity*> Membership::list_identities() const {
  std::vector<const MemberIdentity*> identities;
  for (const auto& [id, member] : document_->members) {
    if (!introduced_identities_.contains(id)) identities.push_back(&member->identity);
  }
  for (const auto& [id, identity] : introduced_identities_) identities.push_back(&identity);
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
  if (!selected.empty()) return selected;
  return self != nullptr || has_lost_document() ? secrets : file_keys_.own_keys;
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
  keys.list_public_keys = [overrides, has_document = get_version() > 0 || !copies_.keys.is_read(),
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
