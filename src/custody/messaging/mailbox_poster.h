// Keeps one message for each orbital node in the mailboxes of the stations of its next contacts.
#pragma once

#include "custody/messaging/message_router.h"

namespace obt {

class MailboxPoster {
 public:
  // The stations of the next contacts change as time passes, so repeat post_message() at this interval.
  static constexpr Duration kRefreshInterval = 2s;

  MailboxPoster(PeerTable& peers, MessageRouter& router) : router_(router) {
    // A restarted station has lost its mailbox.
    peers.contact_observers.add_observer([this](NodeId peer, ContactState) {
      std::erase_if(posts_, [&](const auto& item) { return item.second.stations.contains(peer); });
    });
  }

  // Returns the stations that it has posted to: none if they all have this message.
  template <typename Message>
  std::set<NodeId> post_message(NodeId orbital_node, const Message& message) {
    const Post post{router_.list_next_stations(orbital_node), encode_tagged(message)};
    if (std::exchange(posts_[orbital_node], post) == post) return {};
    router_.post_message(orbital_node, message);
    return post.stations;
  }
  void forget_message(NodeId orbital_node) { posts_.erase(orbital_node); }

 private:
  struct Post {
    std::set<NodeId> stations;
    Bytes message;

    bool operator==(const Post&) const = default;
  };

  MessageRouter& router_;
  std::map<NodeId, Post> posts_;
};

}  // namespace obt
