// Sends a base again when the archive has lost it, as a push of its own.
#pragma once

#include "messaging/message_router.h"
#include "push/messages.h"
#include "push/source/push_intake.h"

namespace obt {

class BaseSupplier {
 public:
  BaseSupplier(NodeContext& context, MessageRouter& router, Ledger& ledger, const Catalog& catalog,
               BaseCache& bases, PushIntake& intake);

  bool is_supplying(const Content& content) const {
    const auto supply = earliest_supply_times_.find(content.base ? format_supply_stream(*content.base) : "");
    return supply != earliest_supply_times_.end() && supply->second == MonotonicTime::max();
  }

 private:
  void handle_request(const MessageOrigin& origin, const BaseRequest& request);
  void write_supply(const BaseFile& base, const std::shared_ptr<CheckpointCopy>& copy,
                    const PushIntake::Writer& writer);
  void delay_next_supply(const std::string& supply_stream);

  NodeContext& context_;
  MessageRouter& router_;
  const Catalog& catalog_;
  BaseCache& bases_;
  PushIntake& intake_;
  // By supply stream: from when a request is served again. The maximum while a supply is under way.
  std::map<std::string, MonotonicTime> earliest_supply_times_;
};

}  // namespace obt
