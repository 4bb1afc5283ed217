#include "roles/orbital/pull/ticket_store.h"

namespace obt {
namespace {

// A value of RecordTable::kPull on an orbital node. Its key is the stream's name.
struct StreamRecord {
  std::uint64_t last_number = 0;
  std::optional<TransferId> last_request;
  std::optional<TransferId> foreign_request;
  std::uint64_t last_turn_index = 0;

  OBT_FIELDS(last_number, last_request, foreign_request, last_turn_index)
};

}  // namespace

TicketStore::TicketStore(CustodyStore& store) : store_(store) {
  store_.visit_records(RecordTable::kPull, [this](ByteView key, ByteView value) {
    const auto record = decode_stored_value<StreamRecord>(value);
    streams_.emplace(as_text(key), Stream{TicketQueue(record.last_number), record.last_request,
                                          record.foreign_request, record.last_turn_index});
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

void TicketStore::set_foreign_request(const std::string& stream, const std::optional<TransferId>& id) {
  if (std::exchange(streams_[stream].foreign_request, id) != id) save_stream(stream);
}

void TicketStore::follow_foreign_request(const std::string& stream) {
  if (const auto id = std::exchange(streams_[stream].foreign_request, std::nullopt))
    append_request(stream, *id);
}

void TicketStore::set_last_turn_index(const std::string& stream, std::uint64_t index) {
  if (index <= get_last_turn_index(stream)) return;
  streams_[stream].last_turn_index = index;
  save_stream(stream);
}

const TicketStore::Stream& TicketStore::get_stream(const std::string& name) const {
  static const Stream kEmptyStream;
  const auto position = streams_.find(name);
  return position == streams_.end() ? kEmptyStream : position->second;
}

void TicketStore::save_stream(const std::string& name) {
  const Stream& stream = streams_.at(name);
  store_.put_record(RecordTable::kPull, Bytes(name.begin(), name.end()),
                    encode_stored_value(StreamRecord{stream.queue.get_last_number(), stream.last_request,
                                                     stream.foreign_request, stream.last_turn_index}));
}

}  // namespace obt
