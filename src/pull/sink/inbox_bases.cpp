#include "pull/sink/inbox_bases.h"

#include <spdlog/spdlog.h>

#include "object_store/directory/directory_store.h"
#include "publication/base_pins.h"

namespace obt {
namespace {

// A delta needs storage for a pin of the base, and for a file of up to twice that size.
constexpr std::uint64_t kRequiredBaseMultiple = 3;

}  // namespace

InboxBases::InboxBases(const PublisherEnvironment& environment, const InboxSpace& space)
    : environment_(environment),
      space_(space),
      data_directory_(environment.cluster.get_node(environment.self).data_directory) {
  environment_.store.visit_records(RecordTable::kPullBase, [this](ByteView key, ByteView value) {
    const auto stream = decode_value<std::string>(key);
    bases_[stream] = decode_stored_value<BaseFile>(value);
    environment_.loop.schedule_callback(environment_.loop.get_time(), [=, this] { release_pins(stream); });
  });
}

std::optional<BaseFile> InboxBases::select_base(const std::string& stream) const {
  if (!bases_.contains(stream)) return std::nullopt;
  const BaseFile& base = bases_.at(stream);
  if (kRequiredBaseMultiple * base.size_bytes > space_.get_unreserved_bytes()) return std::nullopt;
  try {
    // Users often delete a file just before they pull the next, which a background check would miss.
    const Path path = data_directory_ / format_object_key("inbox", stream, base.sequence, base.name);
    return environment_.file_system.get_status(path) ? std::optional(base) : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

void InboxBases::update_pull(const Manifest& request) {
  if (is_supply_stream(request.stream)) open_pulls_[request.stream][request.id] = 0;
  if (request.content && request.content->base)
    open_pulls_[request.stream][request.id] = request.content->base->sequence;
}

void InboxBases::close_pull(const Manifest& request) {
  const std::string name = Path(request.name).filename();
  const bool is_supply = is_supply_stream(request.stream);
  if (request.state == TransferState::kVisible && request.content && request.content->can_be_base &&
      !is_supply) {
    const Content& content = *request.content;
    const BaseFile base{request.sequence, name, content.size_bytes, content.sha256, content.is_directory};
    bases_[request.stream] = base;
    environment_.store.put_record(RecordTable::kPullBase, encode_value(request.stream),
                                  encode_stored_value(base));
  }
  const auto pulls = open_pulls_.find(request.stream);
  if (pulls == open_pulls_.end() || pulls->second.erase(request.id) == 0) return;
  if (pulls->second.empty()) open_pulls_.erase(pulls);
  release_pins(is_supply ? name : request.stream);
}

std::optional<Submission> InboxBases::plan_supply(const Manifest& request) {
  const std::string stream = format_supply_stream(*request.content->base);
  if (open_pulls_.contains(stream) || environment_.loop.get_time() < earliest_supply_time_)
    return std::nullopt;
  earliest_supply_time_ = environment_.loop.get_time() + kSupplyInterval;
  return Submission{.stream = stream,
                    .name = stream + "/" + request.stream,
                    .priority = compute_supply_priority(request.priority)};
}

void InboxBases::release_pins(const std::string& stream) {
  std::uint64_t oldest_sequence = UINT64_MAX;
  if (open_pulls_.contains(stream)) {
    for (const auto& [id, sequence] : open_pulls_.at(stream))
      oldest_sequence = std::min(oldest_sequence, sequence);
  }
  const std::shared_ptr<ObjectStore> store =
      create_directory_store({data_directory_, environment_.cluster.get_node(environment_.self).name},
                             environment_.file_system, environment_.random);
  environment_.loop.submit_work(
      WorkLane::kArchive, [=] { BasePins(*store, "inbox", stream).remove_pins_before(oldest_sequence); },
      [](const std::optional<Error>& error) {
        if (error) spdlog::warn("event=pin_release_failed error=\"{}\"", error->what());
      });
}

}  // namespace obt
