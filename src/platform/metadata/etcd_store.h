#pragma once

#include <memory>
#include <string>

#include "config/process_config.h"
#include "io/metadata_store.h"
#include "platform/uring/uring_environment.h"

namespace twinblock {

struct EtcdCandidate {
  std::string manager_name;
  std::string cluster_id;
};

// The store of a cluster with standby managers. It connects in the background.
Result<std::unique_ptr<MetadataStore>> open_etcd_store(UringEnvironment& environment,
                                                       const EtcdConfig& config, EtcdCandidate candidate);

}  // namespace twinblock
