#pragma once

#include "gateway/forwarding/tunnels.h"
#include "gateway/workers.h"

namespace relaymesh::gateway {

/// Has a worker serve a request of the control loop's. `serve` runs there, with an exchange that stands for the
/// client's. An answer that is streamed holds `download` while it lasts.
void cross_to_worker(Workers& workers, size_t worker, Admitted request, void (*serve)(Gateway&, Admitted),
                     std::shared_ptr<void> download);

}  // namespace relaymesh::gateway
