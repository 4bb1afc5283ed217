#include "push/source/base_supplier.h"

#include <spdlog/spdlog.h>

namespace obt {

BaseSupplier::BaseSupplier(NodeContext& context, MessageRouter& router, Ledger& ledger,
                           const Catalog& catalog, BaseCache& bases, PushIntake& intake)
    : context_(context), router_(router), catalog_(catalog), bases_(bases), intake_(intake) {
  router_.add_handler<BaseRequest>(std::bind_front(&BaseSupplier::handle_request, this));
  for (const auto& [id, entry] : ledger.get_entries()) {
    if (entry.manifest && is_supply_stream(entry.manifest->stream))
      earliest_supply_times_[entry.manifest->stream] = MonotonicTime::max();
  }
  ledger.release_observers.add_observer([this](const CustodyEntry& entry) {
    if (entry.manifest && is_supply_stream(entry.manifest->stream)) delay_next_supply(entry.manifest->stream);
  });
}

void BaseSupplier::handle_request(const MessageOrigin& origin, const BaseRequest& request) {
  std::erase_if(earliest_supply_times_,
                [this](const auto& item) { return item.second <= context_.get_time(); });
  const std::string stream = format_supply_stream(request.base);
  if (!context_.is_gateway(origin.node) || catalog_.has_final_status(request.id) ||
      earliest_supply_times_.contains(stream))
    return;
  const std::shared_ptr<CheckpointCopy> copy = bases_.suspend_base(request.base.sha256);
  if (!copy) return router_.send_message(origin.node, BaseLoss{request.id});
  spdlog::warn("event=base_resend id={} sequence={}", to_string(request.id), request.base.sequence);
  const auto handle_start = [this, stream, copy, base = request.base](const PushStart& start) {
    const auto* writer = std::get_if<PushIntake::Writer>(&start);
    writer != nullptr ? write_supply(base, copy, *writer) : delay_next_supply(stream);
  };
  delay_next_supply(stream);  // Covers the wait for storage, and an exception.
  intake_.begin_push({.stream = stream,
                      .name = request.stream,
                      .size_bytes = request.base.size_bytes,
                      .priority = compute_supply_priority(request.priority)},
                     handle_start);
}

void BaseSupplier::write_supply(const BaseFile& base, const std::shared_ptr<CheckpointCopy>& copy,
                                const PushIntake::Writer& writer) {
  earliest_supply_times_[format_supply_stream(base)] = MonotonicTime::max();
  context_.loop.submit_work(
      WorkLane::kArchive, [copy, writer] { writer->write_file(copy->open_source()); },
      [=, this](const std::optional<Error>& error) {
        if (!error && writer->get_content().sha256 == base.sha256)
          return intake_.commit_push(writer, [](const TransferStatus&) {});
        spdlog::error("event=base_resend_failed error=\"{}\"", error ? error->what() : "the copy is corrupt");
        intake_.cancel_push(writer);
        if (!error || error->get_code() == ErrorCode::kNotFound) bases_.remove_corrupt_copy(*copy);
        delay_next_supply(format_supply_stream(base));
      });
}

void BaseSupplier::delay_next_supply(const std::string& supply_stream) {
  earliest_supply_times_[supply_stream] = context_.get_time() + kSupplyInterval;
}

}  // namespace obt
