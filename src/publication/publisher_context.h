// What the parts of a Publisher share.
#pragma once

#include <set>

#include "object_store/object_store.h"
#include "publication/publisher.h"
#include "publication/staging_queue.h"

namespace obt {

class StreamPublisher;

struct PublisherContext {
  PublisherEnvironment environment;
  ObjectStore& object_store;
  PublisherClient& client;
  bool is_inbox = false;
  std::unordered_map<TransferId, StreamPublisher*> pending_streams;  // The stream of each pending transfer.
  // From the source_id of each supply_from_payload() call to its id, until the source has an outcome.
  std::map<TransferId, std::set<TransferId>> supplied_transfers;
  StagingQueue bulk_queue{environment.loop, WorkLane::kArchive, kMaximumRunningStagingJobs};
  StagingQueue small_upload_queue{environment.loop, WorkLane::kRequest, kMaximumRunningSmallUploadJobs};
};

// The values are a PublicationLogPosition, a StreamPosition, and the Manifest of an abandoned transfer that
// has no sequence number yet.
enum class PublisherRecordKind { kLog, kStream, kAbandonment, kMaximum = kAbandonment };

// A key of RecordTable::kPublisher.
struct PublisherRecordKey {
  PublisherRecordKind kind = PublisherRecordKind::kLog;
  NodeId orbital_node = kNoNode;
  std::string stream;
  TransferId id;

  OBT_FIELDS(kind, orbital_node, stream, id)
};

// Exponential backoff.
class RetryDelay {
 public:
  Duration take_delay() { return std::exchange(delay_, std::min<Duration>(2 * delay_, 2s)); }

 private:
  Duration delay_ = 20ms;
};

}  // namespace obt
