#include "roles/node/fleet/fleet_distributor.h"

#include <spdlog/spdlog.h>

namespace obt {
namespace {

constexpr ProblemKind kFleetNotStored{"fleet_not_stored"};
constexpr ProblemKind kRestartRequired{"restart_required"};
constexpr Duration kFleetRequestTimeout = 3s;
constexpr Duration kFleetStoreRetryInterval = 2s;
// A page delays the custody signals behind it.
constexpr std::size_t kSpacePageBytes = 16 * kKibibyte;
constexpr std::size_t kGroundPageBytes = 128 * kKibibyte;
constexpr Duration kMinimumIntroductionInterval = 200ms;
constexpr Duration kPeerSearchInterval = 1s;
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
                                   MembershipHandler apply_membership)
    : agent_(agent), membership_(membership), apply_membership_(std::move(apply_membership)) {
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
  const std::optional<KeyProposal> proposal = membership_.find_key_proposal();
  context_.key_proposal = proposal ? encode_tagged(*proposal) : Bytes();
  if (request_.base_version > get_base_version()) restart_download(get_base_version());
  if (context_.fleet_version > 0) store_timer_.arm_after(0s);
  if (context_.fleet_version > 0 || membership_.has_lost_document()) search_timer_.arm_after(0s);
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

void FleetDistributor::handle_peer_status(NodeId peer) {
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
  stored_version_ = 0;
  restart_download(get_base_version());
  apply_changes();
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

void FleetDistributor::store_files() {
  if (is_storing_ || membership_.get_version() == 0) return;
  is_storing_ = true;
  const auto state_error = std::make_shared<std::optional<Error>>();
  const std::function<void()> write_state = membership_.prepare_state_write();
  context_.loop.submit_work(
      WorkLane::kArchive,
      [state_error, write_state,
       write_document = stored_version_ != membership_.get_version() ? membership_.prepare_document_write()
                                                                     : std::function<void()>()] {
        try {
          if (write_state) write_state();
        } catch (const Error& error) {
          *state_error = error;
        }
        if (write_document) write_document();
      },
      [this, state_error, has_state = write_state != nullptr,
       version = membership_.get_version()](const std::optional<Error>& error) {
        is_storing_ = false;
        if (!error) stored_version_ = version;
        if (has_state && !*state_error) {
          membership_.handle_state_write();
          handle_cluster_change();
        }
        if (version != membership_.get_version()) return store_files();
        finish_storing(error, *state_error);
      });
}

// A read-only key directory is a problem only once the node is to rotate its key.
void FleetDistributor::finish_storing(const std::optional<Error>& document_error,
                                      const std::optional<Error>& state_error) {
  for (const EventLoop::Completion& completion : std::exchange(load_completions_, {}))
    completion(document_error);
  if (state_error && !membership_.has_unstored_key())
    spdlog::warn("a new data directory would trust revoked keys until it has the fleet document: {}",
                 state_error->what());
  if (!document_error && !(state_error && membership_.has_unstored_key()))
    return context_.problems.clear_problem(kFleetNotStored);
  context_.problems.report_problem(
      kFleetNotStored, {.message = fmt::format("the node cannot store {}: {}",
                                               document_error ? "the fleet document" : "its new key",
                                               (document_error ? document_error : state_error)->what()),
                        .remedy = "Make that directory writable for the node."});
  store_timer_.arm_after(kFleetStoreRetryInterval);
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
  return node != nullptr && !node->is_removed && peer != context_.self &&
         context_.cluster.get_link_protocol(context_.self, peer) != LinkProtocol::kPlainLtp;
}

// The peer may also lack the last change of its own keys.
void FleetDistributor::send_introductions(NodeId peer) {
  if (!can_introduce(peer)) return;
  const auto [time, is_first] = introduction_times_.try_emplace(peer, context_.get_time());
  if (!is_first && context_.get_time() < time->second + kMinimumIntroductionInterval) return;
  time->second = context_.get_time();
  for (const Introduction& introduction : membership_.list_introductions({context_.self, peer}))
    agent_.link->send_introduction(peer, encode_tagged(introduction));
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
