#include "roles/orbital/bases/base_supplier.h"

#include <spdlog/spdlog.h>

#include "archive/object_store/directory/directory_store.h"

namespace obt {
namespace {

// One failed read may be transient. A second one proves that the copy is damaged.
Fragment read_with_retry(ObjectFragmentReader& reader, const PayloadDescriptor& descriptor, Range range) {
  try {
    return reader.read_fragment(descriptor, range);
  } catch (const Error&) {
    return reader.read_fragment(descriptor, range);
  }
}

}  // namespace

BaseSupplier::BaseSupplier(NodeContext& context, FileSystem& file_system, MessageRouter& router,
                           Ledger& ledger, const Catalog& catalog, BaseCache& bases,
                           TransferRegistry& registry, ChainWriter& chain,
                           std::function<void(CustodyEntry&)> abandon_push)
    : context_(context),
      router_(router),
      ledger_(ledger),
      catalog_(catalog),
      bases_(bases),
      registry_(registry),
      chain_(chain),
      abandon_push_(std::move(abandon_push)),
      data_directory_(context.cluster.get_node(context.self).data_directory),
      data_store_(create_directory_store({data_directory_, context.get_name(context.self)}, file_system,
                                         context.random)) {
  router_.add_handler<BaseRequest>(std::bind_front(&BaseSupplier::handle_request, this));
  for (const auto& [id, entry] : ledger_.get_entries()) {
    if (entry.direction == Direction::kPush && is_supply_stream(entry.manifest->stream) && !entry.is_closed())
      resume_supply(entry);
  }
}

void BaseSupplier::handle_release(const CustodyEntry& entry) {
  if (entry.manifest) end_supply(*entry.manifest);
}

void BaseSupplier::resume_supply(const CustodyEntry& entry) {
  supplies_[entry.manifest->stream] = {entry.id};
  // Release 23e9e9e stored the payload of a supply.
  if (entry.manifest->content->compression != Compression::kNone || !ledger_.get_held_ranges(entry).empty())
    return;
  ledger_.add_external_payload(entry);
  verify_copy(*entry.manifest, [](bool) {});
}

void BaseSupplier::handle_request(const MessageOrigin& origin, const BaseRequest& request) {
  std::erase_if(earliest_supply_times_,
                [this](const auto& item) { return item.second <= context_.get_time(); });
  const BaseFile& base = request.base;
  const std::string stream = format_supply_stream(base);
  if (!context_.is_gateway(origin.node) || catalog_.has_final_status(request.id) ||
      supplies_.contains(stream) || earliest_supply_times_.contains(stream) || base.size_bytes == 0)
    return;
  Manifest manifest = registry_.create_manifest(
      Direction::kPush,
      {.stream = stream, .name = request.stream, .priority = compute_supply_priority(request.priority)});
  manifest.content = {.size_bytes = base.size_bytes,
                      .sha256 = base.sha256,
                      .payload_bytes = base.size_bytes,
                      .payload_sha256 = base.sha256,
                      .segment_bytes = select_segment_bytes(context_, context_.self, Direction::kPush)};
  validate_manifest(manifest);
  verify_copy(manifest, [this, manifest, request, gateway = origin.node](bool is_intact) mutable {
    if (!is_intact) {
      supplies_.erase(manifest.stream);
      return router_.send_message(gateway, BaseLoss{request.id});
    }
    spdlog::warn("event=base_resend id={} sequence={}", to_string(request.id), request.base.sequence);
    chain_.assign_position(manifest);
    ledger_.add_external_payload(registry_.register_transfer(manifest, /*idempotency_key=*/""));
  });
}

// Reading the last segment hashes the whole copy, and leaves the reader with the states of its hash chain.
void BaseSupplier::verify_copy(const Manifest& manifest, std::function<void(bool)> callback) {
  Content content = *manifest.content;
  content.origin =
      bases_.begin_supply(manifest.id, content).value_or(Path()).lexically_relative(data_directory_);
  const auto reader = std::make_shared<ObjectFragmentReader>(*data_store_, content);
  supplies_[manifest.stream] = {manifest.id, reader};
  const Range last_segment{(content.size_bytes - 1) / content.segment_bytes * content.segment_bytes,
                           content.size_bytes};
  context_.loop.submit_work(
      WorkLane::kArchive,
      [reader, descriptor = manifest.get_descriptor(), last_segment] {
        const Content& base = reader->get_content();
        if (base.origin.empty())
          throw Error(ErrorCode::kNotFound, "this node has no copy with sha256={}", format_hex(base.sha256));
        read_with_retry(*reader, descriptor, last_segment);
      },
      [this, id = manifest.id, callback = std::move(callback)](const std::optional<Error>& error) {
        if (error) handle_read_failure(id, *error);
        callback(!error);
      });
}

void BaseSupplier::read_fragment(const CustodyEntry& entry, Range range,
                                 const CustodyPolicy::ReadCallback& callback) {
  const auto fragment = std::make_shared<std::optional<Fragment>>();
  context_.loop.submit_work(
      WorkLane::kRequest,  // It may wait for verify_copy(), which must not delay the reads of other pushes.
      [fragment, reader = supplies_.at(entry.manifest->stream).reader, descriptor = *entry.descriptor,
       range] { *fragment = read_with_retry(*reader, descriptor, range); },
      [this, fragment, callback, id = entry.id](const std::optional<Error>& error) {
        callback(std::move(*fragment));
        if (error) handle_read_failure(id, *error);
      });
}

void BaseSupplier::handle_read_failure(const TransferId& id, const Error& error) {
  spdlog::warn("event=base_resend_failed error=\"{}\"", error.what());
  if (error.get_code() == ErrorCode::kIo) {
    bases_.release_transfer(id);  // The disk may recover.
  } else {
    bases_.remove_corrupt_copy(id);
  }
  CustodyEntry* entry = ledger_.find_entry(id);
  if (entry == nullptr) return;
  ledger_.release_payload(*entry);
  if (!entry->is_closed()) abandon_push_(*entry);
}

void BaseSupplier::end_supply(const Manifest& manifest) {
  const auto supply = supplies_.find(manifest.stream);
  if (supply == supplies_.end() || supply->second.id != manifest.id) return;
  supplies_.erase(supply);
  earliest_supply_times_[manifest.stream] = context_.get_time() + kSupplyInterval;
}

}  // namespace obt
