// The table of custody entries, and its checkpoints in the store.
#pragma once

#include <set>

#include "core/observer_list.h"
#include "custody/custody_entry.h"
#include "messaging/node_context.h"

namespace obt {

class Ledger {
 public:
  explicit Ledger(NodeContext& context);

  CustodyEntry* find_entry(const TransferId& id);
  // Returns null if `id` exists with another orbital node or direction.
  CustodyEntry* ensure_entry(const TransferId& id, NodeId orbital_node, Direction direction);
  std::map<TransferId, CustodyEntry>& get_entries() { return entries_; }
  const std::map<TransferId, CustodyEntry>& get_entries() const { return entries_; }
  std::vector<CustodyEntry*> list_entries(NodeId orbital_node);
  const IntervalSet& get_held_ranges(const CustodyEntry& entry) const;
  bool has_whole_payload(const CustodyEntry& entry) const;  // False while its size is unknown.
  bool is_empty(const CustodyEntry& entry) const;           // It has neither a manifest nor data.

  // Keeps the newer of the known and the given manifest. Returns whether the entry changed.
  bool merge_manifest(CustodyEntry& entry, const Manifest& manifest);
  // Schedules a checkpoint of the entry, and a call of the change observers.
  void mark_changed(const CustodyEntry& entry);
  void schedule_notification(const CustodyEntry& entry);  // For a change that is not stored.
  void commit_changes(std::function<void()> callback);    // Calls back when all changes are durable.

  void commit_manifest(CustodyEntry& entry);  // Keeps the entry tentative until it is durable.

  void release_ranges(CustodyEntry& entry, const IntervalSet& ranges, TraceEventType cause);
  // Accounts for `ranges` having left the store.
  void record_release(CustodyEntry& entry, const IntervalSet& ranges, TraceEventType cause);
  void release_payload(CustodyEntry& entry);
  void release_entry(CustodyEntry& entry);  // Frees the payload and destroys `entry`.
  void record_trace(TraceEventType type, const CustodyEntry& entry, NodeId peer,
                    const IntervalSet& ranges) const;

  // Called from a timer, once for any number of changes, and once for each entry after a restart. These
  // observers must not release an entry.
  ObserverList<CustodyEntry&> change_observers;
  ObserverList<const CustodyEntry&> release_observers;

 private:
  void write_checkpoint();
  void notify_changes();

  NodeContext& context_;
  std::map<TransferId, CustodyEntry> entries_;
  std::set<std::pair<NodeId, TransferId>> node_index_;
  std::set<TransferId> unsaved_ids_;
  std::set<TransferId> unnotified_ids_;
  Timer checkpoint_timer_{context_.loop, [this] { write_checkpoint(); }};
  Timer notification_timer_{context_.loop, [this] { notify_changes(); }};
};

// Whether `manifest` is the archive's reply to a pull. A pull ordered from the ground has a request that a
// gateway signed, in state kQueued.
bool is_pull_reply(const Manifest& manifest);

}  // namespace obt
