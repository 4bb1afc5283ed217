#include "archive/archive_witness.h"

#include "store/node_records.h"

namespace obt {

ArchiveWitness::ArchiveWitness(NodeContext& context, MessageRouter& router)
    : context_(context),
      router_(router),
      memory_(read_node_record<ArchiveMemory>(context.store, kArchiveMemoryRecord)) {
  router_.add_handler<ArchiveAnnouncement>(std::bind_front(&ArchiveWitness::handle_announcement, this));
}

void ArchiveWitness::handle_announcement(const MessageOrigin& origin,
                                         const ArchiveAnnouncement& announcement) {
  if (!context_.is_gateway(origin.node)) return;
  if (announcement.is_reply_requested) router_.send_message(origin.node, ArchiveReply{memory_});
  if (memory_.contradicts_ids(announcement.archive.ids)) return;
  const std::uint64_t generation = announcement.generation;
  const bool is_new_generation = generation != 0 && std::exchange(generation_, generation) != generation;
  if (std::exchange(boot_ids_[origin.node], origin.boot_id) != origin.boot_id || is_new_generation)
    restart_observers.notify_observers();
  const ArchiveMemory previous_memory = memory_;
  memory_.merge_memory(announcement.archive);
  if (memory_ != previous_memory) put_node_record(context_.store, kArchiveMemoryRecord, memory_);
}

}  // namespace obt
