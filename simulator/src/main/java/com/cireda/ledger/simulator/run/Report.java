package com.cireda.ledger.simulator.run;

import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.simulator.checker.CheckReport;
import com.cireda.ledger.simulator.measure.Measurement;
import com.cireda.ledger.simulator.measure.Phase;
import com.cireda.ledger.simulator.measure.Recovery;
import com.cireda.ledger.simulator.measure.SimulationReport;
import com.cireda.ledger.simulator.measure.TailBurst;
import com.cireda.ledger.simulator.measure.Timeline;
import com.cireda.ledger.simulator.measure.Waits;
import com.cireda.ledger.simulator.scenario.Scenario;
import com.cireda.ledger.simulator.tablets.SimulatedDevice;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The report of one run. docs/simulator.md defines its fields. */
public final class Report implements SimulationReport {

  static final String CPU_PER_SYNC = "cpuMicrosPerSync";

  private final ObjectNode json = Json.MAPPER.createObjectNode();
  private final Scenario scenario;
  private final Phase phase;
  private final Measurement measurement;
  private final long violationCount;

  Report(
      List<SimulationDirectory.ShardResult> shards,
      @Nullable StorageUse storage,
      @Nullable CheckReport check) {
    SimulationDirectory.ShardResult first = shards.getFirst();
    scenario = first.plan().scenario();
    List<PhaseResult> phases =
        PhaseResult.mergeShards(
            shards.stream().map(SimulationDirectory.ShardResult::phases).toList());
    phase = phases.getLast().phase();
    measurement = phases.getLast().measurement();
    List<String> failures =
        shards.stream()
            .flatMap(shard -> shard.phases().stream())
            .flatMap(result -> result.measurement().failures().stream())
            .collect(Collectors.toCollection(ArrayList::new));
    Recovery recovery =
        scenario.syncs().cooldownSeconds() > 0
            ? Recovery.of(measurement.getSamples(SimulatedDevice.SYNC_SERIES), phase.seconds())
            : null;
    if (recovery != null && !recovery.isWithin(scenario.syncs().maxRecoverySeconds())) {
      failures.add(
          "%s exceeds maxRecoverySeconds %s"
              .formatted(recovery, scenario.syncs().maxRecoverySeconds()));
    }
    violationCount = failures.size() + (check == null ? 0 : check.violationCount());

    json.put("scenario", scenario.name())
        .put("seed", first.plan().seed())
        .put("startedAt", phase.start().toString())
        .put("checked", check != null);
    ArrayNode violations = Json.MAPPER.valueToTree(failures);
    if (check != null) {
      json.put("violationCount", violationCount);
      json.put("unexplainedConflictCount", check.unexplainedConflictCount());
      check.violations().forEach(violation -> violations.add(violation.toString()));
    }
    json.set("violations", violations);
    writeSyncs(json.putObject("syncs"));
    if (recovery != null) {
      json.putPOJO("recovery", recovery);
    }
    scenario.link().classes().forEach(this::writeLink);
    if (scenario.syncs().online()) {
      writeOnline(json.putObject("online"));
    }
    writeVerdicts(json.putObject("verdicts"));
    writePackages(json.putObject("packages"));
    writeFeeds();
    if (storage != null) {
      writeStorage(storage);
    }
    writeEvents(json.putObject("events"));
    var timeline = Timeline.of(measurement.getSamples(SimulatedDevice.SYNC_SERIES));
    json.putPOJO("faults", FaultResult.listResults(measurement, timeline));
    json.putPOJO("slowPeriods", timeline.listSlowPeriods());
    json.putPOJO(
        "tailBursts", TailBurst.listLargest(measurement.getSamples(SimulatedDevice.SYNC_SERIES)));
    CpuReport.writeCpuPerSync(json.putObject(CPU_PER_SYNC), measurement, shards.size());
    writeCpu(json.putObject("cpu"));
    StageReport.writeSections(json, measurement);
    if (scenario.syncs().visit().isEnabled()) {
      VisitReport.writeFields(json, scenario, phases);
    }
    if (scenario.search().enabled() || phase.syncsPerSecond() > 0) {
      boolean sustained = new PhaseResult(phase, measurement).isSustained(scenario);
      json.putPOJO("sustainedPerSecond", sustained ? json.requiredAt("/syncs/perSecond") : 0);
    }
    if (!scenario.search().enabled() && scenario.syncs().isRelativeToCapacity()) {
      json.put("capacity", Math.round(phase.syncsPerSecond() / scenario.syncs().capacityShare()));
    }
    if (scenario.search().enabled() || scenario.syncs().isRelativeToCapacity()) {
      writeSearch(json.putArray("search"), phases);
    }
    json.putPOJO("hardware", first.hardware());
    json.putPOJO("checks", check == null ? Map.of() : check.counts());
    ArrayNode seconds = json.putArray("timeline");
    timeline
        .waitsBySecond()
        .forEach((second, waits) ->
            seconds
                .addObject()
                .put("second", second)
                .setAll(Json.MAPPER.<ObjectNode>valueToTree(waits)));
    json.putPOJO("parameters", scenario);
  }

  @Override
  public boolean hasViolation() {
    return violationCount > 0;
  }

  @Override
  public String toJson() throws IOException {
    return Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(json) + "\n";
  }

  /** Returns the main sections as text, one line each. */
  @Override
  public String toSummary() {
    StringBuilder text = new StringBuilder();
    for (Map.Entry<String, JsonNode> field : json.properties()) {
      if (field.getKey().equals(CPU_PER_SYNC)) {
        field
            .getValue()
            .forEachEntry((name, groups) -> text.append(formatLine("CPU us " + name, groups)));
      } else if (!Set.of("checks", "timeline", "tailBursts", "parameters", "violations")
          .contains(field.getKey())) {
        text.append(formatLine(field.getKey(), field.getValue()));
      }
    }
    json.path("violations")
        .forEach(violation -> text.append("VIOLATION %s%n".formatted(violation.asText())));
    return text.toString();
  }

  private static String formatLine(String name, JsonNode value) {
    return "%-16s %s%n"
        .formatted(name, value.toString().replace("\":", " ").replace("\"", "").replace(",", ", "));
  }

  private void writeSyncs(ObjectNode syncs) {
    List<Measurement.Sample> samples = measurement.getSamples(SimulatedDevice.SYNC_SERIES);
    int count = samples.size();
    writeWaits(syncs, samples);
    double seconds =
        Math.max(phase.seconds(), measurement.computeEndSeconds(SimulatedDevice.SYNC_SERIES));
    syncs
        .put("perSecond", computeRatio(count, seconds))
        .put("offeredPerSecond", computeRatio(phase.syncsPerSecond(), 1))
        .put("refusedCount", measurement.getCount("sync.refused"))
        .put("refusedShare", computeRatio(measurement.getCount("sync.refused"), count))
        .put("skippedCount", measurement.getCount("sync.skipped"))
        .put("attemptsPerSync", computeRatio(measurement.getCount("sync.attempts"), count))
        .put("requestBytesPerSync", computeRatio(measurement.getCount("sync.requestBytes"), count))
        .put("replyBytesPerSync", computeRatio(measurement.getCount("sync.replyBytes"), count))
        .put("dispatchLagP99Ms", Waits.of(measurement.getSamples("dispatchLag")).p99Ms());
  }

  private void writeLink(String name, Scenario.LinkClass linkClass) {
    List<Measurement.Sample> samples = measurement.getSamples("link." + name);
    ObjectNode link = json.withObjectProperty("links").putObject(name);
    writeWaits(link, samples);
    measurement
        .selectCounters("link." + name)
        .forEach((field, total) -> link.put(field, computeRatio(total, samples.size())));
    link.put(
        "minimumMs",
        Math.round(
            linkClass.computeMinimumMillis(
                link.path("requestBytes").asDouble(), link.path("replyBytes").asDouble())));
  }

  private void writeOnline(ObjectNode online) {
    long idleCount = measurement.getCount("idle.count");
    Waits alerts = Waits.of(measurement.getSamples("alert"));
    online
        .put(
            "idleShare",
            computeRatio(idleCount, measurement.getSamples(SimulatedDevice.SYNC_SERIES).size()))
        .put("idleRequestBytes", computeRatio(measurement.getCount("idle.requestBytes"), idleCount))
        .put("idleReplyBytes", computeRatio(measurement.getCount("idle.replyBytes"), idleCount))
        .put(
            "idleStoredBytes",
            computeRatio(
                measurement.getCount("idle.stored.bytes"),
                measurement.getCount("idle.stored.records")))
        .put("alertCount", alerts.count())
        .put("alertP50Ms", alerts.p50Ms())
        .put("alertP99Ms", alerts.p99Ms());
  }

  private void writeVerdicts(ObjectNode verdicts) {
    Map<String, Long> counts = measurement.selectCounters("verdict");
    long total = counts.values().stream().mapToLong(Long::longValue).sum();
    verdicts
        .put("count", total)
        .put("appliedShare", computeRatio(measurement.getCount("verdict.applied"), total));
    counts.forEach(verdicts::put);
  }

  private void writePackages(ObjectNode packages) {
    long count = measurement.getCount("package.count");
    packages
        .put("count", count)
        .put("staleShare", computeRatio(measurement.getCount("package.stale"), count))
        .put("meanEscapedBytes", computeRatio(measurement.getCount("package.bytes"), count))
        .put(
            "meanRecommendations",
            computeRatio(measurement.getCount("package.recommendations"), count))
        .put("recallCount", measurement.getCount("sync.recalls"));
  }

  private void writeFeeds() {
    for (String name : scenario.feeds().keySet()) {
      long rowCount = measurement.getCount(name + ".rows");

      double savedSeconds = measurement.computeEndSeconds(name + ".saved");
      ObjectNode feed =
          json.putObject(name)
              .put("rowCount", rowCount)
              .put("rowsPerSecond", computeRatio(rowCount, savedSeconds))
              .put("savedSeconds", computeRatio(savedSeconds, 1))
              .put("refusalCount", measurement.getCount(name + ".refusals"));
      if (!measurement.getSamples(name + ".allReflected").isEmpty()) {
        double readableSeconds = measurement.computeEndSeconds(name + ".allReadable");
        feed.put("readableSeconds", computeRatio(readableSeconds, 1))
            .put("readableRowsPerSecond", computeRatio(rowCount, readableSeconds))
            .put(
                "reflectedSeconds",
                computeRatio(measurement.computeEndSeconds(name + ".allReflected"), 1));
      }
      writeWaits(feed.putObject("saveWait"), measurement.getSamples(name + ".saved"));
      writeWaits(feed.putObject("reflectWait"), measurement.getSamples(name + ".reflected"));
    }
  }

  private void writeStorage(StorageUse storage) {
    json.withObjectProperty("backfill")
        .put("bytesPerFact", computeRatio(storage.bytesPerFact(), 1));
    json.putObject("storage")
        .put("factCount", storage.factCount())
        .put("totalBytesPerFact", computeRatio(storage.totalBytesPerFact(), 1));
  }

  private void writeEvents(ObjectNode events) {
    for (String name : scenario.events().keySet()) {
      String prefix = "events." + name;
      measurement
          .selectCounters(prefix)
          .forEach((field, value) -> events.withObjectProperty(name).put(field, value));
      measurement
          .series()
          .forEach((series, samples) -> {
            if (series.startsWith(prefix + ".")) {
              writeWaits(
                  events.withObjectProperty(name).putObject(series.substring(prefix.length() + 1)),
                  samples);
            }
          });
      List<Measurement.Sample> periods = measurement.getSamples("activePeriod." + name);
      if (!periods.isEmpty()) {
        measurement.getSamples(SimulatedDevice.SYNC_SERIES).stream()
            .collect(
                Collectors.partitioningBy(sync ->
                    periods.stream()
                        .anyMatch(period ->
                            period.dueMicros() <= sync.dueMicros()
                                && sync.dueMicros() < period.computeEndMicros())))
            .forEach((isActive, syncs) ->
                writeWaits(
                    events
                        .withObjectProperty(name)
                        .putObject(isActive ? "otherSyncsWhileActive" : "otherSyncsWhileIdle"),
                    syncs));
      }
    }
  }

  private void writeCpu(ObjectNode cpu) {
    cpu.put("elapsedSeconds", computeRatio(measurement.computeEndSeconds("load"), 1));
    for (String group : List.of("node", "worker")) {
      ObjectNode seconds = cpu.putObject(group + "Seconds");
      measurement
          .selectCounters(group + "CpuMillis")
          .forEach((id, millis) -> seconds.put(id, computeRatio(millis, 1000)));
    }
  }

  private void writeSearch(ArrayNode trials, List<PhaseResult> results) {
    for (PhaseResult result : results) {
      trials
          .addObject()
          .put("offeredPerSecond", Math.round(result.phase().syncsPerSecond()))
          .put("kind", result.phase().kind().name().toLowerCase(Locale.ROOT))
          .put("seconds", result.phase().seconds())
          .put("p50Ms", result.computeSyncWaits().p50Ms())
          .put("p99Ms", result.computeSyncWaits().p99Ms())
          .put("sustained", result.isSustained(scenario));
    }
  }

  private static void writeWaits(ObjectNode target, List<Measurement.Sample> samples) {
    target.setAll(Json.MAPPER.<ObjectNode>valueToTree(Waits.of(samples)));
  }

  /** Returns the quotient to three decimals, or 0 if the divisor is 0. */
  static BigDecimal computeRatio(Number dividend, Number divisor) {
    double quotient =
        divisor.doubleValue() == 0 ? 0 : dividend.doubleValue() / divisor.doubleValue();
    return BigDecimal.valueOf(quotient).setScale(3, RoundingMode.HALF_UP);
  }
}
