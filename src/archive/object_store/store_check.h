// A gateway's start-up test of its store.
#pragma once

#include "archive/object_store/object_store.h"

namespace obt {

// Performs each kind of request below probes/, and throws the error of the first that fails. In a remote
// store it also tests each behavior on which the safety of publication depends.
void check_store(ObjectStore& store, const std::string& gateway_name);

// Throws unless the store has space for a record of the largest fragment.
void check_free_space(ObjectStore& store, const std::string& gateway_name);

}  // namespace obt
