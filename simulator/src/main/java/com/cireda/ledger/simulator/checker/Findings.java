package com.cireda.ledger.simulator.checker;

import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects violations and counts from every thread of a check. */
public final class Findings {
  private static final int DETAILS_PER_KIND_MAX = 10;

  private final Map<String, LongAdder> counts = new ConcurrentHashMap<>();
  private final Queue<Violation> violations = new ConcurrentLinkedQueue<>();

  synchronized void reportViolation(Violation.Kind kind, String detail) {
    addCount(toCountName(kind), 1);
    if (getCounter(toCountName(kind)).sum() <= DETAILS_PER_KIND_MAX) {
      violations.add(new Violation(kind, detail));
    }
  }

  /** Reports a violation unless {@code actual} equals {@code expected}. */
  void expectEqual(
      Violation.Kind kind,
      Supplier<String> subject,
      @Nullable Object actual,
      @Nullable Object expected) {
    if (!Objects.equals(actual, expected)) {
      reportViolation(kind, subject.get() + " is " + actual + ", expected " + expected);
    }
  }

  void addCount(String name, long amount) {
    getCounter(name).add(amount);
  }

  /** Counts a comparison that unknown outcomes left the history unable to decide. */
  void countUndecided() {
    addCount("undecided", 1);
  }

  CheckReport toReport() {
    Map<String, Long> totals = new TreeMap<>();
    counts.forEach((name, count) -> totals.put(name, count.sum()));
    return new CheckReport(
        Stream.of(Violation.Kind.values())
            .mapToLong(kind -> totals.getOrDefault(toCountName(kind), 0L))
            .sum(),
        violations.stream().sorted(Comparator.comparing(Violation::kind)).toList(),
        totals.getOrDefault(toCountName(Violation.Kind.UNEXPLAINED_CONFLICT), 0L),
        totals);
  }

  private LongAdder getCounter(String name) {
    return counts.computeIfAbsent(name, _ -> new LongAdder());
  }

  private static String toCountName(Violation.Kind kind) {
    return "violations." + kind;
  }
}
