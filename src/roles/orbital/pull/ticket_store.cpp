#include "roles/orbital/pull/ticket_store.h"

namespace obt {
namespace {

// A value of RecordTable::kPull on an orbital node. Its key is the stream's name.
struct StreamRecord {
  std::uint64_t last_number = 0;
  std::optional<TransferId> last_request;

  OBT_FIELDS(last_number, last_request)
};

}  // namespace

TicketStore::TicketStore(CustodyStore& store) : store_(store) {
  store_.visit_records(RecordTable::kPull, [this](ByteView key, ByteView value) {
    const auto record = decode_stored_value<StreamRecord>(value);
    streams_.emplace(as_text(key), Stream{TicketQueue(record.last_number), record.last_request});
  });
}

std::optional<TransferId> TicketStore::append_request(const std::string& stream, const TransferId& id) {
  const std::optional<TransferId> previous_request = std::exchange(streams_[stream].last_request, id);
  save_stream(stream);
  return previous_request;
}

std::optional<TransferId> TicketStore::take_next_pull(const std::string& stream,
                                                      const TicketQueue::PullPredicate& is_dequeued) {
  const std::optional<TransferId> id = streams_[stream].queue.take_next_pull(is_dequeued);
  if (id) save_stream(stream);
  return id;
}

const TicketQueue& TicketStore::get_queue(const std::string& stream) const {
  static const TicketQueue kEmptyQueue;
  const auto position = streams_.find(stream);
  return position == streams_.end() ? kEmptyQueue : position->second.queue;
}

void TicketStore::save_stream(const std::string& name) {
  const Stream& stream = streams_.at(name);
  store_.put_record(RecordTable::kPull, Bytes(name.begin(), name.end()),
                    encode_stored_value(StreamRecord{stream.queue.get_last_number(), stream.last_request}));
}

}  // namespace obt
