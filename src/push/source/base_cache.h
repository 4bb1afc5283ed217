// An orbital node's copies of the checkpoints that it pushed. The newest visible one of a stream is the base
// of the next push. A copy takes reserved storage only while a pending transfer needs it; otherwise it
// yields.
#pragma once

#include "custody/storage_budget.h"
#include "push/source/push_writer.h"

namespace obt {

class BaseCache final : private StorageCache {
 public:
  // encoder_thread_count is 0 in simulation.
  BaseCache(NodeContext& context, FileSystem& file_system, Ledger& ledger, StorageBudget& storage,
            int encoder_thread_count);

  // Sets the base that the content may use. Returns nullopt if the node does not compress. unreserved_bytes
  // is how much storage the payload may still need, if that is known.
  std::optional<EncodingPlan> begin_upload(Manifest& manifest, std::optional<std::uint64_t> unreserved_bytes);
  // Keeps the upload's copy if it can become a base, and says so in the content.
  void commit_upload(Manifest& manifest, std::vector<IndexedBlock> index);
  void release_transfer(const TransferId& id);
  void mark_visible(const TransferId& id, std::uint64_t sequence);

  // The archive has lost this base, so no further push uses it. Returns its copy, or null.
  std::shared_ptr<CheckpointCopy> suspend_base(const Sha256Digest& sha256);
  void remove_corrupt_copy(const CheckpointCopy& files);

 private:
  // A value of RecordTable::kBase.
  struct Record {
    TransferId id;
    std::uint64_t commit_number = 0;  // Orders the copies. 0 during the upload.
    std::string stream;
    BaseFile file;  // Its sequence is 0 until it is visible.

    OBT_FIELDS(id, commit_number, stream, file)
  };
  struct Copy : Record {
    std::shared_ptr<CheckpointCopy> files;
    bool is_durable = false;
    std::size_t dependent_count = 0;
    bool is_suspended = false;

    std::uint64_t get_size_bytes() const {
      return commit_number == 0 ? files->get_written_bytes() : file.size_bytes;
    }
  };

  std::uint64_t get_stored_bytes() const override;
  std::uint64_t get_required_bytes() const override { return required_bytes_; }
  void limit_disposable_bytes(std::uint64_t limit_bytes) override;

  void restore_copies(Ledger& ledger);
  void remove_unknown_files();
  std::vector<Copy*> list_committed_copies(const std::string& stream);  // The newest first.
  Copy* select_base(const std::string& stream, std::optional<std::uint64_t> unreserved_bytes);
  void make_durable(const Copy& copy, std::vector<IndexedBlock> index);
  void store_record(const Copy& copy);
  void add_dependent(const TransferId& id, Copy& base);
  void remove_dependent(const TransferId& id);
  void remove_superseded_copies(const std::string& stream);
  void remove_copy(TransferId id);

  NodeContext& context_;
  FileSystem& file_system_;
  StorageBudget& storage_;
  const int encoder_thread_count_;
  const Path directory_;
  std::map<TransferId, Copy> copies_;
  std::map<TransferId, TransferId> base_ids_;  // By the upload or pending push that depends on the base.
  std::uint64_t required_bytes_ = 0;
  std::uint64_t last_commit_number_ = 0;
};

}  // namespace obt
