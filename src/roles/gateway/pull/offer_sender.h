// Offers orbital nodes the tickets that they do not know: ground requests, and pulls lost with a disk.
#pragma once

#include "custody/ledger/entry_table.h"
#include "custody/messaging/mailbox_poster.h"
#include "format/manifest/send_rank.h"
#include "roles/common/pull/messages.h"

namespace obt {

class OfferSender {
 public:
  // Returns nullopt while the pull must not be offered.
  using Describer = std::function<std::optional<PullOffer>(const CustodyEntry&)>;
  using NodePredicate = std::function<bool(NodeId orbital_node)>;

  using SendHandler = std::function<void(NodeId, const PullOfferList&)>;  // They went to a node in contact.

  OfferSender(NodeContext& context, PeerTable& peers, MessageRouter& router, Ledger& ledger,
              Describer describer, NodePredicate may_offer, SendHandler handle_send);

  // The pull is offered until remove_offer(): abandonments and higher priorities first, then
  // by deadline and by ticket. A pull takes the rank of its successors.
  void add_offer(const CustodyEntry& entry, std::uint64_t ticket_number);
  void remove_offer(const CustodyEntry& entry);
  // Offers a pull that the node knows once, if the node is in contact and the uplink's share allows it.
  void send_update(const CustodyEntry& entry);
  void schedule_offers(NodeId orbital_node);

 private:
  using OfferKey = std::tuple<SendRank, std::uint64_t, TransferId>;  // With the ticket number.
  struct SentOffer {
    MonotonicTime time;
    std::uint64_t size_bytes = 0;
  };
  struct NodeOffers {
    std::set<OfferKey> unknown_pulls;
    std::set<std::tuple<std::string, std::uint64_t, TransferId>> tickets;  // The same, by stream.
    std::set<TransferId> updated_ids;
    std::map<TransferId, SentOffer> in_flight;
  };

  void send_offers();
  void send_to_contact(NodeId orbital_node, NodeOffers& offers);
  void post_to_stations(NodeId orbital_node, const NodeOffers& offers);
  std::uint64_t compute_window_bytes(NodeId orbital_node) const;

  NodeContext& context_;
  PeerTable& peers_;
  MessageRouter& router_;
  Ledger& ledger_;
  Describer describer_;
  NodePredicate may_offer_;
  SendHandler handle_send_;
  MailboxPoster poster_{peers_, router_};
  std::map<NodeId, NodeOffers> nodes_;
  std::unordered_map<TransferId, OfferKey> keys_;
  std::set<NodeId> due_nodes_;
  Timer send_timer_{context_.loop, [this] { send_offers(); }};
  Timer refresh_timer_;
};

}  // namespace obt
