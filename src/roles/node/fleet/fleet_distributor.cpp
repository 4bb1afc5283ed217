#include "roles/node/fleet/fleet_distributor.h"

#include <spdlog/spdlog.h>

#include "archive/publication/stored_fleet.h"
#include "roles/node/fleet/member_resolution.h"

namespace obt {
namespace {

constexpr ProblemKind kFleetNotStored{"fleet_not_stored"};
constexpr ProblemKind kRestartRequired{"restart_required"};
constexpr ProblemKind kNodeTooOld{"node_too_old"};
constexpr ProblemKind kClusterFileOutdated{"cluster_file_outdated", Severity::kWarning};
constexpr Duration kFleetRequestTimeout = 3s;
constexpr Duration kFleetStoreRetryInterval = 2s;
// A page delays the custody signals behind it.
constexpr std::size_t kSpacePageBytes = 16 * kKibibyte;
constexpr std::size_t kGroundPageBytes = 128 * kKibibyte;
constexpr Duration kMinimumIntroductionInterval = 200ms;
constexpr Duration kSupplementInterval = 3s;  // They must leave room for beacons on a slow uplink.
constexpr Duration kPeerSearchInterval = 1s;
constexpr std::size_t kMaximumIntroducedIdentityBytes = 300;  // A larger one may exceed the MTU.
constexpr std::size_t kSearchedPeerCount = 16;
constexpr std::size_t kMaximumSimultaneousContacts = 1024;

// Takes turns through `nodes`, and advances next_index.
std::vector<NodeId> select_next_nodes(const std::vector<NodeId>& nodes, std::size_t& next_index) {
  std::vector<NodeId> selected(std::min(kSearchedPeerCount, nodes.size()));
  for (NodeId& node : selected) node = nodes[next_index++ % nodes.size()];
  return selected;
}

}  // namespace

FleetDistributor::FleetDistributor(CustodyAgent& agent, Membership& membership,
                                   MembershipHandler apply_membership, std::shared_ptr<ObjectStore> store)
    : agent_(agent),
      membership_(membership),
      apply_membership_(std::move(apply_membership)),
      store_(std::move(store)) {
  agent.introductions = this;
  agent.router.add_handler<FleetRequest>(std::bind_front(&FleetDistributor::handle_request, this));
  agent.router.add_handler<FleetReply>(std::bind_front(&FleetDistributor::handle_reply, this));
  // The previous process may have ended between its two writes.
  if (membership_.get_version() > 0) membership_.set_document(membership_.get_document(), context_.random);
  restart_download(get_base_version());
  handle_cluster_change();
}

void FleetDistributor::handle_cluster_change() {
  context_.fleet_version = membership_.get_version();
  update_key_proposal();
  if (request_.base_version > get_base_version()) restart_download(get_base_version());
  if (membership_.prepare_synchronization()) store_timer_.arm_after(0s);
  if (context_.fleet_version > 0 || membership_.has_lost_document()) search_timer_.arm_after(0s);
  report_unapplied_settings();
  for (const auto& [peer, name] : std::map(old_peers_)) {
    if (!can_introduce(peer)) report_release(peer, /*is_too_old=*/false);
  }
}

void FleetDistributor::report_unapplied_settings() {
  const std::vector<std::string> settings =
      list_unapplied_settings(context_.cluster.get_node(context_.self), membership_);
  if (settings.empty()) return context_.problems.clear_problem(kClusterFileOutdated);
  context_.problems.report_problem(
      kClusterFileOutdated,
      {.message = fmt::format("the fleet document gives this node {}, which its cluster file lacks",
                              fmt::join(settings, ", ")),
       .remedy = "Restart the node with the current cluster file."});
}

void FleetDistributor::load_document(SharedFleetDocument document, EventLoop::Completion completion) {
  const std::uint64_t version = document->header.version;
  membership_.check_fleet_key(document->header.fleet_key);
  const FleetMember* self = document->find_member(context_.self);
  if (!document->has_orbital_members || self == nullptr || self->identity.is_removed) {
    throw Error(ErrorCode::kInvalidArgument, "the fleet document is partial, or lacks {} itself",
                context_.get_name(context_.self));
  }
  if (version != membership_.get_version()) adopt_document(std::move(document));
  load_completions_.push_back(std::move(completion));
  store_timer_.arm_after(0s);
}

bool FleetDistributor::needs_orbital_members() const {
  return !context_.is_orbital(context_.self) || context_.cluster.has_crosslinks() ||
         membership_.get_document()->has_orbital_members;
}

// It is 0 after the fleet has got crosslinks, for which an orbital node needs the keys of the others.
std::uint64_t FleetDistributor::get_base_version() const {
  return membership_.get_document()->has_orbital_members == needs_orbital_members()
             ? membership_.get_version()
             : 0;
}

bool FleetDistributor::can_update_document(NodeId peer) const {
  const PeerStatus* status = agent_.peers.find_status(peer);
  return status != nullptr && status->fleet_version > get_base_version() &&
         status->fleet_version >= membership_.get_version() && !context_.is_orbital(peer);
}

void FleetDistributor::report_release(NodeId peer, bool is_too_old) {
  if (!is_too_old) {
    if (const auto entry = old_peers_.extract(peer))
      context_.problems.clear_problem(kNodeTooOld, entry.mapped());
    return;
  }
  const std::string& name = old_peers_.try_emplace(peer, context_.get_name(peer)).first->second;
  context_.problems.report_problem(
      kNodeTooOld,
      {name, peer,
       fmt::format("{} runs a release before 0.5.0, which gets no plans and carries no encrypted payloads",
                   name),
       fmt::format("Upgrade obt on {}.", name)});
}

void FleetDistributor::handle_peer_status(NodeId peer) {
  if (const PeerStatus* status = agent_.peers.find_status(peer))
    report_release(peer, !status->uses_plan_requests);
  if (can_update_document(peer) && (!request_timer_.is_armed() || !can_update_document(source_)))
    send_request();
}

void FleetDistributor::restart_download(std::uint64_t base_version) {
  const FleetMember* self = membership_.get_document()->find_member(context_.self);
  request_ = {base_version, kNoNode, needs_orbital_members(),
              self != nullptr && base_version > 0 ? self->identity.version : 0};
  download_ = {};
  download_bytes_ = 0;
}

// Each attempt goes to another peer, so one that withholds the document only delays it.
void FleetDistributor::send_request() {
  std::vector<NodeId> sources;
  std::ranges::copy_if(agent_.peers.get_open_peers(), std::back_inserter(sources),
                       std::bind_front(&FleetDistributor::can_update_document, this));
  request_timer_.cancel();
  if (sources.empty()) return;
  source_ = sources[(context_.self + request_count_++) % sources.size()];
  agent_.router.send_message(source_, request_);
  request_timer_.arm_after(kFleetRequestTimeout);
}

void FleetDistributor::handle_request(const MessageOrigin& origin, const FleetRequest& request) {
  const FleetDocument& document = *membership_.get_document();
  if (origin.path != MessagePath::kDirect || !document.has_orbital_members) return;
  FleetReply reply{request, {document.signed_header, {}, request.needs_orbital_members}};
  const std::size_t page_bytes = context_.is_orbital(origin.node) ? kSpacePageBytes : kGroundPageBytes;
  std::size_t size_bytes = 0;
  for (auto entry = document.members.upper_bound(request.after_id);
       entry != document.members.end() && !reply.last_id; ++entry) {
    const MemberIdentity& identity = entry->second->identity;
    if (identity.version <= (identity.id == origin.node ? request.own_version : request.base_version) ||
        (identity.role == Role::kOrbital && !request.needs_orbital_members && identity.id != origin.node))
      continue;
    size_bytes += reply.changes.members.emplace_back(entry->second->encoded).get_size_bytes();
    if (size_bytes >= page_bytes) reply.last_id = identity.id;
  }
  agent_.router.send_message(origin.node, reply);
}

void FleetDistributor::handle_reply(const MessageOrigin& origin, const FleetReply& reply) {
  if (origin.node != source_ || reply.request != request_) return;
  const FleetHeader header = verify_fleet_header(reply.changes.header);
  membership_.check_fleet_key(header.fleet_key);
  if (header.version <= get_base_version() || header.version < membership_.get_version()) return;
  if (request_.after_id != kNoNode && download_.header.header != reply.changes.header.header) {
    restart_download(request_.base_version);
    return send_request();
  }
  download_.header = reply.changes.header;
  download_.has_orbital_members = request_.needs_orbital_members;
  for (const SignedMember& member : reply.changes.members)
    download_bytes_ += download_.members.emplace_back(member).get_size_bytes();
  if (!reply.last_id) return finish_download();
  const std::size_t page_bytes = encode_tagged(reply.changes.members).size();
  if (reply.last_id <= request_.after_id || page_bytes < kSpacePageBytes ||
      download_bytes_ > kMaximumFleetDocumentBytes) {
    restart_download(request_.base_version);
    throw Error(ErrorCode::kMalformedData, "the pages of the fleet document do not end");
  }
  request_.after_id = *reply.last_id;
  agent_.router.send_message(source_, request_);
  request_timer_.cancel();
  request_timer_.arm_after(kFleetRequestTimeout);
}

// The difference does not apply to a document that another copy of the key directory has signed, so the
// attempt after a failure requests all members.
void FleetDistributor::finish_download() {
  const FleetChanges changes = std::move(download_);
  const SharedFleetDocument base =
      request_.base_version > 0 ? membership_.get_document() : std::make_shared<FleetDocument>();
  restart_download(0);
  adopt_document(std::make_shared<FleetDocument>(apply_fleet_changes(*base, changes)));
}

// A revocation takes effect before it is durable, also on a full disk.
void FleetDistributor::adopt_document(SharedFleetDocument document) {
  membership_.set_document(std::move(document), context_.random);
  spdlog::info("event=fleet_adopted version={} member_count={}",
               get_fleet_version_number(membership_.get_version()),
               membership_.get_document()->members.size());
  restart_download(get_base_version());
  apply_changes();
  if (is_store_usable_) store_job_.schedule_attempt();
  agent_.signals.broadcast_status();
  send_request();  // A peer may have a still later version.
}

void FleetDistributor::apply_changes() {
  const std::vector<std::string> deferred_changes = apply_membership_();
  if (deferred_changes.empty()) return context_.problems.clear_problem(kRestartRequired);
  context_.problems.report_problem(
      kRestartRequired,
      {.message = fmt::format("the running node cannot apply {} changes of the fleet, such as {}",
                              deferred_changes.size(), deferred_changes.front()),
       .remedy = "Restart the node."});
}

void FleetDistributor::set_store_usable(bool is_usable) {
  if (!std::exchange(is_store_usable_, is_usable) && is_usable) store_job_.schedule_attempt();
}

JobAttempt FleetDistributor::prepare_store_synchronization() {
  if (!is_store_usable_) return {};
  const auto later = std::make_shared<std::optional<FleetDocument>>();
  return {[later, store = store_, document = membership_.get_document()] {
            *later = synchronize_fleet_document(*store, *document);
          },
          [this, later] {
            if (!*later || (*later)->header.version <= membership_.get_version()) return;
            try {
              adopt_document(std::make_shared<FleetDocument>(std::move(**later)));
            } catch (const Error& error) {
              spdlog::warn("ignoring the store's fleet document: {}", error.what());
            }
          }};
}

void FleetDistributor::store_files() {
  if (is_storing_) return;
  const std::function<MembershipCopies()> synchronize_copies = membership_.prepare_synchronization();
  if (!synchronize_copies) return finish_storing();
  is_storing_ = true;
  const auto copies = std::make_shared<MembershipCopies>();
  context_.loop.submit_work(
      WorkLane::kArchive, [copies, synchronize_copies] { *copies = synchronize_copies(); },
      [this, copies, document = membership_.get_document()](const std::optional<Error>& error) {
        OBT_CHECK(!error);
        is_storing_ = false;
        const bool has_failed = copies->data.error || copies->keys.error;
        const bool has_new_document = document != membership_.get_document();
        if (membership_.finish_synchronization(std::move(*copies), context_.random)) {
          restart_download(get_base_version());
          apply_changes();
        }
        update_key_proposal();
        if (!has_failed || has_new_document) return store_files();
        finish_storing();
        store_timer_.arm_after(kFleetStoreRetryInterval);
      });
}

// A read-only key directory is no problem while its files suffice for a new data directory.
void FleetDistributor::finish_storing() {
  const MembershipCopies& copies = membership_.get_copies();
  for (const EventLoop::Completion& completion : std::exchange(load_completions_, {}))
    completion(copies.data.error);
  if (copies.data.error) {
    context_.problems.report_problem(
        kFleetNotStored,
        {.message = fmt::format("the node cannot keep the fleet document in its data directory: {}",
                                copies.data.error->what()),
         .remedy = "Make that directory and its files readable and writable for the node."});
  } else if (copies.keys.error && membership_.is_key_directory_outdated()) {
    context_.problems.report_problem(
        kFleetNotStored,
        {.message =
             fmt::format("the node cannot keep the fleet's keys and revocations in its key directory, so "
                         "it cannot rotate, and would lose them with its data directory: {}",
                         copies.keys.error->what()),
         .remedy = "Make that directory and its files readable and writable for the node."});
  } else {
    context_.problems.clear_problem(kFleetNotStored);
  }
}

void FleetDistributor::update_key_proposal() {
  const std::optional<KeyProposal> proposal = membership_.find_key_proposal();
  context_.key_proposal = proposal ? encode_tagged(*proposal) : Bytes();
}

void FleetDistributor::handle_introduction(ByteView bytes) {
  try {
    const auto introduction = decode_tagged<Introduction>(bytes);
    if (membership_.add_introduction(introduction)) apply_changes();
    const bool is_neighbor = has_crosslinks() && context_.is_orbital(introduction.sender);
    const bool is_sender_outdated = introduction.sender_version < membership_.get_version();
    if (is_neighbor && is_sender_outdated && outdated_neighbors_.size() < kSearchedPeerCount)
      outdated_neighbors_[introduction.sender] = introduction.sender_version;
    if (is_sender_outdated || (is_neighbor && introduction.sender_version > membership_.get_version()))
      send_introductions(introduction.sender);
  } catch (const Error&) {
    ++context_.counters.invalid_messages;
  }
}

bool FleetDistributor::has_crosslinks() const {
  return context_.is_orbital(context_.self) && context_.cluster.has_crosslinks();
}

bool FleetDistributor::can_introduce(NodeId peer) const {
  const NodeConfig* node = context_.cluster.find_node(peer);
  return node != nullptr && !node->is_removed && peer != context_.self;
}

// The peer may also lack the last change of its own keys or settings.
void FleetDistributor::send_introductions(NodeId peer) {
  IntroducedPeer* state = can_introduce(peer) ? &introduced_peers_[peer] : nullptr;
  const MonotonicTime now = context_.get_time();
  if (state == nullptr || now < state->next_time) return;
  state->next_time = now + kMinimumIntroductionInterval;
  std::vector<Introduction> introductions = membership_.list_introductions({context_.self, peer});
  if (now >= state->next_supplement_time) {
    state->next_supplement_time = now + kSupplementInterval;
    std::ranges::copy(list_supplements(peer, state->fragment_index), std::back_inserter(introductions));
    state->fragment_index += kSelectedFragmentCount;
  }
  for (const Introduction& introduction : introductions)
    agent_.link->send_introduction(peer, encode_tagged(introduction));
}

// What few peers need: the members that have their links, and the gateways' keys.
std::vector<Introduction> FleetDistributor::list_supplements(NodeId peer, std::size_t fragment_index) {
  std::vector<Introduction> introductions;
  std::vector<NodeId> members;
  // A node that may not transmit learns its plan from beacons, and needs the key that has signed it.
  if (context_.is_orbital(peer) && context_.cluster.get_node(peer).transmit == TransmitPolicy::kPlanned) {
    members = context_.cluster.list_nodes(Role::kArchive);
    introductions = membership_.list_introductions(members);
  }
  // An orbital node's details have both directions of its links with the ground.
  std::set<NodeId> link_owners{context_.self, peer};
  if (context_.is_orbital(context_.self) != context_.is_orbital(peer)) link_owners.erase(context_.self);
  if (context_.is_orbital(context_.self) && !context_.is_orbital(peer)) link_owners.clear();
  members.insert(members.end(), {context_.self, peer});
  for (const NodeId id : members) {
    const FleetMember* member = membership_.get_document()->find_member(id);
    if (member != nullptr &&
        (link_owners.contains(id) || member->encoded.identity.size() > kMaximumIntroducedIdentityBytes))
      std::ranges::copy(membership_.list_fragments(id, fragment_index), std::back_inserter(introductions));
  }
  return introductions;
}

// A peer answers a beacon whose key it lacks, but only if it knows the sender and its address. And a node
// that has lost its document may have no key to send a beacon with.
void FleetDistributor::search_peers() {
  const bool has_document = membership_.get_version() > 0;
  const bool searches_ground =
      membership_.has_lost_document() || (has_document && !context_.is_orbital(context_.self));
  const bool searches_orbit = has_document && (context_.is_station(context_.self) || has_crosslinks());
  if (searches_ground || searches_orbit) search_timer_.arm_after(kPeerSearchInterval);
  if (searches_ground) search_ground_peers();
  if (searches_orbit) search_orbital_peers();
  for (const auto& [neighbor, version] : std::exchange(outdated_neighbors_, {}))
    introduce_stations(neighbor, version);
}

void FleetDistributor::search_ground_peers() {
  const bool has_lost_document = membership_.has_lost_document();
  std::vector<NodeId> peers = agent_.peers.list_other_ground_nodes();
  std::erase_if(peers, [&](NodeId peer) {
    const bool has_contacts =
        context_.is_orbital(context_.self)
            ? context_.is_station(peer)
            : has_lost_document || context_.is_gateway(context_.self) || context_.is_gateway(peer);
    return !has_contacts || agent_.peers.is_open(peer);
  });
  for (const NodeId peer : select_next_nodes(peers, ground_search_count_)) send_introductions(peer);
}

// The plan only accelerates the search: a clock may be wrong, and a pass or a crosslink may be unplanned.
void FleetDistributor::search_orbital_peers() {
  std::vector<NodeId> peers = context_.cluster.list_nodes(Role::kOrbital);
  std::erase_if(peers, [this](NodeId peer) { return peer == context_.self || agent_.peers.is_open(peer); });
  for (const NodeId peer : select_next_nodes(peers, orbital_search_count_)) send_introductions(peer);
  if (!context_.is_station(context_.self)) return;
  const WallTime now = context_.get_wall_time();
  for (const Contact& contact : context_.plan->list_upcoming_contacts(
           context_.self, now, kMaximumSimultaneousContacts, /*end_time=*/now - kPeerSearchInterval)) {
    if (contact.uplink > BitRate{} && !agent_.peers.is_open(contact.node)) send_introductions(contact.node);
  }
}

// A neighbor without passes gets the document in a relayed contact, for which it needs the station's key.
void FleetDistributor::introduce_stations(NodeId neighbor, std::uint64_t neighbor_version) {
  if (!can_introduce(neighbor)) return;
  std::vector<NodeId> stations = context_.cluster.list_nodes(Role::kStation);
  std::erase_if(stations, [&](NodeId station) {
    const FleetMember* member = membership_.get_document()->find_member(station);
    return member == nullptr || member->identity.version <= neighbor_version;
  });
  // A shared counter could give each of several neighbors the same subset in every round.
  std::size_t first_index = context_.random.draw_value<std::uint32_t>();
  for (const Introduction& introduction :
       membership_.list_introductions(select_next_nodes(stations, first_index)))
    agent_.link->send_introduction(neighbor, encode_tagged(introduction));
}

}  // namespace obt
