#include "roles/gateway/pull/offer_sender.h"

#include "roles/common/transfer_factory.h"

namespace obt {
namespace {

constexpr Duration kSendDelay = 20ms;
constexpr Duration kRepeatInterval = 2s;
// The offers in flight take this much uplink time, within the limits of a control message.
constexpr Duration kWindowTime = 250ms;
constexpr std::uint64_t kMinimumWindowBytes = kKibibyte;
constexpr std::uint64_t kMaximumWindowBytes = 32 * kKibibyte;
constexpr SendRank kAbandonmentRank{INT64_MIN};

}  // namespace

OfferSender::OfferSender(NodeContext& context, PeerTable& peers, MessageRouter& router, Ledger& ledger,
                         Describer describer, NodePredicate may_offer, SendHandler handle_send)
    : context_(context),
      peers_(peers),
      router_(router),
      ledger_(ledger),
      describer_(std::move(describer)),
      may_offer_(std::move(may_offer)),
      handle_send_(std::move(handle_send)),
      refresh_timer_(context.loop, [this] {
        for (const auto& [orbital_node, offers] : nodes_) schedule_offers(orbital_node);
      }) {}

void OfferSender::add_offer(const CustodyEntry& entry, std::uint64_t ticket_number) {
  const std::int64_t priority = entry.requested_priority.value_or(entry.manifest->priority);
  NodeOffers& offers = nodes_[entry.orbital_node];
  const std::string& stream = entry.manifest->stream;
  const auto set_rank = [&](const auto& ticket, const SendRank& rank) {
    const OfferKey key(rank, std::get<1>(ticket), std::get<TransferId>(ticket));
    offers.unknown_pulls.erase(std::exchange(keys_[std::get<TransferId>(key)], key));
    offers.unknown_pulls.insert(key);
  };
  const auto get_rank = [&](const auto& ticket) {
    return std::get<SendRank>(keys_.at(std::get<TransferId>(ticket)));
  };
  if (keys_.contains(entry.id)) offers.tickets.erase({stream, std::get<1>(keys_.at(entry.id)), entry.id});
  auto ticket = offers.tickets.emplace(stream, ticket_number, entry.id).first;
  SendRank rank{-priority, entry.manifest->deadline.value_or(WallTime::max())};
  if (const auto next = std::next(ticket);
      next != offers.tickets.end() && std::get<0>(*next) == stream && get_rank(*next) != kAbandonmentRank)
    rank = std::min(rank, get_rank(*next));
  set_rank(*ticket, entry.is_abandonment_requested ? kAbandonmentRank : rank);
  while (!entry.is_abandonment_requested && ticket != offers.tickets.begin()) {
    --ticket;
    if (std::get<0>(*ticket) != stream || get_rank(*ticket) <= rank) break;
    set_rank(*ticket, rank);
  }
  schedule_offers(entry.orbital_node);
}

void OfferSender::remove_offer(const CustodyEntry& entry) {
  const auto key = keys_.extract(entry.id);
  if (!key) return;
  NodeOffers& offers = nodes_.at(entry.orbital_node);
  offers.unknown_pulls.erase(key.mapped());
  offers.tickets.erase({entry.manifest->stream, std::get<1>(key.mapped()), entry.id});
  offers.in_flight.erase(entry.id);
  schedule_offers(entry.orbital_node);
}

void OfferSender::send_update(const CustodyEntry& entry) {
  nodes_[entry.orbital_node].updated_ids.insert(entry.id);
  schedule_offers(entry.orbital_node);
}

void OfferSender::schedule_offers(NodeId orbital_node) {
  if (!nodes_.contains(orbital_node)) return;
  due_nodes_.insert(orbital_node);
  send_timer_.arm_after(kSendDelay);
}

void OfferSender::send_offers() {
  for (const NodeId orbital_node : std::exchange(due_nodes_, {})) {
    if (!may_offer_(orbital_node)) continue;
    NodeOffers& offers = nodes_.at(orbital_node);
    std::erase_if(offers.in_flight, [&](const auto& item) {
      return context_.get_time() - item.second.time >= kRepeatInterval;
    });
    if (router_.has_path(orbital_node)) {
      poster_.forget_message(orbital_node);
      send_to_contact(orbital_node, offers);
    } else if (!offers.unknown_pulls.empty()) {
      post_to_stations(orbital_node, offers);
    }
    offers.updated_ids.clear();
    if (offers.unknown_pulls.empty() && offers.in_flight.empty()) nodes_.erase(orbital_node);
  }
  if (!nodes_.empty()) refresh_timer_.arm_after(MailboxPoster::kRefreshInterval);
}

void OfferSender::send_to_contact(NodeId orbital_node, NodeOffers& offers) {
  const std::uint64_t window_bytes = compute_window_bytes(orbital_node);
  std::uint64_t used_bytes = 0;
  for (const auto& [id, sent] : offers.in_flight) used_bytes += sent.size_bytes;
  PullOfferList list;
  // Returns whether the window has room for another.
  const auto append_offer = [&](const TransferId& id) {
    const CustodyEntry* entry = ledger_.find_entry(id);
    const bool is_due = used_bytes < window_bytes && entry != nullptr && !offers.in_flight.contains(id);
    if (std::optional<PullOffer> offer = is_due ? describer_(*entry) : std::nullopt) {
      const std::uint64_t size_bytes = encode_tagged(list.offers.emplace_back(*std::move(offer))).size();
      offers.in_flight[id] = {context_.get_time(), size_bytes};
      used_bytes += size_bytes;
    }
    return used_bytes < window_bytes;
  };
  for (const TransferId& id : offers.updated_ids) append_offer(id);
  for (const OfferKey& key : offers.unknown_pulls) {
    if (!append_offer(std::get<TransferId>(key))) break;
  }
  if (list.offers.empty()) return;
  router_.send_message(orbital_node, list);
  handle_send_(orbital_node, list);
}

// With the offers and their data at the station, the next pass needs no gateway.
void OfferSender::post_to_stations(NodeId orbital_node, const NodeOffers& offers) {
  const std::uint64_t window_bytes = compute_window_bytes(orbital_node);
  std::uint64_t used_bytes = 0;
  PullOfferList list;
  PrefetchList prefetch_list{.orbital_node = orbital_node};
  const bool is_owner = peers_.select_gateway(orbital_node) == context_.self;
  for (const OfferKey& key : offers.unknown_pulls) {
    // Every gateway posts abandonments, because the mailbox may hold the offer of an owner that hangs.
    if (!is_owner && std::get<0>(key) != kAbandonmentRank) break;
    if (used_bytes >= window_bytes || list.offers.size() == kMaximumPullsPerList) break;
    const CustodyEntry& entry = *ledger_.find_entry(std::get<TransferId>(key));
    std::optional<PullOffer> offer = describer_(entry);
    if (!offer) continue;
    used_bytes += encode_tagged(list.offers.emplace_back(*std::move(offer))).size();
    if (!entry.is_abandonment_requested)
      prefetch_list.items.push_back({.id = entry.id, .ranges = entry.get_payload_range()});
  }
  if (list.offers.empty()) return;
  for (const NodeId station : poster_.post_message(orbital_node, list)) {
    if (is_owner) router_.send_message(station, prefetch_list);
  }
}

std::uint64_t OfferSender::compute_window_bytes(NodeId orbital_node) const {
  const BitRate uplink = estimate_planned_rate(context_, orbital_node, Direction::kPull);
  return std::clamp(compute_capacity_bytes(uplink, kWindowTime), kMinimumWindowBytes, kMaximumWindowBytes);
}

}  // namespace obt
