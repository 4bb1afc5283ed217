// A node's structured log.
#pragma once

#include <string>

namespace obt {

// Makes spdlog write one JSON object for each message to standard error: time, level, node and message.
void configure_logging(const std::string& node_name, const std::string& level_name);

}  // namespace obt
