// The state of `obt inhibit`, which outlasts restarts.
#pragma once

#include "custody/messaging/node_context.h"

namespace obt {

class TransmitInhibit {
 public:
  // Construct it before the link threads start.
  TransmitInhibit(NodeContext& context, LinkLayer& link);

  void set_inhibited(
      bool is_inhibited);  // Takes effect at once, and is durable after the store's next commit.

 private:
  void apply_state(bool is_inhibited);

  NodeContext& context_;
  LinkLayer& link_;
};

}  // namespace obt
