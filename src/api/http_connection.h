// The server's side of one HTTP connection.
#pragma once

#include "api/http_server.h"

namespace obt {

// Answers requests on the socket until the connection ends or is idle for a minute. Unless tls_context is
// null, the client may begin with a TLS handshake.
void serve_requests(int socket, SSL_CTX* tls_context, const HttpServer::Handler& handler);

}  // namespace obt
