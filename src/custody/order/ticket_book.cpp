#include "custody/order/ticket_book.h"

#include <algorithm>
#include <ranges>

namespace obt {

void TicketBook::set_ticket(const TransferId& id, const std::string& stream, std::uint64_t number) {
  OBT_CHECK(number > 0);
  remove_pull(id);
  const Pull& pull = pulls_[id] = {streams_.try_emplace(stream).first, number};
  pull.stream->second.tickets.emplace(number, id);
}

void TicketBook::set_last_request(const std::string& stream, const TransferId& id) {
  const auto position = streams_.try_emplace(stream).first;
  position->second.last_request = id;
  update_readiness(position);
}

void TicketBook::remove_pull(const TransferId& id) {
  const auto removed = pulls_.extract(id);
  if (!removed) return;
  const Pull& pull = removed.mapped();
  Stream& stream = pull.stream->second;
  const std::size_t erased_count =
      stream.tickets.erase({pull.number, id}) + stream.requests.erase({pull.previous_request, id});
  OBT_CHECK(erased_count == 1);
  update_readiness(pull.stream);
}

void TicketBook::add_request(const TransferId& id, const std::string& stream,
                             const std::optional<TransferId>& previous_request) {
  OBT_CHECK(!find_ticket(id));
  remove_pull(id);
  const Pull& pull = pulls_[id] = {streams_.try_emplace(stream).first, 0, previous_request};
  pull.stream->second.requests.emplace(previous_request, id);
  update_readiness(pull.stream);
}

std::vector<TransferId> TicketBook::list_next_requests(std::size_t limit,
                                                       const RequestPredicate& is_known_to_node,
                                                       const StreamPredicate& may_order) const {
  std::vector<TransferId> ids;
  for (auto name = ready_streams_.begin(); name != ready_streams_.end() && ids.size() < limit; ++name) {
    if (!may_order(*name)) continue;
    const Stream& stream = streams_.at(*name);
    for (auto request = stream.last_request; ids.size() < limit; request = ids.back()) {
      const std::vector<TransferId> successors = list_successors(stream, request);
      const auto is_undetermined = [&](const TransferId& id) { return !is_known_to_node(id).has_value(); };
      if (successors.empty() || (successors.size() > 1 && std::ranges::any_of(successors, is_undetermined)))
        break;
      ids.push_back(*std::ranges::min_element(successors, {}, is_known_to_node));
    }
  }
  return ids;
}

bool TicketBook::is_blocked(const TransferId& id) const {
  const auto pull = pulls_.find(id);
  return pull != pulls_.end() && pull->second.number == 0 &&
         !ready_streams_.contains(pull->second.stream->first);
}

std::size_t TicketBook::count_tickets() const {
  std::size_t ticket_count = 0;
  for (const auto& [name, stream] : streams_) ticket_count += stream.tickets.size();
  return ticket_count;
}

std::optional<Ticket> TicketBook::find_ticket(const TransferId& id) const {
  const auto pull = pulls_.find(id);
  if (pull == pulls_.end() || pull->second.number == 0) return std::nullopt;
  const auto& tickets = pull->second.stream->second.tickets;
  const auto position = tickets.find({pull->second.number, id});
  if (position == tickets.begin()) return Ticket{position->first};
  return Ticket{position->first, std::prev(position)->first, std::prev(position)->second};
}

std::optional<TransferId> TicketBook::find_next_pull(const std::string& stream, std::uint64_t number) const {
  if (!streams_.contains(stream)) return std::nullopt;
  const auto& tickets = streams_.at(stream).tickets;
  const auto next = tickets.lower_bound({number + 1, {}});
  return next == tickets.end() ? std::nullopt : std::optional(next->second);
}

std::optional<TransferId> TicketBook::find_last_request(const std::string& stream) const {
  const auto position = streams_.find(stream);
  return position == streams_.end() ? std::nullopt : position->second.last_request;
}

std::map<std::string, TransferId> TicketBook::list_last_requests(const std::string& first_stream,
                                                                 std::size_t limit) const {
  std::map<std::string, TransferId> requests;
  for (auto stream = streams_.lower_bound(first_stream); stream != streams_.end() && requests.size() < limit;
       ++stream) {
    if (stream->second.last_request) requests[stream->first] = *stream->second.last_request;
  }
  return requests;
}

std::vector<TransferId> TicketBook::list_tickets(const std::string& stream) const {
  if (!streams_.contains(stream)) return {};
  const auto ids = streams_.at(stream).tickets | std::views::values;
  return {ids.begin(), ids.end()};
}

std::vector<TransferId> TicketBook::list_requests(const std::string& stream) const {
  if (!streams_.contains(stream)) return {};
  const auto ids = streams_.at(stream).requests | std::views::values;
  return {ids.begin(), ids.end()};
}

std::vector<TransferId> TicketBook::list_request_chain(std::optional<TransferId> last_request) const {
  std::vector<TransferId> ids;
  std::set<TransferId> visited_ids;
  for (std::optional<TransferId> id = last_request;
       id && contains(*id) && pulls_.at(*id).number == 0 && visited_ids.insert(*id).second;
       id = pulls_.at(*id).previous_request)
    ids.push_back(*id);
  std::ranges::reverse(ids);
  return ids;
}

std::vector<TransferId> TicketBook::list_predecessors(const TransferId& id) const {
  if (!contains(id)) return {};
  std::vector<TransferId> ids = list_tickets(pulls_.at(id).stream->first);
  std::ranges::copy(list_request_chain(id), std::back_inserter(ids));
  ids.erase(std::ranges::find(ids, id), ids.end());
  return ids;
}

// Leaves out the last request, so that a cycle of requests ends.
std::vector<TransferId> TicketBook::list_successors(const Stream& stream,
                                                    const std::optional<TransferId>& request) {
  std::vector<TransferId> ids;
  for (auto edge = stream.requests.lower_bound({request, {}});
       edge != stream.requests.end() && edge->first == request; ++edge) {
    if (edge->second != stream.last_request) ids.push_back(edge->second);
  }
  return ids;
}

void TicketBook::update_readiness(StreamMap::iterator stream) {
  if (list_successors(stream->second, stream->second.last_request).empty()) {
    ready_streams_.erase(stream->first);
  } else {
    ready_streams_.insert(stream->first);
  }
}

std::vector<std::string> TicketBook::list_streams() const {
  std::vector<std::string> names;
  names.reserve(streams_.size());
  for (const auto& [name, stream] : streams_) names.push_back(name);
  return names;
}

}  // namespace obt
