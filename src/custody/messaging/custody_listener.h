// The events of the custody layer that a role may handle. Each call follows the observers of its event.
#pragma once

#include "custody/messaging/messages.h"
#include "transport/link/link_layer.h"

namespace obt {

struct CustodyEntry;
class EntryEvents;

class CustodyListener {
 public:
  virtual ~CustodyListener() = default;

  // All events of the entry since the last call. See Ledger::subscribe().
  virtual void handle_entry_events(CustodyEntry& /*entry*/, const EntryEvents& /*events*/) {}
  virtual void handle_entry_release(const CustodyEntry& /*entry*/) {}
  virtual void handle_invalid_signature(NodeId /*custodian*/, CustodyEntry& /*entry*/) {}
  virtual void handle_custody_query(NodeId /*peer*/, const CustodyQuery& /*query*/) {}
  virtual void handle_custody_signal(NodeId /*peer*/, const CustodySignal& /*signal*/) {}

  virtual void handle_contact_change(NodeId /*peer*/, ContactState /*state*/) {}
  virtual void handle_peer_status(NodeId /*peer*/, const PeerStatus& /*status*/) {}
  virtual void handle_ownership_change() {}
  virtual void handle_pause_change() {}
  virtual void handle_disk_failure_change() {}

  static CustodyListener& get_null_listener() {
    static CustodyListener listener;
    return listener;
  }
};

}  // namespace obt
