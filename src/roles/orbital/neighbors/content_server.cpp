#include "roles/orbital/neighbors/content_server.h"

#include <spdlog/spdlog.h>

#include "roles/orbital/neighbors/neighbor_cipher.h"

namespace obt {
namespace {

constexpr std::uint64_t kReadBatchBytes = 2 * kMebibyte;
constexpr Duration kPendingReadLifetime = 10s;  // Its client has requested the range again by then.
constexpr Duration kIdleClientLifetime = 30s;

struct ServedRead {
  RangeRead read;
  std::shared_ptr<const LocalContents::Source> source;
  MessageSalt salt{};
  std::optional<Error> error;
  Buffer message;
};

std::optional<NeighborMessage> compose_reply(ServedRead& served, const FragmentFilter& filter_fragment) {
  ReadReply reply{served.read.number, ReadOutcome::kRefused};
  if (!served.source) return NeighborMessage{reply};
  try {
    Fragment fragment = served.source->read_fragment(served.read.get_range());
    if (filter_fragment && !filter_fragment(fragment)) return std::nullopt;
    if (!fragment.descriptor.is_encrypted) fragment.checksums.clear();
    return NeighborMessage{
        ReadReply{reply.number, ReadOutcome::kData, fragment.begin_state, fragment.end_state,
                  std::move(fragment.inner_states), std::move(fragment.checksums)},
        fragment.data};
  } catch (const Error& error) {
    served.error = error;
    if (served.source->computes_states && error.get_code() == ErrorCode::kMalformedData)
      reply.outcome = ReadOutcome::kFileChanged;
    return NeighborMessage{reply};
  }
}

}  // namespace

bool is_valid_ticket(const Manifest& ticket, NodeId node, const ClusterConfig& cluster, const KeyRing& keys) {
  const NodeConfig* signer = cluster.find_node(ticket.signer);
  return ticket.orbital_node == node && is_pull_reply(ticket) && ticket.content && signer != nullptr &&
         signer->role == Role::kArchive && verify_manifest_signature(ticket, keys);
}

bool ContentServer::verify_ticket(NodeId node, const Manifest& ticket) {
  std::optional<Manifest>& verified_ticket = clients_[node].verified_ticket;
  if (ticket == verified_ticket) return true;
  if (!is_valid_ticket(ticket, node, context_.cluster, context_.keys)) {
    ++context_.counters.invalid_messages;
    return false;
  }
  verified_ticket = ticket;
  return true;
}

ContentServer::SharedSource ContentServer::select_source(Client& client, const ReadRequest& request) {
  const Content& content = *request.ticket.content;
  if (request.encoding == Encoding::kFile && client.file_source &&
      client.file_source->sha256 == content.sha256)
    return client.file_source;
  std::optional<LocalContents::Source> source =
      contents_.open_source(content, request.encoding, request.payload_tag);
  if (!source) return nullptr;
  SharedSource shared_source = std::make_shared<LocalContents::Source>(*std::move(source));
  if (shared_source->computes_states) client.file_source = shared_source;
  return shared_source;
}

void ContentServer::handle_request(const std::vector<NodeId>& hops, const ReadRequest& request) {
  const NodeId node = hops.back();
  Client& client = clients_[node];
  client.hops = hops;
  client.activity_time = context_.get_time();
  idle_timer_.arm_after(kIdleClientLifetime);
  const SharedSource source = verify_ticket(node, request.ticket) ? select_source(client, request) : nullptr;
  for (const RangeRead& read : request.reads) {
    if (client.pending_bytes > 2 * kMaximumReadWindowBytes) break;
    const bool is_valid = source && read.size_bytes <= kMaximumReadBytes &&
                          is_valid_fragment_range(source->descriptor, read.get_range()) &&
                          source->ranges.contains_range(read.get_range());
    PendingRead& pending =
        client.reads.emplace_back(PendingRead{read, is_valid ? source : nullptr, context_.get_time()});
    // Short and refused reads count as a segment, which bounds their number.
    if (!is_valid) pending.read.size_bytes = 0;
    client.pending_bytes += pending.read.size_bytes + kMinimumSegmentBytes;
  }
  start_reads(node);
}

void ContentServer::start_reads(NodeId node) {
  Client& client = clients_.at(node);
  if (client.is_reading) return;
  const auto batch = std::make_shared<std::vector<ServedRead>>();
  for (std::uint64_t batch_bytes = 0; !client.reads.empty() && batch_bytes < kReadBatchBytes;
       client.reads.pop_front()) {
    const auto& [read, source, arrival_time] = client.reads.front();
    client.pending_bytes -= read.size_bytes + kMinimumSegmentBytes;
    if (context_.get_time() - arrival_time > kPendingReadLifetime) continue;
    batch_bytes += read.size_bytes + kMinimumSegmentBytes;
    batch->push_back({read, source, context_.random.draw_value<MessageSalt>()});
  }
  client.is_reading = !batch->empty();
  if (!client.is_reading) return;
  context_.loop.submit_work(
      WorkLane::kRequest,  // Hashing a file's prefix must not delay the reads that feed a pass.
      [this, batch, node] {
        for (ServedRead& served : *batch) {
          if (const std::optional<NeighborMessage> reply = compose_reply(served, filter_fragment_))
            served.message =
                encrypt_neighbor_message(context_.keys, context_.self, node, served.salt, *reply);
        }
      },
      [this, batch, node](const std::optional<Error>&) {
        Client& served_client = clients_.at(node);
        served_client.is_reading = false;
        served_client.activity_time = context_.get_time();
        for (const ServedRead& served : *batch) {
          if (served.message.empty()) continue;
          link_.send_neighbor_message(served_client.hops, served.message);
          if (!served.error) context_.counters.neighbor_sent_bytes += served.read.size_bytes;
          if (!served.error || served.source != served_client.file_source) continue;
          spdlog::warn("event=neighbor_read_failed error=\"{}\"", served.error->what());
          contents_.exclude_file(served.source->sha256);
          served_client.file_source.reset();
        }
        start_reads(node);
      });
}

void ContentServer::remove_idle_clients() {
  std::erase_if(clients_, [this](const auto& item) {
    return !item.second.is_reading && context_.get_time() - item.second.activity_time >= kIdleClientLifetime;
  });
  if (!clients_.empty()) idle_timer_.arm_after(kIdleClientLifetime);
}

}  // namespace obt
