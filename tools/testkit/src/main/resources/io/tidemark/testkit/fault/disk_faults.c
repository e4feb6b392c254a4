/*
 * A preloaded library that makes a power cut and a hung disk possible. DiskFaults compiles it.
 *
 * It appends a record to the file $TIDEMARK_DISK_JOURNAL.PID before each write to a regular file,
 * and after each sync. A sync blocks while the file $TIDEMARK_DISK_JOURNAL.hung exists.
 *
 * A write that has no record, such as one through a memory mapping, counts as durable.
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#define CURRENT_OFFSET (-1)
#define SYNC_RECORD (-1)

/* A write's record is followed by the overwritten_count bytes that were at offset. */
struct record {
  int64_t inode;
  /* Tells apart the files that have had this inode. */
  int64_t creation_nanos;
  /* The size before a write, or SYNC_RECORD. */
  int64_t file_size;
  /* Of a write, its offset in the file. Of a sync, the size of the journal at its start. */
  int64_t offset;
  int64_t overwritten_count;
};

static int journal = -1;
static char hang_path[PATH_MAX];

__attribute__((constructor)) static void open_journal(void) {
  const char *prefix = getenv("TIDEMARK_DISK_JOURNAL");
  if (prefix != NULL) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s.%d", prefix, getpid());
    snprintf(hang_path, sizeof hang_path, "%s.hung", prefix);
    journal = open(path, O_WRONLY | O_CREAT | O_TRUNC | O_APPEND | O_CLOEXEC, 0600);
  }
}

/* Returns whether fd is a regular file, and if so describes it in record. */
static int describe_file(int fd, struct record *record) {
  struct statx status;
  unsigned mask = STATX_TYPE | STATX_INO | STATX_SIZE | STATX_BTIME;
  if (journal < 0 || statx(fd, "", AT_EMPTY_PATH, mask, &status) != 0 || !S_ISREG(status.stx_mode)) {
    return 0;
  }
  int64_t creation_nanos = status.stx_btime.tv_sec * 1000000000LL + status.stx_btime.tv_nsec;
  *record = (struct record){status.stx_ino, creation_nanos, status.stx_size, 0, 0};
  return 1;
}

static void append_record(struct record *record, void *overwritten) {
  struct iovec parts[] = {{record, sizeof *record}, {overwritten, record->overwritten_count}};
  syscall(SYS_writev, journal, parts, 2);
}

static void record_write(int fd, int64_t offset, size_t count) {
  struct record record;
  if (!describe_file(fd, &record)) {
    return;
  }
  if (offset == CURRENT_OFFSET) {
    offset = fcntl(fd, F_GETFL) & O_APPEND ? record.file_size : lseek(fd, 0, SEEK_CUR);
  }
  record.offset = offset;
  void *overwritten = offset < record.file_size ? malloc(count) : NULL;
  if (overwritten != NULL) {
    /* fd may be write-only. Closing this one drops the process's POSIX locks on the file. */
    char path[32];
    snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
    int is_readable = (fcntl(fd, F_GETFL) & O_ACCMODE) == O_RDWR;
    int reader = is_readable ? fd : open(path, O_RDONLY | O_CLOEXEC);
    ssize_t read_count = pread(reader, overwritten, count, offset);
    record.overwritten_count = read_count < 0 ? 0 : read_count;
    if (!is_readable) {
      close(reader);
    }
  }
  append_record(&record, overwritten);
  free(overwritten);
}

static int sync_file(long system_call, int fd) {
  struct record record;
  int64_t journal_size = lseek(journal, 0, SEEK_END);
  while (journal >= 0 && access(hang_path, F_OK) == 0) {
    usleep(10000);
  }
  int result = syscall(system_call, fd);
  if (result == 0 && describe_file(fd, &record)) {
    record.file_size = SYNC_RECORD;
    record.offset = journal_size;
    append_record(&record, NULL);
  }
  return result;
}

ssize_t write(int fd, const void *buffer, size_t count) {
  record_write(fd, CURRENT_OFFSET, count);
  return syscall(SYS_write, fd, buffer, count);
}

ssize_t pwrite(int fd, const void *buffer, size_t count, off_t offset) {
  record_write(fd, offset, count);
  return syscall(SYS_pwrite64, fd, buffer, count, offset);
}

ssize_t pwrite64(int fd, const void *buffer, size_t count, off64_t offset) {
  return pwrite(fd, buffer, count, offset);
}

int fsync(int fd) { return sync_file(SYS_fsync, fd); }

int fdatasync(int fd) { return sync_file(SYS_fdatasync, fd); }
