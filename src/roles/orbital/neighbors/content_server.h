// Answers the read requests of the neighbors that show a gateway's ticket for the file.
#pragma once

#include <deque>

#include "roles/orbital/neighbors/fragment_filter.h"
#include "roles/orbital/neighbors/local_contents.h"

namespace obt {

// Whether `ticket` is a gateway's signed reply to a pull of `node`, and names a file.
bool is_valid_ticket(const Manifest& ticket, NodeId node, const ClusterConfig& cluster, const KeyRing& keys);

class ContentServer {
 public:
  ContentServer(NodeContext& context, LinkLayer& link, LocalContents& contents,
                FragmentFilter filter_fragment)
      : context_(context), link_(link), contents_(contents), filter_fragment_(std::move(filter_fragment)) {}

  // `hops` ends with the node that has encrypted the request.
  void handle_request(const std::vector<NodeId>& hops, const ReadRequest& request);

 private:
  using SharedSource = std::shared_ptr<const LocalContents::Source>;

  struct PendingRead {
    RangeRead read;
    SharedSource source;  // Null if the read is refused.
    MonotonicTime arrival_time;
  };
  // Its reads run in order, because a file's hash states are computed from its start.
  struct Client {
    std::vector<NodeId> hops;
    std::deque<PendingRead> reads;
    std::uint64_t pending_bytes = 0;
    bool is_reading = false;
    std::optional<Manifest> verified_ticket;  // The last one.
    SharedSource file_source;                 // The last one that computes states.
    MonotonicTime activity_time;
  };

  bool verify_ticket(NodeId node, const Manifest& ticket);
  SharedSource select_source(Client& client, const ReadRequest& request);
  void start_reads(NodeId node);
  void remove_idle_clients();

  NodeContext& context_;
  LinkLayer& link_;
  LocalContents& contents_;
  const FragmentFilter filter_fragment_;
  std::map<NodeId, Client> clients_;
  Timer idle_timer_{context_.loop, [this] { remove_idle_clients(); }};
};

}  // namespace obt
