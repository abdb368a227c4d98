package com.cireda.ledger.server.archive;

import java.time.Duration;

/** Paces the archive's tasks. Thread-safe. */
interface ArchiveClock {
  ArchiveClock SYSTEM =
      new ArchiveClock() {
        @Override
        public long getNanos() {
          return System.nanoTime();
        }

        @Override
        public void sleep(Duration duration) throws InterruptedException {
          Thread.sleep(duration);
        }
      };

  long getNanos();

  void sleep(Duration duration) throws InterruptedException;
}
