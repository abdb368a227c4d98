/* For LD_PRELOAD: while FAULT_TRIGGER exists, a lookup of a path that contains FAULT_PATH blocks, as on
   a hung mount. Each blocked call first appends its path to that file. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static void block_if_hung(const char *path) {
  if (!path || !strstr(path, getenv("FAULT_PATH"))) return;
  int descriptor = open(getenv("FAULT_TRIGGER"), O_WRONLY | O_APPEND);
  if (descriptor < 0) return;
  dprintf(descriptor, "%s\n", path);
  close(descriptor);
  while (syscall(SYS_faccessat, AT_FDCWD, getenv("FAULT_TRIGGER"), F_OK) == 0) usleep(100000);
}

int access(const char *path, int mode) {
  block_if_hung(path);
  return syscall(SYS_faccessat, AT_FDCWD, path, mode);
}

int statx(int directory, const char *path, int flags, unsigned mask, struct statx *result) {
  block_if_hung(path);
  return syscall(SYS_statx, directory, path, flags, mask, result);
}
