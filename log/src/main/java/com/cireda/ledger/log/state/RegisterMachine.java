package com.cireda.ledger.log.state;

import com.cireda.ledger.log.Condition;
import com.cireda.ledger.log.LogState;
import com.cireda.ledger.log.format.proto.Admission;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Assigns system times and admits or voids entries. It reads nothing but its input. */
final class RegisterMachine {
  /** About 3,000 years, which keeps system time far from overflow. */
  static final long MAX_CLOCK_OFFSET_MICROS = 100_000_000_000_000_000L;

  private final Map<String, Long> registers;
  private long index;
  private long systemTimeMicros;
  private long clockOffsetMicros;

  RegisterMachine(LogState state) {
    registers = new HashMap<>(state.registers());
    index = state.index();
    systemTimeMicros = state.systemTimeMicros();
    clockOffsetMicros = state.clockOffsetMicros();
  }

  /** Returns the outcome of the next entry, without changing the state. */
  Outcome decideOutcome(Admission admission, long clockMicros) {
    boolean admitted = isAdmitted(admission, computeTime(clockMicros, clockOffsetMicros));
    long offsetMicros = clockOffsetMicros + (admitted ? admission.getClockAdvanceMicros() : 0);
    return new Outcome(
        computeTime(clockMicros, offsetMicros),
        offsetMicros,
        admitted,
        admitted ? listWrites(admission) : List.of());
  }

  /** An entry of Raft's own has no clock reading, so the offset must not apply to it. */
  private long computeTime(long clockMicros, long offsetMicros) {
    return Math.max(systemTimeMicros + 1, clockMicros == 0 ? 0 : clockMicros + offsetMicros);
  }

  void applyOutcome(Outcome outcome) {
    index++;
    systemTimeMicros = outcome.systemTimeMicros();
    clockOffsetMicros = outcome.clockOffsetMicros();
    for (Outcome.Write write : outcome.writes()) {
      registers.put(write.key(), write.value());
    }
  }

  long getIndex() {
    return index;
  }

  LogState toState() {
    return new LogState(index, systemTimeMicros, clockOffsetMicros, registers);
  }

  private boolean isAdmitted(Admission admission, long timeMicros) {
    for (Admission.Condition condition : admission.getConditionsList()) {
      long value =
          condition.getKey().equals(Condition.SYSTEM_TIME_KEY)
              ? timeMicros
              : registers.getOrDefault(condition.getKey(), 0L);
      if (value < condition.getMin() || value > condition.getMax()) {
        return false;
      }
    }
    return clockOffsetMicros + admission.getClockAdvanceMicros() <= MAX_CLOCK_OFFSET_MICROS;
  }

  private List<Outcome.Write> listWrites(Admission admission) {
    Outcome.Write[] writes = new Outcome.Write[admission.getUpdatesCount()];
    for (int i = 0; i < writes.length; i++) {
      Admission.Update update = admission.getUpdates(i);
      writes[i] =
          new Outcome.Write(update.getKey(), update.hasValue() ? update.getValue() : index + 1);
    }
    return List.of(writes);
  }
}
