// Requests for visible files: pushes on an archive node, the inbox on an orbital node.
#include "api/handlers.h"
#include "content/tar_packer.h"
#include "manifest/hash_chain.h"
#include "publication/chain_verifier.h"

namespace obt {
namespace {

// The direction of the transfers that end at this node.
Direction get_inbound_direction(const NodeConfig& node) {
  if (node.role == Role::kStation) {
    throw Error(ErrorCode::kInvalidArgument,
                "station {} has no visible files: call an archive node or an orbital node", node.name);
  }
  return node.role == Role::kArchive ? Direction::kPush : Direction::kPull;
}

bool is_deleted_from_inbox(NodeRuntime& node, const TransferStatus& status) {
  return status.direction == Direction::kPull && !node.get_file_system().get_status(status.path);
}

TransferStatus get_visible_transfer(const ApiCall& call) {
  TransferStatus status = call.get_transfer();
  if (status.state != TransferState::kVisible) {
    throw Error(ErrorCode::kNotFound, "transfer {} is {}, not visible", call.id_text,
                to_string(status.state));
  }
  if (status.direction != get_inbound_direction(call.node.get_self())) {
    throw Error(ErrorCode::kInvalidArgument, "transfer {} is a {}: call {} for its content", call.id_text,
                to_string(status.direction),
                status.direction == Direction::kPush ? "an archive node" : "its orbital node");
  }
  if (is_deleted_from_inbox(call.node, status))
    throw Error(ErrorCode::kNotFound, "{} was deleted", status.path);
  return status;
}

std::function<void(const ByteSink&)> create_content_reader(const ApiCall& call,
                                                           const TransferStatus& status) {
  if (status.direction == Direction::kPush) {
    const VisibleFile file{call.get_name_lookup()(status.orbital_node), status.stream, status.sequence,
                           status.name, *status.content};
    return [&archive = call.node.get_archive(), file](const ByteSink& sink) {
      archive.read_visible_file(file, sink);
    };
  }
  return [&file_system = call.node.get_file_system(), status](const ByteSink& sink) {
    if (status.content->is_directory) return TarPacker(file_system, status.path).write_archive(sink);
    BulkReader(file_system, status.path, CacheMode::kDirect).read_to_end(sink);
  };
}

// A push that cannot be published in order may be the only copy of its file.
std::function<void(const ByteSink&)> create_failed_push_reader(const ApiCall& call,
                                                               const TransferStatus& status) {
  const auto reader =
      call.node.call_engine<std::shared_ptr<PayloadReader>>([&](Engine& engine, const auto& callback) {
        callback(engine.open_payload(status.id, *status.content));
      });
  return [reader, status](const ByteSink& sink) {
    const Range payload{0, status.content->payload_bytes};
    if (!payload.empty() && !ChainVerifier(*status.content).verify_part(*reader, payload, sink))
      throw Error(ErrorCode::kMalformedData, "the stored bytes of transfer {} are corrupt",
                  to_string(status.id));
  };
}

}  // namespace

HttpResponse list_files(const ApiCall& call) {
  CatalogQuery query = call.get_page_query();
  query.direction = get_inbound_direction(call.node.get_self());
  query.sequence = get_integer_parameter<std::uint64_t>(call.query, "sequence", 0);
  query.states = {TransferState::kVisible};
  call.wait_until_caught_up();
  CatalogPage page = call.node.get_catalog().list_statuses(query);
  JsonWriter document = call.describe_paging(page);
  std::ranges::sort(page.statuses, {}, [](const TransferStatus& status) {
    return std::tie(status.orbital_node, status.stream, status.sequence);
  });
  std::erase_if(page.statuses, [&](const TransferStatus& status) {
    return (call.query.contains("name") && call.query.at("name") != Path(status.name).filename()) ||
           is_deleted_from_inbox(call.node, status);
  });
  return make_listing_response(std::move(document), "files", std::move(page.statuses),
                               [get_node_name = call.get_name_lookup()](const TransferStatus& status) {
                                 return describe_transfer(status, get_node_name);
                               });
}

HttpResponse download_content(const ApiCall& call) {
  const TransferStatus status = call.get_transfer();
  const bool is_failed_push =
      status.state == TransferState::kFailed && status.direction == Direction::kPush && status.content;
  return {.content_type = "application/octet-stream",
          .write_body = is_failed_push ? create_failed_push_reader(call, status)
                                       : create_content_reader(call, get_visible_transfer(call))};
}

HttpResponse verify_content(const ApiCall& call) {
  const TransferStatus status = get_visible_transfer(call);
  const std::string expected_sha256 = format_hex(status.content->sha256);
  std::string problem;
  try {
    Sha256Hasher hasher;
    create_content_reader(call, status)([&](ByteView bytes) {
      if (!call.request.is_connected()) throw Error(ErrorCode::kUnavailable, "the client disconnected");
      hasher.append_bytes(bytes);
    });
    const std::string sha256 = format_hex(hasher.get_digest());
    if (sha256 != expected_sha256)
      problem = fmt::format("stored sha256={}, expected {}", sha256, expected_sha256);
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kUnavailable) throw;
    problem = error.what();
  }
  return make_json_response({{"id", status.id},
                             {"path", status.path},
                             {"sha256", expected_sha256},
                             {"ok", problem.empty()},
                             {"reason", problem}});
}

}  // namespace obt
