#include "transport/link/tcp/tcp_link.h"

#include "base/wire/tagged_encoding.h"
#include "transport/link/rate/path_expectation.h"

namespace obt {
namespace {

constexpr ProblemKind kConnectFailed{"tcp_connect_failed", Severity::kWarning};
constexpr ProblemKind kBackhaulLimited{"backhaul_limited", Severity::kWarning};
constexpr Duration kProblemDelay = 10s;
constexpr Duration kHandshakeTimeout = 5s;
constexpr std::size_t kMaximumHandshakeCount = 32;
// Attempts overlap, because the kernel repeats a lost SYN only after a second, and then ever more rarely.
constexpr Duration kMinimumConnectInterval = 20ms;
constexpr Duration kMaximumConnectInterval = 400ms;
// A station that is cut off searches all other stations at once, so it holds only two sockets for each.
constexpr Duration kStationOverlapInterval = kHandshakeTimeout / 2;
constexpr int kSearchTimePerConnectInterval = 10;

}  // namespace

TcpLink::TcpLink(const LinkSetEnvironment& environment, LinkSetClient& client, NodeId peer,
                 RejectedPacketCounts& rejected_records)
    : environment_(environment),
      loop_(environment.loop),
      client_(client),
      rejected_records_(rejected_records),
      status_{.peer = peer} {}

void TcpLink::add_connection(std::unique_ptr<StreamSocket> socket) {
  const std::vector<PairKey> keys = environment_.keys.get_pair_keys(status_.peer);
  if (keys.empty()) return;
  if (handshakes_.size() == kMaximumHandshakeCount) handshakes_.pop_front();
  socket->set_ready_handler([this] { timer_.arm_after(0s); });
  handshakes_.push_back(
      {std::make_unique<RecordStream>(environment_, status_, keys.front(), std::move(socket)),
       loop_.get_time()});
  timer_.arm_after(0s);
}

void TcpLink::request_contact(MonotonicTime end_time) {
  if (requested_until_ < loop_.get_time()) {
    if (!is_permanent_) search_start_time_ = loop_.get_time();
    timer_.arm_after(0s);
  }
  requested_until_ = std::max(requested_until_, end_time);
}

void TcpLink::maintain_contact() {
  request_contact(loop_.get_time());
  is_permanent_ = true;
}

void TcpLink::notify_bundle_ready() {
  if (!contact_) return;
  contact_->notify_bundle_ready();
  timer_.arm_after(0s);
}

void TcpLink::send_control_message(ByteView message, Duration maximum_delay) {
  OBT_CHECK(contact_);
  contact_->add_control_message(message);
  timer_.arm_after(maximum_delay);
}

void TcpLink::poll_link() {
  if (contact_) poll_contact();
  poll_handshakes();
  if (!contact_) connect_if_due();
  report_transport_limit(contact_ ? transport_.get_limit(loop_.get_time()) : TransportLimit::kNone);
  client_.handle_status_change(status_.peer);
}

// A contact keeps its keys while the key ring still accepts them, so a rotation does not interrupt it.
void TcpLink::poll_contact() {
  const std::uint64_t generation = environment_.keys.get_generation();
  if (std::exchange(checked_key_generation_, generation) != generation &&
      contact_->get_stream().uses_revoked_key()) {
    return close_contact();
  }
  try {
    timer_.arm_at(contact_->exchange_records(requested_until_, is_maintained()));
  } catch (const Error& error) {
    count_rejection(error);
    close_contact();
  }
}

void TcpLink::connect_if_due() {
  const MonotonicTime now = loop_.get_time();
  if (!is_maintained() && now > requested_until_) return;
  const ClusterConfig& cluster = environment_.cluster;
  if (const NodeConfig& peer = cluster.get_node(status_.peer); peer.is_removed) {
    environment_.problems.clear_problem(kConnectFailed, peer.name);
    return mismatch_monitor_.clear_mismatch();
  }
  const bool is_station_pair = cluster.get_node(environment_.self).role == Role::kStation &&
                               cluster.get_node(status_.peer).role == Role::kStation;
  const Duration overlap_interval = is_station_pair ? kStationOverlapInterval : kMaximumConnectInterval;
  const Duration interval = handshakes_.empty()
                                ? std::clamp((now - search_start_time_) / kSearchTimePerConnectInterval,
                                             kMinimumConnectInterval, kMaximumConnectInterval)
                                : overlap_interval;
  if (now < connect_time_ + interval) return timer_.arm_at(connect_time_ + interval);

  if (is_permanent_ && !status_.mismatch && now >= search_start_time_ + kProblemDelay) report_failure();
  connect_time_ = now;
  timer_.arm_after(interval);
  try {
    add_connection(environment_.streams->connect_to_peer(status_.peer));
  } catch (const Error& error) {
    failure_cause_ = error.what();
  }
}

void TcpLink::report_failure() {
  const ClusterConfig& cluster = environment_.cluster;
  const std::string& name = cluster.get_node(status_.peer).name;
  environment_.problems.report_problem(
      kConnectFailed,
      {name, status_.peer,
       fmt::format("{} cannot connect to {} at TCP address {}: {}", cluster.get_node(environment_.self).name,
                   name, cluster.get_peer_address(environment_.self, status_.peer), failure_cause_),
       "Check that the node is running, and that firewalls allow TCP to that address."});
}

void TcpLink::report_transport_limit(TransportLimit limit) {
  if (std::exchange(reported_limit_, limit) == limit) return;
  const std::string& own_name = environment_.cluster.get_node(environment_.self).name;
  const std::string& name = environment_.cluster.get_node(status_.peer).name;
  if (limit == TransportLimit::kNone) return environment_.problems.clear_problem(kBackhaulLimited, name);
  Problem problem{name, status_.peer,
                  fmt::format("TCP limits the backhaul from {} to {} at a round trip of {} ms: ", own_name,
                              name, transport_.get_round_trip() / 1ms)};
  if (limit == TransportLimit::kCongestionControl) {
    problem.message +=
        "the path loses packets without congestion, and the kernel refuses the congestion control bbr";
    problem.remedy = fmt::format(
        "Run `sudo modprobe tcp_bbr` on {}, and check that net.ipv4.tcp_allowed_congestion_control lists "
        "bbr.",
        own_name);
  } else {
    problem.message += "the socket buffers are too small";
    problem.remedy = fmt::format(
        "Install obt's 50-obt.conf in /etc/sysctl.d on {} and {}, or raise tcp_rmem and tcp_wmem in it. Then "
        "run `sudo sysctl --system`.",
        own_name, name);
  }
  environment_.problems.report_problem(kBackhaulLimited, std::move(problem));
}

void TcpLink::poll_handshakes() {
  for (auto handshake = handshakes_.begin(); handshake != handshakes_.end();) {
    try {
      if (const auto confirmation = advance_handshake(*handshake))
        return open_contact(std::move(*handshake), *confirmation);
      timer_.arm_at(handshake->start_time + kHandshakeTimeout);
      ++handshake;
    } catch (const Error& error) {
      handle_handshake_error(*handshake, error);
      handshake = handshakes_.erase(handshake);
    }
  }
}

// Returns the peer's confirmation if the connection is to carry the contact. Throws if it never will.
std::optional<TcpLink::Confirmation> TcpLink::advance_handshake(Handshake& handshake) {
  RecordStream& stream = *handshake.stream;
  if (loop_.get_time() >= handshake.start_time + kHandshakeTimeout)
    throw Error(ErrorCode::kUnavailable, "no answer");
  stream.flush_output();
  const std::optional<int> version = stream.receive_hello();
  if (!version) return std::nullopt;
  if (version != kWireVersion) {
    if (!contact_)
      mismatch_monitor_.record_mismatch({.kind = MismatchKind::kWireVersion, .wire_version = *version});
    throw Error(ErrorCode::kMalformedData, "the peer has wire version {}", *version);
  }
  if (!handshake.hello_delay) {
    handshake.hello_delay = loop_.get_time() - handshake.start_time;
    if (!accepts_connections()) send_confirmation(stream, /*is_rejection=*/false);
  }

  const std::optional<RecordHeader> header = stream.receive_header();
  if (!header) return std::nullopt;
  const auto confirmation = decode_tagged<Confirmation>(stream.take_content(*header));
  // A peer that has restarted, or has closed the contact, replaces its connection.
  const bool is_duplicate = accepts_connections() && contact_ &&
                            confirmation.boot_id == status_.peer_boot_id &&
                            confirmation.contact_number <= peer_contact_number_;
  if (is_duplicate || confirmation.is_rejection)
    throw Error(ErrorCode::kUnavailable, "the connection was rejected");
  if (accepts_connections()) send_confirmation(stream, /*is_rejection=*/false);
  return confirmation;
}

void TcpLink::send_confirmation(RecordStream& stream, bool is_rejection) {
  stream.append_record(
      StreamRecordType::kConfirmation,
      encode_tagged(Confirmation{environment_.boot_id, status_.contact_number, is_rejection}));
  stream.flush_output();
}

void TcpLink::handle_handshake_error(Handshake& handshake, const Error& error) {
  failure_cause_ = error.what();
  count_rejection(error);
  if (error.get_code() != ErrorCode::kUnauthorized) return;
  if (!contact_) mismatch_monitor_.record_mismatch({MismatchKind::kKeys});
  try {
    // The peer learns of the mismatch when it fails to decrypt this.
    if (accepts_connections()) send_confirmation(*handshake.stream, /*is_rejection=*/true);
  } catch (const Error& write_error) {
    failure_cause_ = write_error.what();
  }
}

void TcpLink::count_rejection(const Error& error) {
  if (error.get_code() == ErrorCode::kMalformedData) ++rejected_records_.malformed;
  if (error.get_code() == ErrorCode::kUnauthorized) ++rejected_records_.unauthenticated;
}

void TcpLink::open_contact(Handshake handshake, const Confirmation& confirmation) {
  // A confirmation that is still on its way could be from an earlier process of the peer.
  handshakes_.clear();
  if (contact_) close_contact();
  const ClusterConfig& cluster = environment_.cluster;
  const NodeConfig& peer = cluster.get_node(status_.peer);
  mismatch_monitor_.clear_mismatch();
  // The datagram link reports a peer that does not use TCP.
  for (const ProblemKind kind : {kConnectFailed, kPeerIncompatibleProblem})
    environment_.problems.clear_problem(kind, peer.name);

  status_.expected_send_rate = build_ground_expectation(cluster.get_node(environment_.self), peer).send_rate;
  transport_.start_connection();
  contact_.emplace(loop_, client_, status_, std::move(handshake.stream),
                   DeliveryEstimator(loop_.get_time(), measured_rate_.value_or(status_.expected_send_rate),
                                     *handshake.hello_delay),
                   transport_);
  checked_key_generation_.reset();
  peer_contact_number_ = confirmation.contact_number;
  status_.peer_boot_id = confirmation.boot_id;
  status_.last_heard_time = loop_.get_time();
  status_.state = ContactState::kOpen;
  client_.handle_contact_state(status_.peer, status_.state);
  timer_.arm_after(0s);
}

void TcpLink::close_contact() {
  contact_->finish_bundles();
  contact_.reset();
  measured_rate_ = status_.send_rate;
  search_start_time_ = loop_.get_time();
  status_.send_rate = status_.receive_rate = {};
  status_.state = ContactState::kClosed;
  ++status_.contact_number;
  client_.handle_contact_state(status_.peer, status_.state);
}

}  // namespace obt
