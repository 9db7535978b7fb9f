/* A preloaded library that makes the system clock an hour fast while the file
 * FAST_CLOCK_MARKER exists. */

#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && access(getenv("FAST_CLOCK_MARKER"), F_OK) == 0) {
        time->tv_sec += 3600;
    }
    return result;
}
