/* For LD_PRELOAD: while FAULT_TRIGGER exists, FAULT_CALL fails with EIO on paths that match FAULT_REGEX.
   If FAULT_DISK_FULL is set, it fails with ENOSPC. */
#define _GNU_SOURCE
#include <errno.h>
#include <regex.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static regex_t path_regex;
static const char *failing_call;

__attribute__((constructor)) static void read_environment(void) {
  if (regcomp(&path_regex, getenv("FAULT_REGEX"), REG_EXTENDED | REG_NOSUB) != 0) abort();
  failing_call = getenv("FAULT_CALL");
}

static int should_fail(const char *call, int descriptor) {
  char link[64], path[4096] = {0};
  if (!failing_call || strcmp(call, failing_call) != 0 || access(getenv("FAULT_TRIGGER"), F_OK) != 0) return 0;
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof path - 1) < 0 || regexec(&path_regex, path, 0, NULL, 0) != 0) return 0;
  errno = getenv("FAULT_DISK_FULL") ? ENOSPC : EIO;
  return 1;
}

ssize_t read(int descriptor, void *buffer, size_t size) {
  return should_fail("FAIL_READS", descriptor) ? -1 : syscall(SYS_read, descriptor, buffer, size);
}

ssize_t pread(int descriptor, void *buffer, size_t size, off_t offset) {
  return should_fail("FAIL_READS", descriptor) ? -1 : syscall(SYS_pread64, descriptor, buffer, size, offset);
}

ssize_t pread64(int descriptor, void *buffer, size_t size, off64_t offset) {
  return pread(descriptor, buffer, size, offset);
}

ssize_t readv(int descriptor, const struct iovec *buffers, int count) {
  return should_fail("FAIL_READS", descriptor) ? -1 : syscall(SYS_readv, descriptor, buffers, count);
}

ssize_t write(int descriptor, const void *buffer, size_t size) {
  return should_fail("FAIL_WRITES", descriptor) ? -1 : syscall(SYS_write, descriptor, buffer, size);
}

ssize_t pwrite(int descriptor, const void *buffer, size_t size, off_t offset) {
  return should_fail("FAIL_WRITES", descriptor) ? -1 : syscall(SYS_pwrite64, descriptor, buffer, size, offset);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t size, off64_t offset) {
  return pwrite(descriptor, buffer, size, offset);
}

ssize_t writev(int descriptor, const struct iovec *buffers, int count) {
  return should_fail("FAIL_WRITES", descriptor) ? -1 : syscall(SYS_writev, descriptor, buffers, count);
}

static int should_fail_copy(int source, int target) {
  return should_fail("FAIL_READS", source) || should_fail("FAIL_WRITES", target);
}

ssize_t sendfile64(int target, int source, off64_t *offset, size_t size) {
  return should_fail_copy(source, target) ? -1 : syscall(SYS_sendfile, target, source, offset, size);
}

ssize_t copy_file_range(int source, off64_t *source_offset, int target, off64_t *target_offset, size_t size, unsigned flags) {
  return should_fail_copy(source, target) ? -1 : syscall(SYS_copy_file_range, source, source_offset, target, target_offset, size, flags);
}

int fsync(int descriptor) {
  return should_fail("FAIL_SYNCS", descriptor) ? -1 : syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
  return should_fail("FAIL_SYNCS", descriptor) ? -1 : syscall(SYS_fdatasync, descriptor);
}
