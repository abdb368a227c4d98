package com.cireda.ledger.simulator.checker.model;

import com.cireda.ledger.simulator.checker.wire.Json;
import com.cireda.ledger.simulator.checker.wire.Micros;
import com.cireda.ledger.simulator.checker.wire.Route;
import com.cireda.ledger.simulator.checker.wire.SyncReply;
import com.cireda.ledger.simulator.history.Attempt;
import com.cireda.ledger.simulator.history.Body;
import com.cireda.ledger.simulator.history.History;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * An attempt positioned in system time.
 *
 * @param floor the greatest system time in any reply that arrived, on the same clock, before this
 *     attempt started
 * @param systemTime the {@code systemTime} or {@code asOf} of its reply, or {@link Micros#MIN}
 */
public record Operation(History.Entry entry, Route route, long floor, long systemTime) {
  /** Positions every entry of {@code history}. */
  public static List<Operation> createAll(History history) {
    List<Operation> operations =
        history.getEntries().parallelStream()
            .map(entry ->
                new Operation(entry, Route.of(entry.attempt()), Micros.MIN, findSystemTime(entry)))
            .toList();
    Map<String, NavigableMap<Long, Long>> floorsByClock = new HashMap<>();
    for (Operation operation :
        operations.stream()
            .sorted(Comparator.comparingLong(item -> item.getAttempt().endNanos()))
            .toList()) {
      var floors =
          floorsByClock.computeIfAbsent(
              operation.entry.clockId(), _ -> new TreeMap<>(Map.of(Long.MIN_VALUE, Micros.MIN)));
      if (operation.systemTime > floors.lastEntry().getValue()) {
        floors.put(operation.getAttempt().endNanos(), operation.systemTime);
      }
    }
    return operations.stream()
        .map(operation -> {
          var floors = Objects.requireNonNull(floorsByClock.get(operation.entry.clockId()));
          long floor = floors.lowerEntry(operation.getAttempt().startNanos()).getValue();
          return new Operation(operation.entry, operation.route, floor, operation.systemTime);
        })
        .toList();
  }

  private static long findSystemTime(History.Entry entry) {
    Attempt attempt = entry.attempt();
    if (!attempt.isSuccessful() || !attempt.path().startsWith("/v1/")) {
      return Micros.MIN;
    }
    if (entry.reply().format() != Body.Format.JSON) {
      return SyncReply.parseSystemTime(entry.reply().format(), entry.reply().read());
    }
    String time =
        Json.findText(entry.reply().read(), attempt.method().equals("GET") ? "asOf" : "systemTime");
    return time == null ? Micros.MIN : Micros.parse(time);
  }

  public Attempt getAttempt() {
    return entry.attempt();
  }

  public boolean matches(String template) {
    return route.template().equals(template);
  }

  public boolean isSuccessful() {
    return getAttempt().isSuccessful();
  }

  public boolean mayHaveCommitted() {
    return isSuccessful() || getAttempt().isOutcomeUnknown();
  }

  /** Returns when this write took effect; an unknown outcome leaves the window open. */
  public Window getWindow() {
    if (isSuccessful()) {
      return new Window(systemTime, systemTime);
    }
    return new Window(getAttempt().isOutcomeUnknown() ? floor + 1 : Micros.NEVER, Micros.NEVER);
  }

  public <T> T parseRequest(Class<T> type) {
    return Json.parse(entry.request().read(), type);
  }

  public <T> T parseReply(Class<T> type) {
    return Json.parse(entry.reply().read(), type);
  }

  @Override
  public String toString() {
    Attempt attempt = getAttempt();
    return "%s %s on %s (status %d%s)"
        .formatted(
            attempt.method(),
            attempt.path(),
            attempt.node(),
            attempt.status(),
            systemTime == Micros.MIN ? "" : " at " + Micros.format(systemTime));
  }
}
