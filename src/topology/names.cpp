#include "topology/names.h"
