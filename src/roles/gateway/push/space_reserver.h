// Admits a payload to the disk of a directory store only with the space for its publication, in stream order.
// A payload goes there if the gateway's data directory is on that disk, or if it is spilled. The senders keep
// what is not admitted, and learn of that from get_paused_pushes(). See journal/space-reservations.md.
#pragma once

#include "archive/publication/publisher.h"
#include "custody/ledger/ledger.h"
#include "custody/messaging/messages.h"

namespace obt {

class SpaceReserver {
 public:
  struct Callbacks {
    std::function<void()> handle_pause_change;
    // The first push of a stream now lacks space, or with nullopt no longer does.
    std::function<void(const TransferId&, const std::optional<Error>&)> handle_blockage;
  };

  SpaceReserver(const NodeContext& context, FileSystem& file_system, const ObjectStore& store, Ledger& ledger,
                const Publisher& publisher, Callbacks callbacks);

  void update_push(const CustodyEntry& entry);
  void remove_push(const CustodyEntry& entry);
  bool admit_fragment(const PayloadDescriptor& descriptor);
  const std::vector<PausedPushes>& get_paused_pushes() const { return paused_pushes_; }
  const Error* find_blockage(const TransferId& id) const;

 private:
  // The space of a push, or of several: for payload, staging and base.
  struct Space {
    std::uint64_t required_bytes = 0;
    std::uint64_t unwritten_bytes = 0;  // required_bytes without the stored part of the payload.

    void add_space(const Space& other);
    void subtract_space(const Space& other);
  };
  using PushKey = std::pair<std::uint64_t, TransferId>;  // Begins with the index of its ChainPosition.
  using PushMap = std::map<PushKey, Space>;
  using QueueKey = std::tuple<NodeId, std::string, ChainId>;
  // The pending pushes of one stream and one chain.
  struct Queue {
    PushMap reserved_pushes;
    PushMap unreserved_pushes;
    Space reserved_space;
    Space unreserved_space;
    bool is_paused = false;

    const TransferId& get_any_id() const;
  };
  // The state of the disk at one instant.
  struct Budget {
    std::uint64_t free_bytes = 0;
    std::optional<std::uint64_t> active_unwritten_bytes;  // Caches count_active_unwritten_bytes().
  };

  static QueueKey get_queue_key(const Manifest& manifest);
  static PushKey get_push_key(const Manifest& manifest);
  bool is_reserved(const TransferId& id) const;
  bool is_next_in_stream(const TransferId& id) const;
  Budget measure_budget() const;
  std::uint64_t count_active_unwritten_bytes() const;
  PushMap::const_iterator find_first_unfit_push(const Queue& queue, PushMap::const_iterator end,
                                                Budget& budget) const;
  void update_pauses();
  void update_blockages(std::map<TransferId, Error> blockages);
  void add_push(Queue& queue, const PushKey& key, const Space& space, bool has_reservation);
  bool erase_push(Queue& queue, const PushKey& key);  // Returns whether the push had a reservation.

  const NodeContext& context_;
  FileSystem& file_system_;
  const ObjectStore& store_;
  Ledger& ledger_;
  const Publisher& publisher_;
  const Callbacks callbacks_;
  std::map<QueueKey, Queue> queues_;
  Space reserved_space_;  // Of all queues.
  std::vector<PausedPushes> paused_pushes_;
  std::map<TransferId, Error> blockages_;
  Timer pause_timer_{context_.loop, [this] { update_pauses(); }};
};

}  // namespace obt
