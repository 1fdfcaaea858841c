// Applies the record of an unknown tail once it is readable again. See BlockStore::restore_unknown_tail().
#pragma once

#include "store/store_state.h"

namespace twinblock::store {

// `store` is the interface of `state`.
Task<Result<uint64_t>> restore_unknown_tail(StoreState& state, Drive& drive, BlockStore& store,
                                            TailPolicy get_action);

}  // namespace twinblock::store
