#include "roles/station/push/drain_reporter.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/core/file_operations.h"
#include "custody/store/node_records.h"

namespace obt {
namespace {

constexpr std::string_view kStateRecord = "service";
constexpr const char* kMarkerName = "drained";
constexpr Duration kHandoverCheckInterval = 500ms;
constexpr Duration kMarkerRetryInterval = 5s;

}  // namespace

DrainReporter::DrainReporter(NodeContext& context, const Ledger& ledger, PushForwarder& forwarder,
                             SignalSender& signals)
    : context_(context),
      ledger_(ledger),
      forwarder_(forwarder),
      signals_(signals),
      state_(read_node_record<StoredState>(context.store, kStateRecord)) {
  const KeyDirectoryAccess& keys = context_.key_directory;
  if (keys.file_system == nullptr) return;
  try {
    has_marker_ = keys.file_system->get_status(keys.path / kMarkerName).has_value();
  } catch (const Error&) {
    has_marker_ = true;
  }
  // This disk may be newer or older than a drain, so a gateway must first show the log's record.
  state_.is_out_of_service |= has_marker_ || (keys.is_read_only && !state_.has_read_log);
}

// The key directory mirrors is_out_of_service, for the next disk.
void DrainReporter::update_marker() {
  const KeyDirectoryAccess& keys = context_.key_directory;
  if (keys.file_system == nullptr || keys.is_read_only || is_writing_marker_ ||
      has_marker_ == state_.is_out_of_service)
    return;
  is_writing_marker_ = true;
  context_.loop.submit_work(
      WorkLane::kArchive,
      [keys, is_set = state_.is_out_of_service] {
        is_set ? replace_file_durably(*keys.file_system, keys.path / kMarkerName, {})
               : keys.file_system->remove_path(keys.path / kMarkerName);
      },
      [this, is_set = state_.is_out_of_service](const std::optional<Error>& error) {
        is_writing_marker_ = false;
        if (!error) {
          has_marker_ = is_set;
          return update_report();
        }
        spdlog::warn("cannot record the drain in the key directory: {}", error->what());
        update_timer_.arm_after(kMarkerRetryInterval);
      });
}

void DrainReporter::handle_peer_status(NodeId peer, const PeerStatus& status) {
  if (!context_.is_gateway(peer)) return;
  has_gateway_status_ = true;
  if (!status.service || (logged_service_ && status.service->version <= logged_service_->version)) return;
  logged_service_ = status.service;
  update_report();
}

void DrainReporter::set_draining(bool is_draining) {
  has_command_ = true;
  state_.has_offline_command = !logged_service_;
  if (forwarder_.is_draining() && !is_draining) state_.has_unreported_cancellation = true;
  put_node_record(context_.store, kStateRecord, state_);
  forwarder_.set_draining(is_draining);
  update_report();
}

// Gateways whose statuses lack `service` record no drains.
bool DrainReporter::is_drain_pending() const {
  if (!logged_service_) return forwarder_.is_draining() && !has_gateway_status_;
  return forwarder_.is_draining() && (is_writing_marker_ || logged_service_ != state_.report ||
                                      state_.report.state != ServiceState::kDrained);
}

bool DrainReporter::is_handover_complete() const {
  const auto is_known_to_gateway = [this](const CustodyEntry& entry) {
    return !entry.manifest || std::ranges::any_of(entry.peers, [&](const auto& item) {
      return context_.is_gateway(item.first) && item.second.claim.manifest_revision != 0;
    });
  };
  return forwarder_.count_handover_bytes() == 0 && context_.store.get_pending_bytes() == 0 &&
         std::ranges::all_of(ledger_.get_entries() | std::views::values, is_known_to_gateway);
}

// A cancellation that this disk does not know is newer than the drain that the disk has recorded, unless
// the drain was ordered in this process, or before the station could read the log.
void DrainReporter::apply_logged_cancellations() {
  has_command_ |= std::exchange(state_.has_offline_command, false);
  if (logged_service_->cancellation_count <= state_.cancellation_count) return;
  state_.cancellation_count = logged_service_->cancellation_count;
  if (forwarder_.is_draining() && !has_command_ && logged_service_->state != ServiceState::kDrained)
    forwarder_.set_draining(false);
}

void DrainReporter::update_report() {
  if (!logged_service_) return;
  const StoredState previous_state = state_;
  state_.has_read_log |= context_.key_directory.is_read_only;
  apply_logged_cancellations();
  ServiceRecord& report = state_.report;
  const bool is_drained =
      forwarder_.is_draining() && (report.state == ServiceState::kDrained || is_handover_complete());
  if (forwarder_.is_draining() && !is_drained) update_timer_.arm_after(kHandoverCheckInterval);
  const ServiceState actual_state = is_drained ? ServiceState::kDrained : ServiceState::kInService;
  if (logged_service_->version >= report.version) report = *logged_service_;
  const bool is_logged = report == logged_service_ && report.state == actual_state;
  state_.is_out_of_service =
      is_drained || (!is_logged && (state_.is_out_of_service || report.state == ServiceState::kDrained));
  const bool has_cancellation = std::exchange(state_.has_unreported_cancellation, false);
  if (has_cancellation) ++state_.cancellation_count;
  if (has_cancellation || report.state != actual_state)
    report = {actual_state, report.version + 1, state_.cancellation_count};
  update_marker();
  if (state_ == previous_state) return;
  // A report that a crash could erase would let the station accept data while it is listed as drained.
  put_node_record(context_.store, kStateRecord, state_);
  context_.store.request_commit([this, report = state_.report] {
    durable_report_ = report;
    signals_.broadcast_status();
  });
}

}  // namespace obt
