// Process-wide settings for a program that moves bulk data.
#pragma once

namespace obt {

void retain_freed_memory();  // For a process that keeps allocating large buffers.

// Tunes the allocator for fragment buffers, raises the descriptor limit, and turns SIGPIPE and SIGXFSZ into
// errors of the system call.
void apply_process_settings();

// Trades memory for less contention in malloc(). Call it after apply_process_settings() and before a second
// thread allocates, because glibc reads the limit once.
void allow_multiple_arenas();

}  // namespace obt
