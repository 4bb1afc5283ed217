// The archive's signed reply to each pull: the content of the object, or that it does not exist.
#pragma once

#include "archive/status/reason.h"
#include "custody/ledger/bundle_receiver.h"
#include "custody/ledger/entry_table.h"

namespace obt {

class ReplyTable {
 public:
  ReplyTable(NodeContext& context, Ledger& ledger, BundleReceiver& receiver);

  const Manifest* find_reply(const TransferId& id) const {
    return replies_.contains(id) ? &replies_.get(id) : nullptr;
  }
  void merge_reply(CustodyEntry& entry, const Manifest& reply);  // Keeps the higher revision.
  // Receivers reject a reply whose key was retired. A gateway signs it again, and a station forgets it.
  void renew_reply(CustodyEntry& entry);
  std::optional<Reason> find_missing_object_reason(const CustodyEntry& entry) const;

 private:
  NodeContext& context_;
  Ledger& ledger_;
  StoredEntryTable<Manifest> replies_{ledger_, RecordSection::kReply};
  EntryTable<std::optional<std::uint64_t>> verified_key_generations_{ledger_};
};

}  // namespace obt
