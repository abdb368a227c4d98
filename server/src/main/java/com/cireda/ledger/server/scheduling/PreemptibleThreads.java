package com.cireda.ledger.server.scheduling;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.stream.Stream;

/**
 * Makes a thread yield to those that serve requests. Since Linux 6.12, a waking thread preempts one
 * with a longer time slice (journal/compaction.md). Older kernels apply only the nice value, and
 * other systems nothing.
 */
public final class PreemptibleThreads {
  private static final Duration TIME_SLICE = Duration.ofMillis(20);

  /** Leaves a thread a fifth of a normal one's share. */
  private static final int NICE_INCREMENT = 7;

  /** Of sched_setattr, which sched_getattr follows. Only glibc 2.41 has functions for them. */
  private static final Map<String, Long> SYSTEM_CALL_NUMBERS =
      Map.of("Linux amd64", 314L, "Linux aarch64", 274L);

  // The layout of struct sched_attr.
  private static final long ATTRIBUTES_BYTES = 48;
  private static final int POLICY_OFFSET = 4;
  private static final int FLAGS_OFFSET = 8;
  private static final int NICE_OFFSET = 16;
  private static final int RUNTIME_OFFSET = 24;
  private static final long RESET_ON_FORK = 1;
  private static final long CALLING_THREAD = 0;
  private static final int SCHED_IDLE = 5;

  private PreemptibleThreads() {}

  /** Keeps the calling thread's share of the CPU. Threads that it starts are ordinary ones. */
  public static void lengthenTimeSlice() {
    setAttributes(CALLING_THREAD, 0, RESET_ON_FORK, false);
  }

  static void lengthenInheritedTimeSlice(long threadId) {
    setAttributes(threadId, 0, 0, false);
  }

  /** Returns a factory of daemon threads that start with {@link #lengthenTimeSlice}. */
  public static ThreadFactory createLongSliceFactory(String namePrefix) {
    return createFactory(namePrefix, PreemptibleThreads::lengthenTimeSlice);
  }

  /**
   * Also raises the calling thread's nice value. New threads inherit that, so it must not wake a
   * virtual thread, which can start a carrier.
   */
  public static void lowerPriority() {
    setAttributes(CALLING_THREAD, NICE_INCREMENT, 0, false);
  }

  /** Returns a factory of daemon threads that start with {@link #lowerPriority}. */
  public static ThreadFactory createLowPriorityFactory(String namePrefix) {
    return createFactory(namePrefix, PreemptibleThreads::lowerPriority);
  }

  /**
   * As {@link #createLowPriorityFactory}, with {@code SCHED_IDLE}: a waking thread treats their
   * CPUs as free. Other processes can starve such a thread, and every safepoint then waits for it.
   */
  static ThreadFactory createIdleFactory(String namePrefix) {
    return createFactory(namePrefix, () -> setAttributes(CALLING_THREAD, NICE_INCREMENT, 0, true));
  }

  private static ThreadFactory createFactory(String namePrefix, Runnable initializer) {
    ThreadFactory factory = Thread.ofPlatform().name(namePrefix, 0).daemon().factory();
    return task ->
        factory.newThread(() -> {
          initializer.run();
          task.run();
        });
  }

  /**
   * Runs {@code task} {@code count} times at once on {@code threads}, and throws what one threw.
   */
  public static void runCopiesAndJoin(Runnable task, long count, Executor threads) {
    joinTask(
        CompletableFuture.allOf(
            Stream.generate(() -> CompletableFuture.runAsync(task, threads))
                .limit(count)
                .toArray(CompletableFuture<?>[]::new)));
  }

  /** Returns the result of {@code task}, or throws what it threw. */
  public static <T> T joinTask(CompletableFuture<T> task) {
    try {
      return task.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /**
   * {@code niceIncrement} is relative to the main thread. A kernel that refuses, as it does for a
   * rise in priority, leaves the thread as it is.
   */
  @SuppressWarnings("restricted")
  private static void setAttributes(long threadId, int niceIncrement, long flags, boolean isIdle) {
    Long number =
        SYSTEM_CALL_NUMBERS.get(
            System.getProperty("os.name") + " " + System.getProperty("os.arch"));
    if (number == null) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    MethodHandle systemCall =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("syscall"),
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      if ((long)
              systemCall.invokeExact(
                  number + 1, ProcessHandle.current().pid(), attributes, ATTRIBUTES_BYTES, 0L)
          == 0) {
        if (isIdle) {
          attributes.set(JAVA_INT, POLICY_OFFSET, SCHED_IDLE);
        }
        attributes.set(JAVA_LONG, FLAGS_OFFSET, flags);
        attributes.set(
            JAVA_INT, NICE_OFFSET, attributes.get(JAVA_INT, NICE_OFFSET) + niceIncrement);
        attributes.set(JAVA_LONG, RUNTIME_OFFSET, TIME_SLICE.toNanos());
        var _ = (long) systemCall.invokeExact((long) number, threadId, attributes, 0L, 0L);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call sched_setattr", e);
    }
  }
}
