// A preloaded library that records how to undo each write below a node's data directory, until the
// file is synced. UNDO_DIRECTORY has one log per inode. UnsyncedWrites.java applies them.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#define NEXT(name) ({ static __typeof__(name) *next; next ? next : (next = dlsym(RTLD_NEXT, #name)); })

struct record {
  int64_t file_size;
  int64_t offset;
  int64_t length;
  char overwritten[];
};

static void format_log_path(char *path, const struct stat *file) {
  snprintf(path, PATH_MAX, "%s/%ju", getenv("UNDO_DIRECTORY"), (uintmax_t) file->st_ino);
}

// Called before the sync. A power loss during a sync may keep its data too.
static void delete_log(int fd) {
  struct stat file;
  char path[PATH_MAX];
  if (fstat(fd, &file) == 0) {
    format_log_path(path, &file);
    unlink(path);
  }
}

// A negative offset stands for the file's position.
static void record_write(int fd, off_t offset, size_t count) {
  struct stat file;
  if (fstat(fd, &file) != 0 || !S_ISREG(file.st_mode)) return;
  char link[32], path[PATH_MAX] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) < 0) return;
  if (!strstr(path, "/data/log/") && !strstr(path, "/data/stores/")) return;
  int flags = fcntl(fd, F_GETFL);
  if (flags & O_DSYNC) {
    delete_log(fd);  // It may be that of a deleted file with the same inode.
    return;
  }
  if (flags & O_APPEND) offset = file.st_size;
  if (offset < 0) offset = lseek(fd, 0, SEEK_CUR);
  size_t length = offset >= file.st_size ? 0 : file.st_size - offset;
  if (length > count) length = count;

  struct record *record = malloc(sizeof *record + length);
  *record = (struct record) {file.st_size, offset, 0};
  if (length > 0) {
    int reader = open(link, O_RDONLY | O_CLOEXEC);
    ssize_t read_count = pread(reader, record->overwritten, length, offset);
    record->length = read_count < 0 ? 0 : read_count;
    close(reader);
  }
  format_log_path(path, &file);
  int log = open(path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  NEXT(write)(log, record, sizeof *record + record->length);
  close(log);
  free(record);
}

ssize_t write(int fd, const void *buffer, size_t count) {
  record_write(fd, -1, count);
  return NEXT(write)(fd, buffer, count);
}

ssize_t writev(int fd, const struct iovec *buffers, int buffer_count) {
  size_t count = 0;
  for (int i = 0; i < buffer_count; i++) count += buffers[i].iov_len;
  record_write(fd, -1, count);
  return NEXT(writev)(fd, buffers, buffer_count);
}

ssize_t pwrite(int fd, const void *buffer, size_t count, off_t offset) {
  record_write(fd, offset, count);
  return NEXT(pwrite)(fd, buffer, count, offset);
}

ssize_t pwrite64(int fd, const void *buffer, size_t count, off64_t offset) {
  record_write(fd, offset, count);
  return NEXT(pwrite64)(fd, buffer, count, offset);
}

int fsync(int fd) {
  delete_log(fd);
  return NEXT(fsync)(fd);
}

int fdatasync(int fd) {
  delete_log(fd);
  return NEXT(fdatasync)(fd);
}
