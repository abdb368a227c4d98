/* For LD_PRELOAD: while FAULT_TRIGGER exists, FAULT_CALL fails with EIO on paths that match FAULT_REGEX. */
#define _GNU_SOURCE
#include <errno.h>
#include <regex.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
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
  errno = EIO;
  return 1;
}

ssize_t read(int descriptor, void *buffer, size_t size) {
  return should_fail("FAIL_READS", descriptor) ? -1 : syscall(SYS_read, descriptor, buffer, size);
}

ssize_t pread(int descriptor, void *buffer, size_t size, off_t offset) {
  return should_fail("FAIL_READS", descriptor) ? -1 : syscall(SYS_pread64, descriptor, buffer, size, offset);
}

ssize_t write(int descriptor, const void *buffer, size_t size) {
  return should_fail("FAIL_WRITES", descriptor) ? -1 : syscall(SYS_write, descriptor, buffer, size);
}

int fsync(int descriptor) {
  return should_fail("FAIL_SYNCS", descriptor) ? -1 : syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
  return should_fail("FAIL_SYNCS", descriptor) ? -1 : syscall(SYS_fdatasync, descriptor);
}
