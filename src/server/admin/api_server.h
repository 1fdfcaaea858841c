#pragma once

#include "config/process_config.h"
#include "manager/manager.h"
#include "server/admin/audit_log.h"
#include "server/http/http_server.h"

namespace twinblock {

// Serves the HTTP API, its OpenAPI document and the dashboard over TLS. It authenticates, and the manager
// authorizes. Create it on the thread of `environment`, and destroy it after that loop has stopped.
class ApiServer {
 public:
  ApiServer(UringEnvironment& environment, const ManagerConfig& config, Manager& manager, AuditLog& audit_log)
      : environment_(environment),
        config_(config),
        manager_(manager),
        audit_log_(audit_log),
        tasks_(environment) {}

  // Does nothing if the configuration has no API address.
  Status listen();

 private:
  // These two run on the thread of the HTTP server.
  void handle_request(const HttpRequest& request, HttpResponder respond);
  // Sets `proven_peer` if the signatures are valid, even if the credential or the token has expired.
  Result<PeerIdentity> authenticate_peer(const HttpRequest& request,
                                         std::optional<PeerIdentity>& proven_peer) const;
  Status authorize_request(const PeerIdentity& peer, const pb::AdminRequest& request,
                           const HttpRequest& http_request);
  // `request` lacks the arguments in the body of `http_request`.
  Task<> execute_request(PeerIdentity peer, pb::AdminRequest request, HttpRequest http_request,
                         HttpResponder respond);

  UringEnvironment& environment_;
  const ManagerConfig& config_;
  Manager& manager_;
  AuditLog& audit_log_;
  TaskScope tasks_;
  std::unique_ptr<HttpServer> server_;
};

}  // namespace twinblock
