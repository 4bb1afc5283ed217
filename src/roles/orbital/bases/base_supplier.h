// Sends a base again when the archive has lost it, as a push of its own. Its payload is the node's copy of
// the base, read in place: the deltas that wait for it may fill the storage.
#pragma once

#include "archive/shards/object_fragment_reader.h"
#include "custody/ledger/custody_policy.h"
#include "custody/messaging/message_router.h"
#include "roles/common/push/base_messages.h"
#include "roles/common/transfer_registry.h"
#include "roles/orbital/bases/base_cache.h"
#include "roles/orbital/push/chain_writer.h"

namespace obt {

class BaseSupplier {
 public:
  BaseSupplier(NodeContext& context, FileSystem& file_system, MessageRouter& router, Ledger& ledger,
               const Catalog& catalog, BaseCache& bases, TransferRegistry& registry, ChainWriter& chain,
               std::function<void(CustodyEntry&)> abandon_push);

  bool is_supplying(const BaseFile& base) const { return supplies_.contains(format_supply_stream(base)); }
  // Of a transfer that has an external payload in the ledger.
  void read_fragment(const CustodyEntry& entry, Range range, const CustodyPolicy::ReadCallback& callback);
  void handle_release(const CustodyEntry& entry);

 private:
  struct Supply {
    TransferId id;
    std::shared_ptr<ObjectFragmentReader> reader;
  };

  void resume_supply(const CustodyEntry& entry);
  void handle_request(const MessageOrigin& origin, const BaseRequest& request);
  // Calls back with whether the node has an intact copy of the manifest's content.
  void verify_copy(const Manifest& manifest, std::function<void(bool is_intact)> callback);
  void handle_read_failure(const TransferId& id, const Error& error);
  void end_supply(const Manifest& manifest);

  NodeContext& context_;
  MessageRouter& router_;
  Ledger& ledger_;
  const Catalog& catalog_;
  BaseCache& bases_;
  TransferRegistry& registry_;
  ChainWriter& chain_;
  const std::function<void(CustodyEntry&)> abandon_push_;
  const Path data_directory_;
  const std::shared_ptr<ObjectStore> data_store_;  // Of data_directory_.
  // Both by supply stream.
  std::map<std::string, Supply> supplies_;
  std::map<std::string, MonotonicTime> earliest_supply_times_;
};

}  // namespace obt
