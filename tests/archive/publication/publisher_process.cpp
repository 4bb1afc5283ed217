#include "archive/publication/publisher_process.h"

#include "archive/publication/gateway_store.h"
#include "format/manifest/hash_chain.h"

namespace obt {

ClusterConfig make_cluster(const Path& root, const ArchiveConfig& archive) {
  const auto make_node = [&](const std::string& name, NodeId id, Role role) {
    return NodeConfig{.name = name, .id = id, .role = role, .data_directory = root / name};
  };
  return {.archive = archive,
          .nodes = {make_node("sat", kOrbitalNode, Role::kOrbital),
                    make_node("first", kFirstGateway, Role::kArchive),
                    make_node("second", kSecondGateway, Role::kArchive)}};
}

TestTransfer make_transfer(std::uint64_t number, std::uint64_t predecessor_number, Bytes payload) {
  const Sha256Digest digest = compute_sha256(payload);
  Manifest manifest{.id = {number, 0},
                    .orbital_node = kOrbitalNode,
                    .stream = "s",
                    .name = fmt::format("f{}", number),
                    .content = Content{.size_bytes = payload.size(),
                                       .sha256 = digest,
                                       .payload_bytes = payload.size(),
                                       .payload_sha256 = digest},
                    .order = {.position = {kFirstChain, predecessor_number + 1}}};
  manifest.order.lineage = {{kFirstChain}};
  if (predecessor_number > 0) manifest.order.predecessor = TransferId{predecessor_number, 0};
  return {manifest, std::move(payload)};
}

TestTransfer make_transfer(std::uint64_t number, std::uint64_t predecessor_number, std::uint64_t size_bytes) {
  return make_transfer(number, predecessor_number, SeededRandom(number).draw_bytes(size_bytes));
}

TestTransfer convert_to_pull(TestTransfer transfer) {
  transfer.manifest.direction = Direction::kPull;
  transfer.manifest.order.position = {};
  transfer.manifest.order.lineage.clear();
  return transfer;
}

PublisherProcess::PublisherProcess(VirtualScheduler& scheduler, const ClusterConfig& cluster, NodeId self,
                                   FileSystem& file_system, SeededRandom& random)
    : loop(scheduler, random.draw_bits()), scheduler_(scheduler) {
  const NodeConfig& node = cluster.get_node(self);
  store =
      open_custody_store({.directory = node.data_directory, .use_ingest_threads = false}, file_system, loop);
  if (node.role == Role::kArchive) {
    archive = open_archive(cluster.archive, node.name, file_system, random);
    store = open_gateway_store(std::move(store), archive->get_object_store(), node, loop, problems);
  }
  store->visit_records(RecordTable::kCatalog, [this](ByteView /*key*/, ByteView value) {
    const auto manifest = decode_stored_value<Manifest>(value);
    outcomes[manifest.id] = {manifest, manifest.outcome.state, manifest.outcome.sequence};
  });
  const PublisherEnvironment environment{cluster, self, loop, random, file_system, *store, problems};
  publisher =
      std::make_unique<Publisher>(environment, *this, archive ? archive->get_object_store() : nullptr);
}

void PublisherProcess::write_payload(const TestTransfer& transfer, const IntervalSet& ranges) {
  const ByteView payload = transfer.payload;
  HashChainBuilder builder(kMaximumSegmentBytes);
  builder.append_bytes(payload);
  std::vector<HashState> states = builder.take_begin_states();
  states.push_back(builder.get_digest());
  for (const Range& range : ranges& Range{0, payload.size()}) {
    for (std::uint64_t begin = range.begin; begin < range.end; begin += kMaximumFragmentBytes) {
      const std::uint64_t end = std::min(begin + kMaximumFragmentBytes, range.end);
      Fragment fragment{describe_plaintext(transfer.manifest.get_descriptor()), begin,
                        Buffer::copy_from(payload.subspan(begin, end - begin)),
                        states[begin / kMaximumSegmentBytes], states[(end - 1) / kMaximumSegmentBytes + 1]};
      if (transfer.manifest.encryption) {
        OBT_CHECK(verify_fragment(fragment));  // It computes the inner states.
        create_cipher(transfer.manifest)->encrypt_fragment(fragment);
      }
      write_fragment(fragment);
    }
  }
}

void PublisherProcess::write_fragment(const Fragment& fragment) {
  if (has_outcome(fragment.descriptor.id)) return;
  store->write_fragment(fragment, [this, fragment](WriteOutcome outcome) {
    if (outcome == WriteOutcome::kDurable) return publisher->notify_progress(fragment.descriptor.id);
    loop.schedule_callback(loop.get_time() + 100ms, [this, fragment] { write_fragment(fragment); });
  });
}

void PublisherProcess::deliver_transfer(const TestTransfer& transfer) {
  publisher->add_manifest(transfer.manifest);
  write_payload(transfer);
}

bool PublisherProcess::wait_for_outcome(const TestTransfer& transfer) {
  return scheduler_.run_until([&] { return has_outcome(transfer.get_id()); }, 30s);
}

std::vector<std::uint64_t> PublisherProcess::list_visible_numbers() const {
  std::multimap<std::uint64_t, std::uint64_t> numbers_by_sequence;
  for (const auto& [id, outcome] : outcomes) {
    if (outcome.state == TransferState::kVisible)
      numbers_by_sequence.emplace(outcome.sequence, id.creation_ms);
  }
  std::vector<std::uint64_t> numbers;
  numbers.reserve(numbers_by_sequence.size());
  for (const auto& [sequence, number] : numbers_by_sequence) numbers.push_back(number);
  return numbers;
}

void PublisherProcess::handle_outcome(const PublicationOutcome& outcome) {
  Manifest manifest = outcome.manifest;
  manifest.outcome.state = outcome.state;
  manifest.outcome.sequence = outcome.sequence;
  OBT_CHECK(outcomes.try_emplace(manifest.id, outcome).first->second.state == outcome.state);
  store->put_record(RecordTable::kCatalog, encode_value(manifest.id), encode_stored_value(manifest));
  store->remove_payload(manifest.id);
}

void PublisherProcess::handle_corrupt_ranges(const TransferId& id, const IntervalSet& ranges) {
  corrupt_ranges[id] |= ranges;
  store->release_ranges(id, ranges);
}

void PublisherProcess::load_outcomes(const std::vector<TransferId>& ids,
                                     const std::function<void()>& callback) {
  for (const TransferId& id : ids) outcomes.insert(unloaded_outcomes.extract(id));
  callback();
}

void PublisherProcess::start_survey(const SurveyRequest& request) {
  if (has_silent_station && request.scope == SurveyScope::kAllNodes) {
    waiting_survey = request;
  } else {
    request.callback(!has_silent_station);
  }
}

}  // namespace obt
