// An open contact on one authenticated connection: bundles, control messages, acknowledgments and liveness.
#pragma once

#include "transport/link/tcp/delivery_estimator.h"
#include "transport/link/tcp/record_stream.h"
#include "transport/link/tcp/transport_monitor.h"

namespace obt {

enum class ContactUse { kNone, kMessages, kBundles, kMaximum = kBundles };  // A request counts as kMessages.

// Why one end keeps a contact open.
struct ContactDemand {
  ContactUse use = ContactUse::kNone;
  bool is_permanent = false;  // It stays open, dormant, while it is not in use.

  bool operator==(const ContactDemand&) const = default;
  OBT_FIELDS(use, is_permanent)
};

class TcpContact {
 public:
  TcpContact(EventLoop& loop, LinkSetClient& client, LinkStatus& status, std::unique_ptr<RecordStream> stream,
             DeliveryEstimator estimator, TransportMonitor& transport);

  void notify_bundle_ready() { may_have_bundle_ = true; }
  void add_control_message(ByteView message);
  // Receives and sends what it can. Returns when to call it again, unless the socket becomes ready first.
  // Throws when the contact ends.
  MonotonicTime exchange_records(MonotonicTime requested_until, bool is_permanent);
  void finish_bundles();  // Reports the outcome of each outstanding one.

  const RecordStream& get_stream() const { return *stream_; }

 private:
  struct SentBundle {
    std::uint64_t token = 0;
    std::uint64_t end_offset = 0;
  };

  bool has_outstanding_bundles() const { return outbound_ || !sent_bundles_.empty(); }
  Duration get_status_interval() const;
  std::size_t get_record_bytes() const { return std::min(unsent_limit_bytes_ / 4, kMaximumRecordBytes); }
  bool receive_records();  // These two return false if they stopped to let other links run.
  bool send_bundles();
  void handle_record(RecordHeader header);
  void handle_status(ByteView content);
  void handle_bundle_data(std::size_t size_bytes);
  bool append_bundle_record();
  void update_demand(MonotonicTime requested_until, bool is_permanent);
  MonotonicTime get_status_time() const;
  MonotonicTime get_timeout_time() const;
  void append_status();
  void update_rates();

  EventLoop& loop_;
  LinkSetClient& client_;
  LinkStatus& status_;
  const std::unique_ptr<RecordStream> stream_;
  DeliveryEstimator estimator_;
  TransportMonitor& transport_;
  std::size_t unsent_limit_bytes_ = 0;

  ContactDemand demand_;
  ContactDemand peer_demand_{ContactUse::kMessages};
  MonotonicTime message_time_ = loop_.get_time();
  MonotonicTime bundle_time_ = MonotonicTime::min();
  MonotonicTime silence_start_time_ = loop_.get_time();  // Earlier silence was expected.

  std::optional<ContactDemand> announced_demand_;
  MonotonicTime last_status_time_;
  bool is_acknowledgment_due_ = false;
  MonotonicTime record_time_ = loop_.get_time();  // When the last record arrived.
  MonotonicTime rate_start_time_ = loop_.get_time();
  std::uint64_t rate_bytes_ = 0;

  bool may_have_bundle_ = true;
  std::optional<OutboundBundle> outbound_;
  std::size_t outbound_offset_ = 0;
  std::deque<SentBundle> sent_bundles_;
  Buffer inbound_;
  std::size_t inbound_offset_ = 0;
};

}  // namespace obt
