package com.cireda.ledger.server.scheduling;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.ThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Threads with Linux's {@code SCHED_IDLE} policy. Any other thread preempts them as soon as it
 * wakes, whereas it waits for the rest of a niced thread's time slice, on each of a sync's dozen
 * hand-offs (journal/sync-path.md). Elsewhere they are ordinary threads.
 *
 * <p>A thread inherits its creator's policy and cannot leave this one without privileges. Tasks
 * must therefore start no thread, nor wake a virtual thread, which can start a carrier.
 */
final class IdleThreads {
  private static final Logger LOG = LoggerFactory.getLogger(IdleThreads.class);
  private static final int SCHED_IDLE = 5;
  private static final int CALLING_THREAD = 0;

  private IdleThreads() {}

  static ThreadFactory createFactory(String namePrefix) {
    return PreemptibleThreads.createFactory(
        namePrefix,
        () ->
            Linker.nativeLinker()
                .defaultLookup()
                .find("sched_setscheduler")
                .ifPresent(IdleThreads::setIdlePolicy));
  }

  @SuppressWarnings("restricted")
  private static void setIdlePolicy(MemorySegment function) {
    var signature = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment priority = arena.allocateFrom(JAVA_INT, 0);
      int status =
          (int)
              Linker.nativeLinker()
                  .downcallHandle(function, signature)
                  .invokeExact(CALLING_THREAD, SCHED_IDLE, priority);
      if (status != 0) {
        LOG.info("sched_setscheduler refused SCHED_IDLE; background work has normal priority");
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call sched_setscheduler", e);
    }
  }
}
