// The table of custody entries, and its checkpoints in the store.
#pragma once

#include <set>
#include <unordered_map>

#include "base/core/observer_list.h"
#include "custody/ledger/custody_entry.h"
#include "custody/ledger/entry_event.h"
#include "custody/messaging/node_context.h"

namespace obt {

class Ledger {
 public:
  using EntryHandler = std::function<void(CustodyEntry&)>;

  explicit Ledger(NodeContext& context);

  CustodyEntry* find_entry(const TransferId& id);
  // Returns null if `id` exists with another orbital node or direction.
  CustodyEntry* ensure_entry(const TransferId& id, NodeId orbital_node, Direction direction);
  std::map<TransferId, CustodyEntry>& get_entries() { return entries_; }
  const std::map<TransferId, CustodyEntry>& get_entries() const { return entries_; }
  std::vector<CustodyEntry*> list_entries(NodeId orbital_node);
  // The node's entry with the lowest id above after_id, or null.
  CustodyEntry* find_next_entry(NodeId orbital_node, const std::optional<TransferId>& after_id);
  std::vector<NodeId> list_orbital_nodes() const;  // Those that have entries.
  std::size_t count_entries(NodeId orbital_node) const;
  const IntervalSet& get_held_ranges(const CustodyEntry& entry) const;
  bool has_whole_payload(const CustodyEntry& entry) const;  // False while its size is unknown.
  bool is_empty(const CustodyEntry& entry) const;           // It has neither a manifest nor data.

  // Keeps the newer of the known and the given manifest. Returns whether the entry changed.
  bool merge_manifest(CustodyEntry& entry, const Manifest& manifest);
  void announce_content(CustodyEntry& entry, const std::optional<Content>& content,
                        const std::optional<PayloadEncryption>& encryption = std::nullopt);
  void save_entry(const CustodyEntry& entry);           // Schedules a checkpoint.
  void commit_changes(std::function<void()> callback);  // Calls back when all changes are durable.

  void commit_manifest(CustodyEntry& entry);  // Keeps the entry tentative until it is durable.

  // The whole payload counts as held, until release_payload(), although it is not in the store. The policy's
  // read_external_fragment() reads it. The caller repeats this after a restart.
  void add_external_payload(const CustodyEntry& entry);
  bool has_external_payload(const CustodyEntry& entry) const { return external_ranges_.contains(entry.id); }

  void release_ranges(CustodyEntry& entry, const IntervalSet& ranges, TraceEventType cause);
  // Accounts for `ranges` having left the store.
  void record_release(CustodyEntry& entry, const IntervalSet& ranges, TraceEventType cause);
  void release_payload(CustodyEntry& entry);
  void reset_payload(CustodyEntry& entry);  // Also forgets the ranges that peers hold or are being sent.
  void release_entry(CustodyEntry& entry);  // Frees the payload and destroys `entry`.
  void record_trace(TraceEventType type, const CustodyEntry& entry, NodeId peer,
                    const IntervalSet& ranges) const;

  // Calls `handler` from a later loop callback, once for any number of `events` of one entry, and once for
  // each
  // stored entry after a restart. The handler may release the entry.
  void subscribe(EntryEvents events, EntryHandler handler);
  void raise_event(const CustodyEntry& entry, EntryEvent event) { raise_events(entry, {event}); }
  void call_after_events(std::function<void()> callback);  // After those that have been raised so far.

  // The ranges are leaving the store, for the given cause.
  ObserverList<const CustodyEntry&, const IntervalSet&, TraceEventType> drop_observers;
  ObserverList<CustodyEntry&> checkpoint_observers;  // The entry's record is about to be written.
  ObserverList<const CustodyEntry&> release_observers;
  ObserverList<const CustodyEntry&>
      erase_observers;  // For EntryTable, which release_observers may still read.

 private:
  struct Subscription {
    EntryEvents events;
    EntryHandler handler;
  };

  void update_descriptor(CustodyEntry& entry);
  void write_checkpoint();
  void raise_events(const CustodyEntry& entry, EntryEvents events);
  void deliver_events();

  NodeContext& context_;
  std::map<TransferId, CustodyEntry> entries_;
  std::unordered_map<TransferId, CustodyEntry*> entry_index_;
  std::map<NodeId, std::map<TransferId, CustodyEntry*>> node_entries_;
  std::map<TransferId, IntervalSet> external_ranges_;
  std::set<TransferId> unsaved_ids_;
  std::uint32_t last_payload_generation_ = 0;
  std::vector<Subscription> subscriptions_;
  std::map<TransferId, EntryEvents> pending_events_;
  std::vector<std::function<void()>> after_event_callbacks_;
  CustodyEntry* delivered_entry_ = nullptr;  // The subject of the running handler, until it is released.
  Timer checkpoint_timer_{context_.loop, [this] { write_checkpoint(); }};
  Timer event_timer_{context_.loop, [this] { deliver_events(); }};
};

// Whether `manifest` is the archive's reply to a pull. A pull ordered from the ground has a request that a
// gateway signed, in state kQueued.
bool is_pull_reply(const Manifest& manifest);

}  // namespace obt
