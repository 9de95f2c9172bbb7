// The process from which workers are forked, and their own main loop.
//
// Starting the program and the engine takes as long as fifty small queries. So the daemon does that
// once, in a process that never sees its settings or keys, and each worker starts as a copy of
// that.
#pragma once

namespace lacuna::host {

// The `main` of a process that was given kTemplateFlag. It returns when the daemon has gone.
int RunTemplate();

}  // namespace lacuna::host
