// The state of `obt inhibit`, which outlasts restarts.
#pragma once

#include "link/link_layer.h"
#include "store/custody_store.h"

namespace obt {

class TransmitInhibit {
 public:
  // Construct it before the link threads start.
  TransmitInhibit(std::string node_name, CustodyStore& store, LinkLayer& link, ProblemRegistry& problems);

  void set_inhibited(
      bool is_inhibited);  // Takes effect at once, and is durable after the store's next commit.

 private:
  void apply_state(bool is_inhibited);

  std::string node_name_;
  CustodyStore& store_;
  LinkLayer& link_;
  ProblemRegistry& problems_;
};

}  // namespace obt
