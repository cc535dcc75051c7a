#pragma once
#include <cstdlib>
#define KNOB(name, dflt) ([] { static const double v = getenv("RM_" #name) ? atof(getenv("RM_" #name)) : (dflt); return v; }())
