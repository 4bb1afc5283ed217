// The archive's order of one orbital node's pulls. No I/O.
//
// A request of the node gets a ticket only if it names its stream's last request. A process can name only a
// request that exists, so no request follows a newer one, whatever disks were lost in between.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <unordered_map>

#include "format/manifest/ticket.h"

namespace obt {

class TicketBook {
 public:
  using RequestPredicate = std::function<std::optional<bool>(const TransferId&)>;  // nullopt: not known yet.
  using StreamPredicate = std::function<bool(const std::string&)>;

  // These apply decisions of the log.
  void set_ticket(const TransferId& id, const std::string& stream, std::uint64_t number);
  void set_last_request(const std::string& stream, const TransferId& id);
  void remove_pull(const TransferId& id);

  // Adds a request that has no ticket, or changes the request that it follows.
  void add_request(const TransferId& id, const std::string& stream,
                   const std::optional<TransferId>& previous_request);
  // The requests that may get the next tickets, in order. Of several that follow the same request, one that
  // the node has lost goes first, because the node can make the others follow it. They wait until the node
  // has answered for each.
  std::vector<TransferId> list_next_requests(std::size_t limit, const RequestPredicate& is_known_to_node,
                                             const StreamPredicate& may_order) const;
  // Whether it is a request whose stream has none that may get a ticket.
  bool is_blocked(const TransferId& id) const;

  bool contains(const TransferId& id) const { return pulls_.contains(id); }
  bool empty() const { return pulls_.empty(); }
  std::size_t count_tickets() const;
  std::optional<Ticket> find_ticket(const TransferId& id) const;
  // The pull with the stream's first ticket above `number`.
  std::optional<TransferId> find_next_pull(const std::string& stream, std::uint64_t number) const;
  std::optional<TransferId> find_last_request(const std::string& stream) const;
  std::vector<std::string> list_streams() const;
  // Those of the first `limit` streams from first_stream on.
  std::map<std::string, TransferId> list_last_requests(const std::string& first_stream,
                                                       std::size_t limit) const;
  std::vector<TransferId> list_tickets(const std::string& stream) const;   // In order.
  std::vector<TransferId> list_requests(const std::string& stream) const;  // Those without a ticket.
  // The requests without a ticket that lead up to last_request and include it, in order.
  std::vector<TransferId> list_request_chain(std::optional<TransferId> last_request) const;
  std::vector<TransferId> list_predecessors(const TransferId& id) const;  // In order.

 private:
  struct Stream {
    std::optional<TransferId> last_request;
    std::set<std::pair<std::uint64_t, TransferId>> tickets;               // By number.
    std::set<std::pair<std::optional<TransferId>, TransferId>> requests;  // By previous request.
  };
  using StreamMap = std::map<std::string, Stream>;
  struct Pull {
    StreamMap::iterator stream;
    std::uint64_t number = 0;
    std::optional<TransferId> previous_request;
  };

  static std::vector<TransferId> list_successors(const Stream& stream,
                                                 const std::optional<TransferId>& request);
  void update_readiness(StreamMap::iterator stream);

  StreamMap streams_;
  std::unordered_map<TransferId, Pull> pulls_;
  std::set<std::string> ready_streams_;  // Those in which a request follows last_request.
};

}  // namespace obt
