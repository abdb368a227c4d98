package com.cireda.ledger.simulator.checker.model;

import com.cireda.ledger.simulator.checker.rules.Fact;
import com.cireda.ledger.simulator.checker.wire.Json;
import com.cireda.ledger.simulator.checker.wire.Micros;
import com.cireda.ledger.simulator.checker.wire.Observation;
import com.cireda.ledger.simulator.checker.wire.Route;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every source's configuration and watermark over system time. */
public final class Sources {
  private final NavigableMap<Long, List<SourceState>> timeline =
      new TreeMap<>(Map.of(Long.MIN_VALUE, List.of()));
  private final NavigableSet<Long> freshnessChangeTimes = new TreeSet<>();
  private final Map<String, SourceState> current = new TreeMap<>();

  /** For each source, the time from which it certainly had each watermark. */
  private final Map<String, NavigableMap<Long, Long>> watermarkTimes = new HashMap<>();

  private record Configuration(
      String kind, @Nullable String maxLag, @Nullable String scope, @Nullable String timeZone) {}

  private record Update(long time, String sourceId, long lowWatermark, long highWatermark) {}

  Sources(List<Operation> operations) {
    NavigableMap<Long, List<Runnable>> changes = new TreeMap<>();
    Map<String, Long> creationTimes = new HashMap<>();
    for (Operation operation : operations) {
      if (operation.matches("PUT /v1/sources/{id}") && operation.isSuccessful()) {
        creationTimes.merge(operation.route().id(), operation.systemTime(), Math::min);
        changes
            .computeIfAbsent(operation.systemTime(), _ -> new ArrayList<>())
            .add(() -> applyConfiguration(operation));
      }
    }
    for (Update update : operations.parallelStream().flatMap(Sources::findUpdate).toList()) {
      changes
          .computeIfAbsent(
              Math.max(update.time, creationTimes.getOrDefault(update.sourceId, Micros.MIN)),
              _ -> new ArrayList<>())
          .add(() ->
              current.computeIfPresent(
                  update.sourceId,
                  (_, source) ->
                      source.raiseWatermarks(update.lowWatermark, update.highWatermark)));
    }
    changes.forEach((time, updates) -> {
      updates.forEach(Runnable::run);
      timeline.put(time, List.copyOf(current.values()));
      current.forEach((sourceId, source) ->
          watermarkTimes
              .computeIfAbsent(sourceId, _ -> new TreeMap<>())
              .putIfAbsent(source.lowWatermark(), time));
    });
    timeline.tailMap(Long.MIN_VALUE, false).forEach(this::indexFreshnessChanges);
  }

  public List<SourceState> getStates(long time) {
    return timeline.floorEntry(time).getValue();
  }

  /** Returns the last configuration of {@code sourceId}, if the history has one. */
  public Optional<SourceState> findSource(String sourceId) {
    return Optional.ofNullable(current.get(sourceId));
  }

  public ZoneId getZone(String sourceId) {
    return findSource(sourceId).map(SourceState::zone).orElse(ZoneOffset.UTC);
  }

  /** Parses a fact of a reply, which names its source. */
  public Fact parseFact(Observation row) {
    String sourceId = Objects.requireNonNull(row.sourceId(), "sourceId");
    return Fact.of(sourceId, row, getZone(sourceId));
  }

  /** Returns when a source first certainly passed its entry of {@code watermarks}, or never. */
  public long findFirstAdvance(Map<String, Long> watermarks) {
    return watermarks.entrySet().stream()
        .map(entry ->
            watermarkTimes
                .getOrDefault(entry.getKey(), Collections.emptyNavigableMap())
                .higherEntry(entry.getValue()))
        .filter(Objects::nonNull)
        .mapToLong(Map.Entry::getValue)
        .min()
        .orElse(Micros.NEVER);
  }

  /** Returns the times at which some source may fall behind or recover. */
  public NavigableSet<Long> getFreshnessChangeTimes() {
    return freshnessChangeTimes;
  }

  public Freshness getFreshness(MemberState member, long time) {
    return new Freshness(
        time,
        getStates(time).stream()
            .filter(source -> source.coversAll() || member.isLinkedTo(source.sourceId()))
            .toList());
  }

  private static Stream<Update> findUpdate(Operation operation) {
    if (!operation.matches(Route.OBSERVATIONS) || !operation.mayHaveCommitted()) {
      return Stream.of();
    }
    return Stream.<String>ofNullable(Json.findText(operation.entry().request().read(), "watermark"))
        .map(Micros::parse)
        .map(watermark ->
            new Update(
                operation.getWindow().earliest(),
                operation.route().id(),
                operation.isSuccessful() ? watermark : Micros.MIN,
                watermark));
  }

  private void applyConfiguration(Operation operation) {
    Configuration configuration = operation.parseRequest(Configuration.class);
    long defaultLagDays =
        switch (configuration.kind) {
          case "clinic" -> 2;
          case "claims" -> 46;
          default -> 1;
        };
    var source =
        new SourceState(
            operation.route().id(),
            configuration.kind,
            configuration.maxLag == null
                ? defaultLagDays * Micros.DAY
                : Duration.parse(configuration.maxLag).toNanos() / 1_000,
            !"linked".equals(configuration.scope),
            configuration.timeZone == null ? ZoneOffset.UTC : ZoneId.of(configuration.timeZone),
            Micros.MIN,
            Micros.MIN);
    current.merge(
        source.sourceId(),
        source,
        (previous, next) ->
            next.raiseWatermarks(previous.lowWatermark(), previous.highWatermark()));
  }

  private void indexFreshnessChanges(long time, List<SourceState> sources) {
    if (!summarizeFreshness(getStates(time - 1), time - 1)
        .equals(summarizeFreshness(sources, time))) {
      freshnessChangeTimes.add(time);
    }
    long endTime = Objects.requireNonNullElse(timeline.higherKey(time), Micros.NEVER);
    for (SourceState source : sources) {
      LongStream.of(source.lowWatermark(), source.highWatermark())
          .map(watermark -> watermark + source.maxLag() + 1)
          .filter(expiry -> time < expiry && expiry < endTime)
          .forEach(freshnessChangeTimes::add);
    }
  }

  private static List<?> summarizeFreshness(List<SourceState> sources, long time) {
    return sources.stream()
        .map(source ->
            List.of(
                source.kind(),
                source.coversAll(),
                source.isPossiblyBehind(time),
                source.isCertainlyBehind(time)))
        .toList();
  }
}
