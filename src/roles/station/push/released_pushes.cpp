#include "roles/station/push/released_pushes.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumReleaseCount = 50'000;
constexpr Duration kReleaseLifetime = 12h;  // Later, the source learns the outcome from a gateway.

}  // namespace

ReleasedPushes::ReleasedPushes(const NodeContext& context) : context_(context) {
  context_.store.visit_records(RecordTable::kRelease, [this](ByteView, ByteView value) {
    const auto release = decode_stored_value<Release>(value);
    releases_.emplace(release.id, release);
    ids_by_time_.emplace(release.time, release.id);
  });
  remove_old_pushes();
}

void ReleasedPushes::add_push(const TransferId& id, std::uint64_t epoch) {
  remove_push(id);
  const Release& release = releases_[id] = {id, epoch, context_.get_wall_time()};
  ids_by_time_.emplace(release.time, id);
  context_.store.put_record(RecordTable::kRelease, encode_value(id), encode_stored_value(release));
  remove_old_pushes();
}

void ReleasedPushes::remove_push(const TransferId& id) {
  const auto release = releases_.extract(id);
  if (!release) return;
  context_.store.erase_record(RecordTable::kRelease, encode_value(release.key()));
  ids_by_time_.erase({release.mapped().time, release.key()});
}

void ReleasedPushes::remove_other_epochs(std::uint64_t epoch) {
  if (std::exchange(announced_epoch_, epoch) == epoch) return;
  std::vector<TransferId> ids;
  for (const auto& [id, release] : releases_) {
    if (release.epoch != epoch) ids.push_back(id);
  }
  for (const TransferId& id : ids) remove_push(id);
}

void ReleasedPushes::remove_old_pushes() {
  while (!ids_by_time_.empty() && (ids_by_time_.size() > kMaximumReleaseCount ||
                                   ids_by_time_.begin()->first < context_.get_wall_time() - kReleaseLifetime))
    remove_push(ids_by_time_.begin()->second);
}

}  // namespace obt
