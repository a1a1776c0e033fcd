/* Preloaded into a machine's processes: moves their wall clock by the seconds in the file $CLOCK_SKEW, even as they run. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static int (*true_clock)(clockid_t, struct timespec *);
static const volatile int64_t *skew_seconds;

__attribute__((constructor)) static void attach(void) {
  int file = open(getenv("CLOCK_SKEW"), O_RDONLY);
  skew_seconds = mmap(NULL, sizeof *skew_seconds, PROT_READ, MAP_SHARED, file, 0);
  close(file);
  true_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec *now) {
  if (!true_clock) attach();
  int result = true_clock(clock, now);
  if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) now->tv_sec += *skew_seconds;
  return result;
}

int gettimeofday(struct timeval *now, void *zone) {
  struct timespec exact;
  int result = clock_gettime(CLOCK_REALTIME, &exact);
  TIMESPEC_TO_TIMEVAL(now, &exact);
  return result;
}
