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

  // These do what TicketQueue's do.
  void add_ticket(const std::string& stream, const TransferId& id, const Ticket& ticket) {
    streams_[stream].queue.add_ticket(id, ticket);
  }
  void remove_ticket(const std::string& stream, const TransferId& id) {
    streams_[stream].queue.remove_ticket(id);
  }
  std::optional<TransferId> take_next_pull(const std::string& stream,
                                           const TicketQueue::PullPredicate& is_dequeued);
  const TicketQueue& get_queue(const std::string& stream) const;

 private:
  struct Stream {
    TicketQueue queue{0};
    std::optional<TransferId> last_request;
  };

  void save_stream(const std::string& name);

  CustodyStore& store_;
  std::map<std::string, Stream> streams_;
};

}  // namespace obt
