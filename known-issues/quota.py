"""The source of a library that makes a small disk look like a quota on a large one."""
QUOTA = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <sys/statvfs.h>
#include <unistd.h>
#define REAL(name) __typeof__(name) *real = dlsym(RTLD_NEXT, #name)
#define WRITE(name, offset) ssize_t name(int file, const void *bytes, size_t count, offset at) { \
    REAL(name); ssize_t n = real(file, bytes, count, at); if (n < 0 && errno == ENOSPC) errno = EDQUOT; return n; }
#define STAT(name) int name(const char *path, struct name *s) { REAL(name); int n = real(path, s); \
    if (!n) { s->f_blocks += 1 << 22; s->f_bfree += 1 << 22; s->f_bavail += 1 << 22; } return n; }
WRITE(pwrite, off_t) WRITE(pwrite64, off64_t) STAT(statvfs) STAT(statvfs64)
"""
