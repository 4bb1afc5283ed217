// The XML body of an S3 response.
#pragma once

#include <pugixml.hpp>

#include "archive/object_store/s3/s3_client.h"

namespace obt {

// Throws unless the request succeeded and the document's root element is root_name.
inline pugi::xml_document parse_result(const S3Response& response, const char* root_name) {
  response.check_success();
  pugi::xml_document document;
  if (!document.load_string(response.body.c_str()) || !document.child(root_name))
    throw Error(ErrorCode::kIo, "the response to {} is not a {}", response.request_line, root_name);
  return document;
}

}  // namespace obt
