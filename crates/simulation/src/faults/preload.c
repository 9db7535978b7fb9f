/* Fails one file operation with EIO. `mod.rs` builds, preloads and controls this library. */

#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

/* The control file, which every process of the test maps. */
struct control {
    _Atomic long mode;
    /* The call that takes this from 1 to 0 fails. */
    _Atomic long remaining_count;
    /* A glob pattern for "OPERATION PATH". */
    char pattern[PATH_MAX];
};

enum { MODE_IDLE, MODE_RECORD, MODE_FAIL };

static struct control *control;
static char trace_path[PATH_MAX];

__attribute__((constructor)) static void map_control_file(void) {
    const char *directory = getenv("TOVANA_FAULT_DIRECTORY");
    char path[PATH_MAX];
    if (!directory) return;
    snprintf(path, sizeof path, "%s/control", directory);
    snprintf(trace_path, sizeof trace_path, "%s/trace", directory);
    int descriptor = syscall(SYS_openat, AT_FDCWD, path, O_RDWR);
    void *map = mmap(NULL, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    if (map == MAP_FAILED) abort();
    close(descriptor);
    control = map;
}

static int is_idle(void) { return !control || control->mode == MODE_IDLE; }

static int must_fail_path(const char *operation, const char *path) {
    char line[PATH_MAX];
    if (is_idle()) return 0;
    int length = snprintf(line, sizeof line - 1, "%s %s", operation, path);
    if (length >= PATH_MAX - 1 || fnmatch(control->pattern, line, 0) != 0) return 0;
    if (control->mode == MODE_RECORD) {
        int descriptor = syscall(SYS_openat, AT_FDCWD, trace_path, O_WRONLY | O_APPEND | O_CLOEXEC);
        line[length] = '\n';
        syscall(SYS_write, descriptor, line, length + 1);
        close(descriptor);
        return 0;
    }
    if (control->remaining_count-- != 1) return 0;
    errno = EIO;
    return 1;
}

static int must_fail_descriptor(const char *operation, int descriptor) {
    char link[32], path[PATH_MAX] = {0};
    if (is_idle()) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return readlink(link, path, sizeof path - 1) > 0 && must_fail_path(operation, path);
}

#define WRAP(type, name, parameters, arguments, must_fail, failure) \
    type name parameters { \
        static type (*_Atomic next) parameters; \
        if (!next) next = dlsym(RTLD_NEXT, #name); \
        return must_fail ? failure : next arguments; \
    }
#define WRAP_TRANSFER(name, operation, parameters, arguments) \
    WRAP(ssize_t, name, parameters, arguments, must_fail_descriptor(operation, file), -1)

WRAP_TRANSFER(read, "read", (int file, void *data, size_t size), (file, data, size))
WRAP_TRANSFER(readv, "read", (int file, const struct iovec *data, int size), (file, data, size))
WRAP_TRANSFER(pread64, "read", (int file, void *data, size_t size, off64_t offset), (file, data, size, offset))
WRAP_TRANSFER(write, "write", (int file, const void *data, size_t size), (file, data, size))
WRAP_TRANSFER(writev, "write", (int file, const struct iovec *data, int size), (file, data, size))
WRAP_TRANSFER(pwrite64, "write", (int file, const void *data, size_t size, off64_t offset), (file, data, size, offset))
WRAP(int, ftruncate64, (int file, off64_t size), (file, size), must_fail_descriptor("write", file), -1)
WRAP(int, fsync, (int file), (file), must_fail_descriptor("sync", file), -1)
WRAP(int, fdatasync, (int file), (file), must_fail_descriptor("sync", file), -1)
WRAP(int, rename, (const char *old, const char *new), (old, new), must_fail_path("rename", new), -1)
WRAP(DIR *, opendir, (const char *path), (path), must_fail_path("open", path), NULL)

int open64(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    mode_t mode = flags & (O_CREAT | O_TMPFILE) ? va_arg(arguments, mode_t) : 0;
    va_end(arguments);
    return must_fail_path("open", path) ? -1 : syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
