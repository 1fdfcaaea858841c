#include "protocol/data_message.h"
