#include "protocol/uuid.h"

#include <boost/uuid/random_generator.hpp>

namespace twinblock {

boost::uuids::uuid generate_uuid(Random& random) {
  return boost::uuids::basic_random_generator<Random>(random)();
}

}  // namespace twinblock
