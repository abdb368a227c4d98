package com.cireda.ledger.log.state;

import com.cireda.ledger.log.LogForkedException;
import com.cireda.ledger.log.LogState;
import com.cireda.ledger.log.LogTruncatedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The outcome of every retained entry. The snapshot is taken at the truncation point, not at the
 * applied index, so a restart recomputes all of these by replay and they need no storage of their
 * own.
 */
final class OutcomeHistory {
  private static final int MAX_ENTRIES_PER_SIGNAL = 256;

  private final ReentrantLock lock = new ReentrantLock();
  private final java.util.concurrent.locks.Condition appended = lock.newCondition();
  private final List<Outcome> outcomes = new ArrayList<>();
  private LogState base = LogState.INITIAL;
  private volatile long firstIndex = 1;
  private volatile long lastIndex;

  long getFirstIndex() {
    return firstIndex;
  }

  long getLastIndex() {
    return lastIndex;
  }

  /** Readers are woken only by the last entry of a commit, so that each gets them all at once. */
  void appendOutcome(Outcome outcome, boolean isLastCommitted) {
    lock.lock();
    try {
      outcomes.add(outcome);
      lastIndex = base.index() + outcomes.size();
      if (isLastCommitted || lastIndex % MAX_ENTRIES_PER_SIGNAL == 0) {
        appended.signalAll();
      }
    } finally {
      lock.unlock();
    }
  }

  /** Drops the outcomes that {@code state} covers, which may be more than there are. */
  void rebaseOnState(LogState state) {
    lock.lock();
    try {
      outcomes.subList(0, (int) Math.min(state.index() - base.index(), outcomes.size())).clear();
      base = state;
      firstIndex = state.index() + 1;
      lastIndex = state.index() + outcomes.size();
      appended.signalAll();
    } finally {
      lock.unlock();
    }
  }

  /**
   * Returns up to {@code maxCount} outcomes from {@code index} on; none after the timeout.
   *
   * @param previousTimeMicros the reader's system time of the entry before {@code index}, or 0
   * @throws LogForkedException if this log has another entry there, or will have
   */
  List<Outcome> awaitOutcomes(long index, long previousTimeMicros, int maxCount, long timeoutNanos)
      throws InterruptedException, LogTruncatedException {
    lock.lock();
    try {
      long remainingNanos = timeoutNanos;
      while (lastIndex < index) {
        requireEntry(index - 1, previousTimeMicros);
        if (remainingNanos <= 0) {
          return List.of();
        }
        remainingNanos = appended.awaitNanos(remainingNanos);
      }
      if (index < firstIndex) {
        throw new LogTruncatedException(index, firstIndex);
      }
      requireEntry(index - 1, previousTimeMicros);
      int offset = (int) (index - firstIndex);
      return new ArrayList<>(
          outcomes.subList(offset, Math.min(outcomes.size(), offset + maxCount)));
    } finally {
      lock.unlock();
    }
  }

  /** System time strictly increases, so a log that ends before {@code index} can also refute it. */
  private void requireEntry(long index, long systemTimeMicros) {
    long comparedIndex = Math.min(index, lastIndex);
    long loggedMicros =
        comparedIndex < firstIndex
            ? base.systemTimeMicros()
            : outcomes.get((int) (comparedIndex - firstIndex)).systemTimeMicros();
    if (systemTimeMicros != 0
        && (comparedIndex == index
            ? loggedMicros != systemTimeMicros
            : loggedMicros >= systemTimeMicros)) {
      throw new LogForkedException(index);
    }
  }

  /** Returns the state after {@code index}, which must not exceed {@link #getLastIndex}. */
  LogState computeState(long index) throws LogTruncatedException {
    LogState start;
    List<Outcome> replayed;
    lock.lock();
    try {
      if (index < base.index()) {
        throw new LogTruncatedException(index, firstIndex);
      }
      start = base;
      replayed = new ArrayList<>(outcomes.subList(0, (int) (index - base.index())));
    } finally {
      lock.unlock();
    }
    RegisterMachine machine = new RegisterMachine(start);
    replayed.forEach(machine::applyOutcome);
    return machine.toState();
  }

  /** As {@link #computeState}, in constant time. */
  LogState getStateWithoutRegisters(long index) throws LogTruncatedException {
    lock.lock();
    try {
      if (index < base.index()) {
        throw new LogTruncatedException(index, firstIndex);
      }
      if (index == base.index()) {
        return new LogState(index, base.systemTimeMicros(), base.clockOffsetMicros(), Map.of());
      }
      Outcome outcome = outcomes.get((int) (index - firstIndex));
      return new LogState(index, outcome.systemTimeMicros(), outcome.clockOffsetMicros(), Map.of());
    } finally {
      lock.unlock();
    }
  }
}
