// Compares the histories of a primary and its mirror. Functions block and throw Error.
#pragma once

#include "archive/object_store/record_log.h"

namespace obt {

// The index after the last record that the store has, or whose loss its epoch accepts.
std::uint64_t find_log_end(ObjectStore& store, const std::string& log_key, const Epoch& epoch);

// Returns the key of a log record, an epoch or a put that `mirror` has, and that is not in the history of
// `primary`. The primary has then lost it, or a copy of the primary has written it. Gateways may use both
// stores meanwhile. It lists each log, and reads only its last record.
std::optional<std::string> find_foreign_record(ObjectStore& primary, ObjectStore& mirror, bool uses_threads);

// Returns the key of a log record that is intact only in `mirror`, or of an undeleted file that only `mirror`
// has. It reads every record of both stores.
std::optional<std::string> find_lost_key(ObjectStore& primary, ObjectStore& mirror);

}  // namespace obt
