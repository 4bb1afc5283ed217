#include "programs/lab/runner/workload.h"

#include "programs/lab/content_generator.h"
#include "programs/lab/runner/node_status.h"
#include "programs/lab/scenario_cluster.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumClientsPerNode = 16;
constexpr std::size_t kMaximumBatchRows = 128;
constexpr std::uint64_t kMaximumBatchContentBytes = kMebibyte;
constexpr Duration kRetryInterval = 20ms;
constexpr Duration kConnectionIdleTimeout = 200ms;

}  // namespace

Workload::Workload(const Scenario& scenario, const ClusterConfig& cluster, RunClock& clock)
    : scenario_(scenario), cluster_(cluster), clock_(clock), transfers_(scenario.transfers.size()) {
  std::map<std::tuple<NodeId, NodeId, Direction, std::string_view>, std::size_t> last_rows;
  for (std::size_t index = 0; index < transfers_.size(); ++index) {
    const ScenarioTransfer& row = scenario.transfers[index];
    const auto [entry, is_first] =
        last_rows.try_emplace({row.ordered_by, row.node, row.direction, row.stream}, index);
    if (is_first) {
      queues_[get_submitter(index)].emplace(row.time, index);
    } else {
      successors_[std::exchange(entry->second, index)] = index;
    }
  }
}

std::vector<std::function<void()>> Workload::create_tasks() {
  std::vector<std::function<void()>> tasks;
  for (auto& entry : queues_) {
    tasks.insert(tasks.end(), std::min(entry.second.size(), kMaximumClientsPerNode),
                 [this, &entry] { submit_rows(entry.first, entry.second); });
  }
  for (const ScenarioEvent& event : scenario_.events) {
    if (event.action == EventAction::kAbandon) tasks.emplace_back([this, &event] { abandon_row(event); });
    if (event.action == EventAction::kLoadPlan) tasks.emplace_back([this, &event] { load_plan(event); });
  }
  return tasks;
}

std::vector<ObservedTransfer> Workload::get_transfers() const {
  const std::scoped_lock lock(mutex_);
  return transfers_;
}

std::set<std::size_t> Workload::get_withdrawn_rows() const {
  const std::scoped_lock lock(mutex_);
  return withdrawn_rows_;
}

NodeId Workload::get_submitter(std::size_t row_index) const {
  const ScenarioTransfer& row = scenario_.transfers[row_index];
  return row.ordered_by == kNoNode ? row.node : row.ordered_by;
}

ApiClient Workload::create_client(NodeId node) {
  ApiClient client(cluster_, cluster_.get_node(node));
  client.set_cancellation_check([this] { return clock_.is_stopped(); });
  return client;
}

std::optional<std::size_t> Workload::take_next_row(RowQueue& queue) {
  const std::scoped_lock lock(mutex_);
  if (queue.empty()) return std::nullopt;
  return queue.extract(queue.begin()).value().second;
}

void Workload::submit_rows(NodeId submitter, RowQueue& queue) {
  std::optional<ApiClient> client;
  while (const std::optional<std::size_t> index = take_next_row(queue)) {
    const Duration time = scenario_.transfers[*index].time;
    if (time > clock_.get_time() + kConnectionIdleTimeout) client.reset();
    if (!clock_.wait_until(time)) return;
    if (!client) client.emplace(create_client(submitter));
    std::vector<std::size_t> rows = select_batch(*index);
    const std::optional<Json> replies = retry_request([&] {
      return rows.size() == 1 ? Json::array({submit_row(*client, *index)}) : submit_batch(*client, rows);
    });

    const std::scoped_lock lock(mutex_);
    if (replies) rows.resize(replies->size());
    for (std::size_t position = 0; replies && position < rows.size(); ++position) {
      ObservedTransfer& transfer = transfers_[rows[position]];
      transfer.reply = parse_transfer_status((*replies)[position]);
      transfer.reply_time = clock_.get_time();
      if (transfer.reply->state == TransferState::kRefused) withdrawn_rows_.insert(rows[position]);
    }
    if (const auto successor = successors_.find(rows.back()); successor != successors_.end()) {
      queue.emplace(scenario_.transfers[successor->second].time, successor->second);
    }
  }
}

// A row, and those of its stream's next rows that are due and small enough to share its request.
std::vector<std::size_t> Workload::select_batch(std::size_t row_index) const {
  const auto get_request_bytes = [&](std::size_t index) {
    const ScenarioTransfer& row = scenario_.transfers[index];
    return row.direction == Direction::kPush ? row.size_bytes : 0;
  };
  std::vector<std::size_t> rows{row_index};
  std::uint64_t total_bytes = get_request_bytes(row_index);
  while (rows.size() < kMaximumBatchRows && successors_.contains(rows.back())) {
    const std::size_t successor = successors_.at(rows.back());
    total_bytes += get_request_bytes(successor);
    if (total_bytes > kMaximumBatchContentBytes || scenario_.transfers[successor].time > clock_.get_time())
      break;
    rows.push_back(successor);
  }
  return rows;
}

Json Workload::submit_batch(ApiClient& client, const std::vector<std::size_t>& row_indexes) const {
  std::vector<QueryParameters> items;
  for (const std::size_t index : row_indexes) {
    const ScenarioTransfer& row = scenario_.transfers[index];
    const Submission submission = create_submission(scenario_, index, clock_.get_origin().wall_time);
    if (row.direction == Direction::kPull) {
      items.push_back(ApiClient::format_batch_pull(submission, scenario_.get_node(row.node).name));
      continue;
    }
    Bytes content(row.size_bytes);
    ContentGenerator(scenario_, index).fill_bytes(0, content);
    items.push_back(ApiClient::format_batch_push(submission, content));
  }
  Json transfers = Json::array();
  client.submit_batch(items, transfers);
  return transfers;
}

Json Workload::submit_row(ApiClient& client, std::size_t row_index) const {
  const ScenarioTransfer& row = scenario_.transfers[row_index];
  const Submission submission = create_submission(scenario_, row_index, clock_.get_origin().wall_time);
  if (row.direction == Direction::kPull)
    return client.pull_shard(submission, scenario_.get_node(row.node).name);

  return client.push_file(submission, ContentGenerator(scenario_, row_index).create_source());
}

void Workload::abandon_row(const ScenarioEvent& event) {
  if (!clock_.wait_until(event.time)) return;
  const std::optional<std::string> id = wait_for_transfer_id(event.transfer_index);
  if (!id) return;
  {
    const std::scoped_lock lock(mutex_);
    std::optional<Duration>& request_time = transfers_[event.transfer_index].abandon_request_time;
    request_time = request_time.value_or(clock_.get_time());
  }
  ApiClient client = create_client(event.target);
  // A ground node may not have heard of the transfer yet.
  std::optional<Json> reply =
      retry_request([&] { return client.abandon_transfer(*id); }, ErrorCode::kNotFound);
  while (reply && !is_final(parse_transfer_status(*reply).state) && clock_.wait_for(kRetryInterval)) {
    reply = retry_request([&] { return client.get_transfer(*id, 500ms); }, ErrorCode::kNotFound);
  }
  const std::scoped_lock lock(mutex_);
  if (reply && reply->at("state") == "abandoned") withdrawn_rows_.insert(event.transfer_index);
}

std::optional<std::string> Workload::wait_for_transfer_id(std::size_t row_index) {
  do {
    const std::scoped_lock lock(mutex_);
    if (const auto& reply = transfers_[row_index].reply) return to_string(reply->id);
  } while (clock_.wait_for(kRetryInterval));
  return std::nullopt;
}

void Workload::load_plan(const ScenarioEvent& event) {
  if (!clock_.wait_until(event.time)) return;
  const auto contacts =
      create_plan_contacts(scenario_.replacement_plans.at(event.plan_file), clock_.get_origin().wall_time);
  ApiClient client = create_client(event.target);
  retry_request([&] { return client.load_plan({0, contacts}); });
}

std::optional<Json> Workload::retry_request(const std::function<Json()>& send_request,
                                            ErrorCode retryable_code) {
  do {
    try {
      return send_request();
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kUnavailable || error.get_code() == retryable_code) continue;
      fmt::print(stderr, "warning: a request failed at {:.3f} s: {}\n", to_seconds(clock_.get_time()),
                 error.what());
      break;
    }
  } while (clock_.wait_for(kRetryInterval));
  return std::nullopt;
}

}  // namespace obt
