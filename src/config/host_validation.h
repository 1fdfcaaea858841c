// Validators for the hosts of configuration files. They refuse what a template can leave behind, such as
// "${POD_IP}" or a CIDR suffix, and resolve no name.
#pragma once

#include <string>

#include "base/status.h"

namespace twinblock {

// In all three, an IPv6 address may have brackets and a zone.
Status validate_ip_address(const std::string& host);
// Accepts an IP address or a host name.
Status validate_host(const std::string& host);
bool is_wildcard_address(const std::string& host);

}  // namespace twinblock
