// The ticket queues of an orbital node's streams, and the part of them that survives a restart.
#pragma once

#include "custody/order/ticket_queue.h"
#include "custody/store/custody_store.h"

namespace obt {

class TicketStore {
 public:
  explicit TicketStore(CustodyStore& store);

  // Makes `id` the stream's last request, and returns the one before it.
  std::optional<TransferId> append_request(const std::string& stream, const TransferId& id);

  // The stream's last request in the log, if this disk has not accepted it and no request follows it yet.
  std::optional<TransferId> find_foreign_request(const std::string& stream) const {
    return get_stream(stream).foreign_request;
  }
  void set_foreign_request(const std::string& stream, const std::optional<TransferId>& id);
  void follow_foreign_request(const std::string& stream);  // The next request names it, if there is one.
  // The submission_index of the last request that this disk has accepted and that has had its turn.
  std::uint64_t get_last_turn_index(const std::string& stream) const {
    return get_stream(stream).last_turn_index;
  }
  void set_last_turn_index(const std::string& stream, std::uint64_t index);

  // These do what TicketQueue's do.
  void add_ticket(const std::string& stream, const TransferId& id, const Ticket& ticket) {
    streams_[stream].queue.add_ticket(id, ticket);
  }
  void remove_ticket(const std::string& stream, const TransferId& id) {
    streams_[stream].queue.remove_ticket(id);
  }
  std::optional<TransferId> take_next_pull(const std::string& stream,
                                           const TicketQueue::PullPredicate& is_dequeued);
  const TicketQueue& get_queue(const std::string& stream) const { return get_stream(stream).queue; }

 private:
  struct Stream {
    TicketQueue queue{0};
    std::optional<TransferId> last_request;
    std::optional<TransferId> foreign_request;
    std::uint64_t last_turn_index = 0;
  };

  const Stream& get_stream(const std::string& name) const;
  void save_stream(const std::string& name);

  CustodyStore& store_;
  std::map<std::string, Stream> streams_;
};

}  // namespace obt
