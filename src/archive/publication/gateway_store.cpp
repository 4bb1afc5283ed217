#include "archive/publication/gateway_store.h"

#include "archive/publication/spill_area.h"
#include "custody/store/byte_total.h"
#include "custody/store/disk_space.h"

namespace obt {
namespace {

class GatewayStore final : public CustodyStore {
 public:
  GatewayStore(std::unique_ptr<CustodyStore> local_store, std::shared_ptr<ObjectStore> object_store,
               const NodeConfig& gateway, EventLoop& loop, ProblemRegistry& problems,
               std::function<bool()> is_disk_shared)
      : local_(std::move(local_store)),
        object_store_(std::move(object_store)),
        spill_(loop, problems, *local_, *object_store_, gateway.name),
        storage_bytes_(gateway.storage_bytes.value_or(UINT64_MAX)),
        detect_shared_disk_(std::move(is_disk_shared)) {
    for (const PayloadDescriptor& descriptor : local_->list_payloads())
      reservations_.set_bytes(descriptor.id, descriptor.size_bytes);
  }

  void put_record(RecordTable table, Bytes key, Bytes value) override {
    local_->put_record(table, std::move(key), std::move(value));
  }
  void erase_record(RecordTable table, const Bytes& key) override { local_->erase_record(table, key); }
  void visit_records(RecordTable table, const std::function<void(ByteView, ByteView)>& visitor) override {
    local_->visit_records(table, visitor);
  }
  void request_commit(std::function<void()> callback) override {
    spill_.wait_for_writes(
        [this, callback = std::move(callback)]() mutable { local_->request_commit(std::move(callback)); });
  }
  void request_local_commit(std::function<void()> callback) override {
    local_->request_commit(std::move(callback));
  }

  void write_fragment(Fragment fragment, std::function<void(WriteOutcome)> callback) override {
    if (!fits_locally(fragment.descriptor))
      return spill_.write_fragment(std::move(fragment), std::move(callback));
    reservations_.set_bytes(fragment.descriptor.id, fragment.descriptor.size_bytes);
    local_->write_fragment(std::move(fragment), std::move(callback));
  }
  void read_fragment(const TransferId& id, Range range, std::function<void(std::optional<Fragment>)> callback,
                     FragmentTransform transform) override {
    if (spill_.has_payload(id)) return spill_.read_fragment(id, range, std::move(callback));
    local_->read_fragment(id, range, std::move(callback), std::move(transform));
  }
  std::shared_ptr<PayloadReader> open_reader(const TransferId& id) override {
    return spill_.has_payload(id) ? spill_.open_reader(id) : local_->open_reader(id);
  }

  std::shared_ptr<IngestWriter> begin_ingest(const PayloadDescriptor& descriptor) override {
    return local_->begin_ingest(descriptor);
  }
  void adopt_payload(const std::shared_ptr<IngestWriter>& writer) override { local_->adopt_payload(writer); }

  void release_ranges(const TransferId& id, const IntervalSet& ranges) override {
    if (spill_.has_payload(id)) return spill_.release_ranges(id, ranges);
    local_->release_ranges(id, ranges);
  }
  void remove_payload(const TransferId& id) override {
    if (spill_.has_payload(id)) return spill_.remove_payload(id);
    reservations_.set_bytes(id, 0);
    local_->remove_payload(id);
  }

  std::vector<PayloadDescriptor> list_payloads() const override {
    std::vector<PayloadDescriptor> descriptors = local_->list_payloads();
    std::ranges::copy(spill_.list_payloads(), std::back_inserter(descriptors));
    return descriptors;
  }
  const IntervalSet& get_durable_ranges(const TransferId& id) const override {
    return spill_.has_payload(id) ? spill_.get_durable_ranges(id) : local_->get_durable_ranges(id);
  }
  std::uint64_t get_used_bytes() const override { return local_->get_used_bytes(); }
  std::uint64_t get_pending_bytes() const override {
    return local_->get_pending_bytes() + spill_.get_pending_bytes();
  }
  std::uint64_t get_available_disk_bytes() const override { return local_->get_available_disk_bytes(); }
  DiskIntegrity& get_integrity() override { return local_->get_integrity(); }
  SpillArea& get_spill_area() { return spill_; }
  const SpillArea& get_spill_area() const { return spill_; }
  bool is_disk_shared() const { return is_disk_shared_; }
  void update_disk_sharing() { is_disk_shared_ = detect_shared_disk_(); }

  bool fits_locally(const PayloadDescriptor& descriptor) const {
    if (reservations_.get_bytes(descriptor.id) > 0) return true;
    // On a shared disk, spilled ranges take the same space, and are copied instead of linked for publication.
    const std::uint64_t capacity_bytes =
        is_disk_shared_
            ? storage_bytes_
            : std::min(storage_bytes_, subtract_disk_margin(get_used_bytes() + get_available_disk_bytes()));
    return !spill_.has_payload(descriptor.id) &&
           reservations_.get_total() + descriptor.size_bytes <= capacity_bytes;
  }

 private:
  const std::unique_ptr<CustodyStore> local_;
  const std::shared_ptr<ObjectStore> object_store_;
  SpillArea spill_;
  const std::uint64_t storage_bytes_;
  const std::function<bool()> detect_shared_disk_;
  bool is_disk_shared_ = detect_shared_disk_();
  ByteTotal reservations_;
};

}  // namespace

std::unique_ptr<CustodyStore> open_gateway_store(std::unique_ptr<CustodyStore> local_store,
                                                 std::shared_ptr<ObjectStore> object_store,
                                                 const NodeConfig& gateway, EventLoop& loop,
                                                 ProblemRegistry& problems,
                                                 std::function<bool()> is_disk_shared) {
  return std::make_unique<GatewayStore>(std::move(local_store), std::move(object_store), gateway, loop,
                                        problems, std::move(is_disk_shared));
}

bool is_payload_spilled(const CustodyStore& store, const TransferId& id) {
  const auto* gateway_store = dynamic_cast<const GatewayStore*>(&store);
  return gateway_store != nullptr && gateway_store->get_spill_area().has_payload(id);
}

bool is_spilling_slowly(const CustodyStore& gateway_store) {
  return dynamic_cast<const GatewayStore&>(gateway_store).get_spill_area().is_store_slow();
}

bool is_disk_shared(const CustodyStore& store) {
  const auto* gateway_store = dynamic_cast<const GatewayStore*>(&store);
  return gateway_store != nullptr && gateway_store->is_disk_shared();
}

bool would_spill(const CustodyStore& gateway_store, const PayloadDescriptor& descriptor) {
  return !dynamic_cast<const GatewayStore&>(gateway_store).fits_locally(descriptor);
}

bool would_use_store_disk(const CustodyStore& gateway_store, const PayloadDescriptor& descriptor) {
  return is_disk_shared(gateway_store) || would_spill(gateway_store, descriptor);
}

std::uint64_t compute_gateway_credit(const CustodyStore& store) {
  const auto* gateway_store = dynamic_cast<const GatewayStore*>(&store);
  const bool is_rejecting = gateway_store != nullptr && gateway_store->get_spill_area().is_rejecting_writes();
  return std::min<std::uint64_t>(store.get_available_disk_bytes(),
                                 is_rejecting ? kMaximumFragmentBytes : UINT64_MAX);
}

void restore_spilled_payloads(CustodyStore& gateway_store, const DiskIntegrity::ScrubObserver& observer) {
  auto& store = dynamic_cast<GatewayStore&>(gateway_store);
  store.update_disk_sharing();  // The object store may have been mounted since the start.
  store.get_spill_area().restore_unlisted_payloads(observer);
}

}  // namespace obt
